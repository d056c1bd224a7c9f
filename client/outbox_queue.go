package client

import (
	"bytes"
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"slices"
	"time"

	"tidewater.example/sealed/internal/base/code"
	"tidewater.example/sealed/internal/storage/queue"
)

// This file is for programs that take orders now and send them on a schedule of their own, as sealed-agent does.

// MaxQueued is the number of entries, failed ones included, at which Add refuses more.
const MaxQueued = 10_000

// A Request is an order whose body is the same whichever keys its parties have.
type Request struct {
	Reference string // the order's key, in any spelling that BareKey takes
	To        string // the counterparty's name on the roster
	Body      []byte
	Offer     *Acceptance // nil, unless the body accepts an offer
}

func entryOf(r Request) *entry {
	return &entry{Reference: r.Reference, To: r.To, Offer: r.Offer, body: bytes.Clone(r.Body)}
}

// Queued describes an entry of an outbox.
type Queued struct {
	Serial     [8]byte // tells this entry from earlier and later ones under its key
	Key        string  // bare
	To         string  // empty for an order by address
	Offer      *Acceptance
	QueuedAt   time.Time
	Withdrawal bool     // the order has been replaced by the withdrawal of its key
	Failure    *Failure // nil while it waits for the ledger
	Early      bool     // an earlier build took it under a key that reads as a time to come, so neither it nor its withdrawal can be sent until then
}

// A Failure is why an entry is not sent any more.
type Failure struct {
	Code    Code   `json:"code"`
	Message string `json:"message"`
	Trade   *ID    `json:"trade,omitempty"` // the trade that the key has, if the error came with a receipt
}

func (f *Failure) err() error { return f.Code.Errorf("%s", f.Message) }

func (e *entry) describe() Queued {
	return Queued{Serial: e.record.ID, Key: e.key, To: e.To, Offer: e.Offer, QueuedAt: e.QueuedAt, Withdrawal: e.Withdrawal, Failure: e.Failure, Early: e.early}
}

// ErrNotQueued is Send's error for an entry that has been answered, refused or replaced.
var ErrNotQueued = code.UnknownID.Errorf("the entry waits in the outbox no more")

// Add durably queues a request, and sends nothing. Send or Flush finishes it. If it is refused then, it stays in List
// as a failure until it is added again or discarded. Adding a request that waits already changes nothing.
//
// If another order or a withdrawal waits under the key, the error is ErrUnavailable, and that entry is returned beside it.
func (o *Outbox) Add(ctx context.Context, r Request) (Queued, error) {
	key, err := BareKey(r.Reference)
	if err != nil {
		imported, found, _ := o.Find(ctx, importedKey(r.Reference)) // any failure leaves the refusal
		if !found || imported.Failure != nil {
			return Queued{}, cmp.Or(o.member.requireOldList(ctx), err)
		}
		key = imported.Key
		r.Reference = key
	}
	if _, err := o.admitKey(ctx, key); err != nil {
		return Queued{}, err
	}
	switch {
	case len(r.Body) > MaxBody:
		return Queued{}, code.TooLarge.Errorf("the trade has %d bytes, and may have at most %d", len(r.Body), MaxBody)
	case len(r.Body) == 0 || r.To == "":
		return Queued{}, code.Malformed.Errorf("a trade needs a body and a counterparty")
	}
	ours := entryOf(r)
	ours.Watched = true
	s := &submission{Outbox: o, key: key, order: ours.order(o.member), fixed: ours}
	for replaced := (*entry)(nil); ; {
		held, added, err := o.put(ctx, key, ours, replaced)
		switch {
		case err != nil:
			return Queued{}, err
		case !added && !s.isOrderOf(held):
			return held.describe(), o.taken(held)
		case held.Watched:
			return held.describe(), nil
		}
		replaced, ours.QueuedAt = held, held.QueuedAt
	}
}

// AddWithdrawal is Add for the withdrawal of a bare key, which takes the place of any order that waits under it.
// Once it has ended the key, it stays in List as a failure with the code ErrEnded, since its order was not saved.
func (o *Outbox) AddWithdrawal(ctx context.Context, key string) (Queued, error) {
	e, err := o.putWithdrawal(ctx, key, true)
	if err != nil {
		return Queued{}, err
	}
	return e.describe(), nil
}

