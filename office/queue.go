package office

import (
	"context"

	"golang.org/x/sync/semaphore"

	"tidewater.example/sealed/internal/net/officeapi"
)

// These bound the frames that wait to be verified, and so the items of one News. Trades of up to 3 KB meet the first.
const maxUnverified, maxUnverifiedBytes = 256, 1 << 20

// A queue takes frames from the goroutine that reads them to the one that verifies them.
type queue struct {
	frames chan officeapi.Message
	room   *semaphore.Weighted
}

func newQueue() *queue {
	return &queue{make(chan officeapi.Message, maxUnverified), semaphore.NewWeighted(maxUnverifiedBytes)}
}

func (q *queue) put(ctx context.Context, frame officeapi.Message) error {
	if err := q.room.Acquire(ctx, officeapi.Bulk(frame)); err != nil {
		return err
	}
	select {
	case q.frames <- frame:
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}

func (q *queue) close()        { close(q.frames) }
func (q *queue) waiting() bool { return len(q.frames) > 0 }

// bursts waits for one frame at a time, and yields it with those behind it, and whether their bytes may have held up the next.
func (q *queue) bursts(yield func(_ []officeapi.Message, full bool) bool) {
	for first := range q.frames {
		burst, bytes := []officeapi.Message{first}, officeapi.Bulk(first)
		for range len(q.frames) {
			frame := <-q.frames
			burst, bytes = append(burst, frame), bytes+officeapi.Bulk(frame)
		}
		q.room.Release(bytes)
		if !yield(burst, bytes+officeapi.MaxFrameBytes > maxUnverifiedBytes) {
			return
		}
	}
}
