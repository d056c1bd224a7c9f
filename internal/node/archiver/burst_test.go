package archiver

import (
	"context"
	"sync"
	"testing"
	"time"

	"tidewater.example/sealed/internal/base/testkit/knownbug"
	"tidewater.example/sealed/internal/storage/archive"
)

// A costly archive takes a stint over each read. That stands for the work of checking it, which takes no simulated time.
type costly struct {
	*bucket
	mu    sync.Mutex
	reads []time.Time
}

func (c *costly) Read(ctx context.Context, version archive.Copy, buf []byte, offset int64) error {
	err := c.bucket.Read(ctx, version, buf, offset)
	c.mu.Lock()
	c.reads = append(c.reads, time.Now())
	c.mu.Unlock()
	time.Sleep(stint)
	return err
}

// busiest returns how many cores the reads have kept busy in the worst span of a length, and forgets them.
func (c *costly) busiest(span time.Duration) float64 {
	c.mu.Lock()
	defer c.mu.Unlock()
	most, first := 0, 0
	for last, at := range c.reads {
		for at.Sub(c.reads[first]) >= span {
			first++
		}
		most = max(most, last+1-first)
	}
	c.reads = nil
	return float64(most) * float64(stint) / float64(span)
}

// Nodes may share a machine. Each paces itself only by its own live work, and all of them survey an archive as soon as it returns.
func TestNodesDoNotAllCheckAReturningArchiveAtOnce(t *testing.T) {
	knownbug.Fails(t, 1460, `the surveys took \S+ cores together`, func(t *testing.T) {
		simulate(t, func(t *testing.T, r *rig) {
			const span = 100 * time.Millisecond
			c := &costly{bucket: newBucket()}
			var members []*member
			for i := range 8 {
				m := r.start(i, c)
				defer m.Pacer.Live()()
				members = append(members, m)
			}
			time.Sleep(settle)
			c.set(down)
			time.Sleep(2 * maxProbePause)
			c.busiest(span)
			c.set("")
			time.Sleep(3 * maxProbePause)
			for _, m := range members {
				m.wantDropped(droppable)
				m.wantVerdict("after the outage", true, true)
			}
			if cores := c.busiest(span); cores > 1 {
				t.Errorf("the surveys took %.1f cores together", cores)
			}
		})
	})
}
