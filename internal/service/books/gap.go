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
		positions, err = v.gap(member, cursor, past)
		return err
	})
	gap := new(office.Gap)
	for _, position := range positions[:min(len(positions), officeapi.InboxPage)] {
		gap.Returned = append(gap.Returned, uint64(position))
	}
	return gap, err
}

// gap returns the positions of all those trades, in order.
func (v *view) gap(member string, cursor uint64, past Past) ([]int64, error) {
	positions, err := v.returnedBehind(optional(member), int64(cursor))
	if err == nil && cursor < past.End {
		var doubtful []int64
		doubtful, err = v.ownWithin(member, past.WrittenOff, cursor)
		positions = append(positions, doubtful...)
	}
	slices.Sort(positions)
	return slices.Compact(positions), err
}

// returnedBehind returns the positions of a member's trades, up to a cursor, that were posted once the books had reached it.
func (v *view) returnedBehind(member optional, cursor int64) (own []int64, _ error) {
	comebacks, err := v.comebacks()
	if err != nil {
		return nil, err
	}
	var positions []int64
	for _, c := range comebacks {
		if c.position <= cursor && c.postedAt >= cursor {
			positions = append(positions, c.position)
		}
	}
	trades, err := v.tradesAt(positions...)
	for _, t := range trades {
		if t.author == member || t.counterparty == member {
			own = append(own, t.position)
		}
	}
	return own, err
}

// ownWithin returns the positions of a member's trades that lie in some spans, and before a cursor.
func (v *view) ownWithin(member string, spans []client.Span, cursor uint64) (all []int64, _ error) {
	for _, span := range spans {
		for first, last := range stretches(span.First-1, min(span.Last, max(cursor, 1)-1), stretchBits) {
			own, err := v.ownPositions(member, first, last)
			if err != nil {
				return nil, err
			}
			all = append(all, own...)
		}
	}
	return all, nil
}
