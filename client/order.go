package client

import (
	"context"
	"time"

	"tidewater.example/sealed/internal/base/code"
	"tidewater.example/sealed/internal/crypto/digest"
	"tidewater.example/sealed/internal/crypto/share"
)

// An Order is a trade as its caller means it, whichever keys the two parties have.
//
// The trade's ID follows from the order and the member's key. So the ledger gives an order one position, though
// it comes again from a restored disk image, or from two copies of an outbox at once. See journal/derived-ids.md.
type Order struct {
	Reference string
	To        string                                 // the counterparty's name on the roster
	Body      func(from, to Address) ([]byte, error) // as for SubmitTo

	// Typed says that the reference is text from a person, a file or a header, so that all its Spellings are one reference.
	Typed bool
	// Caller tells apart those who may each bring this order. The trade's ID records whose it was.
	Caller string
	// Common says that the reference names one act in all of the member's outboxes, so that each may give the receipt of another.
	// Deleting its slip does not free it.
	Common bool
}

// An order is an Order, or a trade by address, during one call.
type order struct {
	Order
	to        func() (Address, error) // for a new draft
	addresses func(*Roster) []Address // all that the counterparty has had, the oldest first

	offline bool   // it can be drafted with no network, so the outbox is checked only before the draft is sent
	end     uint64 // of the ledger when to was called, or zero

	ofSibling *Trade // an equal trade that binds, if seek has found one that another outbox sent
}

func (o *Outbox) byName(ctx context.Context, given Order) *order {
	ord := &order{Order: given, addresses: func(r *Roster) []Address { return r.AddressesOf(given.To) }}
	ord.to = func() (to Address, err error) {
		to, ord.end, err = o.member.resolve(ctx, given.To)
		return to, err
	}
	return ord
}

func byAddress(reference string, to Address, body []byte) *order {
	return &order{
		Order:   Order{Reference: reference, Body: func(_, _ Address) ([]byte, error) { return body, nil }},
		offline: true,
		addresses: func(r *Roster) []Address {
			if card, ok := r.ByKey(to.Sign); ok && card.Address == to {
				return r.AddressesOf(card.Name)
			}
			return []Address{to}
		},
	}
}

// maxRosterWait bounds what the download of a roster delays a draft by.
const maxRosterWait = time.Minute

// learnAddresses fetches the roster in force if the one at hand lacks an address, since an order's ID follows from its holder's oldest.
// It gives up in an outage, when the draft must still be kept. See journal/bugs/661-an-order-by-address-had-two-ids.md.
func (o *Outbox) learnAddresses(ctx context.Context, to Address) {
	m := o.member
	if _, listed := m.ledger.Roster().ByKey(to.Sign); listed || !m.ledger.followsRoster() {
		return
	}
	ctx, cancel := withinHalf(ctx, maxRosterWait)
	defer cancel()
	asking, stop := withinHalf(ctx, o.checkTime)
	defer stop()
	if tip, err := m.freshTip(asking); err == nil {
		_, _ = m.rosterAt(ctx, tip)
	}
}

// origin returns what the secret of an order's trade is derived from, or false if these keys can have made no such trade.
// It takes the oldest address that the body is given for, so that the counterparty's later keys change nothing.
func (o *Outbox) origin(ord *order, keys *Keys, latest ...Address) (_ share.Origin, ok bool, _ error) {
	for _, to := range append(ord.addresses(o.member.ledger.Roster()), latest...) {
		if body, err := ord.Body(keys.Address(), to); err == nil {
			mark, trade := markOf(ord.Reference), o.summary(keys, ID{}, to, body)
			salt, err := o.saltOf(ord.Reference)
			return share.Origin{Mark: mark, Order: digest.Sum(digest.OutboxOrder, salt[:], trade[:], []byte(ord.Caller))}, err == nil, err
		}
	}
	return share.Origin{}, false, nil
}

// seek asks the ledger for an order's trade under some of the member's keys, and keeps it as a search would.
func (o *Outbox) seek(ctx context.Context, ord *order, under []*Keys) (found bool, _ error) {
	m := o.member
	if len(under) > 0 && m.ledger.followsRoster() { // the roster at hand may lack the counterparty
		if _, _, err := m.RosterInForce(ctx); err != nil {
			return false, o.unanswered(err)
		}
	}
	if err := o.seekDated(ord); err != nil {
		return false, err
	}
	for _, keys := range under {
		t, err := o.savedBy(ctx, ord, keys)
		anothers := false
		if t != nil && err == nil && o.ofSibling(t) && !ord.Common {
			anothers, err = m.bindsParties(ctx, t)
		}
		if anothers && !o.freedBySibling(t.ID) {
			ord.ofSibling, err = t, o.keep(ctx, t)
		} else if t != nil && err == nil && !anothers {
			found, err = true, o.keep(ctx, t)
		}
		if err != nil && code.Of(err) != code.UnknownID {
			return false, o.unanswered(err)
		}
	}
	if found {
		return true, undecided(o.reviveCommon(ctx, ord))
	}
	return false, nil
}

// savedBy returns the trade that one of the member's keys has made of an order.
func (o *Outbox) savedBy(ctx context.Context, ord *order, keys *Keys) (*Trade, error) {
	origin, ok, err := o.origin(ord, keys)
	if !ok {
		return nil, err
	}
	return o.member.readOwn(ctx, keys.IDOf(o.member.ledger.verifier.Ledger(), origin))
}

// isRepeat reports whether an order's receipt was another's first.
func (o *Outbox) isRepeat(ord *order, s *slip, receipt *Receipt) (bool, error) {
	if !s.ID.Undated() { // an earlier build made it
		return receipt.Repeated, nil
	} else if s.fresh {
		return receipt.Repeated && ord.Caller == "", nil
	}
	for _, keys := range o.member.allKeys() {
		if origin, ok, err := o.origin(ord, keys); err != nil || ok && keys.IDOf(o.member.ledger.verifier.Ledger(), origin) == s.ID {
			return receipt.Repeated && ord.Caller == "", err
		}
	}
	return true, nil
}
