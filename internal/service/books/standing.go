package books

// A member sees only one half of a void or an adjustment, so each of its entries says where the deal stands.

import (
	"slices"

	"tidewater.example/sealed/deal"
	"tidewater.example/sealed/internal/service/books/watchers"
)

// halves are, by deal and in order, the voids and adjustments of some deals.
type halves map[string][]change

// halvesOf returns those of the deals that have a row of a table at any of some positions.
// It goes by the index, since only a delivery's whole list proves an absence, and that has every member's adjustments.
// The member's own half is in its own list, which is proven, and completeHalves proves that the other is absent.
func (v *view) halvesOf(table string, positions []int64, into halves) error {
	if len(positions) == 0 {
		return nil
	}
	among, argument := v.dialect.among(positions)
	condition := `(class_s, start_s, deal) IN (SELECT class_s, start_s, deal FROM ` + table + ` WHERE ` + among + `) AND sent_to IS NOT NULL`
	if v.trusting { // unchecked changes have no delivery
		condition = `deal IN (SELECT deal FROM ` + table + ` WHERE ` + among + `) AND sent_to IS NOT NULL`
	}
	var c change
	found := make(halves)
	_, err := v.rows(&c, condition, []any{argument}, func() { found[string(c.deal)] = append(found[string(c.deal)], c) })
	for id, changes := range found {
		into[id] = decisive(changes)
	}
	return err
}

// halvesFor returns those of the deals that some trades are about.
// If the trades are the latest, a first acceptance needs no query, since nothing is adjusted before it is accepted.
func (v *view) halvesFor(trades []trade, repeats []int64, latest bool) (halves, error) {
	var accepting, changing []int64
	for i, t := range trades {
		switch {
		case t.deal == nil, t.kind == string(deal.KindCancel):
		case t.kind != string(deal.KindDeal) || repeats[i] != 0:
			changing = append(changing, t.position)
		case !latest:
			accepting = append(accepting, t.position)
		}
	}
	found := make(halves)
	if err := v.halvesOf("deals", accepting, found); err != nil {
		return nil, err
	}
	if err := v.halvesOf("changes", changing, found); err != nil || latest {
		return found, err
	}
	return found, v.completeHalves(found)
}

// completeHalves reads the delivery's whole list for each deal that has an adjustment without its other half.
func (v *view) completeHalves(found halves) error {
	known := newKnownChanges()
	for id, changes := range found {
		lacksOther := func(c change) bool {
			return c.kind == string(deal.KindAdjust) && c.alone == 0 && !slices.ContainsFunc(changes, func(other change) bool { return c.completes(&other) })
		}
		if !slices.ContainsFunc(changes, lacksOther) {
			continue
		}
		all, err := known.of(v, &sale{deal: changes[0].deal, delivery: changes[0].delivery})
		if err != nil {
			return err
		}
		found[id] = all
	}
	return nil
}

// adjustmentAt returns the one that a bill as of a position counts, or else the zero value.
func adjustmentAt(changes []change, through int64) deal.Adjustment {
	s := standingOf(new(sale), changes, func(position int64) bool { return position <= through })
	return deal.Adjustment{Revision: uint64(s.revision), AmountWh: uint64(s.wh)}
}

// attach completes the entry of a trade, which has its EndedBy, with what its deal's halves say as of a position.
func (v *view) attach(e *watchers.Entry, t *trade, changes []change, through int64) error {
	inForce := adjustmentAt(changes, through)
	e.Revision, e.AmountWh = inForce.Revision, inForce.AmountWh
	e.Pending = t.kind == string(deal.KindVoid) && e.EndedBy == 0
	if t.kind != string(deal.KindAdjust) || v.trusting {
		return nil
	}
	i := slices.IndexFunc(changes, func(c change) bool { return c.position == t.position })
	if i < 0 {
		return v.damaged("changes lacks the row of trade %d", t.position)
	}
	own := deal.Adjustment{Revision: uint64(changes[i].revision), AmountWh: uint64(changes[i].wh)}
	e.Pending = e.EndedBy == 0 && own.Overrides(inForce)
	return nil
}
