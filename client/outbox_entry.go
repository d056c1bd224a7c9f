package client

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"time"

	"tidewater.example/sealed/internal/base/code"
	"tidewater.example/sealed/internal/net/failover"
	"tidewater.example/sealed/internal/protocol/fate"
	"tidewater.example/sealed/internal/protocol/sale"
	"tidewater.example/sealed/internal/storage/queue"
)

// An entry is what the queue holds under one key. Its exported fields are its record's label, as JSON.
type entry struct {
	Reference string    `json:"reference"`        // as its caller spelled it
	Former    string    `json:"former,omitempty"` // the reference that an earlier build took, if that is no valid key now
	To        string    `json:"to,omitempty"`
	Address   Address   `json:"address,omitzero"` // if To is empty
	QueuedAt  time.Time `json:"queued_at"`

	// Parties holds the author and the counterparty that the body was made for. It is nil if the body is the same for any.
	Parties *[2]Address `json:"parties,omitempty"`
	Offer   *Acceptance `json:"offer,omitempty"`

	// Watched says that its caller learns of a refusal from List, so that the entry must stay after one.
	Watched    bool     `json:"watched,omitempty"`
	Withdrawal bool     `json:"withdrawal,omitempty"` // it has no body, and is to end its key
	Failure    *Failure `json:"failure,omitempty"`    // it has no body, and is not sent
	Imported   bool     `json:"imported,omitempty"`   // an earlier build took it, whose keys had no time

	key        string
	record     queue.Record
	body       []byte
	unreadable bool // not even its key is known
	bodyLost   bool // its body fails its checksum
	early      bool // see Queued
}

// serves reports whether the entry's body may be sent between two parties. Nil stands for any.
func (e *entry) serves(parties *[2]Address) bool {
	return e.Parties == nil || parties != nil && *e.Parties == *parties
}

// order returns the Order that an entry stands for.
func (e *entry) order(m *Member) Order {
	order := Order{Reference: e.Reference, Typed: true, To: e.To, Address: e.Address}
	var madeFor Address // in the latest call of Body, which for a new draft comes just before Check
	order.Body = func(from, to Address) ([]byte, error) {
		madeFor = to
		if !e.serves(&[2]Address{from, to}) {
			return nil, code.Malformed.Errorf("the order was made for keys that one of its parties has replaced since, so it was not sent; submit it again under the same key")
		}
		return e.body, nil
	}
	// An offer is refused here and not in Body, which also judges a saved trade. So a refusal means that the key has none.
	if acceptance, ok := fate.Parse(m.ledger.ID(), e.body); ok && e.Offer != nil {
		order.accepts = &acceptance.Offer
		order.Check = func(ctx context.Context) error {
			if err := e.Offer.checkOpen(ctx, m); err != nil {
				return err
			}
			if madeFor.Sign != e.Offer.Key {
				return code.BadOffer.Errorf("the offer is not signed with the key that %s holds now; ask for a new offer", e.To)
			}
			return m.checkNotCancelled(ctx, acceptance.Offer)
		}
	}
	return order
}

// isHopeless reports whether the roster at hand would refuse the entry's order, as when it names keys that have been replaced.
func (e *entry) isHopeless(m *Member) bool {
	r := m.ledger.Roster()
	card, listed := r.ByName(e.To)
	if e.To == "" {
		card, listed = r.ByKey(e.Address.Sign)
	}
	if !listed || card.Retired() || e.Offer != nil && e.Offer.Key != card.Sign {
		return true
	}
	body, err := e.order(m).Body(m.Address(), card.Address)
	return err != nil || sale.CheckBody(body, m.Address().Sign, card.Sign) != nil
}

func (o *Outbox) decode(r queue.Record) *entry {
	e := new(entry)
	if r.Unreadable || json.Unmarshal(r.Label, e) != nil {
		e = &entry{unreadable: true, Failure: &Failure{Code: code.Damaged, Message: fmt.Sprintf(
			"a record in %s fails its checksum, and its key cannot be read; repeat each order that has no receipt, under its own key", o.where)}}
	}
	e.key, e.record = r.Key, r
	e.early = e.Imported && errors.Is(o.checkKey(e.key), code.TooEarly)
	return e
}

