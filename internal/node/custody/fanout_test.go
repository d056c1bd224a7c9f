package custody

import (
	"testing"

	"tidewater.example/sealed/internal/base/quorum"
	"tidewater.example/sealed/internal/protocol/handover"
)

func TestANoteGoesToAFewDealersAndThenToAll(t *testing.T) {
	const n = quorum.Size(64)
	keying, note := handover.Status{Phase: handover.Keying, Attempt: 2}, []byte("offer")
	var got [n]int
	for seat := range int(n) {
		var f fanOut
		for dealer := range f.pick(n, keying, seat, note).Each() {
			got[dealer]++
		}
		if to := f.pick(n, keying, seat, note); to != n.All() {
			t.Fatalf("a repeat went to %d dealers", to.Len())
		}
	}
	for dealer, notes := range got {
		if notes != firstRecipients {
			t.Errorf("dealer %d got %d notes at first", dealer, notes)
		}
	}

	keying.Offered = quorum.Size(n.Quorum()).All()
	for name, status := range map[string]handover.Status{"one of the last offers": keying, "a late offer": {Phase: handover.Idle}} {
		if to := new(fanOut).pick(n, status, 63, note); to != n.All() {
			t.Errorf("%s went to %d dealers", name, to.Len())
		}
	}
}
