package deal

import (
	"slices"
	"sync"

	"tidewater.example/sealed/client"
	"tidewater.example/sealed/energy"
	"tidewater.example/sealed/internal/crypto/digest"
	"tidewater.example/sealed/internal/crypto/share"
	"tidewater.example/sealed/internal/crypto/sign"
	"tidewater.example/sealed/internal/rosters/offices"
)

// Office is the name of the one member that may void or adjust deals. The authority appoints the office by
// admitting a card under this name. A grant would not do, since a regulator holds one too.
const Office = offices.Settlement

// The reasons why a trade that begins as a deal does binds nobody, besides energy.WrongParties and those of the roster.
const (
	BadTerms     client.Refusal = "bad_terms"     // the body is not canonical, or breaks a limit
	NotOffice    client.Refusal = "not_office"    // the author of a void or an adjustment is not the Office
	Expired      client.Refusal = "expired"       // the block's time is not before the offer's deadline
	BadSignature client.Refusal = "bad_signature" // the counterparty's key did not sign the offer for this ledger
)

// A Verdict is the one judgment of a saved trade. It depends on that trade and its block alone, so it is
// the same for every reader and never changes. It does not say whether another trade repeats or ends the deal.
type Verdict struct {
	energy.Verdict

	// These are set for KindDeal, KindCancel, KindVoid and KindAdjust.
	Deal   ID
	Terms  *Terms
	Reason string // of a void or an adjustment
	Ends   bool   // this trade alone ends the deal: it is a cancellation, or a void that leaves no member untold

	Adjustment *Adjustment // set for KindAdjust alone
}

// Judge is energy.Judge, but also knows deals. Both parties' keys must hold under the roster that was in force at the
// trade's block, so replacing a stolen key ends the offers that it signed. Its only error is client.ErrStaleRoster.
func Judge(saved *client.Trade, roster *client.Roster) (Verdict, error) {
	v, c, err := judgeUnsigned(saved, roster)
	if c != nil && !c.holds() {
		v.refuse(BadSignature)
	}
	return v, err
}

// Accepts returns the deal that a body would accept if it were saved, or nil terms if it can accept none.
// It checks neither the signature nor the parties, which is for [Judge] to do once the trade is saved.
func Accepts(l *client.Ledger, data []byte) (ID, *Terms) {
	if !claimsDeal(data) {
		return ID{}, nil
	}
	b, terms, err := decodeBody(data)
	if err != nil || b.Kind != KindDeal {
		return ID{}, nil
	}
	return newID(l.ID(), terms.Expires, b.Terms), terms
}

// Cancels returns the terms of the deal that a body would cancel, or nil. Like Accepts, it checks no signature.
func Cancels(data []byte) *Terms {
	if !claimsDeal(data) {
		return nil
	}
	b, terms, err := decodeBody(data)
	if err != nil || b.Kind != KindCancel {
		return nil
	}
	return terms
}

// A claim is the signature that a verdict rests on.
type claim struct {
	key       client.PublicKey
	signed    digest.Hash
	signature sign.Signature
}

func (c *claim) holds() bool { return c.key.Verify(c.signed, c.signature) }

// judgeUnsigned returns the verdict that a trade has if the claim, if any, holds.
func judgeUnsigned(saved *client.Trade, roster *client.Roster) (Verdict, *claim, error) {
	base, err := energy.Judge(saved, roster)
	v := Verdict{Verdict: base}
	if err != nil || v.Kind != energy.KindOther || !claimsDeal(saved.Body) {
		return v, nil, err
	}
	c := v.judgeBody(saved, roster)
	return v, c, nil
}

// judgeBody completes a verdict that names the trade's author and counterparty.
func (v *Verdict) judgeBody(saved *client.Trade, roster *client.Roster) *claim {
	b, terms, err := decodeBody(saved.Body)
	if err != nil {
		v.refuse(BadTerms)
		return nil
	}
	v.Kind, v.Deal, v.Terms, v.Reason = b.Kind, newID(roster.Ledger, terms.Expires, b.Terms), terms, b.Reason
	deadline := terms.Expires
	if b.Kind == KindCancel {
		deadline, v.Ends = unix(b.Expires), true
	}
	switch {
	case b.byOffice():
		v.judgeOffice(b, roster, saved.Roster)
	case terms.other(v.To) != v.Author:
		v.refuse(energy.WrongParties)
	case !saved.Time.Before(deadline):
		v.refuse(Expired)
	default:
		return &claim{saved.To.Sign, offered(b.Kind, v.Deal, deadline), sign.Signature(b.Signature)}
	}
	return nil
}

// judgeOffice judges a void or an adjustment. None is owed to a party that has left, or removing a thief would put its deals beyond the office's reach.
func (v *Verdict) judgeOffice(b *body, roster *client.Roster, inForce client.RosterRef) {
	untold := func(party string) bool {
		_, member := roster.Holder(party, inForce.Number)
		return member && party != v.To
	}
	alone := !untold(v.Terms.Seller) && !untold(v.Terms.Buyer)
	switch {
	case v.Author != Office:
		v.refuse(NotOffice)
	case !alone && v.Terms.other(v.To) == "":
		v.refuse(energy.WrongParties)
	case b.Kind == KindAdjust:
		v.Adjustment = &Adjustment{Revision: b.Revision, AmountWh: b.AmountWh, Alone: alone}
	default:
		v.Ends = alone
	}
}

func (v *Verdict) refuse(why client.Refusal) {
	*v = Verdict{Verdict: energy.Verdict{Kind: energy.KindRefused, Parties: client.Parties{Author: v.Author, To: v.To, Refusal: why}}}
}

// A BatchJudge gives the verdicts of [Judge] for many trades, and checks their signatures in batches.
// The zero value is ready, and is safe for concurrent use.
type BatchJudge struct {
	// Party may hold the keys of a party to the trades. The offers that it has lately made or accepted are then not checked again.
	Party *client.Keys

	// forgers holds the names of the authors that have saved a bad signature. Theirs are checked singly
	// from then on, so that a member can spoil the batches of one call and no more.
	forgers sync.Map
}

// signatureBatch bounds the signatures that are checked again because one of them is bad.
const signatureBatch = 128

// Judge returns a verdict for each trade. The roster must cover them all.
func (j *BatchJudge) Judge(trades []*client.Trade, roster *client.Roster) (_ []Verdict, err error) {
	verdicts, claims := make([]Verdict, len(trades)), make([]*claim, len(trades))
	var batched []int
	for i, saved := range trades {
		verdicts[i], claims[i], err = judgeUnsigned(saved, roster)
		switch {
		case err != nil:
			return nil, err
		case claims[i] == nil:
		case share.CheckedBy(j.Party).Has(claims[i].key, claims[i].signed, claims[i].signature):
		case !j.isForger(verdicts[i].Author):
			batched = append(batched, i)
		case !claims[i].holds():
			verdicts[i].refuse(BadSignature)
		}
	}
	for part := range slices.Chunk(batched, signatureBatch) {
		batch := sign.NewBatch(len(part))
		for _, i := range part {
			batch.AddStranger(claims[i].key, claims[i].signed, claims[i].signature)
		}
		_, holds := batch.Verify()
		for k, i := range part {
			if !holds[k] {
				j.forgers.Store(verdicts[i].Author, true)
				verdicts[i].refuse(BadSignature)
			}
		}
	}
	return verdicts, nil
}

func (j *BatchJudge) isForger(author string) bool {
	_, is := j.forgers.Load(author)
	return is
}
