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

// coverageOf returns the row of a trade that may hold a coverage, or nil. If it holds none, the row only shows that it has been read.
func coverageOf(t *client.Trade, v *deal.Verdict) *change {
	if v.Kind != energy.KindOther || v.Author != deal.Office || v.To != deal.Office {
		return nil
	}
	row := &change{position: int64(t.Position), deal: slices.Clone(t.ID[:]), kind: string(v.Kind), delivery: delivery{coverageClass, t.Time.Unix()}}
	if c, ok := officeapi.ParseCoverage(t.Body); ok {
		last := slices.MaxFunc(c.Runs, func(a, b officeapi.Run) int { return cmp.Compare(a.Read.End, b.Read.End) })
		row.reason, row.start = slices.Clone(t.Body), last.Read.End-1
	}
	return row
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
			s.add(r.Seller, metered{adjusted: min(int64(c.AsOf), position), read: read, covers: read, step: r.Step, omitted: c.Without, isPast: true})
		}
	}
}

// Coverage gives each the spans in which a late deal of a seller would be stale, by seller. It names no position.
func (b *Books) Coverage(ctx context.Context, p office.Period, through uint64, each func(*office.StaleShare) error) (*office.Summary, error) {
	return b.shares(ctx, p, through, func(_ *tally, s *sharing) error {
		omitted := officeapi.OmissionOf(s.without)
		for _, seller := range slices.Sorted(maps.Keys(s.ofSeller)) {
			for _, m := range union(s.ofSeller[seller], omitted) {
				if err := each(&office.StaleShare{Seller: seller, From: utc(m.covers.from), To: utc(m.covers.to), Step: m.step}); err != nil {
					return err
				}
			}
		}
		return nil
	})
}

// union joins what some readings cover, as far as they keep in step. It leaves out those that a run cannot rely on: a share that is
// no longer in force may name shorter readings than the run has, and only one with the same omission says what the run has not seen.
func union(own []metered, omitted officeapi.Omission) (joined []metered) {
	slices.SortFunc(own, func(a, b metered) int {
		return cmp.Or(cmp.Compare(a.step, b.step), cmp.Compare(a.covers.from, b.covers.from))
	})
	for _, m := range own {
		if m.isPast && m.step == 0 || omitted != (officeapi.Omission{}) && m.omitted != omitted {
			continue
		}
		last := len(joined) - 1
		if last >= 0 && m.step == joined[last].step && m.covers.from <= joined[last].covers.to && (m.covers.from-joined[last].covers.from)%max(m.step, 1) == 0 {
			joined[last].covers.to = max(joined[last].covers.to, m.covers.to)
		} else {
			joined = append(joined, m)
		}
	}
	return joined
}

// kindCoverage is that of the doubts about trades which may hold one. They can change which shares are stale, and nothing that is owed.
// They are not stored, since 0.4.1 would refuse every statement for them.
const kindCoverage energy.Kind = "coverage"

// toItself selects the trades that may hold a coverage. The database keeps their index up whichever release writes to it.
const toItself = `kind = 'other' AND author = '` + deal.Office + `' AND counterparty = '` + deal.Office + `'`

// doubtCoverages doubts those that have no row of changes. Releases up to 0.4.1 have the same tables, and pass over
// a coverage. An office may go back to one of them at any time, so this is done at each opening, and is no migration.
func (v *view) doubtCoverages(open doubts) error {
	var isIndexed bool
	if err := v.query(v.dialect.hasIndex, []any{"trades_to_itself"}, []any{&isIndexed}, func() {}); err != nil {
		return err
	}
	if !isIndexed {
		if err := v.exec(`CREATE INDEX trades_to_itself ON trades (position) WHERE ` + toItself); err != nil {
			return err
		}
	}
	var position int64
	var unread []int64
	query := `SELECT position FROM trades` + v.dialect.by("trades_to_itself") + ` WHERE ` + toItself + `
		AND position <= $1 AND NOT EXISTS (SELECT 1 FROM changes WHERE changes.position = trades.position)`
	if err := v.query(query, []any{v.head.position}, []any{&position}, func() { unread = append(unread, position) }); err != nil {
		return err
	}
	if len(unread) > 0 {
		open[kindCoverage] = setOf(unread)
	}
	return nil
}
