package agent

import (
	"cmp"
	"context"
	"fmt"
	"hash/crc32"
	"log/slog"
	"slices"
	"sync"
	"time"

	"tidewater.example/sealed/client"
	"tidewater.example/sealed/internal/base/code"
)

// maxEntries bounds the queue, failed entries included. Their bodies stay on disk.
const maxEntries = 10_000

// The states of an entry. One that is saved leaves the queue.
const (
	stateQueued = "queued"
	stateFailed = "failed"
)

// An OutboxEntry describes a request that has no receipt yet.
type OutboxEntry struct {
	Ticket   string    `json:"ticket" doc:"Names the entry, for withdrawing it."`
	Key      string    `json:"key" doc:"The trade's Idempotency-Key, or one that the agent chose."`
	Kind     string    `json:"kind" doc:"trade, or the kind of the offer that it accepts: deal or cancel."`
	To       string    `json:"to"`
	QueuedAt time.Time `json:"queued_at"`
	State    string    `json:"state" enum:"queued,failed" doc:"The agent keeps trying an entry until it is saved or has failed."`
	Error    *Problem  `json:"error,omitempty" doc:"Why the last attempt failed."`
}

// A request is an entry as it is stored.
type request struct {
	OutboxEntry
	Body []byte `json:"body"` // the trade, or the offer's JSON

	Keyless bool   `json:"keyless,omitempty"` // the agent chose the trade's key
	Caller  string `json:"caller,omitempty"`  // the bare Idempotency-Key of an acceptance
	Strict  bool   `json:"strict,omitempty"`  // an oddly spelled key refuses the trade; false if an earlier build took it
}

func (r *request) content() string { return fingerprint([]any{r.Kind, r.To, r.Body}) }

// A sender is the queue's way to the ledger. All its methods may be called at once.
type sender interface {
	// send makes one trade at most for a key, however often it is called.
	send(context.Context, *request) (*client.Receipt, error)
	// mayBeSaved reports whether anything under a key may ever have left the machine.
	mayBeSaved(key string) bool
	// provenUnsent reports whether the ledger, too, knows nothing of a request. A restored disk image does not mislead it.
	provenUnsent(context.Context, *request) (bool, error)
	drainGap() time.Duration
}

// An entry is a request in memory. The queue's mutex guards it.
type entry struct {
	OutboxEntry
	content   string
	keyless   bool
	inherited bool // an earlier run queued it
	unlinked  bool // a withdrawal that failed may have removed its file; that file's lock guards this

	interrupt   func()    // ends the running attempt and waits for it; nil if none runs
	withdrawals int       // under way; no attempt starts meanwhile
	newUntil    time.Time // if it has had no attempt, it may pass the backlog until then

	done    chan struct{} // closed once the outcome below is set
	receipt *client.Receipt
	err     error
}

// A queue holds requests from when they are durable until they are saved, or their failure has been seen.
type queue struct {
	files  records
	sender sender
	log    *slog.Logger

	// fileLocks order the changes to each ticket's file, so that different tickets can be synced at once. One is taken before mu.
	fileLocks namedLocks

	mu      sync.Mutex
	entries map[string]*entry // by ticket
	schedule
}

func openQueue(dir string, s sender, log *slog.Logger) (*queue, error) {
	files, err := openRecords(dir)
	if err != nil {
		return nil, err
	}
	tickets, err := files.names()
	if err != nil {
		return nil, err
	}
	q := &queue{files: files, sender: s, log: log, entries: make(map[string]*entry)}
	for _, ticket := range tickets {
		var r request
		if err := q.load(ticket, &r); code.Of(err) == errDamaged {
			r.OutboxEntry = OutboxEntry{Ticket: ticket, State: stateFailed, Error: problemOf(err)}
		} else if err != nil {
			return nil, err
		}
		if e := q.insert(&r); e.State == stateQueued {
			e.inherited = true
			q.backlog = append(q.backlog, e)
		}
	}
	slices.SortFunc(q.backlog, func(x, y *entry) int { return byAge(x.OutboxEntry, y.OutboxEntry) })
	return q, nil
}

