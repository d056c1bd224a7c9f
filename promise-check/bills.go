package main

import (
	"cmp"
	"math/big"
	"slices"

	"tidewater.example/sealed/client"
)

// A claim is what the body of a trade says about a deal. Times are Unix seconds.
type claim struct {
	Kind, Deal, Seller, Buyer       string
	Price, Wh, Start, End, Deadline int64
	Revision, AdjustedWh            int64 `json:",omitempty"` // of an adjustment
}

// A line is one member's part of one interval of a statement.
type line struct {
	Member              string
	Start, Bought, Sold int64
	Due, SoldValue      *big.Int // in billionths
}

type lineKey struct {
	member string
	start  int64
}

// lines add up the parts of deals.
type lines map[lineKey]*line

func (ls lines) add(member string, start int64, sold bool, wh int64, value *big.Int) {
	l := ls[lineKey{member, start}]
	if l == nil {
		l = &line{Member: member, Start: start, Due: new(big.Int), SoldValue: new(big.Int)}
		ls[lineKey{member, start}] = l
	}
	if sold {
		l.Sold += wh
		l.Due.Add(l.Due, value)
		l.SoldValue.Add(l.SoldValue, value)
	} else {
		l.Bought += wh
		l.Due.Sub(l.Due, value)
	}
}

// sorted returns the lines by time and then by name.
func (ls lines) sorted() (all []line) {
	for _, l := range ls {
		all = append(all, *l)
	}
	slices.SortFunc(all, func(a, b line) int { return cmp.Or(cmp.Compare(a.Start, b.Start), cmp.Compare(a.Member, b.Member)) })
	return all
}

// A debt is a deal, with the positions of the trades that made it and ended it. Zero is none.
type debt struct {
	*claim
	accepted, ended uint64
	told            map[string]bool // the parties that were sent its void
	adjustments     map[revision]*adjustment
}

// kindOf returns the verdict that docs/spec/deals.md gives a trade with a claim. It uses none of package deal.
func (h *history) kindOf(draft *event) string {
	c := draft.Claim
	between := draft.Who == c.Seller && draft.To == c.Buyer || draft.Who == c.Buyer && draft.To == c.Seller
	receipt, officeOnly := h.receipts[draft.ID], c.Kind == "void" || c.Kind == "adjust"
	switch {
	case officeOnly && draft.Who == settlement:
		return c.Kind
	case officeOnly || !between || receipt == nil || receipt.Time >= 1000*c.Deadline:
		return refused
	}
	return c.Kind
}

// reckon works out every debt from what the members sent, and from the order.
func (h *history) reckon() {
	for _, it := range h.log.Items {
		draft := h.drafts[it.ID]
		if draft == nil || draft.Claim == nil {
			continue
		}
		d := h.debts[draft.Claim.Deal]
		if d == nil {
			d = &debt{claim: draft.Claim, told: map[string]bool{}, adjustments: map[revision]*adjustment{}}
			h.debts[d.Deal] = d
		}
		kind := h.kindOf(draft)
		d.told[draft.To] = d.told[draft.To] || kind == "void"
		if kind == "deal" {
			d.accepted = cmp.Or(d.accepted, it.Position)
		}
		if kind == "adjust" {
			d.noteAdjustment(draft, it.Position)
			h.adjusted = cmp.Or(h.adjusted, it.Position)
		}
		if kind == "cancel" || d.told[d.Seller] && d.told[d.Buyer] {
			d.ended = cmp.Or(d.ended, it.Position)
		}
	}
}

// delivered returns how much of an amount in Wh a deal has delivered before a time.
func (c *claim) delivered(amount, t int64) int64 {
	return amount * (min(max(t, c.Start), c.End) - c.Start) / (c.End - c.Start)
}

