package admission

import (
	"testing"
	"time"

	"tidewater.example/sealed/internal/base/testkit/knownbug"
)

func TestTheWindowOpensAgainIfAcksAndBlocksTakeSecondsAtAnyLoad(t *testing.T) {
	knownbug.Fails(t, 258, `trades were shed`, func(t *testing.T) {
		m := newModel(10_000, 100*time.Millisecond)
		m.run(200, 10*time.Second)
		m.latency = 5 * time.Second
		for range 30 {
			m.window.Ordered(m.latency)
			m.run(200, time.Second)
		}
		if r := m.run(200, time.Minute); r.shed > 0 {
			t.Errorf("%d trades were shed, and %d saved, at a fiftieth of the capacity", r.shed, r.saved)
		}
	})
}

func TestOnlySlowWritesEarnAnAllowanceAndOnlyUntilBatchesAreFull(t *testing.T) {
	for _, c := range []struct {
		rate               int
		write, least, most time.Duration
	}{
		{200, promptWrite, 0, 0},
		{200, time.Second, 3 * time.Second, 4 * time.Second},
		{200, time.Hour, 4 * time.Second, maxDiskAllowance},
		{5000, time.Hour, 0, time.Second},
	} {
		m := newModel(10_000, 100*time.Millisecond)
		m.run(c.rate, 10*time.Second)
		if got := m.window.DiskAllowance(c.write); got < c.least || got > c.most {
			t.Errorf("%+v: the allowance is %v", c, got)
		}
		if got := m.window.DiskAllowance(0); got != 0 {
			t.Errorf("%+v: %v is left once writes are quick", c, got)
		}
	}
}
