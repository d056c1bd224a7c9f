package client

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"tidewater.example/sealed/internal/base/code"
	"tidewater.example/sealed/internal/crypto/share"
	"tidewater.example/sealed/internal/protocol/fate"
	"tidewater.example/sealed/internal/storage/oldrefs"
)

// answerSlot returns the answer that the trade in a card's slot gives. It returns nothing for one that was saved after the
// card's retirement, as a thief can do at any time: a later card may have found that slot empty, and saved the order.
func (p *placement) answerSlot(ctx context.Context, saved *Receipt, card Card) (*Receipt, error) {
	m := p.member
	at, err := m.basisAt(ctx, &saved.verified.Header)
	if err != nil {
		return nil, err
	}
	if card, _ := at.roster.ByKey(card.Sign); at.retired(card) { // this roster may be later than the caller's
		return nil, nil
	}
	f, c := finding{id: saved.ID}, &saved.verified.Commitment
	sent := slices.IndexFunc(p.drafts, func(d *share.Draft) bool { return d.R == c.R })
	switch {
	case sent >= 0:
		f.trade, f.isOrder = tradeOfDraft(p.drafts[sent], saved), true
	case !m.keysOf(card.Sign).Authored(c):
		f.unread = errForeign
	default:
		f, err = m.examine(ctx, saved)
	}
	if err != nil {
		return nil, err
	}
	if f.trade != nil && f.trade.Author != card.Sign {
		f = finding{id: saved.ID, unread: errForeign}
	}
	saved.Repeated = sent < 0
	return p.conclude(ctx, saved, f, at)
}

// answerOld returns the answer that a trade on the list of old references gives.
func (p *placement) answerOld(ctx context.Context, old oldrefs.Entry) (*Receipt, error) {
	m, id := p.member, old.ID
	saved, err := m.savedOrAbsent(ctx, id)
	if err == nil && saved == nil {
		err = refusal{code.Damaged.Errorf("the list of old references names trade %v, which is not saved; restore that list from a backup", id)}
	}
	if err != nil {
		return nil, err
	}
	at, err := m.basisAt(ctx, &saved.verified.Header)
	if err != nil {
		return nil, err
	}
	if _, party := m.readerKey(&saved.verified.Commitment); party == nil {
		return nil, refusal{code.LostKey.Errorf("the reference has trade %v, which a former key of the member made. This profile lacks that key, "+
			"so it cannot tell whether the trade is this order; put the key in its folder former, or ask the counterparty or the office", id)}
	}
	f, err := m.examine(ctx, saved)
	if err != nil {
		return nil, err
	}
	if f.trade != nil && f.trade.From.Read == (Address{}).Read { // the first form leaves out the author's read key, which Body is given
		card, _ := at.roster.ByKey(f.trade.Author)
		f.trade.From.Read = card.Read
	}
	saved.Repeated = true
	receipt, err := p.conclude(ctx, saved, f, at)
	if err == nil && old.Doubt == oldrefs.Freed && !strings.HasPrefix(p.order.Reference, ownKeys) {
		err = code.Replayed.Errorf("the key has trade %v, an equal order whose slip was deleted under an earlier build. That freed the reference, "+
			"but a key now names one order for ever; if this order is a new one, give it a new key", id)
	}
	return receipt, err
}

// examine reads a key's trade. It fails only if a later try could read it.
func (m *Member) examine(ctx context.Context, saved *Receipt) (finding, error) {
	t, err := m.ReadReceipt(ctx, saved)
	switch {
	case errors.Is(err, code.MalformedTrade):
		return finding{id: saved.ID, unread: code.MalformedTrade}, nil
	case errors.Is(err, code.WrittenOff):
		return finding{id: saved.ID, unread: code.WrittenOff}, nil
	case err != nil:
		return finding{}, fmt.Errorf("the key has trade %v, which cannot be read now: %w", saved.ID, err)
	}
	return finding{id: saved.ID, trade: t}, nil
}

// conclude holds the order against the key's trade, which was saved under a basis.
func (p *placement) conclude(ctx context.Context, saved *Receipt, f finding, at basis) (_ *Receipt, err error) {
	counterparty := p.order.To
	if f.trade != nil && at.number() > 0 {
		f.parties, err = f.trade.Parties(at.roster)
	} else {
		f.parties.Refusal = UnknownAuthor // no roster was in force
	}
	if err == nil && p.order.Address != (Address{}) && f.parties.Refusal == "" {
		counterparty, err = p.member.nameOf(ctx, p.order.Address)
	}
	if err != nil {
		return nil, err
	}
	if f.trade != nil && f.parties.Refusal == "" {
		if verdict, settled := p.judgeAcceptance(saved, f, counterparty); settled {
			return saved, verdict
		}
	}
	verdict, err := judgeOrder(f, &p.order, counterparty)
	if err != nil {
		return nil, refusal{fmt.Errorf("%w; the key has trade %v, which binds, and may be this order", err, saved.ID)}
	}
	return saved, verdict
}

// judgeAcceptance answers for a trade that accepts an offer, if its body alone would give a wrong answer.
func (p *placement) judgeAcceptance(saved *Receipt, f finding, counterparty string) (verdict error, settled bool) {
	if p.order.accepts != nil && f.isOrder && p.order.Check != nil { // the check has passed this very signature
		return nil, false
	}
	acceptance, isAcceptance := fate.Parse(p.member.ledger.ID(), f.trade.Body)
	isOrder := p.order.accepts != nil && acceptance.Offer == *p.order.accepts && f.parties.To == counterparty
	switch {
	case !isAcceptance:
		return nil, false
	case p.intent == toEnd && !acceptance.Counts(saved.Time, f.trade.To.Sign):
		p.missed = &acceptance.Offer
		return errEnded(saved.ID, "it accepts an offer too late, or one that is not validly signed"), true
	case isOrder && !f.trade.To.Sign.Verify(acceptance.Digest(), acceptance.Signature):
		return code.BadOffer.Errorf("trade %v counts for nothing, because its offer is not signed with the key that %s held then; "+
			"ask for a new offer", saved.ID, counterparty), true
	}
	return nil, isOrder
}

// nameOf returns the member that has or had an address, or nothing. It proves the tip if the roster at hand lacks the
// address, since an order to a member's new address repeats one to its old address.
func (m *Member) nameOf(ctx context.Context, a Address) (string, error) {
	card, listed := m.ledger.Roster().ByKey(a.Sign)
	if !listed {
		r, _, err := m.RosterInForce(ctx)
		if err != nil {
			return "", err
		}
		card, _ = r.ByKey(a.Sign)
	}
	if card.Address != a {
		return "", nil
	}
	return card.Name, nil
}
