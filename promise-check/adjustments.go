package main

import (
	"context"
	"math/rand/v2"
	"slices"
	"time"

	"tidewater.example/sealed/client"
	"tidewater.example/sealed/deal"
)

// adjust does one of the things that must, or must not, change the amount for which a deal is billed.
func (m *market) adjust(offer *deal.Offer, maker, taker member) {
	switch rand.N(6) {
	case 0: // a party plays the office
		body, c := adjustmentOf(offer, 1)
		m.saveBody(taker, maker, body, c)
		m.saveBody(taker, taker, body, c)
	case 1: // each party is told of another revision, so neither is whole
		for i, to := range []member{maker, taker} {
			body, c := adjustmentOf(offer, uint64(1+i))
			m.saveBody(m.settlement, to, body, c)
		}
	case 2:
		m.record.call(event{Op: "adjustment past the signed amount", Who: settlement, Must: "P75", Want: "malformed"}, callTimeout, func(ctx context.Context, _ *event) error {
			_, err := deal.Adjust(ctx, m.settlement.Member, &offer.Terms, 0, offer.AmountWh+1, marker)
			return err
		})
	case 3:
		m.revise(offer, 1)
		m.revise(offer, 2)
	default:
		m.revise(offer, 1)
	}
}

// adjustmentOf draws an amount, up to the one that was signed.
func adjustmentOf(offer *deal.Offer, number uint64) ([]byte, *claim) {
	a, c := deal.Adjustment{Revision: number, AmountWh: rand.N(offer.AmountWh + 1)}, claimOf(offer)
	c.Kind, c.Revision, c.AdjustedWh = string(deal.KindAdjust), int64(a.Revision), int64(a.AmountWh)
	return must(deal.AdjustBody(&offer.Terms, a, marker)), c
}

// revise has settlement adjust a deal. The first call is cut short at a random moment, and the one that succeeds is repeated.
func (m *market) revise(offer *deal.Offer, number uint64) {
	body, c := adjustmentOf(offer, number)
	draft := m.record.begin(event{Op: "draft", Who: settlement, Claim: c})
	var receipts []*client.Receipt
	send := func(ctx context.Context) (err error) {
		receipts, err = deal.Adjust(ctx, m.settlement.Member, &offer.Terms, number-1, uint64(c.AdjustedWh), marker)
		return err
	}
	cutShort, cancel := context.WithTimeout(context.Background(), rand.N(500*time.Millisecond))
	defer cancel()
	send(cutShort)

	if !m.persist(event{Op: "deal", Who: settlement}, send) {
		return
	}
	first := receipts
	for i, receipt := range first {
		draft.To = []string{offer.Seller, offer.Buyer}[i]
		draft.Content = content(settlement, draft.To, body)
		m.received(draft, receipt)
	}
	if m.persist(event{Op: "deal", Who: settlement}, send) {
		same := slices.EqualFunc(first, receipts, func(a, b *client.Receipt) bool { return a.ID == b.ID && a.Position == b.Position })
		m.record.saw("repeated adjustment", "P75", unless(same, "it gave other receipts"))
	}
}

// A revision is what both parties must be sent alike.
type revision struct{ number, wh int64 }

// An adjustment has the parties that were sent a revision, and the position that made it whole. Zero is none.
type adjustment struct {
	told  map[string]bool
	whole uint64
}

func (d *debt) noteAdjustment(draft *event, position uint64) {
	r := revision{draft.Claim.Revision, draft.Claim.AdjustedWh}
	if d.adjustments[r] == nil {
		d.adjustments[r] = &adjustment{told: map[string]bool{}}
	}
	a := d.adjustments[r]
	a.told[draft.To] = true
	if a.whole == 0 && a.told[d.Seller] && a.told[d.Buyer] {
		a.whole = position
	}
}

// amountAt returns the Wh for which a deal is billed as of a position, by docs/spec/deals.md.
func (d *debt) amountAt(position uint64) int64 {
	inForce := revision{wh: d.Wh}
	for r, a := range d.adjustments {
		overrides := r.number > inForce.number || r.number == inForce.number && r.wh < inForce.wh
		if overrides && a.whole != 0 && a.whole <= position {
			inForce = r
		}
	}
	return inForce.wh
}
