package client

// An offer can be accepted under any number of keys, and only the office knows of them all. So the SDK asks it before it
// refuses an acceptance for good. An acceptance that is saved in time asks nobody.

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"tidewater.example/sealed/internal/base/code"
	"tidewater.example/sealed/internal/crypto/digest"
	"tidewater.example/sealed/internal/net/officeapi"
	"tidewater.example/sealed/internal/protocol/fate"
	"tidewater.example/sealed/internal/rosters/offices"
)

// An Office says how to reach a settlement office, as an entry of a profile's office.toml does.
type Office = offices.Contact

// WithOffices returns a copy of m that asks these offices whether an offer was accepted under another key, before it calls
// that offer expired. A member from [Open] asks those of its profile. With none, the error is ErrUnknownFate.
func (m *Member) WithOffices(list ...Office) *Member {
	asking := *m
	asking.offices = slices.Clone(list)
	return &asking
}

// ErrUnknownFate comes with ErrUnavailable if an acceptance can no longer be saved in time, and no office has said
// whether another has been. The order leaves its outbox, and its caller repeats it.
var ErrUnknownFate = errors.New("the offer's fate is unknown")

// officeTime is the longest that one office is waited for.
const officeTime = 5 * time.Second

// acceptedElsewhere returns the receipt of a trade that has accepted an offer, or nothing if there is provably none as the
// ledger ends now. Ended says that a deal which nobody has accepted has been cancelled or voided. Its error is ErrUnknownFate.
func (m *Member) acceptedElsewhere(ctx context.Context, offer fate.Offer) (_ *Receipt, ended bool, err error) {
	// The rest of the time is for the outbox, which must record the refusal.
	if deadline, limited := ctx.Deadline(); limited {
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeout(ctx, time.Until(deadline)*3/4)
		defer cancel()
	}
	receipt, ended, err := m.askOffices(ctx, offer)
	if err != nil {
		unknown := code.Unavailable.Errorf("this request cannot accept the offer any more, and no office has said whether another did (%v); repeat it, and do not trade that energy again meanwhile", err)
		return nil, false, fmt.Errorf("%w (%w)", unknown, ErrUnknownFate)
	}
	return receipt, ended, nil
}

// askOffices turns to the next office until one gives an answer that settles the matter. An ending that
// the ledger does not show, as a void to the other party, stands only if no other office knows better.
func (m *Member) askOffices(ctx context.Context, offer fate.Offer) (receipt *Receipt, ended bool, err error) {
	contacts, err := m.officeContacts()
	if err != nil {
		return nil, false, err
	}
	tip, err := m.freshTip(ctx)
	if err != nil {
		return nil, false, err
	}
	q := &offices.Question{Ledger: m.ledger.ID(), Through: tip.End() - 1, WaitMs: officeTime.Milliseconds(), Query: []digest.Hash{offer.Deal}}
	saidEnded := false
	for i, contact := range contacts {
		var answer *offices.Answer
		answer, err = m.askOffice(ctx, contact, q, len(contacts)-i)
		if err == nil {
			receipt, ended, err = m.follow(ctx, offer, answer)
		}
		if err == nil && receipt == nil && answer.Losses == nil { // an office of 0.4.0 names no endings, so it denies none
			ended = ended || saidEnded
		}
		if err == nil && (!ended || m.cancels(ctx, answer.Ended[offer.Deal].ID, offer.Deal)) {
			return receipt, ended, nil
		}
		saidEnded = saidEnded || err == nil
	}
	if saidEnded {
		return nil, true, nil
	}
	return nil, false, err
}

// cancels reports whether the ledger shows that a trade has cancelled a deal.
func (m *Member) cancels(ctx context.Context, id ID, deal digest.Hash) bool {
	if id == (ID{}) {
		return false
	}
	receipt, saved, _, _ := m.acceptanceIn(ctx, id) // without it the other offices are asked
	return receipt != nil && saved.Cancels && saved.Deal == deal
}

