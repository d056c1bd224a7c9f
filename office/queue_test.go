package office

import (
	"testing"
	"testing/synctest"

	"tidewater.example/sealed/internal/base/testkit/bubble"
	"tidewater.example/sealed/internal/net/officeapi"
)

func TestABacklogOfLargeTradesComesAMegabyteAtATimeAndIsNotCurrent(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		const count, size = 160, 64 << 10
		frames, got := newQueue(), 0
		go func() {
			defer frames.close()
			for range count {
				frames.put(t.Context(), &officeapi.Record{Proof: make([]byte, size)})
			}
		}()
		synctest.Wait()
		for burst, full := range frames.bursts {
			var c currency
			c.take(intake{frames: len(burst), full: full})
			if got += len(burst); len(burst)*size > 1<<20 || c.current {
				t.Errorf("%d trades come at once, after which the watch is current: %t", len(burst), c.current)
			}
			synctest.Wait()
		}
		if got != count {
			t.Errorf("%d trades came", got)
		}
	})
}
