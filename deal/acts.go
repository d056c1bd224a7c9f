package deal

import (
	"cmp"
	"context"
	"crypto/rand"
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"strings"
	"time"

	"tidewater.example/sealed/client"
	"tidewater.example/sealed/internal/crypto/digest"
)

// DefaultValidity is how long an offer stays open if its maker names no expiry.
const DefaultValidity = 15 * time.Minute

// Propose returns the member's offer of a deal of which it is the seller or the buyer. It saves nothing, and needs
// the network only if the roster at hand lacks a party, or the member has yet to learn the ledger's time.
//
// A zero Nonce is drawn at random, and a zero Expires is DefaultValidity from now by the ledger's time. A caller that
// sets both gets the same deal from every call. ProposeOnce sets both from a key.
//
// A ledger that follows a lost one refuses any other Nonce with client.ErrLostKey, since nothing shows which ledger it was first used on.
func Propose(ctx context.Context, m *client.Member, terms Terms) (*Offer, error) {
	switch {
	case terms.Nonce == Nonce{}:
		rand.Read(terms.Nonce[:])
	case m.Ledger().Genesis().Predecessor != nil:
		return nil, client.ErrLostKey.Errorf("an offer with this nonce may have been accepted on the ledger before this one, and would be a second deal here; " +
			"make each new offer with ProposeOnce, under a key from Member.NewKey")
	}
	return proposeDeal(ctx, m, terms)
}

// proposeDeal is Propose for terms that have their Nonce.
func proposeDeal(ctx context.Context, m *client.Member, terms Terms) (_ *Offer, err error) {
	if terms.Expires.Unix() > math.MaxUint32 {
		return nil, client.ErrMalformed.Errorf("a deal's ID holds no expiry after February 2106, so this offer would pass for lapsed while it is open; give an earlier one")
	}
	terms.Start, terms.End = terms.Start.UTC(), terms.End.UTC()
	terms.Expires, err = expiry(ctx, m, terms.Expires)
	if err != nil {
		return nil, err
	}
	return propose(ctx, m, &Offer{Kind: KindDeal, Terms: terms})
}

// ProposeOnce is Propose under a key, such as [client.Member.NewKey] returns. The same key and terms give the same deal
// on any machine and after any replacement of the member's keys, so an offer that is made again after a crash counts once.
//
// The Nonce follows from the key. A zero Expires is DefaultValidity from the key's time, so a key with no time needs one.
// ErrExpiredOffer says only that the time has passed: an earlier copy of the offer may have been accepted.
//
// A ledger that follows a lost one refuses a key without its [client.Ledger.KeyMark] as client.ErrLostKey. The key's
// time cannot show the offer to be new, because signing makes no call, so only the maker's own clock has ever judged it.
func ProposeOnce(ctx context.Context, m *client.Member, key string, terms Terms) (*Offer, error) {
	key, err := client.BareKey(key)
	if err != nil {
		return nil, err
	}
	if err := client.CheckQuotes(key); err != nil {
		return nil, err
	}
	terms.Expires, err = ExpiryUnder(m, key, terms.Expires)
	if err != nil {
		return nil, err
	}
	if mark := m.Ledger().KeyMark(); !strings.Contains(key, mark) {
		return nil, client.ErrLostKey.Errorf("an offer under this key may have been accepted on the ledger before this one, if its maker's clock was fast, and would be a second deal here; "+
			"give each new offer a key that contains %q, as `sealed key --profile` and Member.NewKey do", mark)
	}
	if terms.Expires.IsZero() {
		return nil, client.ErrMalformed.Errorf("the key %q has no time, so a repeat would get another expiry and be another deal; "+
			"give the offer an expiry, or a dated key such as %q", key, m.NewKey())
	}
	name, err := m.Name(ctx)
	if err != nil {
		return nil, err
	}
	terms.Nonce = nonceOf(m.Ledger().ID(), name, key)
	offer, err := proposeDeal(ctx, m, terms)
	if errors.Is(err, ErrExpiredOffer) {
		err = fmt.Errorf("%w, unless this one was made before and has been accepted, which the inbox shows", err)
	}
	return offer, err
}

