package admission

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"time"
)

type squatter struct{ preempted atomic.Int32 }

func (*squatter) Preemptible() bool { return true }
func (s *squatter) Preempt()        { s.preempted.Add(1) }

func TestANewcomerGetsInHoweverManyHoldOnePlace(t *testing.T) {
	limiter, calls := NewPreemptiveLimiter(64), new(squatter)
	for range 1000 {
		if limiter.Admit(new(Share), 1, calls) == nil {
			t.Fatal("a newcomer was turned away")
		}
	}
	if limiter.Taken() != 64 || calls.preempted.Load() != 1000-64 {
		t.Errorf("%d places are taken, and %d calls were ended", limiter.Taken(), calls.preempted.Load())
	}
}

func TestTheLargestHolderGivesWayAndNeverToItself(t *testing.T) {
	limiter, hog, modest := NewPreemptiveLimiter(16), new(squatter), new(squatter)
	var hogs Share
	limiter.Admit(new(Share), 4, modest)
	for limiter.Admit(&hogs, 1, hog) != nil {
	}
	if hog.preempted.Load() != 0 {
		t.Fatal("the hog ended calls of its own")
	}
	if limiter.Admit(new(Share), 6, modest) == nil || modest.preempted.Load() != 0 || hog.preempted.Load() != 2 {
		t.Errorf("%d calls of the hog were ended, and %d of the other", hog.preempted.Load(), modest.preempted.Load())
	}
}

func TestPlacesAreGivenBackOnceWhoeverEndsTheCall(t *testing.T) {
	limiter, queue := NewPreemptiveLimiter(16), NewQueue(small)
	var members sync.WaitGroup
	for range 32 {
		members.Go(func() {
			var inLimiter Share
			var flow Flow
			for range 200 {
				if h := limiter.Admit(&inLimiter, 2, new(squatter)); h != nil {
					h.Grow(1)
					h.Release()
				}
				ctx, cancel := context.WithTimeout(t.Context(), 20*time.Microsecond)
				release := queue.Acquire(ctx, Crowd, &flow, 3)
				cancel()
				if release != nil {
					release(true)
				}
			}
		})
	}
	members.Wait()
	if limiter.Taken() != 0 || queue.limiter.Taken() != 0 || queue.Acquire(t.Context(), Crowd, new(Flow), 1) == nil {
		t.Errorf("%d places of the limiter are still taken, and %d of the queue", limiter.Taken(), queue.limiter.Taken())
	}
}
