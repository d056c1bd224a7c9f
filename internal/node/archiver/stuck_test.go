package archiver

import (
	"testing"
	"time"

	"tidewater.example/sealed/internal/protocol/ledger"
)

func TestAWriteOffOfWhatIsStuckMakesANodeWholeAndCostsNoOtherTrade(t *testing.T) {
	simulate(t, func(t *testing.T, r *rig) {
		b := newBucket()
		m := r.settled(b)
		last, err := m.entryAt(t.Context(), volumeTrades)
		ok(t, err)
		r.alsoLost.Store(last.Batch, true)
		r.peersAway.Store(true)
		m.loseFirstBatch(b)
		m = m.restart(b)
		if time.Sleep(settle); len(m.Stuck()) > 0 {
			t.Errorf("with no seat in reach, %v are stuck", m.Stuck())
		}

		r.peersAway.Store(false)
		time.Sleep(settle)
		var named ledger.Spans
		for _, stuck := range m.Stuck() {
			named = named.With(stuck.Positions...)
		}
		if want := (ledger.Spans{{First: 1, Last: 2}, {First: 6, Last: 6}}); named.String() != want.String() || m.Whole() == nil {
			t.Fatalf("positions %v are stuck, want %v; whole: %v", named, want, m.Whole())
		}
		before := r.inVain.Load()
		if time.Sleep(10 * DefaultWait); r.inVain.Load()-before > 10 {
			t.Errorf("%d searches for lost batches in ten waits", r.inVain.Load()-before)
		}

		m.stop()
		r.state.WrittenOff = named
		m = m.restart(b)
		time.Sleep(settle)
		if m.wantVerdict("after the write-off", true, true); len(m.Stuck()) > 0 {
			t.Errorf("%v are still stuck", m.Stuck())
		}
	})
}
