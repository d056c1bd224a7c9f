package node

import (
	"context"
	"errors"
	"math"
	"slices"
	"testing"
	"time"

	"tidewater.example/sealed/internal/base/wire"
	"tidewater.example/sealed/internal/crypto/digest"
	"tidewater.example/sealed/internal/crypto/sign"
	"tidewater.example/sealed/internal/node/consensus"
	"tidewater.example/sealed/internal/protocol/batch"
	"tidewater.example/sealed/internal/protocol/handover"
	"tidewater.example/sealed/internal/protocol/ledger"
	"tidewater.example/sealed/internal/protocol/ledger/ledgertest"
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

// composed returns the block that a proposer in the voter's state would make.
func composed(t *testing.T, voter bareTerm, timeMs uint64, notes ...ledger.Note) *ledger.Block {
	b, _, err := voter.node.now().Compose(ledger.Proposal{TimeMs: timeMs, Notes: notes}, voter.node.store)
	if err != nil {
		t.Fatal(err)
	}
	return b
}

// Most seats can overrule a dealer's refusal of a date. That must not carry an expired decree with it.
func TestOnlyARefusalOfTheDateCanBeOverruled(t *testing.T) {
	l := ledgertest.New(t, 4)
	l.State = ledger.NewState(l.Genesis)
	voter := bareDealer(t, l)
	for life, yields := range map[time.Duration]bool{time.Hour: true, -time.Hour: false} {
		note := l.Decree(ledger.Decree{Act: ledger.CallRound, ExpiresMs: uint64(time.Now().Add(life).UnixMilli())})
		b := composed(t, voter, uint64(time.Now().Add(10*time.Minute).UnixMilli()), note)
		b.Body.Notes = []ledger.Note{note} // even if it has expired
		err := voter.Check(t.Context(), 1, 1, wire.Marshal(&b.Header), wire.Marshal(&b.Body))
		if err == nil || errors.Is(err, consensus.ErrAhead) != yields {
			t.Errorf("a block that is dated ahead, with a decree that expires in %v: %v", life, err)
		}
	}
}

// A dealer votes for a block whose date most seats accept. It must have checked the rest, or whoever
// holds most voting keys, and not a quorum, could have any header sealed by dating it ahead.
func TestDatingABlockAheadHidesNoOtherFault(t *testing.T) {
	l := ledgertest.New(t, 4)
	l.State = ledger.NewState(l.Genesis)
	voter := bareDealer(t, l)
	for _, timeMs := range []uint64{uint64(time.Now().Add(time.Hour).UnixMilli()), math.MaxInt64, math.MaxUint64} {
		var notes []ledger.Note
		if tick, due := l.State.Due(timeMs); due {
			notes = append(notes, tick)
		}
		b := composed(t, voter, timeMs, notes...)
		check := func() error { return voter.Check(t.Context(), 1, 1, wire.Marshal(&b.Header), wire.Marshal(&b.Body)) }
		if err := check(); !errors.Is(err, consensus.ErrAhead) {
			t.Errorf("a sound block that is dated %d: %v", timeMs, err)
		}
		b.Header.Registry[0]++
		if err := check(); err == nil || errors.Is(err, consensus.ErrAhead) {
			t.Errorf("most seats could have this dealer vote for a false registry: %v", err)
		}
	}
}

// While the dealers re-share, a lying proposer fills its block with copies of its own re-sharing, which
// fails only the last check. Composing cannot be ended midway, so it must stop at the first of them.
// Allocations stand for work, since they do not depend on how busy the machine is.
func TestACheckEndsAtTheFirstBadNote(t *testing.T) {
	l := ledgertest.New(t, 4)
	s, from := l.State, len(l.Blocks)
	var signers []sign.PrivateKey
	for _, key := range l.Signers() {
		signers = append(signers, *key)
	}
	l.Handover()
	var bad ledger.Note
	for _, b := range l.Blocks[from:] {
		for _, note := range b.Body.Notes {
			var n handover.Note
			_ = wire.Unmarshal(note.Handover, &n) // a decree leaves it empty
			if r, ok := n.Body.(*handover.Resharing); ok {
				r.Recipients[0] ^= 1
				bad.Handover = s.Handover.Scope().Sign(n.Seat, &signers[n.Seat], r)
			}
		}
		if bad.Handover != nil {
			break
		}
		var err error
		if _, s, err = s.Compose(ledger.Proposal{TimeMs: b.Header.TimeMs, Notes: b.Body.Notes}, nil); err != nil {
			t.Fatal(err)
		}
	}
	l.State = s
	voter := bareDealer(t, l)
	work := func(copies int) float64 {
		b := ledger.Block{Header: ledger.Header{TimeMs: s.Tip.TimeMs}, Body: ledger.Body{Notes: slices.Repeat([]ledger.Note{bad}, copies)}}
		header, body := wire.Marshal(&b.Header), wire.Marshal(&b.Body)
		check := func() {
			if voter.Check(t.Context(), s.Tip.Height+1, 1, header, body) == nil {
				t.Error("the block passed")
			}
		}
		least := math.Inf(1)
		for range 10 { // other goroutines allocate too
			least = min(least, testing.AllocsPerRun(1, check))
		}
		return least
	}
	one := work(1) - work(0)
	if all := work(ledger.MaxNotes); all > one*ledger.MaxNotes/4 {
		t.Errorf("one bad note costs %v allocations, and a block full of them %v", one, all)
	}
}
