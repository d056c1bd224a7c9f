package load

import (
	"context"
	"runtime"
	"runtime/metrics"
	"time"
)

const (
	// backlogPerCore is enough waiting goroutines to keep a core busy through a nap.
	backlogPerCore = 16
	// nap is the shortest sleep. Jobs that fall due within one are started together,
	// since to wake a thread for each costs more than the lab's other work on it.
	nap = time.Millisecond
	// lookEvery is how many jobs are started for each look at the scheduler, which takes its lock.
	lookEvery = 8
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
	jobs     uint64
	timer    *time.Timer
}

func newPacer(start time.Time) *pacer {
	return &pacer{
		start:    start,
		runnable: [1]metrics.Sample{{Name: "/sched/goroutines/runnable:goroutines"}},
		backlog:  backlogPerCore * uint64(runtime.GOMAXPROCS(0)),
		timer:    time.NewTimer(0),
	}
}

func (p *pacer) wait(ctx context.Context, due time.Duration) {
	if early := due - time.Since(p.start); early > 0 {
		p.timer.Reset(max(early, nap))
		select {
		case <-p.timer.C:
		case <-ctx.Done():
		}
	}
	p.jobs++
	for p.jobs%lookEvery == 0 && ctx.Err() == nil && p.swamped() {
		time.Sleep(nap)
	}
}

func (p *pacer) swamped() bool {
	metrics.Read(p.runnable[:])
	return p.runnable[0].Value.Uint64() > p.backlog
}
