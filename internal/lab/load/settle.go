package load

import (
	"context"
	"sync/atomic"
	"time"

	"tidewater.example/sealed/internal/base/code"
	"tidewater.example/sealed/internal/base/retry"
	"tidewater.example/sealed/internal/lab/history"
)

const (
	settlePause = 100 * time.Millisecond
	// settleQuiet is how long a stream that is owed nothing more is watched, in
	// case another part's trades are still to come.
	settleQuiet = 3 * time.Second
)

// settleAll follows the ledger until it has seen the whole load. That may take
// longer than the drain: the delay is reported as lag, and every trade is checked.
func (l *Load) settleAll(ctx context.Context, sent <-chan struct{}) {
	ctx, stop := context.WithCancel(ctx)
	var next, honest atomic.Uint64
	next.Store(l.First)
	go func() {
		defer stop()
		var due uint64
		for t := range l.Workload.Trades() {
			due += uint64(t.OnLedger())
		}
		<-sent
		for at, moved := next.Load(), time.Now(); retry.Sleep(ctx, settlePause); {
			if next.Load() != at {
				at, moved = next.Load(), time.Now()
			}
			caughtUp, drained := at > l.highest.Load(), time.Since(l.Start) > l.Workload.Duration()+Drain
			if caughtUp && honest.Load() >= due || caughtUp && drained && time.Since(moved) > settleQuiet ||
				drained && time.Since(moved) > Drain {
				return
			}
		}
	}()

	office := l.shared[0].Member(l.Settlement)
	for retry.Sleep(ctx, settlePause) {
		for t, err := range office.Settle(ctx, next.Load(), true) {
			if err != nil {
				if ctx.Err() == nil {
					l.record.Settled(history.Settled{Position: next.Load()}, err)
				}
				break
			}
			line := history.Settled{Position: t.Position, ID: t.ID, Got: l.content(t)}
			if t.Malformed {
				err = code.MalformedTrade
			} else if line.Got.From >= 0 && int(line.Got.From) < l.Workload.Honest() {
				honest.Add(1)
			}
			l.record.Settled(line, err)
			next.Store(t.Position + 1)
		}
	}
}
