package gateway

// A sync on a disk that stalls takes as long for a few trades as for a full batch. A window that closed on that
// delay would only lower the rate. The gateway cannot tell it from a queue or a narrow link, so it asks the dealers.

import (
	"context"
	"slices"
	"sync/atomic"
	"time"
)

const (
	// askDisksEvery is the least time between two questions to a dealer, and how long a trade waits before the first.
	askDisksEvery = 500 * time.Millisecond
	// diskReportLasts is how long an answer counts, and is waited for.
	diskReportLasts = 10 * time.Second
)

// A diskReport is a dealer's last word on its disk.
type diskReport struct {
	asking atomic.Bool
	last   atomic.Pointer[slowestWrite]
}

type slowestWrite struct {
	took time.Duration
	told time.Time
}

// askAboutDisks asks each dealer that is within reach, unless it has just been asked.
func (e *epoch) askAboutDisks() {
	for _, d := range e.dealers {
		if !d.Up() || d.disk.asking.Swap(true) {
			continue
		}
		e.g.running.Go(func() {
			ctx, cancel := context.WithTimeout(e.ctx, diskReportLasts)
			defer cancel()
			if took, err := d.SlowestWrite(ctx); err == nil {
				d.disk.last.Store(&slowestWrite{time.Duration(took) * time.Millisecond, time.Now()})
			}
			time.AfterFunc(askDisksEvery, func() { d.disk.asking.Store(false) })
		})
	}
}

// diskDelay returns how long a write takes at the slowest dealer of the quickest quorum within reach. Liars cannot raise it
// while they and the dealers out of reach are at most f.
func (e *epoch) diskDelay() time.Duration {
	var delays []time.Duration
	for _, d := range e.dealers {
		switch last := d.disk.last.Load(); {
		case !d.Up():
		case last != nil && time.Since(last.told) < diskReportLasts:
			delays = append(delays, last.took)
		default:
			delays = append(delays, 0)
		}
	}
	needed := e.scope.Size.Quorum()
	if len(delays) < needed {
		return 0
	}
	slices.Sort(delays)
	return delays[needed-1]
}

// allowForDisks returns how much of a trade's wait is put down to the dealers' disks, given the age of the oldest.
func (e *epoch) allowForDisks(oldest time.Duration) time.Duration {
	if oldest > askDisksEvery {
		e.askAboutDisks()
	}
	delay, l := e.diskDelay(), e.g.limiters
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.window.DiskAllowance(delay)
}
