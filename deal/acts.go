package deal

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"time"

	"tidewater.example/sealed/client"
)

// DefaultValidity is how long an offer stays open if its maker names no expiry.
const DefaultValidity = 15 * time.Minute

// Propose returns the member's offer of a deal of which it is the seller or the buyer. It saves nothing,
// and needs the network only if the roster at hand lacks a party.
//
// A zero Nonce is drawn at random, and a zero Expires is DefaultValidity from [client.Member.Now]. A caller that
// sets both gets the same deal from every call, so an offer that it makes again after a crash counts once.
func Propose(ctx context.Context, m *client.Member, terms Terms) (_ *Offer, err error) {
	if terms.Nonce == (Nonce{}) {
		rand.Read(terms.Nonce[:])
	}
	terms.Start, terms.End = terms.Start.UTC(), terms.End.UTC()
	if terms.Expires, err = expiry(ctx, m, terms.Expires); err != nil {
		return nil, err
	}
	return propose(ctx, m, &Offer{Kind: KindDeal, Terms: terms})
}

// ProposeCancel returns the member's offer to cancel one of its deals. A zero expiry is as for Propose.
func ProposeCancel(ctx context.Context, m *client.Member, terms *Terms, expires time.Time) (*Offer, error) {
	expires, err := expiry(ctx, m, expires)
	if err != nil {
		return nil, err
	}
	return propose(ctx, m, &Offer{Kind: KindCancel, Terms: *terms, CancelBy: expires})
}

// expiry returns that of a new offer, and refuses one that has passed. It counts by the ledger's time, which will judge it.
func expiry(ctx context.Context, m *client.Member, given time.Time) (time.Time, error) {
	given = given.Truncate(time.Second).UTC()
	if time.Now().Before(given) {
		return given, nil
	}
	now, err := m.Now(ctx)
	if err != nil || given.IsZero() {
		return now.Add(DefaultValidity).Truncate(time.Second).UTC(), err
	}
	return given, checkOpen(given, now)
}

func propose(ctx context.Context, m *client.Member, o *Offer) (_ *Offer, err error) {
	o.Ledger = m.Ledger().ID()
	o.Maker, err = m.Name(ctx)
	if err != nil {
		return nil, err
	}
	if err := o.Sign(m.Keys()); err != nil {
		return nil, err
	}
	if _, known := m.Ledger().Roster().ByName(o.Taker()); !known {
		if _, err := m.Resolve(ctx, o.Taker()); err != nil {
			return nil, err
		}
	}
	return o, nil
}

// checkOpen spares a trade that would be refused. Only the block's time decides.
func checkOpen(deadline, now time.Time) error {
	if !now.Before(deadline) {
		return ErrExpiredOffer.Errorf("the offer expired at %s, and this machine's clock says %s; a new offer is needed",
			deadline.Format(time.RFC3339), time.Now().UTC().Format(time.RFC3339))
	}
	return nil
}

// Reference returns the reference under which Accept keeps the offer in an outbox.
func (o *Offer) Reference() string {
	return fmt.Sprint("sealed/accept/", offered(o.Kind, o.Deal, o.Deadline()), "/", o.Key)
}

// Order returns what AcceptAs gives an outbox.
func (o *Offer) Order(caller string) client.Order {
	body, err := o.Body()
	return client.Order{Reference: o.Reference(), To: o.Maker, Caller: caller, Common: true, Body: func(_, to client.Address) ([]byte, error) {
		if to.Sign != o.Key {
			return nil, ErrBadOffer.Errorf("the offer is not signed with the key that %s holds now; ask for a new offer", o.Maker)
		}
		return body, err
	}}
}

// CheckAcceptable refuses, as Accept does, an offer that has expired or is not meant for the member
// whose outbox this is. It saves nothing, and needs the network only if the roster at hand lacks that member,
// or this machine's clock says that the offer has expired.
func CheckAcceptable(ctx context.Context, outbox *client.Outbox, o *Offer) error {
	return CheckAcceptableAs(ctx, outbox, o, "")
}

// CheckAcceptableAs is CheckAcceptable for a caller of AcceptAs.
func CheckAcceptableAs(ctx context.Context, outbox *client.Outbox, o *Offer, caller string) error {
	m := outbox.Member()
	if o.Ledger != m.Ledger().ID() {
		return ErrForeignOffer.Errorf("the offer is for another ledger than %q", m.Ledger().Genesis().Name)
	}
	name, refusal := m.Name(ctx)
	if refusal == nil && name != o.Taker() {
		return ErrForeignOffer.Errorf("the offer is from %s to %s, so %s cannot accept it", o.Maker, o.Taker(), name)
	} else if refusal == nil {
		refusal = checkOpen(o.Deadline(), time.Now())
	}
	if !client.IsFinal(refusal) {
		return refusal
	}
	// An earlier acceptance may have been saved in time, or under a former key, and then its outcome is the answer.
	if fate, err := outbox.LearnFate(ctx, o.Order(caller)); fate != client.Unsent {
		return err
	} else if !errors.Is(refusal, ErrExpiredOffer) {
		return refusal
	}
	// This clock may be fast. The ledger is asked for its time only now that it has answered, since Now waits out no outage.
	if now, err := m.Now(ctx); err != nil || now.Before(o.Deadline()) {
		return err
	}
	// Now may have gone by this clock all the same, and then a call that is under way could still save the offer in time.
	if fate, err := outbox.Expire(ctx, o.Order(caller)); fate != client.Unsent {
		return err
	}
	return refusal
}

