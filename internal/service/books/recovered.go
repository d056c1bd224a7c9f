package books

// Another office may have lacked a void or an adjustment that lies in a written-off span, and so have told the deal's other party nothing.

import (
	"slices"
	"sync"

	"tidewater.example/sealed/client"
)

// halvesWithin returns, in order, the positions of the voids and adjustments in some spans, and up to a cursor, that may concern a member.
func (b *Books) halvesWithin(v *view, member string, spans []client.Span, cursor uint64) ([]int64, error) {
	var positions []int64
	for _, span := range spans {
		if span.First > cursor {
			break
		}
		byParty, err := b.recovered.within(v, span)
		if err != nil {
			return nil, err
		}
		positions = append(append(positions, byParty[member]...), byParty[anyParty]...)
	}
	slices.Sort(positions)
	return slices.DeleteFunc(positions, func(position int64) bool { return uint64(position) > cursor }), nil
}

// anyParty stands for those of a deal whose acceptance the books lack.
const anyParty = ""

// recoveredHalves keeps the voids and adjustments that the books have in written-off spans. No list has them by their deals' parties, and
// every deal may have some, so they are read once for all members. The zero value is ready.
type recoveredHalves struct {
	mu     sync.Mutex
	bySpan map[client.Span]spanHalves
}

// A spanHalves is all halves of one span up to a position.
type spanHalves struct {
	through uint64
	returns int64              // see endingsOf
	byParty map[string][]int64 // their positions; it is read-only
}

// within returns the positions of a span's halves, by each party to their deals.
func (r *recoveredHalves) within(v *view, span client.Span) (map[string][]int64, error) {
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
		if err := v.halvesByParty(first, last, byParty); err != nil {
			return nil, err
		}
	}
	if r.bySpan == nil {
		r.bySpan = make(map[client.Span]spanHalves)
	}
	r.bySpan[span] = spanHalves{through, returns, byParty}
	return byParty, nil
}

// halvesByParty adds the positions of those from one position to another of the same run.
func (v *view) halvesByParty(first, last int64, into map[string][]int64) error {
	var c change
	var halves []change
	err := v.added(&c, first, last, func() {
		if c.sentTo != "" {
			halves = append(halves, c)
		}
	})
	if err != nil {
		return err
	}
	parties, err := v.partiesByPosition(halves)
	for position, names := range parties {
		for _, party := range names {
			into[party] = append(into[party], position)
		}
	}
	return err
}

// partiesByPosition returns whom each of some voids and adjustments may concern.
func (v *view) partiesByPosition(halves []change) (map[int64][]string, error) {
	sales, err := v.dealsOf(halves)
	if err != nil {
		return nil, err
	}
	parties := make(map[int64][]string, len(halves))
	for _, c := range halves {
		parties[c.position] = []string{anyParty}
		if sold := sales[string(c.deal)]; sold != nil {
			parties[c.position] = sortedOnce([]string{sold.seller, sold.buyer, string(c.sentTo)})
		}
	}
	return parties, nil
}
