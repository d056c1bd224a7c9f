package follow

import (
	"context"
	"errors"
	"log/slog"
	"sync"
	"time"

	"tidewater.example/sealed/internal/base/code"
	"tidewater.example/sealed/internal/base/retry"
)

const (
	// linkPatience is how long a walk tries to get a lost link back. It covers several of the
	// longest pauses between two dials.
	linkPatience = 5 * time.Second
	// busyPatience is how long a walk repeats a request to a node that keeps telling it to come back,
	// as one does whose archive is slow. To give up would throw away the whole walk so far.
	busyPatience = 5 * time.Minute
)

// Persist repeats one request of a long walk, one try at a time.
//
// A node that names a time to come back is alive, so it has busyPatience, and is asked ever more rarely.
// One that is just unavailable has linkPatience. It may be dead, or other strangers may have displaced this link.
// Both count from a failure, so the time that a request took to fail uses up neither.
func Persist[T any](ctx context.Context, ask func() (T, error)) (T, error) {
	result, err := ask()
	failed := time.Now()
	tell := sync.OnceFunc(func() { slog.Warn("waiting for the node", "at_most", busyPatience, "why", err) })
	for lost, wasBusy := failed, false; ; result, err = ask() {
		pause := retryAfter(err)
		if wasBusy {
			lost = time.Now()
		}
		wasBusy = pause > 0
		again := wasBusy || code.Of(err) == code.Unavailable && time.Since(lost) <= linkPatience
		waited := time.Since(failed)
		if wasBusy && waited > linkPatience {
			tell()
		}
		if !again || waited > busyPatience || !retry.Sleep(ctx, max(retryPause, min(pause, linkPatience), waited/8)) {
			return result, err
		}
	}
}

// retryAfter returns the wait that a refusal asks for, or zero.
func retryAfter(err error) time.Duration {
	if refusal, ok := errors.AsType[*code.Error](err); ok {
		return refusal.RetryAfter
	}
	return 0
}
