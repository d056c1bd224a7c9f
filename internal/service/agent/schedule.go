package agent

import (
	"context"
	"errors"
	"io/fs"
	"os"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"

	"tidewater.example/sealed/client"
	"tidewater.example/sealed/internal/base/random"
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
	backlog  []*entry      // in the order of their next attempts
	first    int           // the first attempts that are running
	retries  int           // the backlog's attempts that are running
	failures int           // the attempts that have failed since the last receipt
	served   bool          // some attempt has had a receipt since the start
}

// start must come before add. Whatever is not saved when stop is called stays on disk.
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

// admit gives a new entry its first attempt. During an outage only one runs at a time, or they would all arrive as it ends.
func (q *queue) admit(e *entry) {
	q.mu.Lock()
	defer q.mu.Unlock()
	if q.failures > 0 && q.first > 0 || q.first >= maxSending || e.withdrawals > 0 || q.ctx.Err() != nil {
		e.newUntil = time.Now().Add(firstAttemptTimeout)
		q.backlog = append(q.backlog, e)
		q.wake()
		return
	}
	q.launch(e, firstAttemptTimeout, &q.first)
}

// launchNew gives their first attempts to the entries that admit has lately put off, while the ledger serves. The caller holds mu.
func (q *queue) launchNew() {
	for now := time.Now(); q.failures == 0 && q.first < maxSending && q.ctx.Err() == nil; {
		i := slices.IndexFunc(q.backlog, func(e *entry) bool { return now.Before(e.newUntil) && e.withdrawals == 0 })
		if i < 0 {
			return
		}
		q.launch(q.backlog[i], firstAttemptTimeout, &q.first)
		q.backlog = slices.Delete(q.backlog, i, i+1)
	}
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
		idle, failures := q.next() < 0, q.failures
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
			gap = max(gap<<min(failures, maxDoublings), time.Second)
		}
		select {
		case <-time.After(random.Duration(2*gap + 1)):
			q.retryNext()
		case <-q.ctx.Done():
		}
	}
}

// next returns the place in the backlog of the entry to attempt, or -1. Unless the ledger is known to serve, one attempt probes for all.
func (s *schedule) next() int {
	if s.retries >= maxSending/2 || s.retries > 0 && (s.failures > 0 || !s.served) {
		return -1
	}
	return slices.IndexFunc(s.backlog, func(e *entry) bool { return e.withdrawals == 0 })
}

func (q *queue) retryNext() {
	q.mu.Lock()
	defer q.mu.Unlock()
	if i := q.next(); i >= 0 {
		q.launch(q.backlog[i], callTimeout, &q.retries)
		q.backlog = slices.Delete(q.backlog, i, i+1)
	}
}

// launch starts an attempt, and counts it while it runs. The caller holds mu.
func (q *queue) launch(e *entry, timeout time.Duration, count *int) {
	ctx, cancel := context.WithTimeout(q.ctx, timeout)
	ended := make(chan struct{})
	e.interrupt = func() {
		cancel()
		<-ended
	}
	*count++
	e.newUntil = time.Time{}
	q.running.Go(func() {
		defer close(ended)
		defer cancel()
		setback := q.attempt(ctx, e)
		q.mu.Lock()
		defer q.mu.Unlock()
		*count--
		e.interrupt = nil
		if setback != nil {
			q.backlog = append(q.backlog, e)
		}
		if setback != nil && ctx.Err() != context.Canceled {
			q.noteFailure(e, setback)
		}
		q.launchNew()
		q.wake()
	})
}

func (q *queue) noteFailure(e *entry, setback error) {
	if q.failures == 0 {
		q.log.Warn("trades are waiting in the outbox", "error", setback)
	}
	q.failures++
	e.Error = problemOf(setback)
}

// suspend ends an entry's running attempt, and starts no other until resume is called.
func (q *queue) suspend(e *entry) (resume func()) {
	q.mu.Lock()
	e.withdrawals++
	interrupt := e.interrupt
	q.mu.Unlock()
	if interrupt != nil {
		interrupt()
	}
	return func() {
		q.mu.Lock()
		defer q.mu.Unlock()
		e.withdrawals--
		q.wake()
	}
}

// attempt gives an entry its outcome, or else returns why it must be tried again.
func (q *queue) attempt(ctx context.Context, e *entry) (setback error) {
	if q.sending.Acquire(ctx, 1) != nil {
		return client.ErrUnavailable.Errorf("earlier trades are still waiting for the ledger")
	}
	defer q.sending.Release(1)
	var r request
	err := q.load(e.Ticket, &r)
	if errors.Is(err, errDamaged) || errors.Is(err, fs.ErrNotExist) {
		return q.fail(e, nil, nil, err)
	} else if err != nil {
		return err
	}
	receipt, err := q.sender.send(ctx, &r)
	switch {
	case err == nil, receipt != nil && errors.Is(err, client.ErrReplayed) && r.Kind != kindTrade: // an offer that was accepted before
		q.finish(e, receipt, err)
		return nil
	case client.IsFinal(err), errors.Is(err, errDamaged): // no further attempt mends damage, and its entry stays in doubt
		return q.fail(e, r.Body, receipt, err)
	}
	return err
}

// finish removes a saved entry. That need not be durable, since another attempt would get the same receipt.
func (q *queue) finish(e *entry, receipt *client.Receipt, err error) {
	defer q.lockFile(e.Ticket)()
	_ = os.Remove(q.files.path(e.Ticket))
	q.mu.Lock()
	defer q.mu.Unlock()
	delete(q.entries, e.Ticket)
	if q.failures > 0 {
		q.log.Info("the ledger is saving again", "queued", len(q.backlog))
	}
	q.failures, q.served = 0, true
	e.settle(receipt, err)
}

// fail records a refusal durably before anyone hears of it, so that no restart sends what a caller has given up.
func (q *queue) fail(e *entry, body []byte, receipt *client.Receipt, refusal error) (setback error) {
	defer q.lockFile(e.Ticket)()
	q.mu.Lock()
	r := request{OutboxEntry: e.OutboxEntry, Body: body}
	q.mu.Unlock()
	r.State, r.Error = stateFailed, problemWith(receipt, refusal)
	if err := q.files.replace(e.Ticket, r); err != nil {
		return err
	}
	q.log.Warn("a trade was refused", "ticket", e.Ticket, "code", r.Error.Code)
	q.mu.Lock()
	defer q.mu.Unlock()
	e.State, e.Error = r.State, r.Error
	e.settle(receipt, refusal)
	return nil
}
