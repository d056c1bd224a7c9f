package agenda

import (
	"sort"
	"testing"
	"time"

	"tidewater.example/sealed/internal/protocol/handover"
	"tidewater.example/sealed/internal/protocol/ledger"
	"tidewater.example/sealed/internal/protocol/ledger/ledgertest"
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
		proposer.Saw(&s.Tip, now)
		voter.Saw(&s.Tip, now.Add(400*time.Millisecond))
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

// latestDate returns the latest time that a voter takes for the block after s.
func latestDate(voter *Agenda, s *ledger.State, now time.Time) uint64 {
	refused := sort.Search(1<<30, func(step int) bool { return voter.CheckDate(s, s.Tip.TimeMs+uint64(step), now) != nil })
	return s.Tip.TimeMs + uint64(refused) - 1
}

func TestLiarsCannotAddToTheLeadOfALedgerDatedAhead(t *testing.T) {
	l, now := datedAhead(t)
	s, voter := new(*l.State), New(4)
	if latestDate(voter, s, now) != s.Tip.TimeMs {
		t.Error("a voter that has waited for nothing allows a step")
	}
	// Each second the liars date a block as late as they can. It is sealed at once.
	for second := range uint64(100) {
		voter.Saw(&s.Tip, now)
		if latestDate(voter, s, now) != s.Tip.TimeMs {
			t.Fatal("the wait for an earlier block was counted twice")
		}
		now = now.Add(time.Second)
		s.Tip.TimeMs = latestDate(voter, s, now)
		if gained := s.Tip.TimeMs - l.State.Tip.TimeMs; gained != 900*(second+1) {
			t.Fatalf("the ledger gained %d ms in %d s", gained, second+1)
		}
	}
	// They leave the time where it is for an hour, to hurry a handover's ticks afterwards.
	voter.Saw(&s.Tip, now)
	now = now.Add(time.Hour)
	voter.Saw(&s.Tip, now)
	if saved := latestDate(voter, s, now) - s.Tip.TimeMs; saved > uint64(ClockSlack.Milliseconds()) {
		t.Errorf("the liars have saved up %d ms", saved)
	}
}

// Beside silent liars, the ledger waits for a dealer that is down, and then needs its every vote.
func TestARestartedDealerFallsInStepWithALedgerDatedAhead(t *testing.T) {
	l, now := datedAhead(t)
	s, other, restarted := new(*l.State), New(4), New(4)
	other.Saw(&s.Tip, now)
	now = now.Add(time.Hour)
	restarted.Saw(&s.Tip, now)
	now = now.Add(4 * time.Second) // until its turn
	dated := restarted.date(s, now)
	if err := other.CheckDate(s, dated, now); err != nil {
		t.Fatal(err)
	}
	s.Tip.TimeMs = dated
	other.Saw(&s.Tip, now)
	restarted.Saw(&s.Tip, now)
	if err := restarted.CheckDate(s, other.date(s, now), now); err != nil {
		t.Error(err)
	}
}

// On a busy ledger work is always waiting, so a dealer proposes as soon as it has the last
// block, and nearly all time passes between a proposal and its seal.
func TestABusyLedgerDatedAheadAdvancesAtHalfSpeed(t *testing.T) {
	l, now := datedAhead(t)
	s, began, dealers := l.State, now, []*Agenda{New(4), New(4), New(4), New(4)}
	const toSeal = 150 * time.Millisecond
	for height := range 400 {
		for _, dealer := range dealers {
			dealer.Saw(&s.Tip, now)
		}
		now = now.Add(time.Millisecond)
		b, after, err := s.Compose(dealers[height%4].Proposal(s, now), nil)
		if err == nil {
			err = dealers[(height+1)%4].CheckDate(s, b.Header.TimeMs, now)
		}
		if err != nil {
			t.Fatal(err)
		}
		s, now = after, now.Add(toSeal)
	}
	advanced := time.Duration(s.Tip.TimeMs-l.State.Tip.TimeMs) * time.Millisecond
	if passed := now.Sub(began); advanced < passed/2-toSeal {
		t.Errorf("in %v the ledger's time advanced by %v", passed, advanced)
	}
}

func TestADateThatLeavesOutAQuietSpellIsRefusedForARowOfLiars(t *testing.T) {
	s, voter := ledgertest.New(t, 4).State, New(4)
	last := time.UnixMilli(int64(s.Tip.TimeMs))
	voter.Saw(&s.Tip, last)
	now := last.Add(10 * time.Minute)
	if err := voter.CheckDate(s, uint64(now.Add(-ClockSlack).UnixMilli()), now); err != nil {
		t.Error(err)
	}
	for _, stalled := range []time.Duration{0, 5 * time.Second, 7 * time.Second} {
		if err := voter.CheckDate(s, s.Tip.TimeMs, now.Add(stalled)); (err == nil) != (stalled > refuseBackdatedFor) {
			t.Errorf("after %v: %v", stalled, err)
		}
	}
	voter.Saw(&s.Tip, now) // its clock is fast, and the ledger busy
	if err := voter.CheckDate(s, s.Tip.TimeMs, now.Add(time.Second)); err != nil {
		t.Error(err)
	}
}

// The ledger is idle and dated ahead. Every half a minute, a liar seals a block with the date of the last.
func TestALiarCannotPutOffTheDrawOfAnIdleLedger(t *testing.T) {
	l, now := datedAhead(t)
	s, dealer := new(*l.State), New(4)
	due := s.Handover.Status().DueMs
	dealer.Saw(&s.Tip, now)
	for second := range 2*(due-s.Tip.TimeMs)/1000 + 60 {
		now = now.Add(time.Second)
		if second%30 == 0 {
			dealer.Saw(&s.Tip, now)
		} else if !dealer.Idle(s, now) {
			s.Tip.TimeMs = dealer.date(s, now)
			dealer.Saw(&s.Tip, now)
		}
	}
	if s.Tip.TimeMs < due {
		t.Errorf("after two rounds' time the draw is still %d s off", (due-s.Tip.TimeMs)/1000)
	}
}

// The ledger is dated rightly, and only seems ahead to this dealer. It got one block late, which looks like a liar's.
func TestADealerWithASlowClockSoonStopsKeepingTime(t *testing.T) {
	for _, late := range []time.Duration{27 * time.Second, 10 * time.Minute} {
		s, dealer := new(*ledgertest.New(t, 4).State), New(4)
		now := time.UnixMilli(int64(s.Tip.TimeMs)).Add(-time.Hour)
		dealer.Saw(&s.Tip, now)
		now = now.Add(late)
		dealer.Saw(&s.Tip, now)
		blocks := 0
		for range 200 {
			now = now.Add(time.Second)
			if !dealer.Idle(s, now) {
				s.Tip.TimeMs, blocks = uint64(now.Add(time.Hour).UnixMilli()), blocks+1
				dealer.Saw(&s.Tip, now)
			}
		}
		if blocks > 1 {
			t.Errorf("after a block that came %v late, it called for %d more", late, blocks)
		}
	}
}