// owed returns the lines that a statement must have.
func (h *history) owed(e *event) []line {
	const day = 24 * 3600
	sums := lines{}
	add := func(member string, start int64, sold bool, wh, price int64) {
		if e.To == "" || member == e.To {
			sums.add(member, start, sold, wh, big.NewInt(wh*price))
		}
	}
	step := cmp.Or(e.Interval, day)
	for _, d := range h.debts {
		if d.accepted == 0 || d.accepted > e.Position || d.ended != 0 && d.ended <= e.Position {
			continue
		}
		amount := d.amountAt(e.Position)
		for start := billedDay.Unix(); start < billedDay.Unix()+day; start += step {
			if wh := d.delivered(amount, start+step) - d.delivered(amount, start); wh > 0 {
				add(d.Seller, start, true, wh, d.Price)
				add(d.Buyer, start, false, wh, d.Price)
			}
		}
	}
	return sums.sorted()
}

func (h *history) judgeStatement(e *event) {
	if e.Want != "" || e.Who != settlement && e.Who != e.To {
		h.hold(e.Code != "" && len(e.Lines) == 0, "B8 P47", "a member with no grant gets only its own sums", e)
		return
	}
	if e.Code != "" {
		h.hold(noAnswer(e), "B15 P46", "a failed statement denies no right", e)
		return
	}
	h.hold(e.Position == e.Last || e.Last == 0 && e.Position >= e.From, "B15 P46", "a statement is as of the position asked for, or of every trade that had a receipt", e, "it is as of", e.Position)
	got := slices.DeleteFunc(slices.Clone(e.Lines), func(l line) bool { return l.Bought == 0 && l.Sold == 0 && l.Due.Sign() == 0 })
	same := slices.EqualFunc(got, h.owed(e), func(a, b line) bool {
		return a.Member == b.Member && a.Start == b.Start && a.Bought == b.Bought && a.Sold == b.Sold && a.Due.Cmp(b.Due) == 0 && a.SoldValue.Cmp(b.SoldValue) == 0
	})
	if e.Last != 0 {
		h.hold(same, "P74", "a statement as of an earlier position has no later trade's effect", e, "it is as of", e.Position)
	}
	if h.adjusted != 0 && h.adjusted <= e.Position {
		h.hold(same, "P75", "a statement bills each deal by its highest whole adjustment from settlement", e, "it is as of", e.Position)
	}
	if !e.Itemized {
		h.hold(same, "B15 P45 P46", "a statement has exactly the sums of the deals that were sent", e, "it is as of", e.Position)
		return
	}
	h.hold(same, "P45 P73", "the items add up to the sums of the deals that were sent", e, "they are as of", e.Position)
	for _, it := range e.Items {
		d := h.debts[it.Content]
		h.hold(d != nil && d.accepted == it.Position && h.positions[it.ID] == it.Position, "P73", "an item names the trade that first accepted its deal", e, "position", it.Position)
	}
}

// judgeVerdicts holds what settlement, an inbox or a watch says of each deal against what was sent.
func (h *history) judgeVerdicts(e *event) {
	for _, it := range e.Items {
		draft := h.drafts[it.ID]
		if it.Kind == "" || draft == nil || draft.Claim == nil {
			continue
		}
		h.hold(it.Kind == h.kindOf(draft), "P45", "a trade about a deal gets the verdict of the specification", e, "position", it.Position, "is called", it.Kind)
		if draft.Claim.Kind == "adjust" {
			h.hold(it.Kind == h.kindOf(draft), "P75", "an adjustment counts exactly if settlement sent it", e, "position", it.Position, "is called", it.Kind)
		}
		d := h.debts[draft.Claim.Deal]
		if e.Op != "inbox" && e.Op != "news" || it.Kind != "deal" || d == nil {
			continue
		}
		promises, teller := "P45 P47", "an inbox"
		if e.Op == "news" {
			promises, teller = "P45 P63", "a watch"
		}
		h.hold(cmp.Or(it.Repeats, it.Position) == d.accepted, promises, teller+" says which trade first accepted a deal", e, "position", it.Position)
		tooNew := it.EndedBy == 0 && d.ended != 0 && !h.savedBefore(h.idAt(d.ended), e)
		h.hold(it.EndedBy == d.ended || tooNew, promises, teller+" says which trade ended a deal", e, "position", it.Position)
	}
}

func (h *history) idAt(position uint64) client.ID { return h.log.Items[position-1].ID }
