//go:build overlaid && !race

// A disk can be slow in simulated time only with the runtime of ../search/overlay.sh. Run `make test-slow-disks`.

package sim

import (
	"net/netip"
	"sync/atomic"
	"testing"
	"time"

	"tidewater.example/sealed/internal/base/testkit/knownbug"
)

// healOnSlowDisks is the promise check's scene winner-cut-off. A dealer wins its seat unawares, and is needed
// as soon as the cut heals. From shortly before that, every sync of every node takes so long.
func healOnSlowDisks(t *testing.T, sync time.Duration) {
	var slow atomic.Bool
	writing := func(_ *Process, op, _ string) {
		if op == "sync" && slow.Load() {
			time.Sleep(sync)
		}
	}
	Run(t, Options{Seats: 4, Writing: writing}, func(t *testing.T, c *Cluster) {
		r, away, dead := newHandoverRig(t, c), c.Nodes()[0], c.Nodes()[1]
		must(t, r.save(time.Minute))
		heal := c.Network.Cut(func(from, to netip.Addr) bool { return from == away.IP || to == away.IP })
		for range 20 {
			must(t, r.save(time.Minute))
		}
		r.draw(dead)
		for range 30 {
			must(t, r.save(time.Minute))
			time.Sleep(400 * time.Millisecond)
		}
		dead.Crash()
		slow.Store(true)
		defer slow.Store(false)
		healed := time.Now().Add(3 * time.Second)
		time.AfterFunc(time.Until(healed), heal)
		must(t, r.save(5*time.Minute))
		if took := time.Since(healed); took > 10*time.Second {
			t.Errorf("saving resumed only %v after the partition", took)
		}
	})
}

func TestSavingResumesWithinTenSecondsOnSlowDisks(t *testing.T) {
	healOnSlowDisks(t, 200*time.Millisecond)
}

func TestSavingResumesWithinTenSecondsOnVerySlowDisks(t *testing.T) {
	knownbug.Fails(t, 239, `saving resumed only`, func(t *testing.T) { healOnSlowDisks(t, 500*time.Millisecond) })
}
