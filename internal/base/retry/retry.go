// Package retry has the waits between one try and the next.
package retry

import (
	"context"
	"time"
)

// Sleep waits for d or until ctx ends, and reports whether ctx is still live then.
func Sleep(ctx context.Context, d time.Duration) bool {
	wait, cancel := context.WithTimeout(ctx, d)
	defer cancel()
	<-wait.Done()
	return ctx.Err() == nil
}
