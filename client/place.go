package client

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"slices"

	"tidewater.example/sealed/internal/base/code"
	"tidewater.example/sealed/internal/crypto/share"
	"tidewater.example/sealed/internal/protocol/fate"
	"tidewater.example/sealed/internal/protocol/ledger"
	"tidewater.example/sealed/internal/protocol/sale"
	"tidewater.example/sealed/internal/storage/oldrefs"
)

// Place saves an order, unless its key has a trade, and returns the receipt of the one trade that the key has. The ledger
// decides that, so the order may be repeated at any time, from any copy of the profile, and after either party's keys have
// been replaced. It is repeated if another call saved it.
//
// An error that comes with a receipt is final:
//
//   - ErrReplayed: the key has a trade that binds, with another body or counterparty.
//   - ErrEnded: the key's trade binds nobody, as after Withdraw. The order needs a new key.
//   - ErrWrittenOff: the key's trade is lost, and may be this order. Ask the counterparty.
//
// Any other error claims nothing, since an earlier call may have saved the order. Repeat it under the same key, with
// a mended body or counterparty if need be, or call Withdraw. It is a *PendingError if the ledger gave no answer.
func (m *Member) Place(ctx context.Context, o Order) (_ *Receipt, repeated bool, _ error) {
	if err := o.checkFields(); err != nil {
		return nil, false, err
	}
	receipt, err := (&placement{member: m, order: o, intent: toSave}).run(ctx)
	return receipt, receipt != nil && receipt.Repeated, err
}

// Outcome gives the answer that Place would, but sends no trade. If the key has none, the
// error is ErrUnknownID. That is true only of this moment, since a trade may be in flight.
func (m *Member) Outcome(ctx context.Context, o Order) (*Receipt, error) {
	if err := o.checkFields(); err != nil {
		return nil, err
	}
	return (&placement{member: m, order: o, intent: toAsk}).run(ctx)
}

// Withdraw gives an order up. With no error, no trade that binds will ever be saved under the key, whichever copies of the order
// are still in flight or queued. It saves a trade that binds nobody, and returns the receipt of that, or of an acceptance that
// was saved under the key too late to count.
//
// If the order has won, the error is ErrReplayed, with the receipt of its trade. So it is if the key has a late acceptance, and another
// key has accepted that offer in time. Only an office can rule that out, so with none the error is ErrUnknownFate. Other errors are as for Place.
func (m *Member) Withdraw(ctx context.Context, key string) (*Receipt, error) {
	ctx, stop := m.calls.Timed(ctx)
	defer stop()
	p := &placement{member: m, order: emptyOrder(key), intent: toEnd}
	receipt, err := p.run(ctx)
	switch {
	case receipt == nil:
		return nil, err
	case p.missed != nil:
		return m.unlessAcceptedElsewhere(ctx, *p.missed, receipt)
	case errors.Is(err, code.Ended):
		return receipt, nil
	case errors.Is(err, code.Replayed):
		return receipt, code.Replayed.Errorf("the order was saved as trade %v, which binds, so it cannot be withdrawn", receipt.ID)
	}
	return receipt, err
}

// unlessAcceptedElsewhere answers the withdrawal of a key whose trade fails to accept an offer. If another key has
// accepted that offer, this key's caller gets that receipt and relies on the deal, so the order is not withdrawn.
func (m *Member) unlessAcceptedElsewhere(ctx context.Context, offer fate.Offer, own *Receipt) (*Receipt, error) {
	earlier, _, err := m.acceptedElsewhere(ctx, offer)
	switch {
	case err != nil:
		return nil, err
	case earlier != nil:
		return earlier, errAcceptanceBinds(earlier)
	}
	return own, nil
}

func errAcceptanceBinds(r *Receipt) error {
	return code.Replayed.Errorf("the offer was accepted by trade %v, so that cannot be withdrawn", r.ID)
}

// emptyOrder returns one whose trade is only to fill its key's slot.
func emptyOrder(key string) Order {
	return Order{Reference: key, Body: func(_, _ Address) ([]byte, error) { return []byte{0}, nil }}
}

// OrderID returns the ID that a bare key's trade has, if the member's present key saves it. It makes no call.
func (m *Member) OrderID(key string) (ID, error) {
	k, err := parseKey(key)
	if err != nil {
		return ID{}, err
	}
	return m.ledger.slot(m.keys, k).ID(), nil
}

func (l *Ledger) slot(keys *Keys, k orderKey) share.Slot {
	return keys.Slot(l.verifier.Ledger(), k.birth(), k.text)
}

// An intent is what a placement does with an empty slot.
type intent int

const (
	toSave intent = iota // it saves the order there
	toEnd                // it saves a trade there that binds nobody
	toAsk                // it leaves the slot empty
)

