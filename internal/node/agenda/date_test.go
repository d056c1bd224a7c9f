package agenda

import (
	"testing"
	"time"

	"tidewater.example/sealed/internal/handover"
	"tidewater.example/sealed/internal/ledger"
	"tidewater.example/sealed/internal/ledger/ledgertest"
)

// datedAhead returns a ledger and a clock that is a year behind its last block.
func datedAhead(t *testing.T) (*ledgertest.Ledger, time.Time) {
	l := ledgertest.New(t, 4)
	return l, time.UnixMilli(int64(l.State.Tip.TimeMs)).AddDate(-1, 0, 0)
}

// Liars and wrong clocks once sealed a block that is dated a year ahead. The ledger's time
// then stood still for that year, and so did the handover.
func TestHandoversGoOnAfterABlockDatedFarAhead(t *testing.T) {
	l, now := datedAhead(t)
	s, proposer, voter := l.State, New(4), New(4)
	round := time.Duration(s.Handover.Status().DueMs-s.Tip.TimeMs) * time.Millisecond
	for end := now.Add(2*round + time.Minute); now.Before(end); {
		proposer.Saw(s.Tip.Height, now)
		voter.Saw(s.Tip.Height, now.Add(400*time.Millisecond))
		now = now.Add(time.Second)
		b, after, err := s.Compose(proposer.Proposal(s, now), nil)
		if err == nil {
			err = voter.CheckDate(s, b.Header.TimeMs, now)
		}
		if err != nil {
			t.Fatal(err)
		}
		s = after
	}
	if phase := s.Handover.Status().Phase; phase != handover.Drawing {
		t.Errorf("after two rounds' time the handover is %v", phase)
	}
}

func TestLiarsCannotAddToTheLeadOfALedgerDatedAhead(t *testing.T) {
	l, now := datedAhead(t)
	voter, tip := New(4), l.State.Tip
	check := func(s *ledger.State, step uint64) error {
		return voter.CheckDate(s, tip.TimeMs+step, now.Add(time.Second))
	}
	voter.Saw(tip.Height-1, now)
	if check(l.State, 0) != nil || check(l.State, 1) == nil {
		t.Error("the wait for an earlier block was counted")
	}
	voter.Saw(tip.Height, now)
	if check(l.State, 1000) != nil || check(l.State, 1001) == nil {
		t.Error("a block may be dated as much after the last as the voter has waited, and no more")
	}
}
