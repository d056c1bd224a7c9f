package client

import (
	"cmp"
	"context"
	"errors"
	"strings"
	"time"

	"tidewater.example/sealed/api"
	"tidewater.example/sealed/internal/base/code"
	"tidewater.example/sealed/internal/crypto/share"
	"tidewater.example/sealed/internal/storage/queue"
)

// An answer is what one attempt at an entry has given.
type answer struct {
	receipt  *Receipt
	repeated bool
	err      error
}

// errBodyLost is the only damage that is an order's own. Any other is the profile's, and a backup mends it.
var errBodyLost = code.Damaged.Errorf("the order's record in the outbox fails its checksum, so its trade may be saved or not; repeat it under the same key")

// IsRefusal reports whether an error with no receipt has taken its order out of an outbox, because waiting would not mend it.
// A refusal claims nothing about the ledger, so the caller may mend the order and give the same key again.
func IsRefusal(err error) bool {
	_, pending := errors.AsType[*PendingError](err)
	// A card that is not in force looks no key up, so its order may be saved, and waits for a profile that can tell.
	ownCard := errors.Is(err, errOwnCardRetired) || errors.Is(err, errOwnCardUnlisted)
	return !pending && !ownCard && code.Of(err).Refuses() || errors.Is(err, errBodyLost) || errors.Is(err, ErrUnknownFate)
}

// A disposal is what becomes of an entry after an attempt.
type disposal uint8

const (
	keepWaiting   disposal = iota // it stays, and is sent again
	eraseAnswered                 // it is erased; if a power cut undoes that, the ledger gives the same answer again
	eraseRefused                  // it is erased durably, since another attempt might save it
	markFailed                    // it loses its body, and stays for List to show
)

// facts are all that a disposal depends on.
type facts struct {
	receipt    bool
	err        error
	watched    bool // as in entry
	withdrawal bool // likewise
	broughtNow bool // the call that gets this answer has itself queued the entry
}

func disposalOf(f facts) disposal {
	switch {
	case f.err == nil && f.watched && f.withdrawal:
		return markFailed
	case f.err == nil:
		return eraseAnswered
	case f.watched && (f.receipt || IsRefusal(f.err)):
		return markFailed
	case f.receipt:
		return eraseAnswered
	case IsRefusal(f.err), f.broughtNow && code.Of(f.err).NeedsSetup():
		return eraseRefused
	}
	return keepWaiting
}

const (
	// maxEraseWait is the longest that an answer waits for its entry to be erased.
	maxEraseWait = 2 * time.Second
	// maxEraseTime is how long that erasure waits for the lock. If it gives up, Flush erases the entry.
	maxEraseTime = time.Minute
)

// conclude disposes of an entry, and returns the answer for its caller. An entry that has been replaced meanwhile is left alone.
func (o *Outbox) conclude(ctx context.Context, e *entry, next disposal, a answer) (_ *Receipt, repeated bool, _ error) {
	switch next {
	case eraseAnswered:
		o.erase(ctx, e)
	case eraseRefused, markFailed:
		// A refusal is durable before anyone hears of it, so that no restart sends what a caller has given up.
		if err := o.recordRefusal(ctx, e, next, a); err != nil && a.receipt == nil {
			unrecorded := code.Unavailable.Errorf("the order was refused (%v), but stays in the outbox, which could not record that (%v); repeat it", a.err, err)
			return nil, false, unrecorded
		}
	}
	return a.receipt, a.repeated, a.err
}

func (o *Outbox) erase(ctx context.Context, e *entry) {
	erasing, cancel := context.WithTimeout(context.WithoutCancel(ctx), maxEraseTime)
	done := make(chan struct{})
	go func() {
		defer close(done)
		defer cancel()
		_ = o.log.Erase(erasing, e.record) // or else Flush does
	}()
	select {
	case <-done:
	case <-ctx.Done():
	case <-time.After(maxEraseWait):
	}
}

func (o *Outbox) recordRefusal(ctx context.Context, e *entry, next disposal, a answer) error {
	_, err := transact(ctx, o, func(tx *queue.Tx) (*entry, error) {
		r, ok := tx.Get(e.key)
		if !ok {
			return nil, tx.Sync()
		}
		held := o.decode(r)
		// Add replaces an entry in order to watch it, and keeps its time.
		watchedSince := held.Watched && !held.Withdrawal && held.Failure == nil && held.QueuedAt.Equal(e.QueuedAt) && !e.Watched
		switch {
		case r.ID != e.record.ID && !watchedSince:
			return nil, tx.Sync()
		case next == eraseRefused && !watchedSince:
			if err := tx.Erase(r); err != nil {
				return nil, err
			}
			return nil, tx.Sync()
		}
		held.Failure = failureOf(a, e.Withdrawal)
		return write(tx, e.key, *held)
	})
	return err
}