// Accept saves an offer, of either kind, for the member whose outbox this is. With no error, the offer
// has taken effect. After a crash or a timeout, call it again: it saves one trade at most.
//
// An error that comes with a receipt says that the trade is saved but adds nothing. That is
// client.ErrReplayed if an earlier call had the receipt already, and ErrExpiredOffer if its block came too late.
func Accept(ctx context.Context, outbox *client.Outbox, o *Offer) (*client.Receipt, error) {
	return AcceptAs(ctx, outbox, o, "")
}

// AcceptAs is Accept for a caller that has a name for its request. If the offer was accepted under that
// name, every repeat gets the receipt with no error, and under any other it gets client.ErrReplayed.
func AcceptAs(ctx context.Context, outbox *client.Outbox, o *Offer, caller string) (*client.Receipt, error) {
	if _, err := o.Body(); err != nil {
		return nil, err
	}
	if err := CheckAcceptableAs(ctx, outbox, o, caller); err != nil {
		return nil, err
	}
	receipt, repeated, err := outbox.SubmitOrRepeat(ctx, o.Order(caller))
	switch {
	case err != nil:
	case !receipt.Time.Before(o.Deadline()):
		err = ErrExpiredOffer.Errorf("trade %v was saved at %s, after the offer expired, so it counts for nothing; a new offer is needed",
			receipt.ID, receipt.Time.Format(time.RFC3339))
	case repeated:
		err = client.ErrReplayed.Errorf("the offer was accepted before, by trade %v, and counts once", receipt.ID)
	}
	return receipt, err
}

// Void has the office void a deal. It saves the reason to each party that is still a member, so that both can read it,
// or to itself if neither is. The deal is void once all those trades are saved. After an error, call it again with the same reason.
func Void(ctx context.Context, outbox *client.Outbox, terms *Terms, reason string) (receipts []*client.Receipt, _ error) {
	m := outbox.Member()
	body, err := VoidBody(terms, reason)
	if err != nil {
		return nil, err
	}
	name, err := m.Name(ctx)
	if err != nil {
		return nil, err
	}
	if name != Office {
		return nil, client.ErrNotAuthorized.Errorf("only the member named %s can void a deal; its parties can cancel it together", Office)
	}
	var members []string
	for _, party := range []string{terms.Seller, terms.Buyer} {
		_, err := m.Resolve(ctx, party)
		if err == nil {
			members = append(members, party)
		} else if !errors.Is(err, client.ErrUnknownMember) {
			return nil, err
		}
	}
	if members == nil {
		members = []string{Office}
	}
	encoded, _ := terms.encode() // VoidBody has checked them
	for _, to := range members {
		reference := fmt.Sprint("sealed/void/", newID(m.Ledger().ID(), terms.Expires, encoded), "/", len(members), "/", to)
		receipt, err := saveBinding(ctx, outbox, reference, to, body)
		if errors.Is(err, client.ErrReplayed) {
			return receipts, fmt.Errorf("%w; the deal's void was begun with another reason, so give that one to see it finished", err)
		} else if err != nil {
			return receipts, fmt.Errorf("%w; the deal stands until %s has been sent the void", err, to)
		}
		receipts = append(receipts, receipt)
	}
	if len(members) == 2 {
		return receipts, nil
	}
	_, v, err := Read(ctx, m, receipts[0].ID)
	if err == nil && !v.Ends {
		err = client.ErrStaleRoster.Errorf("a party was admitted again meanwhile, so the deal stands; void it again")
	}
	return receipts, err
}

// saveBinding saves a body again if it turns out to bind nobody. Each further reference is named for the trade before, so a repeat follows the same chain.
func saveBinding(ctx context.Context, outbox *client.Outbox, first, to string, body []byte) (*client.Receipt, error) {
	for reference := first; ; {
		order := client.Order{Reference: reference, To: to, Common: true, Body: func(_, _ client.Address) ([]byte, error) { return body, nil }}
		receipt, _, err := outbox.SubmitOrRepeat(ctx, order)
		if receipt == nil || !errors.Is(err, client.ErrUnknownMember) {
			return receipt, err
		}
		reference = fmt.Sprint(first, "/after/", receipt.ID)
	}
}

// Read rebuilds a trade and judges it.
func Read(ctx context.Context, m *client.Member, id client.ID) (*client.Trade, Verdict, error) {
	saved, err := m.Read(ctx, id)
	if err != nil {
		return nil, Verdict{}, err
	}
	roster, err := m.RosterFor(ctx, saved)
	if err != nil {
		return nil, Verdict{}, err
	}
	v, err := Judge(saved, roster)
	return saved, v, err
}
