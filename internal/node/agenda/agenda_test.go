package agenda

import (
	"errors"
	"math"
	"testing"
	"time"

	"tidewater.example/sealed/internal/base/code"
	"tidewater.example/sealed/internal/crypto/sign"
	"tidewater.example/sealed/internal/protocol/batch"
	"tidewater.example/sealed/internal/protocol/handover"
	"tidewater.example/sealed/internal/protocol/ledger"
	"tidewater.example/sealed/internal/protocol/ledger/ledgertest"
)

func TestAFloodDoesNotCrowdOutAnotherGateway(t *testing.T) {
	l := ledgertest.New(t, 4)
	a, now := New(4), time.UnixMilli(int64(l.State.Tip.TimeMs))
	for i := range offersPerGateway + 1 {
		if err := a.Offer(l.Offer(nil, l.Draft())); errors.Is(err, code.Overloaded) != (i == offersPerGateway) {
			t.Fatalf("offer %d: %v", i, err)
		}
	}
	l.Gateway = sign.NewKey()
	honest := l.Offer(nil, l.Draft())
	if err := a.Offer(honest); err != nil {
		t.Fatal(err)
	}
	a.Strike(l.Add(a.Proposal(l.State, now)), l.State)
	if !a.Ordered(honest.Certificate.Batch, 1) || a.Wants(honest.Certificate) || a.Idle(l.State, now) {
		t.Fatal("the last to come did not get its turn in the first block")
	}
}

func TestALaterCertificateIsWantedForDoubtfulTrades(t *testing.T) {
	l := ledgertest.New(t, 4)
	a, now := New(4), time.UnixMilli(int64(l.State.Tip.TimeMs))
	first := l.Offer(batch.Bitmap{0b10}, l.Draft(), l.Draft())
	a.Offer(first)
	a.Strike(l.Add(a.Proposal(l.State, now)), l.State)
	second := *first.Certificate
	second.Acks = append(second.Acks[:3:3], batch.Ack{Seat: 3})
	if !a.Idle(l.State, now) || a.Ordered(second.Batch, 2) || a.Wants(first.Certificate) || !a.Wants(&second) {
		t.Fatal("only the second certificate should be wanted")
	}
}

func TestABatchWithNoAcceptedTradeIsListedOnce(t *testing.T) {
	l := ledgertest.New(t, 4)
	a, now := New(4), time.UnixMilli(int64(l.State.Tip.TimeMs))
	bare := l.Offer(batch.Bitmap{0b1}, l.Draft())
	a.Offer(bare)
	a.Offer(bare)
	a.Strike(l.Add(ledger.Proposal{}), l.State)
	if waiting := len(a.Proposal(l.State, now).Offers); waiting != 1 {
		t.Fatalf("%d certificates wait for a block, want 1", waiting)
	}
	b := l.Add(a.Proposal(l.State, now))
	a.Strike(b, l.State)
	if b.Header.Entries != 1 || b.Header.Trades != 0 {
		t.Errorf("the block lists %d batches and counts %d trades", b.Header.Entries, b.Header.Trades)
	}
	if !a.Idle(l.State, now) || a.Wants(bare.Certificate) {
		t.Error("it would be listed again")
	}
}

func TestAnEarlyNoteWaitsAndThenExpires(t *testing.T) {
	l := ledgertest.New(t, 4)
	a, now := New(4), time.UnixMilli(int64(l.State.Tip.TimeMs))
	behind := l.State
	first := l.Add(ledger.Proposal{Notes: []ledger.Note{l.Decree(ledger.Decree{Act: ledger.RemoveGateway, Old: l.Gateway.Public()})}})
	a.Post(l.Decree(ledger.Decree{Act: ledger.CallRound}), sign.PublicKey{}, now)
	if !a.Idle(behind, now) {
		t.Fatal("an early note makes blocks")
	}
	a.Strike(first, l.State)
	if a.Idle(l.State, now) || !a.Idle(l.State, now.Add(NoteLife)) {
		t.Fatal("it should be proposed now, and not for ever")
	}
}

func TestADecreeThatExpiresWhileItWaitsCallsForNoBlock(t *testing.T) {
	l := ledgertest.New(t, 4)
	a, now := New(4), time.UnixMilli(int64(l.State.Tip.TimeMs))
	a.Post(l.Decree(ledger.Decree{Act: ledger.CallRound, ExpiresMs: l.State.Tip.TimeMs + 1000}), l.Gateway.Public(), now)
	if a.Idle(l.State, now) || !a.Idle(l.State, now.Add(2*time.Second)) {
		t.Fatal("it should be proposed until its expiry, and no longer")
	}
}