// A placement is one call of Place, Withdraw or Outcome.
type placement struct {
	member *Member
	order  Order
	intent intent
	author *Keys // of a pledge; nil stands for the member

	key    orderKey
	id     ID             // of the old trade or the slot, for an error
	slot   share.Slot     // of the present card
	listed bool           // the key has been held against the list of old references
	proved bool           // the call has proved the tip, so a refusal is not for want of news
	drafts []*share.Draft // that the call has sent
	missed *fate.Offer    // which the key's trade fails to accept, if the intent is toEnd
}

// A refusal is an error that the SDK has decided on. Any other comes from a call that failed.
type refusal struct{ error }

func (r refusal) Unwrap() error { return r.error }

// errNeedsProof ends a try that would refuse the order by a header which may be stale.
var errNeedsProof = errors.New("the tip must be proved first")

// errListArrived ends a try during which another call or process has written the list of old references.
var errListArrived = errors.New("the key must be held against the new list")

// run returns a receipt exactly if its error is nil or final.
func (p *placement) run(ctx context.Context) (*Receipt, error) {
	ctx, stop := p.member.calls.Timed(ctx)
	defer stop()
	receipt, err := p.place(ctx)
	if r, refused := errors.AsType[refusal](err); refused {
		return nil, r.error
	}
	if receipt == nil {
		return nil, p.pending(unconfirmedAsOutage(err))
	}
	return receipt, err
}

// pending returns the error of a call that got no answer. If the member has had
// other cards, it warns that the absence of the present slot's ID would prove nothing.
func (p *placement) pending(err error) error {
	m := p.member
	own, _ := m.ledger.Roster().ByKey(m.Address().Sign)
	if len(m.former) > 0 || len(m.ledger.Roster().CardsBefore(own)) > 0 {
		err = fmt.Errorf("%w; a former key may have saved the order under another ID, so repeat it under its key", err)
	}
	return &PendingError{ID: p.id, Err: err}
}

func (p *placement) place(ctx context.Context) (*Receipt, error) {
	m := p.member
	old, isOld, err := p.readKey()
	if errors.Is(err, code.Malformed) && !p.listed {
		if err = m.requireOldList(ctx); err == nil {
			old, isOld, err = p.readKey() // the list may have come meanwhile
		}
	}
	if err != nil {
		return nil, refusal{err}
	}
	if isOld {
		p.id = old.ID
		return p.answerOld(ctx, old)
	}
	p.id = p.slot.ID()
	saved, err := m.takeLease(ctx, new(p.id))
	if err != nil {
		return nil, err
	}
	header := m.ledger.newest.Load()
	if saved != nil { // no quorum answers, but the trade's own header will do
		header = &saved.verified.Header
	}
	for {
		b, err := m.basisAt(ctx, header)
		if err != nil {
			return nil, err
		}
		receipt, err := p.try(ctx, b, saved)
		switch err {
		case errListArrived:
			return p.place(ctx)
		case errNewRoster:
		case errNeedsProof:
			if err := p.prove(ctx); err != nil {
				return nil, err
			}
		default:
			return receipt, err
		}
		header = m.ledger.newest.Load()
	}
}

// readKey checks the key, unless the list of old references has it. Earlier builds took any text as a reference.
func (p *placement) readKey() (old oldrefs.Entry, isOld bool, _ error) {
	text := p.order.Reference
	spellings := []string{text}
	var invalid error
	if p.order.Typed {
		text, invalid = BareKey(text)
	}
	if invalid == nil {
		p.key, invalid = parseKey(text)
		spellings = slices.Compact(append(spellings, text))
	}
	p.listed = true
	for _, spelling := range spellings {
		e, found, listed, err := p.member.oldTrade(spelling)
		if found || err != nil {
			return e, found, err
		}
		p.listed = p.listed && listed
	}
	if invalid == nil {
		invalid = p.member.checkPredecessor(p.key)
	}
	if invalid == nil {
		p.slot = p.member.ledger.slot(p.member.keys, p.key)
	}
	return old, false, invalid
}

// prove brings the Ledger's newest header up to the tip. If the key is not ripe at that, only because
// the ledger is idle, it asks for an empty block.
func (p *placement) prove(ctx context.Context) error {
	m := p.member
	if !p.proved {
		if _, err := m.freshTip(ctx); err != nil {
			return err
		}
		p.proved = true
	}
	if p.awaitsABlock(m.ledger.newest.Load()) {
		_, err := m.datedTip(ctx, p.key.ripens())
		return err
	}
	return nil
}

// awaitsABlock reports whether the key is not ripe at a header, and would be at a block that was sealed now.
func (p *placement) awaitsABlock(h *ledger.Header) bool {
	return !p.key.ripeAt(blockTime(h)) && p.key.ripeAt(p.member.ledger.now())
}

