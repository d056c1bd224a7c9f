package books

import (
	"bytes"
	"time"

	"tidewater.example/sealed/client"
	"tidewater.example/sealed/deal"
	"tidewater.example/sealed/energy"
)

// A posting is what one trade adds to the tables. Of all that a member writes, only
// names from the roster and bounded integers get here, so no body can fail a transaction.
type posting struct {
	trade  trade
	sale   sale    // that it makes, or takes back
	change *change // unless it accepts a deal, or is about none and can hold no coverage

	repeats bool // it accepts a deal again; that is known once it is committed
}

func newPosting(t *client.Trade, v *deal.Verdict) *posting {
	p := &posting{trade: trade{
		position: int64(t.Position), id: bytes.Clone(t.ID[:]), timeMs: t.Time.UnixMilli(), // a slice of t.ID would keep the body alive
		kind: string(v.Kind), refusal: optional(v.Refusal), author: optional(v.Author), counterparty: optional(v.To),
	}}
	if v.Terms != nil {
		p.trade.deal = bytes.Clone(v.Deal[:])
	}
	sell := func(price int64, wh uint64, start, end time.Time, seller, buyer string) sale {
		return sale{
			oneSided: v.Kind == energy.KindEnergy, position: p.trade.position, deal: p.trade.deal, seller: seller, buyer: buyer,
			price: price, wh: int64(wh), delivery: delivery{classOf(end.Unix() - start.Unix()), start.Unix()}, end: end.Unix(),
		}
	}
	switch d, e := v.Terms, v.Trade; v.Kind {
	case deal.KindDeal, deal.KindCancel, deal.KindVoid, deal.KindAdjust:
		p.sale = sell(d.Price, d.AmountWh, d.Start, d.End, d.Seller, d.Buyer)
	case energy.KindEnergy:
		p.sale = sell(e.Price, e.AmountWh, e.Start, e.End, v.Seller, v.Buyer)
	}
	if v.Terms != nil && v.Kind != deal.KindDeal {
		p.change = p.newChange(v)
	} else {
		p.change = coverageOf(t, v)
	}
	return p
}

func (p *posting) newChange(v *deal.Verdict) *change {
	c := &change{position: p.trade.position, deal: p.trade.deal, kind: p.trade.kind, delivery: p.sale.delivery}
	if v.Kind != deal.KindCancel {
		c.sentTo, c.reason = p.trade.counterparty, []byte(v.Reason)
	}
	a := v.Adjustment
	if a != nil {
		c.revision, c.wh = int64(a.Revision), int64(a.AmountWh)
	}
	if v.Ends || a != nil && a.Alone {
		c.alone = 1
	}
	return c
}

// classOf rounds a delivery's seconds up to 15 minutes times a power of four. The sales of one class that
// overlap a time start at most that long before it, so an index on class and start finds them in one range.
func classOf(seconds int64) int64 {
	class := int64(15 * 60)
	for class < seconds {
		class *= 4
	}
	return class
}
