package books

// Another office may have lacked a void or an adjustment that lies in a written-off span, and so have told the deal's other party nothing.

import (
	"slices"
	"sync"

	"tidewater.example/sealed/client"
	"tidewater.example/sealed/deal"
)

// halvesWithin returns, in order, the positions of the voids and adjustments in some spans, and up to a cursor, that may concern a member.
func (b *Books) halvesWithin(v *view, member string, spans []client.Span, cursor uint64) ([]int64, error) {
	positions, err := v.ownWithin(allVoids, spans, cursor+1)
	if err != nil {
		return nil, err
	}
	for _, span := range spans {
		byParty, err := b.recovered.within(v, span)
		if err != nil {
			return nil, err
		}
		positions = slices.Concat(positions, byParty[member], byParty[anyParty])
	}
	slices.Sort(positions)
	return slices.DeleteFunc(positions, func(position int64) bool { return uint64(position) > cursor }), nil
}

// anyParty stands for those of a deal whose acceptance the books lack.
const anyParty = ""

// recoveredAdjustments keeps those that the books have in written-off spans. No list has them by their deals' parties, and
// every deal may have some, so they are read once for all members. The zero value is ready.
type recoveredAdjustments struct {
	mu     sync.Mutex
	bySpan map[client.Span]spanAdjustments
}

// A spanAdjustments is all adjustments of one span up to a position.
type spanAdjustments struct {
	through uint64
	returns int64              // see endingsOf
	byParty map[string][]int64 // their positions; it is read-only
}

// within returns the positions of a span's adjustments, by each party to their deals.
func (r *recoveredAdjustments) within(v *view, span client.Span) (map[string][]int64, error) {
	if v.trusting {
		return nil, nil
	}
	through, returns := min(span.Last, uint64(v.head.position)), v.sums.returns
	r.mu.Lock()
	defer r.mu.Unlock()
	if known := r.bySpan[span]; known.through == through && known.returns == returns {
		return known.byParty, nil
	}
	byParty := make(map[string][]int64)
	for first, last := range stretches(span.First-1, through, runBits) {
		if err := v.adjustmentsByParty(first, last, byParty); err != nil {
			return nil, err
		}
	}
	if r.bySpan == nil {
		r.bySpan = make(map[client.Span]spanAdjustments)
	}
	r.bySpan[span] = spanAdjustments{through, returns, byParty}
	return byParty, nil
}

// adjustmentsByParty adds the positions of those from one position to another of the same run.
func (v *view) adjustmentsByParty(first, last int64, into map[string][]int64) error {
	var c change
	var adjustments []change
	err := v.added(&c, first, last, func() {
		if c.kind == string(deal.KindAdjust) {
			adjustments = append(adjustments, c)
		}
	})
	if err != nil {
		return err
	}
	sales, err := v.dealsOf(adjustments)
	if err != nil {
		return err
	}
	for _, a := range adjustments {
		parties := []string{anyParty}
		if sold := sales[string(a.deal)]; sold != nil {
			parties = []string{sold.seller, sold.buyer}
		}
		for _, party := range parties {
			into[party] = append(into[party], a.position)
		}
	}
	return nil
}
