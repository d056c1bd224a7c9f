package client

import (
	"tidewater.example/sealed/internal/base/wire"
	"tidewater.example/sealed/internal/crypto/share"
	"tidewater.example/sealed/internal/storage/plain"
)

// SpoilVaultTable damages the table by which the Ledger encrypts trades, as a flipped bit would.
// The Ledger must have met its committee.
func (l *Ledger) SpoilVaultTable() {
	c := l.verifier.Latest()
	sp, _ := l.splitter()
	sp.splitter, _ = share.NewSplitter(sp.Scope(), c.Vault[1], c.DeliveryKeys())
}

// Leave puts a draft into the outbox, as a run would that crashed before sending it.
func (o *Outbox) Leave(reference string, d *Draft) error {
	s := &slip{ID: d.ID(), Trade: o.summary(o.member.keys, d.ID(), d.trade.To, d.trade.Body), Draft: d.trade}
	return plain.Create(o.path(reference), wire.Marshal(s))
}
