package agent

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"

	"tidewater.example/sealed/client"
	"tidewater.example/sealed/internal/base/random"
	"tidewater.example/sealed/internal/base/retry"
)

// A new request gets one attempt at once. If that fails, it joins the backlog, which leaves at a fixed mean rate, however
// long it is and however often callers ask. journal/agent.md compares other schedules.
const (
	firstAttemptTimeout = 10 * time.Second
	// maxSending bounds the attempts that hold a body in memory. The backlog may take half of them.
	maxSending = 32
	// maxDoublings is how often the backlog's gap doubles while attempts fail.
	maxDoublings = 3
)

// A schedule is the part of a queue that says when entries are attempted.
type schedule struct {
	ctx      context.Context // ends when the queue stops
	running  sync.WaitGroup
	sending  *semaphore.Weighted
	changed  chan struct{} // wakes drain
	backlog  []*job        // in the order of their next attempts
	first    int           // the first attempts that are running
	retries  int           // the backlog's attempts that are running
	failures int           // the attempts that have failed since the last receipt
	served   bool          // some attempt has had a receipt since the start
}

// start must come before track. Whatever is not saved when stop is called stays on disk.
func (q *queue) start() (stop func()) {
	ctx, cancel := context.WithCancel(context.Background())
	q.ctx, q.sending, q.changed = ctx, semaphore.NewWeighted(maxSending), make(chan struct{}, 1)
	q.running.Go(q.drain)
	return func() {
		q.mu.Lock()
		cancel()
		q.mu.Unlock()
		q.running.Wait()
	}
}

func (s *schedule) wake() {
	select {
	case s.changed <- struct{}{}:
	default:
	}
}

// admit gives a new job its first attempt. During an outage only one runs at a time, or they would all arrive as it ends. The caller holds mu.
func (q *queue) admit(j *job) {
	if q.failures > 0 && q.first > 0 || q.first >= maxSending || q.ctx.Err() != nil {
		j.newUntil = time.Now().Add(firstAttemptTimeout)
		q.backlog = append(q.backlog, j)
		q.wake()
		return
	}
	q.launch(j, firstAttemptTimeout, &q.first)
}

// launchNew gives their first attempts to the jobs that admit has lately put off, while the ledger serves. The caller holds mu.
func (q *queue) launchNew() {
	for now := time.Now(); q.failures == 0 && q.first < maxSending && q.ctx.Err() == nil; {
		i := slices.IndexFunc(q.backlog, func(j *job) bool { return now.Before(j.newUntil) })
		if i < 0 {
			return
		}
		q.launch(q.backlog[i], firstAttemptTimeout, &q.first)
		q.backlog = slices.Delete(q.backlog, i, i+1)
	}
}

func (s *schedule) leaveBacklog(j *job) {
	s.backlog = slices.DeleteFunc(s.backlog, func(other *job) bool { return other == j })
}

// stalled reports whether an attempt has failed since the last receipt.
func (q *queue) stalled() bool {
	q.mu.Lock()
	defer q.mu.Unlock()
	return q.failures > 0
}

// drain pauses before each attempt, the first too, because agents start together after a power cut.
func (q *queue) drain() {
	for q.ctx.Err() == nil {
		q.mu.Lock()
		idle, failures := !q.mayRetry(), q.failures
		q.mu.Unlock()
		if idle {
			select {
			case <-q.changed:
			case <-q.ctx.Done():
			}
			continue
		}
		gap := q.sender.drainGap()
		if failures > 0 {
			gap = max(retry.Pause(gap, gap<<maxDoublings, failures), time.Second)
		}
		select {
		case <-time.After(random.Duration(2*gap + 1)):
			q.retryNext()
		case <-q.ctx.Done():
		}
	}
}

// mayRetry reports whether the backlog's first job may be attempted. Unless the ledger is known to serve, one attempt probes for all.
func (s *schedule) mayRetry() bool {
	probing := s.retries > 0 && (s.failures > 0 || !s.served)
	return len(s.backlog) > 0 && s.retries < maxSending/2 && !probing
}

func (q *queue) retryNext() {
	q.mu.Lock()
	defer q.mu.Unlock()
	if q.mayRetry() {
		q.launch(q.backlog[0], callTimeout, &q.retries)
		q.backlog = slices.Delete(q.backlog, 0, 1)
	}
}

// launch starts an attempt, and counts it while it runs. The caller holds mu.
func (q *queue) launch(j *job, timeout time.Duration, count *int) {
	ctx, cancel := context.WithTimeout(q.ctx, timeout)
	j.cancel, j.newUntil = cancel, time.Time{}
	*count++
	q.running.Go(func() {
		defer cancel()
		r := q.attempt(ctx, j)
		q.mu.Lock()
		defer q.mu.Unlock()
		*count--
		j.cancel = nil
		q.noteResult(j, r)
		q.launchNew()
		q.wake()
	})
}

func (q *queue) attempt(ctx context.Context, j *job) (r result) {
	if q.sending.Acquire(ctx, 1) != nil {
		return result{err: client.ErrUnavailable.Errorf("earlier trades are still waiting for the ledger")}
	}
	defer q.sending.Release(1)
	r.receipt, r.repeated, r.err = q.sender.send(ctx, j.entry)
	return r
}

// noteResult ends a job, or returns it to the backlog. The caller holds mu.
func (q *queue) noteResult(j *job, r result) {
	switch {
	case r.receipt != nil:
		if q.failures > 0 {
			q.log.Info("the ledger is saving again", "queued", len(q.backlog))
		}
		q.failures, q.served, q.blockage = 0, true, nil
		r.retried = j.setback != nil
		q.finish(j, r)
	case errors.Is(r.err, client.ErrNotQueued):
		q.finish(j, r)
	case j.replaced:
		q.finish(j, result{err: client.ErrNotQueued})
	case client.IsRefusal(r.err):
		q.log.Warn("a trade was refused", "ticket", ticketOf(j.entry.Key), "code", client.CodeOf(r.err))
		q.blockage = nil
		q.finish(j, r)
	default:
		q.backlog = append(q.backlog, j)
		if q.ctx.Err() == nil {
			q.noteSetback(j, r.err)
		}
	}
}

// withoutTradeID is for the log, where a trade's ID would tie the member to a position on the ledger.
func withoutTradeID(err error) error {
	if pending, inDoubt := errors.AsType[*client.PendingError](err); inDoubt {
		return pending.Err
	}
	return err
}

func (q *queue) noteSetback(j *job, setback error) {
	if q.failures == 0 {
		q.log.Warn("trades are waiting in the outbox", "error", withoutTradeID(setback))
	}
	q.failures++
	j.setback, q.blockage = setback, nil
	if !blocks(setback) {
		return
	}
	q.blockage = setback
	select {
	case <-j.blocked:
	default:
		close(j.blocked)
	}
}

// blocks reports whether an error says that the profile can save nothing until somebody mends it.
func blocks(err error) bool {
	return client.CodeOf(err).Blocks()
}
