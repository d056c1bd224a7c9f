package books

// A deal is void once a void to each party is saved. The party whose void came first is no party to the second, which
// ends the deal. An inbox shows that when it is asked for again. A watch passes each trade once, and so has to be told.

import (
	"cmp"
	"slices"

	"tidewater.example/sealed/internal/service/books/watchers"
)

// voidsBetween returns the entries of all voids after one position, and up to another.
func (b *Books) voidsBetween(v *view, after, through uint64) ([]*watchers.Entry, error) {
	var positions []int64
	for first, last := range stretches(after, through, stretchBits) {
		own, err := v.ownPositions(allVoids, first, last)
		if err != nil {
			return nil, err
		}
		positions = append(positions, own...)
	}
	return b.entriesAt(v, positions, through)
}

// amend adds to some entries one for each void among the candidates that has ended its deal. That entry is for the party
// that had the first void. Unless member is empty, it adds only that member's.
func (b *Books) amend(v *view, entries, candidates []*watchers.Entry, member string, through uint64) ([]*watchers.Entry, error) {
	var seconds, firsts []int64
	for _, e := range candidates {
		if e.Void && e.EndedBy == e.Position && e.Counterparty != member {
			seconds = append(seconds, int64(e.Position))
		}
	}
	rows, err := rowsAt(v, void{}, seconds)
	if err != nil || len(rows) == 0 {
		return entries, err
	}
	known := make(knownVoids)
	for _, second := range rows {
		ofDeal, err := known.of(v, &second)
		if err != nil {
			return nil, err
		}
		first := slices.MinFunc(append(ofDeal, second), func(a, b void) int { return cmp.Compare(a.position, b.position) })
		if member == "" || first.sentTo == member {
			firsts = append(firsts, first.position)
		}
	}
	amended, err := b.entriesAt(v, firsts, through)
	for _, e := range amended {
		entries = append(entries, &watchers.Entry{Position: e.EndedBy, Counterparty: e.Counterparty, Amends: e})
	}
	slices.SortStableFunc(entries, func(a, b *watchers.Entry) int { return cmp.Compare(a.Position, b.Position) })
	return entries, err
}

// fellowVoids returns the positions, up to one, of all voids of the deals that any of some trades void. Unless member is empty, it
// returns only those that were sent to that member. They go with a trade that returns, since it may have made them whole.
func (v *view) fellowVoids(positions []int64, member string, through uint64) (fellows []int64, _ error) {
	voids, err := rowsAt(v, void{}, positions)
	if err != nil {
		return nil, err
	}
	known := make(knownVoids)
	for _, sent := range voids {
		ofDeal, err := known.of(v, &sent)
		if err != nil {
			return nil, err
		}
		for _, fellow := range ofDeal {
			if uint64(fellow.position) <= through && (member == "" || fellow.sentTo == member) {
				fellows = append(fellows, fellow.position)
			}
		}
	}
	return fellows, nil
}
