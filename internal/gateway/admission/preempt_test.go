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
	room, calls := NewPreemptiveRoom(64), new(squatter)
	for range 1000 {
		if room.Admit(new(Share), 1, calls) == nil {
			t.Fatal("a newcomer was turned away")
		}
	}
	if room.Taken() != 64 || calls.preempted.Load() != 1000-64 {
		t.Errorf("%d places are taken, and %d calls were ended", room.Taken(), calls.preempted.Load())
	}
}

func TestTheLargestHolderGivesWayAndNeverToItself(t *testing.T) {
	room, hog, modest := NewPreemptiveRoom(16), new(squatter), new(squatter)
	var hogs Share
	room.Admit(new(Share), 4, modest)
	for room.Admit(&hogs, 1, hog) != nil {
	}
	if hog.preempted.Load() != 0 {
		t.Fatal("the hog ended calls of its own")
	}
	if room.Admit(new(Share), 6, modest) == nil || modest.preempted.Load() != 0 || hog.preempted.Load() != 2 {
		t.Errorf("%d calls of the hog were ended, and %d of the other", hog.preempted.Load(), modest.preempted.Load())
	}
}

func TestPlacesAreGivenBackOnceWhoeverEndsTheCall(t *testing.T) {
	room, queue := NewPreemptiveRoom(16), NewQueue(small)
	var members sync.WaitGroup
	for range 32 {
		members.Go(func() {
			var inRoom Share
			var flow Flow
			for range 200 {
				if h := room.Admit(&inRoom, 2, new(squatter)); h != nil {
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
	if room.Taken() != 0 || queue.limiter.Taken() != 0 || queue.Acquire(t.Context(), Crowd, new(Flow), 1) == nil {
		t.Errorf("%d places of the room are still taken, and %d of the queue", room.Taken(), queue.limiter.Taken())
	}
}
