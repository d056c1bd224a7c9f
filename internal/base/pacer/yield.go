package pacer

import (
	"context"
	"time"
)

// Yield rests after work that could hold no turn, because it may have waited for the network.
// The rest ends once no live work is in progress.
func (p *Pacer) Yield(ctx context.Context, worked time.Duration) {
	select {
	case <-p.nextIdle():
	case <-time.After(restPerWork * worked):
	case <-ctx.Done():
	}
}