// try follows the rule under one basis. Saved is the receipt of the present card's slot, if that is known.
func (p *placement) try(ctx context.Context, b basis, saved *Receipt) (*Receipt, error) {
	m := p.member
	own, err := mayOrder(b, m.Address(), p.key)
	early := errors.Is(err, code.TooEarly)
	if err != nil && (!p.proved || early && p.awaitsABlock(b.header)) {
		return nil, errNeedsProof
	}
	if err == nil || early { // an earlier build took a key of any time
		if err := p.requireList(ctx, b, own); err != nil {
			return nil, err
		}
	}
	if err != nil {
		return nil, refusal{err}
	}
	if receipt, err := p.askRetired(ctx, b, own); receipt != nil || err != nil {
		return receipt, err
	}
	if saved == nil {
		saved, err = p.fillSlot(ctx, b)
	}
	if err != nil {
		return nil, err
	}
	receipt, err := p.answerSlot(ctx, saved, own)
	if receipt == nil && err == nil {
		err = refusal{errOwnCardRetired}
	}
	return receipt, err
}

// requireList refuses a member that earlier builds may have saved orders for, unless the key has been held against the list of those.
func (p *placement) requireList(ctx context.Context, b basis, own Card) error {
	if p.listed {
		return nil
	}
	isOld, err := p.member.predatesKeys(ctx, b, own)
	if err != nil || !isOld {
		return err
	}
	if _, _, listed, _ := p.member.oldTrade(p.key.text); listed {
		return errListArrived
	}
	return refusal{errNeedsList(own)}
}

// askRetired returns the answer of the first retired card's slot that gives one. It stops at a card that it cannot ask,
// because a later slot's answer, such as that a thief has ended the key, would hide a trade in that card's.
func (p *placement) askRetired(ctx context.Context, b basis, own Card) (*Receipt, error) {
	m := p.member
	retired, err := m.dateRetirements(ctx, b, m.cardsBefore(b.roster, own), p.key)
	if err != nil {
		return nil, err
	}
	retired, err = cardsToAsk(retired, own, p.key, m.firstCard)
	if err != nil {
		return nil, refusal{err}
	}
	for _, card := range retired {
		keys := m.keysOf(card.Sign)
		if keys == nil {
			return nil, refusal{errLostKey(card, p.key)}
		}
		saved, err := m.savedOrAbsent(ctx, m.ledger.slot(keys, p.key).ID())
		if err != nil {
			return nil, err
		}
		if saved == nil {
			continue
		}
		if receipt, err := p.answerSlot(ctx, saved, card.Card); receipt != nil || err != nil {
			return receipt, err
		}
	}
	return nil, nil
}

// fillSlot returns the receipt of the trade in the present card's slot, which it saves if there is none.
func (p *placement) fillSlot(ctx context.Context, b basis) (*Receipt, error) {
	m := p.member
	draft, refused := p.draft(ctx, b)
	if refused == nil {
		p.drafts = append(p.drafts, draft)
		if p.order.drafted != nil {
			p.order.drafted(draft)
		}
		return m.saveUnder(ctx, &Draft{trade: draft}, b.number(), false)
	}
	saved, err := m.savedOrAbsent(ctx, p.id) // an earlier call may not have been refused
	if saved != nil || err != nil {
		return saved, err
	}
	// The tip is proved after the absence. If the roster still stands then, no later card has saved the order either.
	if _, err := m.freshTip(ctx); err != nil {
		return nil, err
	}
	if m.ledger.newest.outdates(b.number()) {
		return nil, errNewRoster
	}
	return nil, refusal{refused}
}

// draft makes the trade for the present card's slot.
func (p *placement) draft(ctx context.Context, b basis) (*share.Draft, error) {
	m := p.member
	to, err := p.counterparty(b)
	if err != nil {
		return nil, err
	}
	body, err := p.order.steadyBody(m.Address(), to)
	if err == nil {
		err = sale.CheckBody(body, m.Address().Sign, to.Sign)
	}
	if err == nil {
		err = CheckQuotes(p.key.text)
	}
	if err == nil && p.intent == toSave {
		err = m.checkNotOld(p.key, to, body)
	} else if err == nil {
		err = m.checkNotOld(p.key, Address{}, nil) // a withdrawal must not succeed either
	}
	if err == nil && p.order.Check != nil {
		err = p.order.Check(ctx)
	}
	if err != nil {
		return nil, err
	}
	return share.NewDraftIn(p.slot, cmp.Or(p.author, m.keys), m.ledger.verifier.Ledger(), to, body, rand.Reader)
}

func (p *placement) counterparty(b basis) (Address, error) {
	switch p.intent {
	case toAsk:
		return Address{}, code.UnknownID.Errorf("a quorum of dealers knows of no trade under this key")
	case toEnd:
		var seed [32]byte
		rand.Read(seed[:])
		return NewKeys(seed).Address(), nil
	}
	return counterpartyOf(b, &p.order)
}