func byAge(x, y OutboxEntry) int {
	return cmp.Or(x.QueuedAt.Compare(y.QueuedAt), cmp.Compare(x.Ticket, y.Ticket))
}

func (q *queue) load(ticket string, r *request) error {
	if err := q.files.read(ticket, r); err != nil {
		return fmt.Errorf("%w; repeat its request under the same Idempotency-Key", err)
	}
	return nil
}

func (q *queue) insert(r *request) *entry {
	e := &entry{OutboxEntry: r.OutboxEntry, content: r.content(), keyless: r.Keyless, done: make(chan struct{})}
	q.mu.Lock()
	defer q.mu.Unlock()
	q.entries[e.Ticket] = e
	return e
}

// namedLocks gives each name a lock, which it shares with few others.
type namedLocks [64]sync.Mutex

func (l *namedLocks) lock(name string) (unlock func()) {
	lock := &l[crc32.ChecksumIEEE([]byte(name))%uint32(len(l))]
	lock.Lock()
	return lock.Unlock
}

func (q *queue) lockFile(ticket string) (unlock func()) { return q.fileLocks.lock(ticket) }

// waits reports whether a request is queued under a key.
func (q *queue) waits(key string) bool { return q.queuedAs(key) != nil }

// queuedAs describes the request that is queued under a key, or returns nil.
func (q *queue) queuedAs(key string) *OutboxEntry {
	q.mu.Lock()
	defer q.mu.Unlock()
	if e := q.entries[fingerprint(key)]; e != nil && e.State == stateQueued {
		return new(e.OutboxEntry)
	}
	return nil
}

// add makes a request durable and schedules it. A repeat of one that is queued
// gets that one's entry, and sends nothing. One that has failed is replaced.
func (q *queue) add(r *request) (*entry, error) {
	r.Ticket, r.QueuedAt, r.State = fingerprint(r.Key), time.Now().UTC(), stateQueued
	defer q.lockFile(r.Ticket)()
	q.mu.Lock()
	old, full := q.entries[r.Ticket], len(q.entries) >= maxEntries
	queued := old != nil && old.State == stateQueued
	q.mu.Unlock()
	switch {
	case queued && old.content != r.content():
		return nil, errKeyTaken(r.Key)
	case queued && old.unlinked:
		r.QueuedAt = old.QueuedAt
		if err := q.files.replace(r.Ticket, r); err != nil {
			return nil, code.Unavailable.Errorf("the request is queued, but could not be written again (%v)", err)
		}
		old.unlinked = false
		return old, nil
	case queued:
		return old, nil
	case old == nil && full:
		return nil, code.NoRoom.Errorf("the outbox holds %d entries, so this one was not taken; wait for them to be saved, or withdraw some", maxEntries)
	}
	if err := q.files.replace(r.Ticket, r); err != nil {
		if old == nil {
			_ = q.files.remove(r.Ticket) // only the last sync may have failed
		}
		return nil, fmt.Errorf("writing to the outbox: %w", err)
	}
	e := q.insert(r)
	q.admit(e)
	return e, nil
}

// await returns an entry's outcome, or its description if the context ends first.
// A failure that it returns has been seen, and so leaves the queue.
func (q *queue) await(ctx context.Context, e *entry) (*client.Receipt, *OutboxEntry, error) {
	select {
	case <-e.done:
	case <-ctx.Done():
	}
	q.mu.Lock()
	described, receipt, err := e.OutboxEntry, e.receipt, e.err
	q.mu.Unlock()
	if receipt == nil && err == nil {
		return nil, &described, nil
	}
	if described.State == stateFailed {
		_ = q.discard(e) // or else it stays listed
	}
	return receipt, nil, err
}