// nonceOf takes no secret, which would change with the maker's keys. A counterparty can test guesses of the key by it, and gains nothing by that.
func nonceOf(ledger digest.Hash, maker, key string) Nonce {
	sum := digest.Sum(digest.OfferNonce, ledger[:], binary.BigEndian.AppendUint32(nil, uint32(len(maker))), []byte(maker), []byte(key))
	return Nonce(sum[:])
}

// ExpiryUnder returns the expiry of an offer under a bare key. That is the given one, or else DefaultValidity
// from the key's time, or else zero. It refuses every key that [client.Member.CheckKey] does. The offer of one that is dated
// ahead would stay open for longer than its maker thinks.
func ExpiryUnder(m *client.Member, key string, given time.Time) (time.Time, error) {
	if err := m.CheckKey(key); err != nil {
		return time.Time{}, err
	}
	made, dated, err := client.KeyTime(key)
	if !dated || !given.IsZero() {
		return given.Truncate(time.Second).UTC(), err
	}
	return made.Add(DefaultValidity), nil
}

// ProposeCancel returns the member's offer to cancel one of its deals. A zero expiry is as for Propose.
func ProposeCancel(ctx context.Context, m *client.Member, terms *Terms, expires time.Time) (*Offer, error) {
	expires, err := expiry(ctx, m, expires)
	if err != nil {
		return nil, err
	}
	offer, err := propose(ctx, m, &Offer{Kind: KindCancel, Terms: *terms, CancelBy: expires})
	if err == nil {
		m.NoteCancellation(offer.Deal)
	}
	return offer, err
}

