package node

import (
	"context"
	"crypto/rand"
	"errors"
	"log/slog"
	"math"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"tidewater.example/sealed/internal/base/code"
	"tidewater.example/sealed/internal/base/testkit/bubble"
	"tidewater.example/sealed/internal/base/wire"
	"tidewater.example/sealed/internal/crypto/sign"
	"tidewater.example/sealed/internal/net/peer"
	"tidewater.example/sealed/internal/net/remote"
	"tidewater.example/sealed/internal/node/agenda"
	"tidewater.example/sealed/internal/node/consensus"
	"tidewater.example/sealed/internal/protocol/genesis"
	"tidewater.example/sealed/internal/protocol/handover"
	"tidewater.example/sealed/internal/protocol/ledger"
	"tidewater.example/sealed/internal/protocol/ledger/ledgertest"
	"tidewater.example/sealed/internal/protocol/ratchet"
)

// A bareTerm is a term, and the node that it was made in.
type bareTerm struct {
	*term
	node *node
}

// bareDealer returns the term of a dealer that has a view of l, and no engine or network.
func bareDealer(t *testing.T, l *ledgertest.Ledger) bareTerm {
	c := l.State.Committee
	n := bare(l, c.Seats[0].Key)
	n.store, n.Log = emptyHistory(t), slog.New(slog.DiscardHandler)
	n.metrics = newMetrics(n)
	own := &term{dealer: n.dealer, committee: c, scope: l.State.Scope(c.Epoch), dealers: remote.Dealers(nil, c), agenda: agenda.New(c.Size())}
	n.rotation.terms.add(own)
	return bareTerm{own, n}
}

// A faulty proposer dates its block back to the one before, which on an idle ledger
// is up to a round old.
func TestABackdatedBlockCannotOrderAnExpiredDecree(t *testing.T) {
	l := ledgertest.New(t, 4)
	l.State = ledger.NewState(l.Genesis) // whose time is 1970
	voter := bareDealer(t, l)
	check := func(expiry time.Time) error {
		note := l.Decree(ledger.Decree{Act: ledger.CallRound, ExpiresMs: uint64(expiry.UnixMilli())})
		b, _, err := l.State.Compose(ledger.Proposal{Notes: []ledger.Note{note}}, voter.node.store)
		if err != nil || len(b.Body.Notes) != 1 {
			t.Fatalf("the proposer could not compose its block: %v", err)
		}
		return voter.Check(t.Context(), 1, 1, wire.Marshal(&b.Header), wire.Marshal(&b.Body))
	}
	if err := check(time.Now().Add(time.Hour)); err != nil {
		t.Errorf("before the expiry: %v", err)
	}
	expired := time.Now().Add(-time.Hour)
	for round := range int(l.Genesis.Size()) {
		if err := check(expired); code.Of(err) != code.ExpiredDecree {
			t.Fatalf("an hour after the expiry, in round %d: %v", round, err)
		}
	}
	// Dealers may be locked on the block, and have lost the votes that show it.
	if err := check(expired); err != nil {
		t.Errorf("after every seat has had its turn, the height must be able to end: %v", err)
	}
}

// The same proposer has a copy of a reset that was never used.
func TestABackdatedBlockCannotOrderAnExpiredReset(t *testing.T) {
	l := ledgertest.New(t, 4)
	l.State = ledger.NewState(l.Genesis) // whose time is 1970
	voter := bareDealer(t, l)
	check := func(expiry time.Time) error {
		reset := ratchet.Reset(l.State.Ledger, l.State.Committee.Seats[2].Key, 1, uint64(expiry.UnixMilli()), l.Operator, rand.Reader)
		note := ledger.Note{Handover: (&handover.Rekey{Note: reset.Pending.Note}).Encode()}
		b, _, err := l.State.Compose(ledger.Proposal{Notes: []ledger.Note{note}}, voter.node.store)
		if err != nil || len(b.Body.Notes) != 1 {
			t.Fatalf("the proposer could not compose its block: %v", err)
		}
		return voter.Check(t.Context(), 1, 1, wire.Marshal(&b.Header), wire.Marshal(&b.Body))
	}
	if err := check(time.Now().Add(time.Hour)); err != nil {
		t.Errorf("before the expiry: %v", err)
	}
	expired := time.Now().Add(-time.Hour)
	for round := range int(l.Genesis.Size()) {
		// The voter must give way to a majority, or liars' resets would set a fast clock against every block.
		if err := check(expired); code.Of(err) != code.Replayed || !errors.Is(err, consensus.ErrAhead) {
			t.Fatalf("an hour after the reset's expiry, in round %d: %v", round, err)
		}
	}
	if err := check(expired); err != nil {
		t.Errorf("after every seat has had its turn, the height must be able to end: %v", err)
	}
}