// list returns all entries, the oldest first.
func (q *queue) list() []OutboxEntry {
	q.mu.Lock()
	defer q.mu.Unlock()
	list := make([]OutboxEntry, 0, len(q.entries))
	for _, e := range q.entries {
		list = append(list, e.OutboxEntry)
	}
	slices.SortFunc(list, byAge)
	return list
}

// withdraw removes an entry that has failed, or of which nothing has been sent.
func (q *queue) withdraw(ctx context.Context, ticket string) error {
	q.mu.Lock()
	e := q.entries[ticket]
	q.mu.Unlock()
	if e == nil {
		return errNoEntry
	}
	resume := q.suspend(e)
	defer resume()
	if err := q.askLedger(ctx, e); err != nil {
		return err
	}
	return q.discard(e)
}

// askLedger has the sender learn whether a queued entry was saved by a run that a disk image has undone.
// In an outage it fails only for an entry of an earlier run: this one knows what it has sent of its own.
func (q *queue) askLedger(ctx context.Context, e *entry) error {
	if !q.waits(e.Key) || q.sender.mayBeSaved(e.Key) || !e.inherited && q.stalled() {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, leastLookup)
	defer cancel()
	var r request
	unsent, err := false, q.load(e.Ticket, &r)
	if err == nil {
		unsent, err = q.sender.provenUnsent(ctx, &r)
	}
	if err == nil && !unsent {
		return errInDoubt.Errorf("the ledger may have this trade, so it stays queued until it has its outcome")
	}
	if err != nil && e.inherited {
		return errInDoubt.Errorf("an earlier run queued this trade, and only the ledger can say whether it was saved since, so it stays queued (%v)", err)
	}
	return nil
}

// dropFailed removes a failed entry if that says nothing true any more, and reports whether it did. A failed entry never changes.
func (q *queue) dropFailed(ticket string, outdated func(*entry) bool) bool {
	defer q.lockFile(ticket)()
	q.mu.Lock()
	e := q.entries[ticket]
	failed := e != nil && e.State == stateFailed
	q.mu.Unlock()
	if !failed || !outdated(e) {
		return false
	}
	_ = q.files.remove(ticket) // or else the next run has it again
	q.mu.Lock()
	defer q.mu.Unlock()
	delete(q.entries, ticket)
	return true
}

func (e *entry) damaged() bool { return e.Error != nil && e.Error.Code == errDamaged }

var errNoEntry = errNotFound.Errorf("the outbox has no entry with this ticket; it may have been saved")

// discard is withdraw for an entry that no attempt is running on.
func (q *queue) discard(e *entry) error {
	defer q.lockFile(e.Ticket)()
	q.mu.Lock()
	current, queued := q.entries[e.Ticket] == e, e.State == stateQueued
	damaged := e.damaged()
	q.mu.Unlock()
	switch {
	case !current:
		return errNoEntry
	case queued && q.sender.mayBeSaved(e.Key):
		return errInDoubt.Errorf("a gateway may have this trade and can still save it, so it stays queued")
	case damaged && (e.Key == "" || q.sender.mayBeSaved(e.Key)):
		return errInDoubt.Errorf("this trade may be saved; repeat its request under the same Idempotency-Key, or else stop the agent and remove %s", q.files.path(e.Ticket))
	}
	if err := q.files.remove(e.Ticket); err != nil {
		e.unlinked = true
		return err
	}
	q.mu.Lock()
	defer q.mu.Unlock()
	delete(q.entries, e.Ticket)
	if queued {
		q.backlog = slices.DeleteFunc(q.backlog, func(other *entry) bool { return other == e })
		e.settle(nil, errWithdrawn.Errorf("the request was withdrawn from the outbox, and nothing of it was sent"))
	}
	return nil
}

func (e *entry) settle(receipt *client.Receipt, err error) {
	e.receipt, e.err = receipt, err
	close(e.done)
}
