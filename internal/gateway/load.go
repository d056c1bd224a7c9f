package gateway

import (
	"context"
	"slices"
	"sync"
	"time"

	"tidewater.example/sealed/internal/gateway/pipeline"
)

// loadEvery is how often at most a gateway asks the dealers how busy they are, and how long it waits for them.
const loadEvery = time.Second

// watchLoad tells the beat how busy the dealers are, until the epoch ends.
func (e *epoch) watchLoad() {
	for ticks := time.Tick(loadEvery); ; {
		select {
		case <-ticks:
		case <-e.ctx.Done():
			return
		}
		e.mu.Lock()
		wanted := e.pipeline.WantsLoad(time.Now())
		e.mu.Unlock()
		percent := pipeline.UnknownLoad
		if wanted {
			percent = e.quorumLoad()
		}
		e.mu.Lock()
		if e.ctx.Err() == nil {
			e.pipeline.NoteDealersLoad(percent, time.Now())
		}
		e.mu.Unlock()
	}
}

// quorumLoad returns the percent that the machines of the least busy quorum do not exceed.
// Liars can move that only among the honest dealers' answers, but as far as the busiest. So it is over
// UnknownLoad only as far as over half of the dealers are.
func (e *epoch) quorumLoad() int {
	ctx, cancel := context.WithTimeout(e.ctx, loadEvery)
	defer cancel()
	loads := slices.Repeat([]int{pipeline.UnknownLoad}, len(e.dealers))
	var asking sync.WaitGroup
	for seat, d := range e.dealers {
		asking.Go(func() {
			if reply, err := d.Load(ctx); err == nil {
				loads[seat] = reply.Percent
			}
		})
	}
	asking.Wait()
	slices.Sort(loads)
	return min(loads[e.scope.Size.Quorum()-1], max(loads[(len(loads)-1)/2], pipeline.UnknownLoad))
}