func TestQuota(t *testing.T) {
	var q Quota
	liar, honest, now := sign.PublicKey{1}, sign.PublicKey{2}, time.Unix(100, 0)
	const size = quotaBytes/2 - batchBytes
	for i, c := range []struct {
		gateway sign.PublicKey
		batch   byte
		refund  byte
		after   time.Duration
		ok      bool
	}{
		{liar, 1, 0, 0, true}, {liar, 2, 0, 0, true}, {liar, 2, 0, 0, true}, {liar, 3, 0, 0, false},
		{honest, 4, 0, 0, true}, {liar, 3, 1, 0, true}, {liar, 5, 0, 0, false}, {liar, 5, 0, 2 * forgiveIn, true},
	} {
		q.Refund(batch.ID{c.refund})
		if err := q.Charge(c.gateway, batch.ID{c.batch}, size, now.Add(c.after)); (err == nil) != c.ok {
			t.Errorf("step %d: %v", i, err)
		}
	}
}

// Early notes cannot be checked when they come. If all fell due in one block, its
// proposer would spend its turn finding them false.
func TestNotesThatFallDueTogetherCostAProposerLittle(t *testing.T) {
	l := ledgertest.New(t, 4)
	a, now := New(4), time.UnixMilli(int64(l.State.Tip.TimeMs))
	const liars = 60
	for liar := range byte(liars) {
		for i := range byte(notesPerSender) {
			forged := ledger.Decree{Number: 1, Follows: l.State.Link, ExpiresMs: math.MaxInt64, Act: ledger.RemoveGateway, Old: sign.PublicKey{liar, i}}
			a.Post(ledger.Note{Decree: &forged}, sign.PublicKey{liar}, now)
		}
	}
	a.Post(l.Decree(ledger.Decree{Act: ledger.CallRound}), l.Gateway.Public(), now)
	p := a.Proposal(l.State, now)
	if len(p.Notes) > ledger.MaxNotes {
		t.Errorf("the proposer has %d notes to check, and a voter at most %d", len(p.Notes), ledger.MaxNotes)
	}
	if l.Add(p); l.State.Decrees != 1 {
		t.Error("the true note was left out")
	}
}

// A dealer asks its agenda for work many times a block, and holds a lock meanwhile.
func TestEarlyNotesAreNotDecodedAgainUntilTheHandoverMoves(t *testing.T) {
	l := ledgertest.New(t, 4)
	a, now := New(4), time.UnixMilli(int64(l.State.Tip.TimeMs))
	next := l.State.Handover.Scope()
	next.Attempt++
	for range notesPerSender {
		a.Post(ledger.Note{Handover: next.Sign(0, sign.NewKey(), new(handover.Enough))}, sign.PublicKey{}, now)
	}
	l.Add(ledger.Proposal{})
	if allocations := testing.AllocsPerRun(5, func() { a.Idle(l.State, now) }); allocations > 3*notesPerSender {
		t.Errorf("%v allocations to look through %d notes", allocations, notesPerSender)
	}
}

// A batch is charged before its size is checked, so a decoy with the same header can claim any.
func TestADecoyDoesNotMakeItsBatchFree(t *testing.T) {
	var q Quota
	liar, now := sign.PublicKey{1}, time.Unix(100, 0)
	const size = 2 << 20
	for i := range byte(quotaBytes / size) {
		if err := q.Charge(liar, batch.ID{i}, 1, now); err != nil {
			t.Fatal(err)
		}
		err := q.Charge(liar, batch.ID{i}, size, now)
		if last := i == quotaBytes/size-1; (err != nil) != last {
			t.Fatalf("batch %d: %v", i, err)
		}
	}
	for i := range byte(quotaBytes / size) {
		q.Refund(batch.ID{i})
	}
	if q.owed[liar] != 0 {
		t.Errorf("after every refund it owes %d bytes", q.owed[liar])
	}
}

func TestOnlyDistinctBatchesFillABlock(t *testing.T) {
	offer := func(a *Agenda, id byte, refused batch.Bitmap) {
		c := &batch.Certificate{Batch: batch.ID{id}, Count: batch.MaxTrades, Acks: []batch.Ack{{Refused: refused}, {Seat: 1}, {Seat: 2}}}
		if err := a.Offer(ledger.Offer{Certificate: c, Manifest: new(batch.Manifest)}); err != nil {
			t.Fatal(err)
		}
	}
	distinct, repeated := New(4), New(4)
	for i := range ledger.MaxListed / batch.MaxTrades {
		if distinct.FillsBlock() {
			t.Fatalf("%d batches fill a block", i)
		}
		var refused batch.Bitmap
		refused.Set(i)
		offer(distinct, byte(i), nil)
		offer(repeated, 0, refused)
	}
	if !distinct.FillsBlock() || repeated.FillsBlock() {
		t.Errorf("full batches fill a block: %v; as many certificates of one do: %v", distinct.FillsBlock(), repeated.FillsBlock())
	}
}
