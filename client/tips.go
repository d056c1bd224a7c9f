package client

import (
	"context"
	"slices"
	"sync"
	"time"

	"tidewater.example/sealed/internal/base/retry"
	"tidewater.example/sealed/internal/net/failover"
	"tidewater.example/sealed/internal/protocol/ledger"
)

const (
	// tipGap is the least time between a member's overlapping proofs of the tip. A gateway asks the dealers no more often.
	// When proofs are slow the gap is half the time of one, so a busy member has about two under way, until one is overdue.
	tipGap = 50 * time.Millisecond
	// backloggedTipGap takes its place while the member's trades are queued, since a new one could not be sent sooner anyway.
	backloggedTipGap = time.Second
	// backloggedTipGaps is how many of those a proof is put off for, if the queue lasts.
	backloggedTipGaps = 5
)

// tipBatches lets a member's concurrent calls share a proof of the tip. A batch is closed
// before its challenge is drawn, so every call in it began before the dealers were asked.
type tipBatches struct {
	mu       sync.Mutex
	open     *tipBatch     // or nil
	asking   []*tipBatch   // those that are closed and not done, the oldest first
	closedAt time.Time     // of the latest
	took     time.Duration // by the batch that was last done
}

type tipBatch struct {
	done      chan struct{}
	hurried   chan struct{} // closed when one of its calls is short of time
	hurry     sync.Once
	closedAt  time.Time
	tip       *ledger.Header // once done; nil if the call that asked has failed
	abandoned bool           // once done; that call's context has ended, so the others may yet share a proof
}

// join returns the open batch, and whether the caller has opened it. If so, it must wait, close the batch and finish it.
func (t *tipBatches) join(backlogged bool) (_ *tipBatch, opened bool, wait time.Duration) {
	t.mu.Lock()
	defer t.mu.Unlock()
	switch {
	case t.open != nil:
		return t.open, false, 0
	case backlogged:
		wait = time.Until(t.closedAt.Add(backloggedTipGap))
	case len(t.asking) > 0:
		wait = time.Until(t.closedAt.Add(min(max(tipGap, t.took/2), backloggedTipGap)))
	}
	t.open = &tipBatch{done: make(chan struct{}), hurried: make(chan struct{})}
	return t.open, true, wait
}

// awaitOverdue holds the open batch for each proof that has been under way for over half of the patience. Its gateway may be
// short of CPU, and further proofs would only add to that. It waits for none that is taken to be stuck, or once the batch is hurried.
func (t *tipBatches) awaitOverdue(ctx context.Context, patience time.Duration) {
	t.mu.Lock()
	asking, hurried := slices.Clone(t.asking), t.open.hurried
	t.mu.Unlock()
	for _, b := range asking {
		age := time.Since(b.closedAt)
		if age <= patience/2 {
			return
		}
		select {
		case <-b.done:
		case <-time.After(failover.StuckAfter*patience - age):
		case <-hurried:
		case <-ctx.Done():
		}
	}
}

// hurryInTime has the batch wait for no overdue proof once a quarter of ctx's time has gone, unless stop is called first.
func (b *tipBatch) hurryInTime(ctx context.Context) (stop func()) {
	deadline, ok := ctx.Deadline()
	if !ok {
		return func() {}
	}
	timer := time.AfterFunc(time.Until(deadline)/4, func() { b.hurry.Do(func() { close(b.hurried) }) })
	return func() { timer.Stop() }
}

func (t *tipBatches) close() {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.closedAt = time.Now()
	t.open.closedAt = t.closedAt
	t.open, t.asking = nil, append(t.asking, t.open)
}

func (t *tipBatches) finish(b *tipBatch, tip *ledger.Header, took time.Duration) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.asking = slices.DeleteFunc(t.asking, func(other *tipBatch) bool { return other == b })
	t.took = took
	b.tip = tip
	close(b.done)
}

// freshTip returns a header after which no block was sealed when it was called. The caller must not change it.
func (m *Member) freshTip(ctx context.Context) (*ledger.Header, error) {
	ctx, stop := m.calls.Timed(ctx)
	defer stop()
	ask := func() (*ledger.Header, error) { return anyGateway(ctx, m, proving, m.awaitedTip) }
	b, opened, wait := m.tips.join(m.calls.Backlogged(failover.Saving))
	for !opened {
		stopHurrying := b.hurryInTime(ctx)
		tip, abandoned := b.await(ctx, m.calls.Delay)
		stopHurrying()
		if tip != nil {
			return tip, nil
		}
		if !abandoned || ctx.Err() != nil {
			return ask() // for an error and reports of its own
		}
		b, opened, wait = m.tips.join(m.calls.Backlogged(failover.Saving))
	}
	stopHurrying := b.hurryInTime(ctx)
	defer stopHurrying()
	pause(ctx, wait)
	for waits := 1; waits < backloggedTipGaps && m.calls.Backlogged(failover.Saving); waits++ {
		pause(ctx, backloggedTipGap)
	}
	m.tips.awaitOverdue(ctx, m.ledger.options.Patience)
	m.tips.close()
	tip, err := ask()
	b.abandoned = ctx.Err() != nil
	m.tips.finish(b, tip, time.Since(b.closedAt))
	return tip, err
}

// pause waits for so long, or for less if ctx has little time left: all the pauses before one proof take at most half of that.
func pause(ctx context.Context, wait time.Duration) {
	if deadline, ok := ctx.Deadline(); ok {
		wait = min(wait, time.Until(deadline)/(2*backloggedTipGaps))
	}
	if wait > 0 {
		retry.Sleep(ctx, wait)
	}
}

// await returns the batch's tip, or nil if it has none when the context ends or a limit that is not zero has passed.
func (b *tipBatch) await(ctx context.Context, limit time.Duration) (_ *ledger.Header, abandoned bool) {
	var late <-chan time.Time
	if limit > 0 {
		late = time.After(limit)
	}
	select {
	case <-b.done:
		return b.tip, b.abandoned
	case <-late:
	case <-ctx.Done():
	}
	return nil, false
}
