package client

import (
	"testing"
	"time"
)

func TestACorrectionEndsWhenTheClockIsSet(t *testing.T) {
	const slow = 8 * time.Minute
	l := new(Ledger)
	l.noteLedgerTime(time.Now().Add(slow), time.Time{})
	if l.offset() < slow/2 {
		t.Fatalf("a slow clock is corrected by %v", l.offset())
	}
	before := *l.skew.Load()
	before.wall = before.wall.Add(-slow) // so the wall clock has since jumped forward, and the monotonic one has not
	l.skew.Store(&before)
	if l.offset() != 0 {
		t.Errorf("a clock that is set right is still corrected by %v", l.offset())
	}
}
