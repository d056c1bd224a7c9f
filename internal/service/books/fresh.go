package books

import (
	"context"
	"sync/atomic"

	"golang.org/x/sync/semaphore"
)

// A fresh gives each caller the answer to a question that was put after the caller came. One question is
// under way at a time, and all who wait share the next. So callers cannot make the office flood the gateways.
type fresh[T any] struct {
	ask   func() (T, error)
	turn  *semaphore.Weighted
	asked atomic.Uint64

	answer T // of the last question, guarded by turn
	err    error
}

func newFresh[T any](ask func() (T, error)) *fresh[T] {
	return &fresh[T]{ask: ask, turn: semaphore.NewWeighted(1)}
}

func (f *fresh[T]) get(ctx context.Context) (answer T, _ error) {
	before := f.asked.Load()
	if err := f.turn.Acquire(ctx, 1); err != nil {
		return answer, err
	}
	defer f.turn.Release(1)
	if f.asked.Load() == before {
		f.asked.Add(1)
		f.answer, f.err = f.ask()
	}
	return f.answer, f.err
}
