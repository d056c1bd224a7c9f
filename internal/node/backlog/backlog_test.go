package backlog

import (
	"testing"
	"time"

	"tidewater.example/sealed/internal/storage/store"
)

func TestALostColumnIsSoughtEverLessOftenUnlessAVoteWaits(t *testing.T) {
	var b Backlog
	gap, now := store.Gap{Height: 7}, time.Now()
	attempts, reports := 0, 0
	for range 4 * 24 * 60 * 60 {
		now = now.Add(time.Second / 4)
		if b.Due(now, gap, false) {
			attempts++
			if b.Failed(now, gap, 3) {
				reports++
			}
		}
		b.EndSweep()
	}
	if stuck := b.Stuck(); attempts < 144 || attempts > 250 || reports != 1 || len(stuck) != 1 || stuck[0] != (Stuck{gap, 3}) {
		t.Fatalf("in a day: %d attempts, %d reports, stuck %v", attempts, reports, stuck)
	}
	b.Failed(now, gap, 0)
	now = now.Add(time.Second)
	if b.Due(now, gap, false) || !b.Due(now, gap, true) {
		t.Error("a second later, it should be due only in a hurry")
	}
	b.Wake()
	if !b.Due(now, gap, false) {
		t.Error("it is not due after Wake")
	}
	b.EndSweep()
	b.EndSweep()
	if len(b.Stuck()) > 0 {
		t.Error("a gap that a whole sweep did not meet is still reported")
	}
}

func TestAttemptsThatAskedNobodyMakeNoGapStuck(t *testing.T) {
	var b Backlog
	gap, now := store.Gap{Height: 7}, time.Now()
	b.Deferred(now.Add(-time.Hour), gap)
	b.Deferred(now, gap)
	if b.Due(now.Add(time.Second), gap, false) {
		t.Error("the pause has not grown")
	}
	if b.Failed(now.Add(time.Minute), gap, 0) || len(b.Stuck()) > 0 {
		t.Error("the gap is stuck after its first search")
	}
	if !b.Failed(now.Add(time.Minute+StuckAfter), gap, 0) {
		t.Error("the gap is not stuck after its searches have failed")
	}
}
