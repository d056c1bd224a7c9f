package agenda

import (
	"crypto/rand"
	"testing"
	"time"

	"tidewater.example/sealed/internal/protocol/handover"
	"tidewater.example/sealed/internal/protocol/ledger"
	"tidewater.example/sealed/internal/protocol/ledger/ledgertest"
	"tidewater.example/sealed/internal/protocol/ratchet"
)

func TestAnUrgeThatIsNotSealedIsLeftOutOfMostProposals(t *testing.T) {
	l := ledgertest.New(t, 4)
	reset := ratchet.Reset(l.State.Ledger, l.State.Committee.Seats[0].Key, 1, l.State.Tip.TimeMs+60_000, l.Operator, rand.Reader).Pending
	l.Add(ledger.Proposal{Notes: []ledger.Note{
		{Handover: (&handover.Rekey{Note: reset.Note}).Encode()},
		{Handover: l.State.Handover.Scope().Sign(0, reset.Key, new(handover.Ask))},
	}})
	a, began, urges := New(4), time.UnixMilli(int64(l.State.Tip.TimeMs)).Truncate(urgeEvery).Add(40*time.Second), 0
	for second := range 60 {
		now := began.Add(time.Duration(second) * time.Second)
		if urges += len(a.Proposal(l.State, now).Notes); urges == 0 {
			t.Fatal("the first proposal has no urge")
		}
		if a.NoteDeadline(l.State, now) > 0 {
			t.Fatal("the dealer blames its clock")
		}
	}
	if urges != 5 {
		t.Errorf("%d proposals of 60 urge, want three at first and two later", urges)
	}
}
