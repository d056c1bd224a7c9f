package node

import (
	"context"
	"errors"
	"testing"
	"time"

	"tidewater.example/sealed/internal/batch"
	"tidewater.example/sealed/internal/digest"
	"tidewater.example/sealed/internal/ledger"
	"tidewater.example/sealed/internal/ledger/ledgertest"
	"tidewater.example/sealed/internal/order"
	"tidewater.example/sealed/internal/wire"
)

// The engine ends a check when a later round needs the App, and waits for it before it composes or
// checks the next block. A lying proposer lists one batch under many certificates, each of which
// leaves out other acks, so that none is known to be verified.
func TestACheckEndsWhenItsRoundDoes(t *testing.T) {
	l := ledgertest.New(t, 64)
	voter := bareDealer(t, l)
	voter.signers, voter.verified = l.State.Committee.SigningKeys(), make(map[digest.Hash]bool)
	offer := l.Offer(nil, l.Draft())
	if err := voter.node.store.PutManifest(offer.Certificate.Batch, offer.Manifest); err != nil {
		t.Fatal(err)
	}
	var acks []batch.Ack
	for seat := range 64 {
		acks = append(acks, batch.NewAck(voter.scope, offer.Certificate.Batch, seat, nil, l.Keys(seat).Signing))
	}
	var b ledger.Block
	for i := range ledger.MaxEntries {
		c := *offer.Certificate
		c.Acks = nil
		for seat, ack := range acks {
			if seat != i%16 && seat != 16+i/16 {
				c.Acks = append(c.Acks, ack)
			}
		}
		b.Body.Entries = append(b.Body.Entries, ledger.Entry{Certificate: c})
	}
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	err := voter.Check(ctx, l.State.Tip.Height+1, 1, wire.Marshal(&b.Header), wire.Marshal(&b.Body))
	if len(voter.verified) > 1 {
		t.Errorf("a check that was ended went on to verify %d certificates (%v)", len(voter.verified), err)
	}
}

// Most seats can overrule a dealer's refusal of a date. That must not carry an expired decree with it.
func TestOnlyARefusalOfTheDateCanBeOverruled(t *testing.T) {
	l := ledgertest.New(t, 4)
	l.State = ledger.NewState(l.Genesis)
	voter := bareDealer(t, l)
	for life, yields := range map[time.Duration]bool{time.Hour: true, -time.Hour: false} {
		header := ledger.Header{TimeMs: uint64(time.Now().Add(10 * time.Minute).UnixMilli())}
		note := l.Decree(ledger.Decree{Act: ledger.CallRound, ExpiresMs: uint64(time.Now().Add(life).UnixMilli())})
		err := voter.Check(t.Context(), 1, 1, wire.Marshal(&header), wire.Marshal(&ledger.Body{Notes: []ledger.Note{note}}))
		if err == nil || errors.Is(err, order.ErrAhead) != yields {
			t.Errorf("a block that is dated ahead, with a decree that expires in %v: %v", life, err)
		}
	}
}
