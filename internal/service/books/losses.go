package books

import (
	"context"

	"tidewater.example/sealed/internal/net/officeapi"
)

// Losses returns what a listing up to a position lacks.
func (b *Books) Losses(ctx context.Context, through uint64) (losses []officeapi.Loss, _ error) {
	if err := b.checkLists(through); err != nil {
		return nil, err
	}
	err := b.read(ctx, func(v *view) (err error) {
		losses, err = b.losses(v, through)
		return err
	})
	return losses, err
}

// losses returns the spans of written-off trades, up to a position, that the books have not read. It joins the earliest if they are too many.
func (b *Books) losses(v *view, through uint64) ([]officeapi.Loss, error) {
	lacked, err := b.lacks(v)
	if err != nil {
		return nil, err
	}
	spans := lacked.UpTo(through)
	if extra := len(spans) - officeapi.MaxLosses; extra > 0 {
		spans = append(officeapi.Set{{First: spans[0].First, Last: spans[extra].Last}}, spans[extra+1:]...)
	}
	var positions []int64
	for _, span := range spans {
		positions = append(positions, int64(span.First), int64(span.Last))
	}
	ends, err := v.tradesAt(positions...)
	if err != nil {
		return nil, err
	}
	losses := make([]officeapi.Loss, len(spans))
	for i, span := range spans {
		losses[i] = officeapi.Loss{Last: span.Last, FromMs: uint64(ends[2*i].timeMs), UntilMs: uint64(ends[2*i+1].timeMs)}
	}
	return losses, nil
}