// Anyone who holds a decree that is ahead of its turn can make many notes of it, by
// choosing and ordering its signatures, and an honest gateway relays them all.
func TestADormantDecreeTakesNoRoomOnTheAgenda(t *testing.T) {
	l := ledgertest.New(t, 4)
	for range 2 {
		key := sign.NewKey()
		l.Authority, l.Genesis.Authority.Keys = append(l.Authority, key), append(l.Genesis.Authority.Keys, key.Public())
	}
	l.State = ledger.NewState(l.Genesis)
	dealer := bareDealer(t, l)
	post := func(note ledger.Note) {
		dealer.node.dealer.post(t.Context(), dealer.node.caller(l.Gateway.Public()), &note)
	}

	dormant := ledger.Decree{Number: 9, ExpiresMs: math.MaxInt64, Act: ledger.CallRound}
	var signatures []genesis.Endorsement
	for _, key := range l.Authority {
		signatures = append(signatures, genesis.Endorse(key, dormant.Digest(l.State.Ledger)))
	}
	for _, a := range signatures {
		for _, b := range signatures {
			for _, c := range signatures {
				variant := dormant
				variant.Endorsements = []genesis.Endorsement{a, b, c}
				if l.Genesis.Authority.Verify(variant.Digest(l.State.Ledger), variant.Endorsements) == nil {
					post(ledger.Note{Decree: &variant})
				}
			}
		}
	}
	next := l.Decree(ledger.Decree{Act: ledger.CallRound, ExpiresMs: math.MaxInt64})
	if post(next); !dealer.knows(&next) {
		t.Error("the next decree was kept off the agenda")
	}
}

// A gateway can check a decree's signatures, but not whether the ledger admits its act.
func TestAGatewayIsBlamedOnlyForADecreeThatIsNotSigned(t *testing.T) {
	l := ledgertest.New(t, 4)
	dealer, gateway := bareDealer(t, l), l.Gateway.Public()
	note := l.Decree(ledger.Decree{Act: ledger.RevokeGrant, ExpiresMs: math.MaxInt64})
	var log strings.Builder
	dealer.node.Log = slog.New(slog.NewTextHandler(&log, nil))
	blamed := func() bool { return strings.Contains(log.String(), "msg=refused") }
	dealer.node.dealer.post(t.Context(), dealer.node.caller(gateway), &note)
	if blamed() || dealer.knows(&note) {
		t.Error("a signed revocation of no grant was kept, or its gateway was blamed")
	}
	note.Decree.Endorsements[0].Signature[0]++
	dealer.node.dealer.post(t.Context(), dealer.node.caller(gateway), &note)
	if !blamed() {
		t.Error("a forged decree went unblamed")
	}
}

// Strangers fill every place that their links have with forgeries of the next decree.
func TestForgedDecreesAreRationedAndStarveNoTrueOne(t *testing.T) {
	const places, most = 160, 500 // checks in a second
	l := ledgertest.New(t, 4)
	dealer := bareDealer(t, l)
	n := dealer.node
	signed, forged := l.Decree(ledger.Decree{Act: ledger.CallRound, ExpiresMs: math.MaxInt64}), l.Decree(ledger.Decree{Act: ledger.CallRound, ExpiresMs: math.MaxInt64})
	forged.Decree.Endorsements[0].Signature[0]++

	bubble.Test(t, func(t *testing.T) {
		n.ctx, n.dealer.decreeing = t.Context(), newNode(n.self).dealer.decreeing // simulated time needs channels of its own
		ctx, stop := context.WithCancel(t.Context())
		var flood sync.WaitGroup
		defer flood.Wait()
		defer stop()
		var checked atomic.Int32
		for range places {
			flood.Go(func() {
				for ctx.Err() == nil && checked.Add(1) < 10*most {
					n.dealer.postDecree(ctx, peer.Caller{}, forged.Decree)
				}
			})
		}
		time.Sleep(time.Second)
		if checked.Load() > most+places+1 {
			t.Errorf("%d forgeries were checked in a second", checked.Load())
		}
		began := time.Now()
		n.dealer.postDecree(ctx, peer.Caller{}, signed.Decree)
		if !dealer.knows(&signed) || dealer.knows(&forged) || time.Since(began) > time.Second/2 {
			t.Errorf("after %v the true decree is kept: %v, and the forgery: %v", time.Since(began), dealer.knows(&signed), dealer.knows(&forged))
		}

		// Hundreds of standbys could make the queue far longer.
		_, err := n.dealer.postDecree(ctx, peer.Caller{Key: sign.NewKey().Public(), Standing: peer.Outsider}, forged.Decree)
		if code.Of(err) != code.Unauthenticated {
			t.Errorf("a standby's decree: %v", err)
		}
	})
}
