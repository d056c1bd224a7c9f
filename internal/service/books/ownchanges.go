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

// ownChanges returns, by deal, the changes that matter to a member's deals in some closings. Those of other deals may be among them.
// It returns nil while rows are unchecked.
func (b *Books) ownChanges(ctx context.Context, member string, closings ...closing) (map[string][]change, error) {
	var last uint64
	for _, c := range closings {
		last = max(last, c.asOf)
	}
	var ofDeal map[string][]change
	err := b.read(ctx, func(v *view) error {
		if v.trusting {
			return nil
		}
		var c change
		ofDeal = make(map[string][]change)
		sum, err := v.rows(&c, `alone = 1 AND sent_to IS NOT NULL`, nil, func() { ofDeal[string(c.deal)] = append(ofDeal[string(c.deal)], c) })
		if err != nil {
			return err
		}
		return v.checkSum(sum, aloneList, 0)
	})
	if err != nil || ofDeal == nil {
		return nil, err
	}
	for first, last := range stretches(0, last, stretchBits) {
		err := b.read(ctx, func(v *view) error {
			own, err := v.ownPositions(member, first, last)
			known := newKnownChanges(closings...)
			for positions := range slices.Chunk(own, ownTogether) {
				if err == nil {
					err = v.addChangesAt(ofDeal, positions, known)
				}
			}
			return err
		})
		if err != nil {
			return nil, err
		}
	}
	for id, changes := range ofDeal {
		ofDeal[id] = decisive(changes, closings...)
	}
	return ofDeal, nil
}

// addChangesAt adds the changes that some trades make, with the other halves of those that need one.
func (v *view) addChangesAt(ofDeal map[string][]change, positions []int64, known *knownChanges) error {
	trades, err := v.tradesAt(positions...)
	if err != nil {
		return err
	}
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
	changes, err := rowsAt(v, change{}, changing)
	if err != nil {
		return err
	}
	for _, position := range changing {
		own, found := changes[position]
		if !found {
			return v.damaged("changes lacks the row of trade %d", position)
		}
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
