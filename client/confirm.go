package client

import (
	"context"
	"errors"

	"tidewater.example/sealed/internal/base/code"
	"tidewater.example/sealed/internal/protocol/ledger"
)

// sealSuffices reports whether a verified header needs no confirmation. A call passes the first epoch that it
// knew to be sitting. The keys of an earlier committee may have leaked, and a thief who has them can seal any
// block of that epoch. A later committee that the pin has passed over may be forged with old shares of the chain key.
func (l *Ledger) sealSuffices(h *ledger.Header, since uint64) bool {
	return h.Epoch >= since && l.verifier.Followed(h.Epoch)
}

// confirm has the sitting dealers confirm a verified header, unless its seal suffices.
func (m *Member) confirm(ctx context.Context, g *gateway, h *ledger.Header, since uint64) error {
	if m.ledger.sealSuffices(h, since) {
		return nil
	}
	l := m.ledger
	if err := l.meet(ctx, g, m.credential); err != nil {
		return err
	}
	epoch := l.verifier.Latest().Epoch
	err := l.reader.Confirm(ctx, &relay{member: m, gateway: g}, h)
	if errors.Is(err, code.StaleEpoch) || errors.Is(err, code.Unavailable) {
		return l.moveOn(ctx, g, m.credential, epoch, err)
	}
	return err
}

// confirmBlocks is confirm for consecutive blocks. Each has the hash of the one before, so the last stands for all.
func (m *Member) confirmBlocks(ctx context.Context, g *gateway, since uint64, blocks ...*block) error {
	last := blocks[len(blocks)-1]
	if m.ledger.sealSuffices(&last.Header, since) || last.confirmed.Load() {
		return nil
	}
	if err := m.confirm(ctx, g, &last.Header, since); err != nil {
		return err
	}
	for _, b := range blocks {
		b.confirmed.Store(true)
	}
	return nil
}

// ConfirmReceipt holds a receipt that another party has shown, alone or in a disclosure, against the one that Lookup gives.
// It fails with ErrBadReceipt if they differ. Stolen voting keys of its own epoch forge a receipt that passes every offline check.
func (m *Member) ConfirmReceipt(ctx context.Context, shown *Receipt) error {
	if shown.verified == nil {
		return errUnverified
	}
	saved, err := m.Lookup(ctx, shown.ID)
	if err != nil {
		return err
	}
	// The header commits to the trade at each position, and the committee to the vault key.
	sameBlock := saved.verified.Header.Hash() == shown.verified.Header.Hash()
	sameCommittee := saved.voters.Voters().Proof.Last().Next == shown.voters.Voters().Proof.Last().Next
	if !sameBlock || !sameCommittee || saved.Position != shown.Position {
		return code.BadReceipt.Errorf("the ledger has another receipt for trade %v, so this one was forged with stolen keys; tell the authority", shown.ID)
	}
	return nil
}
