package books

// The books know of readings by the adjustments that they cause, and otherwise by a trade that holds an officeapi.Coverage.
// That is kept as a row of changes which is about no deal, so that closings, sums and recovered trades treat it like any other.

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"time"

	"tidewater.example/sealed/client"
	"tidewater.example/sealed/deal"
	"tidewater.example/sealed/energy"
	"tidewater.example/sealed/internal/net/officeapi"
	"tidewater.example/sealed/office"
)

// coverageClass is that of no sale: see classOf. Its rows lie at the last second of their readings.
const coverageClass = 1

// coverageOf returns the row of a trade that holds a coverage, or nil.
func coverageOf(t *client.Trade, v *deal.Verdict) *change {
	if v.Kind != energy.KindOther || v.Author != deal.Office || v.To != deal.Office {
		return nil
	}
	c, ok := officeapi.ParseCoverage(t.Body)
	if !ok {
		return nil
	}
	last := slices.MaxFunc(c.Runs, func(a, b officeapi.Run) int { return cmp.Compare(a.Read.End, b.Read.End) })
	return &change{
		position: int64(t.Position), deal: slices.Clone(t.ID[:]), kind: string(v.Kind), reason: slices.Clone(t.Body),
		delivery: delivery{coverageClass, last.Read.End - 1},
	}
}

// scanCoverages notes those of the closing that may overlap the period. One file of readings spans no more than a delivery may.
func (t *tally) scanCoverages(ctx context.Context, s *sharing) error {
	return t.books.read(ctx, func(v *view) error {
		var row change
		return v.delivered(&row, coverageClass, span{t.period.from, t.period.to + int64(deal.MaxDelivery/time.Second)}, func() {
			if c, ok := officeapi.ParseCoverage(row.reason); ok && t.closed.has(row.position) {
				s.noteCoverage(c, row.position)
			}
		})
	})
}

// noteCoverage keeps those readings of each run that overlap the period.
func (s *sharing) noteCoverage(c officeapi.Coverage, position int64) {
	for _, r := range c.Runs {
		if read := (span{r.Read.Start, r.Read.End}); read.overlaps(s.period) {
			read = span{read.from + max(s.period.from-read.from, 0)/r.Step*r.Step, read.to - max(read.to-s.period.to, 0)/r.Step*r.Step}
			s.add(r.Seller, metered{adjusted: min(int64(c.AsOf), position), read: read, covers: read, isPast: true})
		}
	}
}

// Coverage gives each the spans in which a late deal of a seller would be stale, by seller and then by time. It names no position.
func (b *Books) Coverage(ctx context.Context, p office.Period, through uint64, each func(*office.StaleShare) error) (*office.Summary, error) {
	return b.shares(ctx, p, through, func(_ *tally, s *sharing) error {
		for _, seller := range slices.Sorted(maps.Keys(s.ofSeller)) {
			for _, w := range union(s.ofSeller[seller]) {
				if err := each(&office.StaleShare{Seller: seller, From: utc(w.from), To: utc(w.to)}); err != nil {
					return err
				}
			}
		}
		return nil
	})
}

// union returns what some readings cover, in the fewest spans.
func union(own []metered) (spans []span) {
	slices.SortFunc(own, func(a, b metered) int { return cmp.Compare(a.covers.from, b.covers.from) })
	for _, m := range own {
		if last := len(spans) - 1; last >= 0 && m.covers.from <= spans[last].to {
			spans[last].to = max(spans[last].to, m.covers.to)
		} else {
			spans = append(spans, m.covers)
		}
	}
	return spans
}