func failureOf(a answer, withdrawal bool) *Failure {
	if a.err == nil {
		return &Failure{Code: code.Ended, Message: "the order was withdrawn, so its key will never have a trade", Trade: new(a.receipt.ID)}
	}
	c := code.Of(a.err)
	f := &Failure{Code: c, Message: strings.TrimPrefix(a.err.Error(), string(c)+": ")}
	if withdrawal {
		f.Message = "the order was not withdrawn: " + f.Message
	}
	if a.receipt != nil {
		f.Trade = new(a.receipt.ID)
	}
	return f
}

// send makes one attempt at an entry that waits.
func (o *Outbox) send(ctx context.Context, e *entry) (_ *Receipt, repeated bool, _ error) {
	m := o.member
	var a answer
	before := m.ledger.Roster()
	switch {
	case e.Withdrawal:
		a.receipt, a.err = e.withdraw(ctx, m)
	case e.bodyLost:
		a.err = errBodyLost
	default:
		order, assignedElsewhere := e.order(m), false
		if e.Offer != nil && e.key == e.Offer.Reference {
			order.drafted = func(d *share.Draft) { assignedElsewhere = o.assign(e.key, d) || assignedElsewhere }
		}
		a.receipt, a.repeated, a.err = e.place(ctx, m, order)
		a.repeated = a.repeated || a.receipt != nil && assignedElsewhere // that call is told that it was the first
	}
	if e.Imported && errors.Is(a.err, code.TooEarly) {
		a.err = code.Unavailable.Errorf("the order, or its withdrawal, waits in the outbox until %v before the time in its key", KeyLead)
	}
	if a.receipt == nil {
		a.err = m.unlessOwnKey(before, a.err)
	}
	if a.repeated && a.err == nil && e.Watched && o.hasLost(ctx, e) {
		return nil, false, ErrNotQueued // the trade may have been made from this very entry, and so be no repeat
	}
	return o.conclude(ctx, e, disposalOf(facts{receipt: a.receipt != nil, err: a.err, watched: e.Watched, withdrawal: e.Withdrawal}), a)
}

// hasLost reports whether another process has finished an entry.
func (o *Outbox) hasLost(ctx context.Context, e *entry) bool {
	ctx, cancel := context.WithTimeout(ctx, maxEraseWait)
	defer cancel()
	_, found, err := o.Find(ctx, e.key)
	return !found && err == nil
}

// withdraw ends the key of an entry's order. An earlier build may have saved that under the very text that its caller gave.
func (e *entry) withdraw(ctx context.Context, m *Member) (*Receipt, error) {
	key, err := BareKey(e.Reference)
	if err != nil {
		return nil, err
	}
	if given := cmp.Or(e.Former, e.Reference); given != key {
		if receipt, err := m.Withdraw(ctx, given); !errors.Is(err, code.Malformed) {
			return receipt, err
		}
	}
	if e.Offer != nil && key != e.Offer.Reference {
		receipt, err := e.acceptedWithNoKey(ctx, m)
		if err != nil && !errors.Is(err, code.LostKey) { // the key itself can be ended all the same
			return receipt, err
		} else if receipt != nil {
			return receipt, errAcceptanceBinds(receipt)
		}
	}
	return m.Withdraw(ctx, key)
}

// unlessOwnKey keeps a queued order from failing because the member's own key is being replaced, or on the unproved word
// of gateways that do not know that key. It goes by the roster from before the attempt, since the decree may have come between the refusal and now.
func (m *Member) unlessOwnKey(before *Roster, refusal error) error {
	if !errors.Is(refusal, code.UnknownMember) {
		return refusal
	}
	card, listed := before.ByKey(m.Address().Sign)
	successor, member := m.ledger.Roster().ByName(card.Name)
	switch {
	case !listed && len(m.former) > 0:
		return code.Unavailable.Errorf("the member's new key is not admitted yet (%v)", refusal)
	case api.IsKeyReplaced(refusal), listed && member && successor.Address != card.Address:
		return code.BadConfig.Errorf("this member's key has been replaced; start again with the profile that has the new key (%v)", refusal)
	case errors.Is(refusal, errOwnCardRetired), errors.Is(refusal, errOwnCardUnlisted):
		return code.BadConfig.Errorf("this member's key is not in force; ask the authority whether it is on the roster (%v)", refusal)
	case !IsRefusal(refusal):
		return code.BadConfig.Errorf("every gateway refuses this member's key; ask the authority whether it is on the roster (%v)", refusal)
	}
	return refusal
}