// read returns a key's entry with its body, or nil.
func (o *Outbox) read(tx *queue.Tx, key string) (*entry, error) {
	r, ok := tx.Get(key)
	if !ok {
		return nil, nil
	}
	e := o.decode(r)
	body, err := tx.Body(r)
	if errors.Is(err, queue.ErrDamaged) {
		e.bodyLost, err = true, nil
	}
	e.body = body
	return e, err
}

// waiting reports whether the entry can still be sent.
func (e *entry) waiting() bool { return e.Failure == nil && (e.Withdrawal || !e.bodyLost) }

// write gives a key a copy of an entry, and returns that.
func write(tx *queue.Tx, key string, e entry) (_ *entry, err error) {
	if e.QueuedAt.IsZero() {
		e.QueuedAt = time.Now().UTC()
	}
	label, err := json.Marshal(&e)
	if err != nil {
		return nil, code.Malformed.Errorf("the order cannot be queued: %v", err)
	}
	e.key = key
	e.record, err = tx.Put(key, label, e.body)
	return &e, err
}

// transact runs a function on the queue, and gives its error a code.
func transact[T any](ctx context.Context, o *Outbox, run func(*queue.Tx) (T, error)) (T, error) {
	ctx, cancel := o.member.calls.Timed(ctx)
	defer cancel()
	result, err := queue.Do(ctx, o.log, run)
	return result, o.explain(ctx, err)
}

func (o *Outbox) explain(ctx context.Context, err error) error {
	_, coded := errors.AsType[code.Code](err)
	switch {
	case err == nil || coded:
		return err
	case ctx.Err() != nil && errors.Is(err, ctx.Err()):
		return failover.OutOfTime(ctx, fmt.Sprintf("while it waited for the outbox in %s, whose disk is slow or whose lock another process holds", o.where))
	case errors.Is(err, queue.ErrNewer):
		return code.TooOld.Errorf("the outbox in %s is of a later build; use that build", o.where)
	case queue.IsFull(err):
		return fmt.Errorf("%w (%w)", code.NoRoom.Errorf("the disk of the outbox is full"), err)
	case queue.IsDenied(err):
		return fmt.Errorf("%w (%w)", code.BadConfig.Errorf("this user may not write to the outbox; give it %s and the files in it", o.where), err)
	}
	return fmt.Errorf("using the outbox in %s: %w", o.where, err)
}

// put durably queues an entry, unless another one waits under its key and is not the one that it is to replace.
// It returns the entry that the key has afterwards, and whether that is the new one.
func (o *Outbox) put(ctx context.Context, key string, e, replaced *entry) (held *entry, added bool, _ error) {
	type outcome struct {
		held  *entry
		added bool
	}
	ours := *e
	result, err := transact(ctx, o, func(tx *queue.Tx) (outcome, error) {
		held, err := o.read(tx, key)
		switch {
		case err != nil:
			return outcome{}, err
		case held == nil && ours.Watched && tx.Len() >= MaxQueued:
			return outcome{}, code.NoRoom.Errorf("the outbox holds %d entries, so this one was not taken; wait for them to be saved, or withdraw some", MaxQueued)
		case held != nil && held.waiting() && (replaced == nil || replaced.record.ID != held.record.ID):
			return outcome{held, false}, tx.Sync()
		}
		held, err = write(tx, key, ours)
		return outcome{held, true}, err
	})
	return result.held, result.added, err
}

// putWithdrawal durably puts a withdrawal in the place of whatever a key has.
func (o *Outbox) putWithdrawal(ctx context.Context, key string, watched bool) (*entry, error) {
	return transact(ctx, o, func(tx *queue.Tx) (*entry, error) {
		next := entry{Reference: key}
		if r, ok := tx.Get(key); ok {
			next = *o.decode(r)
		}
		if next.Withdrawal && next.Failure == nil && (next.Watched || !watched) {
			return &next, tx.Sync()
		}
		next.Withdrawal, next.Watched, next.Failure = true, next.Watched || watched, nil
		return write(tx, key, next)
	})
}

// entries returns all entries without their bodies, in the order in which they were written.
func (o *Outbox) entries(ctx context.Context) ([]*entry, error) {
	records, err := transact(ctx, o, func(tx *queue.Tx) ([]queue.Record, error) { return tx.All(), nil })
	all := make([]*entry, len(records))
	for i, r := range records {
		all[i] = o.decode(r)
	}
	return all, err
}