func (m *Member) officeContacts() (contacts []Office, err error) {
	switch {
	case len(m.offices) > 0:
		contacts = m.offices
	case m.profile != "":
		contacts, err = offices.Read(m.profile)
	default:
		err = errors.New("the member knows of no office; give it one with WithOffices")
	}
	card, _ := m.ledger.Roster().ByKey(m.Address().Sign)
	return offices.Rank(contacts, card.Name), err
}

// askOffice takes no more than its share of the time that is left for so many offices.
func (m *Member) askOffice(ctx context.Context, contact Office, q *offices.Question, untried int) (*offices.Answer, error) {
	wait := officeTime
	if deadline, limited := ctx.Deadline(); limited {
		wait = min(wait, time.Until(deadline)/time.Duration(untried))
	}
	owner, err := m.Resolve(ctx, contact.Member)
	if err != nil {
		return nil, err
	}
	asking, cancel := context.WithTimeout(ctx, wait)
	defer cancel()
	answer, err := offices.Caller{Signer: m.keys.Signer(), Dial: m.ledger.options.Dial}.Ask(asking, contact.Address, owner.Sign, q)
	if err != nil {
		return nil, err
	}
	return answer, answer.CompleteLosses(ctx, func(ctx context.Context) (officeapi.Set, error) { return m.WrittenOff(ctx) })
}

// follow reads the trade that an office's answer names, since only the ledger can show that it accepts the offer.
func (m *Member) follow(ctx context.Context, offer fate.Offer, answer *offices.Answer) (_ *Receipt, ended bool, _ error) {
	named, isNamed := answer.Accepted[offer.Deal]
	if offer.Cancels {
		named = answer.Ended[offer.Deal]
		isNamed = named.ID != ID{}
	}
	if isNamed {
		receipt, err := m.receiptIfAccepts(ctx, named.ID, offer)
		switch {
		case receipt != nil || err != nil:
			return receipt, false, err
		case !offer.Cancels: // a deal may also end by another cancellation, or by a void
			return nil, false, code.BadInbox.Errorf("the office names trade %v, which does not accept this offer", named.ID)
		}
	}
	// The caller knows that the offer is past accepting, and asks only whether that has happened.
	facts := fate.Facts{Deadline: offer.Deadline, ReadUntil: offer.Deadline, Origin: fate.ThisLedger}
	if offer.Cancels {
		answer = &offices.Answer{Ended: answer.Ended, Losses: answer.Losses} // the deal's own acceptance is another offer's
	}
	state := answer.Fate(offer.Deal, facts)
	if state == fate.Unknown {
		return nil, false, errors.New("the office lacks trades that are written off, and one of them may have accepted it; ask the other party")
	}
	return nil, state == fate.Ended && !offer.Cancels, nil
}

func (m *Member) receiptIfAccepts(ctx context.Context, id ID, offer fate.Offer) (*Receipt, error) {
	receipt, saved, byMember, err := m.acceptanceIn(ctx, id)
	if !byMember || saved != offer {
		return nil, err
	}
	receipt.Repeated = true
	return receipt, nil
}

// acceptanceIn returns the offer that a trade has accepted in time, with the trade's receipt, or else nothing.
func (m *Member) acceptanceIn(ctx context.Context, id ID) (_ *Receipt, _ fate.Offer, byMember bool, _ error) {
	receipt, err := m.Lookup(ctx, id)
	if err != nil {
		return nil, fate.Offer{}, false, err
	}
	t, err := m.ReadReceipt(ctx, receipt)
	if err != nil {
		return nil, fate.Offer{}, false, err
	}
	roster, err := m.RosterFor(ctx, t)
	if err != nil {
		return nil, fate.Offer{}, false, err
	}
	parties, err := t.Parties(roster)
	if err != nil {
		return nil, fate.Offer{}, false, err
	}
	saved, isAcceptance := fate.Parse(m.ledger.ID(), t.Body)
	if parties.Refusal != "" || !isAcceptance || !saved.Counts(t.Time, t.To.Sign) {
		return nil, fate.Offer{}, false, nil
	}
	return receipt, saved.Offer, m.keysOf(t.Author) != nil, nil
}
