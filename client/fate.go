package client

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"slices"

	"tidewater.example/sealed/api"
	"tidewater.example/sealed/internal/base/code"
	"tidewater.example/sealed/internal/base/wire"
	"tidewater.example/sealed/internal/storage/member"
	"tidewater.example/sealed/internal/storage/plain"
)

// A Fate is what has become of a reference. The outbox is its only judge. See journal/fate-of-a-reference.md.
type Fate uint8

const (
	// InDoubt means that a trade may be saved, or may yet be. A damaged slip says no more, nor does an outbox that may lack some.
	InDoubt Fate = iota
	// Unsent means that nothing has left the machine under the reference.
	Unsent
	// Saved means that a trade is on the ledger. Submitting it again gives its receipt, with an error if it binds nobody.
	Saved
)

// Fate returns what the outbox knows of a reference, and the ID of its trade if that is known. It needs no network,
// so it takes a restored disk image at its word. Ask LearnFate before you give a trade up.
func (o *Outbox) Fate(reference string) (Fate, ID) {
	// The stamp comes first, since a search that ends meanwhile writes its slips before its stamp.
	complete := o.seemsComplete()
	s, err := o.held(reference)
	switch {
	case err == nil && s.Draft == nil:
		return Saved, s.ID
	case err == nil:
		return InDoubt, s.ID
	case errors.Is(err, fs.ErrNotExist) && complete:
		return Unsent, ID{}
	}
	return InDoubt, ID{}
}

// held returns the slip of a reference's trade, be it the folder's own or a recovered one.
func (o *Outbox) held(reference string) (*slip, error) {
	s, err := o.load(o.path(reference))
	if errors.Is(err, fs.ErrNotExist) || err == nil && s.expired() {
		if s, _, err = o.marked(reference); errors.Is(err, fs.ErrNotExist) {
			if moved, _ := o.load(o.path(reference)); moved != nil && !moved.expired() { // from among the recovered, just now
				s, err = moved, nil
			}
		}
	}
	return s, err
}

// Has reports whether the outbox holds a trade under a reference, and whether it has had that trade's receipt. It
// needs no network. A new or restored folder may lack a trade that is saved, so ask Fate before you give one up.
func (o *Outbox) Has(reference string) (drafted, saved bool) {
	s, err := o.held(reference)
	return !errors.Is(err, fs.ErrNotExist), err == nil && s.Draft == nil
}

// SavedAs returns the ID of an order's trade, if the outbox knows that very order to be saved. It needs no network.
func (o *Outbox) SavedAs(given Order) (ID, bool) {
	ord := o.byName(context.Background(), given)
	o.respell(ord)
	s, err := o.load(o.path(ord.Reference))
	if err != nil {
		s, _, err = o.marked(ord.Reference)
	}
	if err != nil || s.Draft != nil {
		return ID{}, false
	}
	return s.ID, o.isTradeOf(ord, s)
}

func (o *Outbox) isTradeOf(ord *order, s *slip) bool {
	_, _, ok, _ := o.match(ord, func(keys *Keys, to Address, body []byte) bool { return s.Trade == o.summary(keys, s.ID, to, body) })
	return ok
}

// Recovered reports whether a reference was read back from the ledger, so that the caller's own record of it may be lost too.
func (o *Outbox) Recovered(reference string) bool {
	_, _, err := o.marked(reference)
	return err == nil
}

// LearnFate is Fate, but for a reference that the folder lacks it asks the ledger, since the folder may have been rolled back.
func (o *Outbox) LearnFate(ctx context.Context, given Order) (Fate, error) {
	ord := o.byName(ctx, given)
	o.respell(ord)
	if fate, id := o.Fate(ord.Reference); id != (ID{}) {
		return fate, nil
	}
	err := o.catchUp(ctx)
	if err == nil {
		err = o.reviveCommon(ctx, ord)
	}
	if err == nil {
		_, err = o.seek(ctx, ord, o.member.allKeys())
	}
	if err == nil {
		err = o.readUnread(ctx)
	}
	if err != nil {
		return InDoubt, o.unanswered(err)
	} else if ord.ofSibling != nil {
		return Saved, nil
	}
	o.respell(ord)
	fate, _ := o.Fate(ord.Reference)
	return fate, nil
}

// Expire is LearnFate, but a reference that is Unsent stays so until it is forgotten. Every call
// under it then fails with the code expired_offer, also one that another process has begun.
func (o *Outbox) Expire(ctx context.Context, ord Order) (Fate, error) {
	if fate, err := o.LearnFate(ctx, ord); fate != Unsent {
		return fate, err
	}
	if err := plain.Create(o.path(ord.Reference), wire.Marshal(new(slip))); err != nil && !errors.Is(err, fs.ErrExist) {
		return InDoubt, fmt.Errorf("writing to the outbox: %w", err)
	}
	fate, _ := o.Fate(ord.Reference)
	return fate, nil
}

// expired reports whether Expire wrote the slip, which then is of no trade.
func (s *slip) expired() bool { return s.ID == ID{} }

// refusals are the codes that blame the request, so that a caller gives it up or makes another.
var refusals = []Code{code.Malformed, code.TooLarge, code.Replayed, code.UnknownMember, code.BadOffer, code.ExpiredOffer, code.ForeignOffer}

// IsFinal reports whether an error of an Outbox, or of package deal, ends its request: it is proven that the
// request adds no trade that binds. After any other error, repeat the request under the same reference.
func IsFinal(err error) bool {
	_, pending := errors.AsType[*PendingError](err)
	return !pending && slices.Contains(refusals, code.Of(err))
}

// undecided keeps an error from passing for final.
func undecided(err error) error {
	if !IsFinal(err) {
		return err
	}
	return fmt.Errorf("%w (%w)", code.Unavailable.Errorf("the trade may be saved, so keep to its reference"), err)
}

// unanswered is undecided for a question about a reference that the folder lacks. But if every gateway refuses a member that
// has no other key, it has been removed. It can then never ask, nor trade again, so an outbox that seems complete has the last word.
func (o *Outbox) unanswered(err error) error {
	if code.Of(err) != code.UnknownMember {
		return undecided(err)
	} else if api.IsKeyReplaced(err) {
		return undecided(fmt.Errorf("%w; repeat the request with the profile that has the new key", err))
	}
	m := o.member
	_, wasAdmitted := m.ledger.Roster().ByKey(m.Address().Sign)
	stamp, unread := o.stamp()
	switch {
	case unread != nil || stamp.State == member.Restored || !wasAdmitted && len(m.former) > 0:
		return undecided(err)
	case errors.Is(err, errUnasked):
		return err
	}
	return fmt.Errorf("%w; %w", err, errUnasked)
}

var errUnasked = errors.New("if this disk was restored from an image, ask the counterparty whether an earlier call saved the trade")
