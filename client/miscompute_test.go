package client

import (
	"tidewater.example/sealed/internal/crypto/share"
)

// SpoilVaultTable damages the table by which the Ledger encrypts trades, as a flipped bit would.
// The Ledger must have met its committee.
func (l *Ledger) SpoilVaultTable() {
	c := l.verifier.Latest()
	sp, _ := l.splitter()
	sp.splitter, _ = share.NewSplitter(sp.Scope(), c.Vault[1], c.AuditKey(), c.DeliveryKeys())
}
