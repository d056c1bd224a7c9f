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