// expiry returns that of a new offer, which is DefaultValidity from now if none is given, and refuses one that has passed.
// It counts by the ledger's time, which will judge it.
func expiry(ctx context.Context, m *client.Member, given time.Time) (time.Time, error) {
	given = given.Truncate(time.Second).UTC()
	now, corrected := m.Clock()
	if now.Before(given) {
		return given, nil
	}
	if !corrected || !given.IsZero() {
		var err error
		now, err = m.Now(ctx)
		if err != nil {
			return time.Time{}, err
		}
	}
	if given.IsZero() {
		return now.Add(DefaultValidity).Truncate(time.Second).UTC(), nil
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

// Reference returns the key under which an offer is accepted by a caller that has none of its own.
func (o *Offer) Reference() string {
	return fmt.Sprint("sealed/accept/", offered(o.Kind, o.Deal, o.Deadline()), "/", o.Key)
}

// Request returns what AcceptUnder gives an outbox. It refuses an offer that is altered, or that the roster at hand shows
// to be for another member, and makes no call. Whatever depends on the roster in force or the ledger's time is left to the outbox.
func (o *Offer) Request(m *client.Member, key string) (client.Request, error) {
	body, err := o.Body()
	if err != nil {
		return client.Request{}, err
	}
	o.noteVerified(m.Keys())
	if o.Ledger != m.Ledger().ID() {
		return client.Request{}, ErrForeignOffer.Errorf("the offer is for another ledger than %q", m.Ledger().Genesis().Name)
	}
	if card, ok := m.Ledger().Roster().ByKey(m.Address().Sign); ok && card.Name != o.Taker() {
		return client.Request{}, ErrForeignOffer.Errorf("the offer is from %s to %s, so %s cannot accept it", o.Maker, o.Taker(), card.Name)
	}
	reference := m.Ledger().KeyMark() + o.Reference() // the offer names this ledger, so no earlier one has saved it
	key, err = client.BareKey(cmp.Or(key, reference))
	if err != nil {
		return client.Request{}, err
	}
	terms := &client.Acceptance{Kind: string(o.Kind), Key: o.Key, Taker: o.Taker(), Deadline: o.Deadline(), Reference: reference}
	return client.Request{Reference: key, To: o.Maker, Body: body, Offer: terms}, nil
}

// Accept saves an offer, of either kind, for the member whose outbox this is. With no error, the offer
// has taken effect. After a crash or a timeout, call it again: it saves one trade at most.
//
// An error that comes with a receipt says that the trade is saved but adds nothing. That is
// client.ErrReplayed if an earlier call had saved it, and ErrExpiredOffer if its block came too late.
// ErrExpiredOffer with no receipt says that no call has saved it in time, under any key, and that none can. That takes an
// office's word, and without one the error is client.ErrUnknownFate, after which the call is to be repeated.
func Accept(ctx context.Context, outbox *client.Outbox, o *Offer) (*client.Receipt, error) {
	receipt, repeated, err := AcceptUnder(ctx, outbox, o, "")
	if err == nil && repeated {
		err = ErrAcceptedBefore(receipt)
	}
	return receipt, err
}

// ErrAcceptedBefore returns the error that Accept gives a repeat.
func ErrAcceptedBefore(first *client.Receipt) error {
	return client.ErrReplayed.Errorf("the offer was accepted before, by trade %v, and counts once", first.ID)
}

// AcceptUnder is Accept under a key, such as [client.Member.NewKey] returns. A repeat gets the first receipt with no error.
//
// The key names this one acceptance, so another offer under it is client.ErrReplayed, and [client.Outbox.Withdraw] ends it.
// Give the same key in every attempt. Under two keys an offer is saved twice, though its deal counts once, and the second gets the first receipt
// if it comes too late. A dated key costs the ledger least. An empty one stands for the offer's Reference.
func AcceptUnder(ctx context.Context, outbox *client.Outbox, o *Offer, key string) (_ *client.Receipt, repeated bool, _ error) {
	request, err := o.Request(outbox.Member(), key)
	if err != nil {
		return nil, false, err
	}
	return outbox.SubmitRequest(ctx, request)
}

// Void has the office void a deal. It saves the reason to each party that is still a member, so that both can read it,
// or to itself if neither is. The deal is void once all those trades are saved. After an error, call it again.
// A void that was begun with another reason is finished with that one, and a whole one is left as it is.
func Void(ctx context.Context, outbox *client.Outbox, terms *Terms, reason string) (receipts []*client.Receipt, _ error) {
	m := outbox.Member()
	body, err := VoidBody(terms, reason)
	if err != nil {
		return nil, err
	}
	members, err := membersToTell(ctx, m, terms, "void")
	if err != nil {
		return nil, err
	}
	for _, to := range members {
		reference := fmt.Sprint("sealed/void/", terms.idOn(m.Ledger()), "/", len(members), "/", to)
		receipt, err := saveBinding(ctx, outbox, reference, to, body)
		if receipt != nil && errors.Is(err, client.ErrReplayed) {
			receipt, body, err = takeOverVoid(ctx, outbox, terms, receipt, err)
		}
		if err != nil {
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

// membersToTell returns the parties that are still members, or else the office itself. It refuses any caller but the office.
func membersToTell(ctx context.Context, m *client.Member, terms *Terms, act string) (members []string, _ error) {
	name, err := m.Name(ctx)
	if err != nil {
		return nil, err
	}
	if name != Office {
		return nil, client.ErrNotAuthorized.Errorf("only the member named %s can %s a deal; its parties can cancel it together", Office, act)
	}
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
	return members, nil
}

// saveBinding saves a body again if it turns out to bind nobody, or is written off, since a second void does no harm.
// Each further reference is named for the trade before, so a repeat follows the same chain.
func saveBinding(ctx context.Context, outbox *client.Outbox, first, to string, body []byte) (*client.Receipt, error) {
	first = outbox.Member().Ledger().KeyMark() + first
	for reference := first; ; {
		if err := sendBegun(ctx, outbox, reference); err != nil {
			return nil, err
		}
		receipt, _, err := outbox.SubmitRequest(ctx, client.Request{Reference: reference, To: to, Body: body})
		if receipt == nil || !errors.Is(err, client.ErrEnded) && !errors.Is(err, client.ErrWrittenOff) {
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
