package books

// Only a delivery's whole list proves that a deal has no change, and that list has every member's. One member's answer
// would so read all adjustments of its period. But a change takes effect only through a trade that names each party,
// unless it is one of the few that take effect alone. So the member's own trades, and those few, lead to all that matter.

import (
	"context"
	"slices"

	"tidewater.example/sealed/deal"
	"tidewater.example/sealed/energy"
)

// aloneList has the voids and adjustments that were sent to one party only, since the other had left.
var aloneList = list{name: "alone"}

func (c *change) toOneParty() bool { return c.alone != 0 && c.sentTo != "" }

// readOwn goes through the member's trades. It finds the changes that matter to its deals in the bill's closings, and counts its refused trades.
func (r *bill) readOwn(ctx context.Context) error {
	for first, last := range stretches(0, max(r.closed.asOf, r.corrected.asOf), stretchBits) {
		err := r.books.read(ctx, func(v *view) error {
			own, err := v.ownPositions(r.member, first, last)
			known := newKnownChanges(r.closed, r.corrected)
			for positions := range slices.Chunk(own, ownTogether) {
				if err == nil {
					err = r.takeOwn(v, positions, known)
				}
			}
			return err
		})
		if err != nil {
			return err
		}
	}
	for id, changes := range r.own {
		r.own[id] = decisive(changes, r.closed, r.corrected)
	}
	return nil
}

func (r *bill) takeOwn(v *view, positions []int64, known *knownChanges) error {
	trades, err := v.tradesAt(positions...)
	if err != nil {
		return err
	}
	for _, t := range trades {
		kind := energy.Kind(t.kind)
		if (kind == energy.KindRefused || kind == energy.KindMalformed) && r.closed.has(t.position) {
			r.summary.Refused++
		}
	}
	alone, err := r.books.aloneFor(v, trades)
	if err != nil {
		return err
	}
	for _, c := range alone {
		r.own[string(c.deal)] = append(r.own[string(c.deal)], c)
	}
	return v.addChangesOf(r.own, trades, known)
}

// addChangesOf adds the changes that some trades make, with the other halves of those that need one.
func (v *view) addChangesOf(ofDeal map[string][]change, trades []trade, known *knownChanges) error {
	sales, err := v.salesOf(trades)
	if err != nil {
		return err
	}
	var changing []int64
	for _, t := range trades {
		repeats := energy.Kind(t.kind) == deal.KindDeal && sales[t.position].position != t.position
		if repeats || t.deal != nil && energy.Kind(t.kind) != deal.KindDeal {
			changing = append(changing, t.position)
		}
	}
	changes, err := v.changesAt(changing)
	if err != nil {
		return err
	}
	for _, position := range changing {
		own := changes[position]
		halves, err := v.otherHalves(&own, known)
		if err != nil {
			return err
		}
		ofDeal[string(own.deal)] = append(append(ofDeal[string(own.deal)], own), halves...)
	}
	return nil
}

// otherHalves returns what the other party was sent of a void or an adjustment.
// A half that every closing has proves itself, and only its absence takes the delivery's whole list.
func (v *view) otherHalves(own *change, known *knownChanges) (halves []change, _ error) {
	if own.sentTo == "" || own.alone != 0 {
		return nil, nil
	}
	var other change
	isHalf := func(c *change) bool { return string(c.deal) == string(own.deal) && own.completes(c) }
	_, err := v.rows(&other, `class_s = $1 AND start_s = $2 AND deal = $3`, []any{own.class, own.start, own.deal}, func() {
		if isHalf(&other) {
			halves = append(halves, other)
		}
	})
	inAll := func(half change) bool {
		return !slices.ContainsFunc(known.closings, func(c closing) bool { return c.has(own.position) && !c.has(half.position) })
	}
	if err != nil || slices.ContainsFunc(halves, inAll) {
		return halves, err
	}
	all, err := known.of(v, &sale{deal: own.deal, delivery: own.delivery})
	return slices.DeleteFunc(slices.Clone(all), func(c change) bool { return !isHalf(&c) }), err
}
