// Package retry has the waits between one try and the next.
package retry

import (
	"context"
	"time"
)

// Pause returns the wait after a failure that so many others have preceded. It doubles from the first to the longest.
func Pause(first, longest time.Duration, failures int) time.Duration {
	for ; failures > 0 && 0 < first && first < longest; failures-- {
		first += min(first, longest-first)
	}
	return min(first, longest)
}

// Sleep waits for d or until ctx ends, and reports whether ctx is still live then.
func Sleep(ctx context.Context, d time.Duration) bool {
	t := time.NewTimer(d)
	defer t.Stop()
	select {
	case <-ctx.Done():
	case <-t.C:
	}
	return ctx.Err() == nil
}
