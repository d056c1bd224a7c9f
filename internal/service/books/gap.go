package books

import (
	"context"
	"slices"

	"tidewater.example/sealed/client"
	"tidewater.example/sealed/internal/net/officeapi"
	"tidewater.example/sealed/office"
)

// A Past is the ledger as it stood once an office had started. Until then another database may have answered, which lacked more.
type Past struct {
	End        uint64
	WrittenOff []client.Span
}

// past asks the ledger once.
func (s *server) past(ctx context.Context) (Past, error) {
	if known := s.knownPast.Load(); known != nil {
		return *known, nil
	}
	end, err := s.member.End(ctx)
	if err != nil {
		return Past{}, err
	}
	spans, err := s.member.WrittenOff(ctx)
	if err == nil {
		s.knownPast.Store(&Past{end, spans})
	}
	return Past{end, spans}, err
}

// Gap returns the first of a member's trades that an inbox may have lacked when it gave out a cursor.
func (b *Books) Gap(ctx context.Context, member string, cursor uint64, past Past) (*office.Gap, error) {
	var positions []int64
	err := b.read(ctx, func(v *view) (err error) {
		positions, err = b.gap(v, member, cursor, past)
		return err
	})
	gap := new(office.Gap)
	for _, position := range positions[:min(len(positions), officeapi.InboxPage)] {
		gap.Returned = append(gap.Returned, uint64(position))
	}
	return gap, err
}

// gap returns the positions of all those trades, in order. Among them is the member's own half of any void or adjustment whose other half is such a trade.
func (b *Books) gap(v *view, member string, cursor uint64, past Past) ([]int64, error) {
	returned, err := v.returnedTrades()
	if err != nil {
		return nil, err
	}
	positions := passedBy(cursor, returned.named[member])
	halves := passedBy(cursor, returned.halves[member], returned.halves[anyParty])
	if cursor < past.End {
		doubtful, err := v.ownWithin(member, past.WrittenOff, cursor)
		if err != nil {
			return nil, err
		}
		doubtfulHalves, err := b.halvesWithin(v, member, past.WrittenOff, cursor)
		if err != nil {
			return nil, err
		}
		positions, halves = append(positions, doubtful...), append(halves, doubtfulHalves...)
	}
	slices.Sort(halves)
	fellows, err := v.fellows(slices.Compact(halves), member, cursor)
	positions = append(positions, fellows...)
	slices.Sort(positions)
	return slices.Compact(positions), err
}

// ownWithin returns the positions of a member's trades that lie in some spans, which are in order, and before a cursor.
func (v *view) ownWithin(member string, spans []client.Span, cursor uint64) (all []int64, err error) {
	var own []int64
	var listedTo int64 // own is of the stretch that ends here
	for _, span := range spans {
		for first, last := range stretches(span.First-1, min(span.Last, max(cursor, 1)-1), stretchBits) {
			if first > listedTo {
				listedTo = lastOf(first >> stretchBits)
				if own, err = v.ownPositions(member, first, listedTo); err != nil {
					return nil, err
				}
			}
			from, _ := slices.BinarySearch(own, first)
			to, _ := slices.BinarySearch(own, last+1)
			all = append(all, own[from:to]...)
		}
	}
	return all, nil
}
