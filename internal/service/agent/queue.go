package agent

import (
	"context"
	"log/slog"
	"sync"
	"time"

	"tidewater.example/sealed/client"
)

// A sender is the queue's way to the outbox and the ledger. All its methods may be called at once.
type sender interface {
	// send is client.Outbox.Send.
	send(context.Context, client.Queued) (_ *client.Receipt, repeated bool, _ error)
	drainGap() time.Duration
}

// A job is the agent's work on one entry that waits in the outbox. The queue's mutex guards it.
type job struct {
	entry client.Queued // never changes

	cancel   context.CancelFunc // ends the running attempt; nil if none runs
	replaced bool               // a withdrawal has taken the entry's place
	newUntil time.Time          // if it has had no attempt, it may pass the backlog until then
	setback  error              // why its last attempt failed

	blocked chan struct{} // closed once an attempt has shown that the profile must be mended first
	done    chan struct{} // closed once result is set
	result  result
}

// A result is what has ended a job. Its error is client.ErrNotQueued if somebody else has finished or replaced the entry.
type result struct {
	receipt  *client.Receipt
	repeated bool
	err      error

	retried bool // an earlier attempt of the job had no answer, and may have saved the trade
}

// A queue decides when the entries of the outbox are sent, and tells callers the results. It stores nothing itself.
type queue struct {
	sender sender
	log    *slog.Logger

	mu   sync.Mutex
	jobs map[[8]byte]*job // by their entries' serials
	// blockage is why the profile can save nothing until somebody mends it, or nil. Any other result of an attempt ends it.
	blockage error
	schedule
}

func newQueue(s sender, log *slog.Logger) *queue {
	return &queue{sender: s, log: log, jobs: make(map[[8]byte]*job)}
}

// jobOf returns an entry's job, and whether it is new. The caller holds mu.
func (q *queue) jobOf(entry client.Queued) (_ *job, isNew bool) {
	if j := q.jobs[entry.Serial]; j != nil {
		return j, false
	}
	j := &job{entry: entry, blocked: make(chan struct{}), done: make(chan struct{})}
	q.jobs[entry.Serial] = j
	return j, true
}

// track returns the job of an entry that a caller has just added. A repeat gets the first request's job, and sends nothing.
func (q *queue) track(entry client.Queued) *job {
	q.mu.Lock()
	defer q.mu.Unlock()
	j, isNew := q.jobOf(entry)
	if !isNew {
		return j
	}
	if entry.Withdrawal {
		q.endJobsUnder(entry.Key)
	}
	q.admit(j)
	return j
}

// adopt puts into the backlog the entries that an earlier run or another process has left waiting.
func (q *queue) adopt(entries []client.Queued) {
	q.mu.Lock()
	defer q.mu.Unlock()
	for _, entry := range entries {
		if entry.Failure != nil || entry.Early { // a later listing brings an early one again
			continue
		}
		if j, isNew := q.jobOf(entry); isNew {
			q.backlog = append(q.backlog, j)
		}
	}
	q.wake()
}

// endJobsUnder stops sending the order that a withdrawal has replaced. The caller holds mu.
func (q *queue) endJobsUnder(key string) {
	for _, j := range q.jobs {
		if j.entry.Key != key || j.entry.Withdrawal {
			continue
		}
		j.replaced = true
		if j.cancel != nil {
			j.cancel()
		} else {
			q.leaveBacklog(j)
			q.finish(j, result{err: client.ErrNotQueued})
		}
	}
}

// finish ends a job. The caller holds mu.
func (q *queue) finish(j *job, r result) {
	delete(q.jobs, j.entry.Serial)
	if len(q.jobs) == 0 { // no attempt is left that could show the profile to be mended
		q.blockage = nil
	}
	j.result = r
	close(j.done)
}

// await returns a job's result, or nil if the context ends first or the job turns out to be blocked.
func (j *job) await(ctx context.Context) *result {
	select {
	case <-j.done:
	case <-j.blocked:
	case <-ctx.Done():
	}
	select {
	case <-j.done:
		return &j.result
	default:
		return nil
	}
}

// setbackOf returns why the last attempt at an entry failed, or nil.
func (q *queue) setbackOf(entry client.Queued) error {
	q.mu.Lock()
	defer q.mu.Unlock()
	if j := q.jobs[entry.Serial]; j != nil {
		return j.setback
	}
	return nil
}

// blockedBy returns why the profile can save nothing, or nil.
func (q *queue) blockedBy() error {
	q.mu.Lock()
	defer q.mu.Unlock()
	return q.blockage
}

func (q *queue) unblock() {
	q.mu.Lock()
	defer q.mu.Unlock()
	q.blockage = nil
}
