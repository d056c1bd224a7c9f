package pacer

import (
	"context"
	"errors"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"tidewater.example/sealed/internal/base/testkit/bubble"
)

// busy keeps a queue full of steps for ten seconds, and returns the cores that they took.
func busy(t *testing.T, q *Queue, step time.Duration) float64 {
	const span = 10 * time.Second
	ctx, cancel := context.WithTimeout(t.Context(), span)
	defer cancel()
	worked := make([]time.Duration, 10*q.pacer.Turns())
	var workers sync.WaitGroup
	for i := range worked {
		workers.Go(func() {
			for ctx.Err() == nil {
				if done, err := q.Take(ctx); err == nil {
					time.Sleep(step)
					worked[i] += step
					done()
				}
			}
		})
	}
	workers.Wait()
	var sum time.Duration
	for _, w := range worked {
		sum += w
	}
	return sum.Seconds() / span.Seconds()
}

func near(t *testing.T, what string, got, want float64) {
	t.Helper()
	if got < 0.97*want || got > 1.03*want {
		t.Errorf("%s, background work took %.3f cores, want %.3f", what, got, want)
	}
}

func TestBackgroundWorkYieldsAndIsNotStarved(t *testing.T) {
	for _, step := range []time.Duration{time.Millisecond, 20 * time.Millisecond} {
		bubble.Test(t, func(t *testing.T) {
			p := New()
			turns := float64(p.Turns())
			near(t, "alone", busy(t, p.Queue(), step), turns)
			near(t, "with a share", busy(t, p.Share(0.2), step), 0.2)
			first, second := p.Live(), p.Live()
			first()
			near(t, "beside live work", busy(t, p.Queue(), step), turns/4)
			second()
			near(t, "after live work", busy(t, p.Queue(), step), turns)
		})
	}
}

// exhaust works on every turn at once.
func exhaust(t *testing.T, q *Queue, step time.Duration) {
	for range q.pacer.Turns() {
		done, _ := q.Take(t.Context())
		defer done()
	}
	time.Sleep(step)
}

func wait(t *testing.T, q *Queue) time.Duration {
	began := time.Now()
	done, _ := q.Take(t.Context())
	done()
	return time.Since(began)
}

func TestARestEndsWithTheLiveWork(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		p := New()
		exhaust(t, p.Queue(), 10*time.Millisecond)
		time.AfterFunc(5*time.Millisecond, p.Live())
		if waited := wait(t, p.Queue()); waited != 5*time.Millisecond {
			t.Errorf("waited %v", waited)
		}
	})
}

func TestASlowDiskEarnsNoLongRest(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		p := New()
		defer p.Live()()
		exhaust(t, p.Queue(), time.Minute)
		if waited := wait(t, p.Queue()); waited != restPerWork*longestStep {
			t.Errorf("waited %v", waited)
		}
	})
}

func TestAFullQueueHoldsUpNoOther(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		const step = 50 * time.Millisecond
		p := New()
		var flood sync.WaitGroup
		defer flood.Wait()
		flood.Go(func() { busy(t, p.Queue(), step) })
		synctest.Wait()
		if waited := wait(t, p.Queue()); waited > step {
			t.Errorf("waited %v", waited)
		}
	})
}

func TestACallerThatGivesUpLosesNoTurn(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		p := New()
		q, done := p.Queue(), p.Live()
		exhaust(t, q, longestStep)
		for range 2 * p.Turns() {
			ctx, cancel := context.WithTimeout(t.Context(), time.Millisecond)
			if _, err := q.Take(ctx); !errors.Is(err, context.DeadlineExceeded) {
				t.Errorf("got %v during a rest", err)
			}
			cancel()
		}
		done()
		near(t, "afterwards", busy(t, q, longestStep), float64(p.Turns()))
	})
}
