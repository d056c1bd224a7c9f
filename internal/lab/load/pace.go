package load

import (
	"context"
	"runtime"
	"runtime/metrics"
	"time"

	"tidewater.example/sealed/internal/follow"
)

// backlogPerCore is enough waiting goroutines to keep a core busy through a nap.
const (
	backlogPerCore = 16
	nap            = time.Millisecond
)

// A pacer holds one goroutine to a schedule.
//
// It also holds it back while this process has more to do than its cores can.
// Real controllers each have a CPU; ours share one run queue, and if new trades
// may flood it, those already sent time out waiting to read their own receipts.
// The delay hides nothing, since every wait counts from when it was due.
type pacer struct {
	start    time.Time
	runnable [1]metrics.Sample
	backlog  uint64
}

func newPacer(start time.Time) *pacer {
	return &pacer{start, [1]metrics.Sample{{Name: "/sched/goroutines/runnable:goroutines"}}, backlogPerCore * uint64(runtime.GOMAXPROCS(0))}
}

func (p *pacer) wait(ctx context.Context, due time.Duration) {
	if early := due - time.Since(p.start); early > 0 {
		follow.Sleep(ctx, early)
	}
	for ctx.Err() == nil && p.swamped() {
		time.Sleep(nap)
	}
}

func (p *pacer) swamped() bool {
	metrics.Read(p.runnable[:])
	return p.runnable[0].Value.Uint64() > p.backlog
}
