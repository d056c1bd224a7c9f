package meters

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"tidewater.example/sealed/client"
	"tidewater.example/sealed/deal"
	"tidewater.example/sealed/internal/net/officeapi"
	"tidewater.example/sealed/internal/ops/bulk"
	"tidewater.example/sealed/office"
)

// cover puts on the ledger for which sellers and times there are readings, unless the office knows that already.
// The period has the closing at which the readings were last held against the deals.
func (a *Adjuster) cover(ctx context.Context, readings Readings, p office.Period) error {
	known, err := a.Office.Coverage(ctx, p)
	if errors.Is(err, errors.ErrUnsupported) { // that office would take no notice, so every repeat would save it again
		return nil
	}
	if err == nil {
		parts := slices.Collect(slices.Chunk(uncovered(readings, known), officeapi.MaxRuns))
		outcomes, _ := bulk.Each(ctx, a.Member, parts, a.Timeout, func(ctx context.Context, runs []officeapi.Run) error {
			body := officeapi.Coverage{AsOf: p.AsOf, Without: omissionOf(p), Runs: runs}.Encode()
			// A second copy changes nothing, so a new key will do.
			_, _, err := a.Member.Place(ctx, client.Order{Reference: a.Member.NewKey(), To: deal.Office, Body: func(_, _ client.Address) ([]byte, error) { return body, nil }})
			return err
		})
		err = cmp.Or(outcomes...)
	}
	if err != nil {
		return fmt.Errorf("%w; the office would not hold a late deal against these readings, so run this again", err)
	}
	return nil
}

// uncovered returns the runs of readings that lie within none of their seller's known spans. A reading must also lie within one that is known,
// since a period that ends in between two known readings is not held against deals for the second.
func uncovered(readings Readings, known []office.StaleShare) (runs []officeapi.Run) {
	ofSeller := make(map[string][]office.StaleShare)
	for _, k := range known {
		ofSeller[k.Seller] = append(ofSeller[k.Seller], k)
	}
	for _, seller := range readings.Members() {
		for _, r := range runsOf(seller, readings[seller]) {
			holds := func(k office.StaleShare) bool {
				isFiner := k.Step == 0 || k.Step%r.Step == 0 && (r.Read.Start-k.From.Unix())%r.Step == 0
				return isFiner && k.From.Unix() <= r.Read.Start && k.To.Unix() >= r.Read.End
			}
			if !slices.ContainsFunc(ofSeller[seller], holds) {
				runs = append(runs, r)
			}
		}
	}
	return runs
}

// runsOf leaves out the gaps in a seller's readings, which are in order. A late deal for a gap could never be given its share.
func runsOf(seller string, own []Reading) (runs []officeapi.Run) {
	for _, reading := range own {
		start, end := reading.Start.Unix(), reading.End.Unix()
		if last := len(runs) - 1; last >= 0 && runs[last].Read.End == start && runs[last].Step == end-start {
			runs[last].Read.End = end
		} else {
			runs = append(runs, officeapi.Run{Seller: seller, Read: officeapi.Delivery{Start: start, End: end}, Step: end - start})
		}
	}
	return runs
}