// Import is Add for a request that an earlier build has taken, at a given time and perhaps with a failure. It refuses nothing, so that
// no such request is lost. One whose reference is no valid key now is saved under a key that follows from it, unless that build has saved it.
func (o *Outbox) Import(ctx context.Context, r Request, queuedAt time.Time, failure *Failure) error {
	ours := entryOf(r)
	ours.Watched, ours.Imported, ours.QueuedAt, ours.Failure = true, true, queuedAt, failure
	if failure != nil {
		ours.body = nil
	}
	spare := importedKey(r.Reference)
	key, err := BareKey(r.Reference)
	if err != nil {
		key, ours.Reference, ours.Former = spare, spare, r.Reference
	}
	_, err = transact(ctx, o, func(tx *queue.Tx) (*entry, error) {
		for _, key := range []string{key, spare} {
			held, err := o.read(tx, key)
			switch {
			case err != nil:
				return nil, err
			case held == nil || !held.waiting():
				return write(tx, key, *ours)
			case held.Reference == ours.Reference && held.QueuedAt.Equal(queuedAt): // an earlier Import has it
				return nil, tx.Sync()
			}
		}
		return nil, tx.Sync()
	})
	return err
}

func importedKey(reference string) string {
	sum := sha256.Sum256([]byte(reference))
	return fmt.Sprintf("sealed/imported/%x", sum[:16])
}

// Send makes one attempt at an entry, and answers as [Member.Place] or [Member.Withdraw] does.
// It fails with ErrNotQueued if that entry waits no more, as when another process has finished it. After a refusal the entry stays in List.
func (o *Outbox) Send(ctx context.Context, q Queued) (_ *Receipt, repeated bool, _ error) {
	return o.sendQueued(ctx, q, true)
}

// sendQueued is Send. Unless watched is set, a refusal stays listed only if the entry came by Add.
func (o *Outbox) sendQueued(ctx context.Context, q Queued, watched bool) (_ *Receipt, repeated bool, _ error) {
	ctx, cancel := o.member.calls.Timed(ctx)
	defer cancel()
	e, err := transact(ctx, o, func(tx *queue.Tx) (*entry, error) { return o.read(tx, q.Key) })
	if err != nil {
		return nil, false, err
	} else if e == nil || e.record.ID != q.Serial || e.Failure != nil {
		return nil, false, ErrNotQueued
	}
	e.Watched = e.Watched || watched
	return o.send(ctx, e)
}

// Outcome is [Member.Outcome] for a Request. It neither keeps nor sends anything.
func (o *Outbox) Outcome(ctx context.Context, r Request) (*Receipt, error) {
	e := entryOf(r)
	receipt, err := e.outcome(ctx, o.member, e.order(o.member))
	if _, invalid := BareKey(r.Reference); invalid != nil && errors.Is(err, code.Malformed) {
		e.Reference = importedKey(r.Reference)
		receipt, err = e.outcome(ctx, o.member, e.order(o.member))
	}
	return receipt, err
}

// Find describes the entry under a bare key, and reports whether there is one.
func (o *Outbox) Find(ctx context.Context, key string) (_ Queued, found bool, _ error) {
	r, err := transact(ctx, o, func(tx *queue.Tx) (*queue.Record, error) {
		if r, ok := tx.Get(key); ok {
			return &r, nil
		}
		return nil, nil
	})
	if r == nil {
		return Queued{}, false, err
	}
	return o.decode(*r).describe(), true, err
}

// List describes the entries that wait or have failed, the oldest first. It needs no network.
func (o *Outbox) List(ctx context.Context) ([]Queued, error) {
	all, err := o.entries(ctx)
	list := make([]Queued, len(all))
	for i, e := range all {
		list[i] = e.describe()
	}
	slices.SortFunc(list, func(a, b Queued) int { return cmp.Or(a.QueuedAt.Compare(b.QueuedAt), cmp.Compare(a.Key, b.Key)) })
	return list, err
}

// Discard removes the entry under a key if it has failed, and otherwise does nothing. It claims nothing about the ledger.
func (o *Outbox) Discard(ctx context.Context, key string) error {
	_, err := transact(ctx, o, func(tx *queue.Tx) (any, error) {
		r, ok := tx.Get(key)
		if !ok || o.decode(r).Failure == nil {
			return nil, nil
		}
		// The order that the failure replaced must not outlive it in a power cut.
		if err := tx.Barrier(); err != nil {
			return nil, err
		}
		return nil, tx.Erase(r)
	})
	return err
}
