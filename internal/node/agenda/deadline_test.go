package agenda

import (
	"testing"
	"time"

	"tidewater.example/sealed/internal/protocol/ledger/ledgertest"
)

// Each block that the dealer calls for is dated by a right clock, and so leaves the draw due.
func TestAFastClockCallsForEverFewerBlocks(t *testing.T) {
	l, a := ledgertest.New(t, 7), New(7)
	now, blocks := time.UnixMilli(int64(l.State.Handover.Status().DueMs)), 0
	for step := range 10_000 { // ten minutes
		if !a.Idle(l.State, now) {
			blocks++
			a.NoteDeadline(l.State, now)
		} else if step < 3 {
			t.Fatalf("the dealer rests after %d blocks, which liars may have dated back", step)
		}
		if len(a.Proposal(l.State, now).Notes) != 1 {
			t.Fatal("its own proposal does not open the draw")
		}
		now = now.Add(60 * time.Millisecond)
	}
	if blocks != 30 {
		t.Errorf("it called for %d blocks, want three before each of ten rests", blocks)
	}
}
