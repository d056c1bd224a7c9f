package agenda

import (
	"testing"
	"time"

	"tidewater.example/sealed/internal/base/testkit/knownbug"
	"tidewater.example/sealed/internal/protocol/ledger"
	"tidewater.example/sealed/internal/protocol/ledger/ledgertest"
)

// readingsOf returns the prompt answers of clocks that are so many seconds ahead.
func readingsOf(now time.Time, seconds ...time.Duration) (readings []Reading) {
	for _, ahead := range seconds {
		readings = append(readings, Reading{Said: now.Add(ahead * time.Second), Asked: now, Heard: now})
	}
	return readings
}

// One of four dealers is dead, so no block is sealed that the one with the slow clock doubts.
func TestASlowClockFollowsMostOfTheDealersThatAreLeft(t *testing.T) {
	s, slow := ledgertest.New(t, 4).State, New(4)
	now := time.UnixMilli(int64(s.Tip.TimeMs)).Add(-100 * time.Second)
	slow.Saw(&s.Tip, now)
	for _, quiet := range []time.Duration{time.Minute, time.Hour} {
		now = now.Add(quiet)
		slow.CompareClocks(readingsOf(now, 100, 100), now)
		slow.CompareClocks(nil, now) // a partition changes nothing
		right := uint64(now.Add(100 * time.Second).UnixMilli())
		if err := slow.CheckDate(s, right, now); err != nil {
			t.Error(err)
		}
		if dated := slow.Proposal(s, now).TimeMs; dated != right {
			t.Errorf("after %v its block is dated %d ms back", quiet, right-dated)
		}
	}
}

// oneOfSeven returns a dealer that got its last block an hour before now, dated so far ahead of its clock.
func oneOfSeven(now time.Time, lead time.Duration) *Agenda {
	a, then := New(7), now.Add(-time.Hour)
	a.Saw(&ledger.Header{TimeMs: uint64(then.Add(lead).UnixMilli())}, then)
	return a
}

func TestOnlyMostOfAQuorumMoveAClock(t *testing.T) {
	const week = 7 * 24 * 3600
	now := time.Unix(1e9, 0)
	for _, c := range []struct {
		others     []time.Duration
		lead, want time.Duration
	}{
		{[]time.Duration{100, 100, 100}, 100, 0}, // no quorum
		{[]time.Duration{900, 900, 0, 0}, 900, 0},
		{[]time.Duration{900, 900, 100, 0, 0}, 100, 0}, // half are not most
		{[]time.Duration{-900, -900, 0, 0}, 0, 0},
		{[]time.Duration{-900, -900, -100, 0, 0}, 0, 0},
		{[]time.Duration{900, 900, 100, 0}, 100, 100},
		{[]time.Duration{100, 100, 100, 0}, 0, 0}, // three of seven, and no block bears them out
		{[]time.Duration{900, 900, 900, 0}, 100, 0},
		{[]time.Duration{-100, -100, -100, 0}, 0, 0},
		{[]time.Duration{900, 900, 900, 900}, 0, 900},
		{[]time.Duration{-900, -900, -100, -100}, 0, -100},
		{[]time.Duration{3, 3, 3, 3}, 3, 0},
		{[]time.Duration{week, week, week, week}, 0, 0},
		{[]time.Duration{25 * 3600, 25 * 3600, 25 * 3600, 25 * 3600}, 25 * 3600, 25 * 3600},
		{[]time.Duration{week, week, week, week}, week, week},
		{[]time.Duration{week, week, week, week}, week - 60, 0},
		{[]time.Duration{week, week, week, 0}, week, 0}, // too few to keep up the lead of a ledger that is dated ahead
		{[]time.Duration{-week, -week, -week, -week}, -week, 0},
	} {
		if got := oneOfSeven(now, c.lead*time.Second).CompareClocks(readingsOf(now, c.others...), now); got != c.want*time.Second {
			t.Errorf("beside clocks that are %d s ahead, after a block that was %d s ahead, the correction is %v", c.others, c.lead, got)
		}
	}
}

func TestDealersThatWillNotTellTheTimeCountAgainstACorrection(t *testing.T) {
	now := time.Unix(1e9, 0)
	if by := oneOfSeven(now, 100*time.Second).CompareClocks(append(readingsOf(now, 100, 100, 100, 0), Reading{Asked: now}, Reading{Asked: now}), now); by != 0 {
		t.Errorf("three clocks of seven move another by %v", by)
	}
}

// A machine with no battery starts in 1970. One of four dealers is dead, so its vote is needed.
func TestAClockThatIsYearsSlowFollowsTheDealersThatTheLedgerBearsOut(t *testing.T) {
	s, slow := ledgertest.New(t, 4).State, New(4)
	now := time.Unix(1000, 0)
	slow.Saw(&s.Tip, now)
	behind := time.UnixMilli(int64(s.Tip.TimeMs)).Sub(now).Truncate(time.Second)
	now = now.Add(time.Hour)
	slow.CompareClocks(readingsOf(now, behind/time.Second, behind/time.Second), now)
	right := uint64(now.Add(behind).UnixMilli())
	if err := slow.CheckDate(s, right, now); err != nil {
		t.Error(err)
	}
	if dated := slow.Proposal(s, now).TimeMs; dated != right {
		t.Errorf("its block is dated %d ms back", right-dated)
	}
}

// Two of seven dealers are dead, and two have restarted with slow clocks on a quiet ledger. The same readings
// come from two liars and one fast clock, which TestOnlyMostOfAQuorumMoveAClock forbids to move a right one.
func TestEverySlowClockThatIsNeededIsCorrected(t *testing.T) {
	knownbug.Fails(t, 600, `dates its block \S+ back`, func(t *testing.T) {
		now := time.Unix(1e9, 0)
		by := oneOfSeven(now, 0).CompareClocks(readingsOf(now, 100, 100, 100, 0), now)
		if left := 100*time.Second - by; left > ClockSlack {
			t.Errorf("beside three clocks that are 100 s ahead, a dealer dates its block %v back", left)
		}
	})
}

func TestLateAnswersMoveNoClock(t *testing.T) {
	asked := time.Unix(1e9, 0)
	heard := asked.Add(time.Minute) // this dealer was paused
	for _, said := range []time.Time{asked, heard} {
		late := Reading{Said: said, Asked: asked, Heard: heard}
		if by := New(4).CompareClocks([]Reading{late, late, late}, heard.Add(time.Minute)); by != 0 {
			t.Errorf("a right clock is moved by %v", by)
		}
	}
}

// The last block comes from the disk, or was proposed before the blackout and is sealed after it.
func TestADateThatLeavesOutABlackoutIsDoubted(t *testing.T) {
	s := ledgertest.New(t, 4).State
	last := time.UnixMilli(int64(s.Tip.TimeMs))
	restarted, cutOff := New(4), New(4)
	if err := cutOff.CheckDate(s, s.Tip.TimeMs, last); err != nil {
		t.Fatal(err)
	}
	for name, voter := range map[string]*Agenda{"restarted": restarted, "cut off": cutOff} {
		now := last.Add(100 * time.Second)
		voter.Saw(&s.Tip, now)
		if voter.CheckDate(s, s.Tip.TimeMs, now) == nil {
			t.Errorf("a voter that was %s takes a date 100 s back", name)
		}
	}
}
