package main

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"os"
	"slices"
	"strings"
	"time"

	"tidewater.example/sealed/client"
	"tidewater.example/sealed/office"
)

// A printer prints one kind of answer.
type printer = func(context.Context, biller, office.Period) (*office.Summary, error)

// unlessStale makes an answer fail if it would name a new closing at which some shares of a reading are out of date. A closing that
// the caller names always repeats. One member's answer closes nothing.
func (c *statementCommand) unlessStale(print printer) printer {
	return func(ctx context.Context, b biller, p office.Period) (*office.Summary, error) {
		if c.Member != "" || !c.Corrections && c.AsOf != nil {
			return print(ctx, b, p)
		}
		noted := &monthNoter{biller: b, months: make(map[int64]office.Period)}
		s, err := print(ctx, noted, p)
		if err != nil {
			return s, err
		}
		periods, asOf, without := []office.Period{p}, s.AsOf, s.Without
		asItIs := fmt.Sprintf("--as-of %d --without %s", asOf, without)
		if c.Corrections {
			asOf, without = s.Through, s.StillWithout
			asItIs = fmt.Sprintf("--through %d --still-without %s", asOf, without)
		}
		if c.ofManyMonths() {
			periods = slices.Collect(maps.Values(noted.months))
		}
		var stale []office.StaleShare
		for i := 0; err == nil && i < len(periods); i++ {
			var found []office.StaleShare
			found, err = b.StaleShares(ctx, office.Period{From: periods[i].From, To: periods[i].To, AsOf: asOf, Without: without})
			stale = append(stale, slices.DeleteFunc(found, func(s office.StaleShare) bool { return s.Begun })...)
		}
		cure := "run `sealed deal adjust` again with the readings of "
		if _, hasEnded := b.(closedBooks); hasEnded {
			cure = "these books can be adjusted no more, so settle by other means what follows from the readings of "
			if errors.Is(err, client.ErrUnconfirmed) { // and nobody can read that trade for them
				err = client.ErrUnconfirmed.Errorf("an earlier release made these books, and may have passed over some readings; salvage them again, or give %s", asItIs)
			}
		}
		switch {
		case errors.Is(err, errors.ErrUnsupported):
			fmt.Fprintln(os.Stderr, "The office is of an earlier release, and cannot tell whether deals have changed since they were adjusted. Upgrade it before you close a month.")
		case c.Through != nil && len(stale) > 0: // the closing is made, so the next corrections will have the new amounts
			fmt.Fprintf(os.Stderr, "At this closing, %s.\n", describeStale(stale, cure, p.To.Location()))
		case c.Through != nil:
		case err != nil:
			return s, err
		case len(stale) > 0:
			return s, client.ErrMalformed.Errorf("%s. To bill the amounts as they are, give %s", describeStale(stale, cure, p.To.Location()), asItIs)
		}
		return s, nil
	}
}

// describeStale names each seller, with the span of the readings that are needed.
func describeStale(stale []office.StaleShare, cure string, zone *time.Location) string {
	needed := make(map[string]office.StaleShare)
	for _, s := range stale {
		if earlier, has := needed[s.Seller]; has {
			s.From = slices.MinFunc([]time.Time{s.From, earlier.From}, time.Time.Compare)
			s.To = slices.MaxFunc([]time.Time{s.To, earlier.To}, time.Time.Compare)
		}
		needed[s.Seller] = s
	}
	var sellers []string
	for _, name := range slices.Sorted(maps.Keys(needed)) {
		sellers = append(sellers, fmt.Sprintf("%s from %s to %s", name, needed[name].From.In(zone).Format(time.RFC3339), needed[name].To.In(zone).Format(time.RFC3339)))
	}
	return "a later deal, cancellation or void has made some shares of a reading stale; " + cure + strings.Join(sellers, ", of ")
}

// A monthNoter notes the months that corrections touch. An adjustment counts too, since it may be all that shows of a deal that came and went.
type monthNoter struct {
	biller
	months map[int64]office.Period // by their starts
}

func (n *monthNoter) Review(ctx context.Context, p office.Period, each func(*office.Correction) error) (*office.Summary, error) {
	return n.biller.Review(ctx, p, func(k *office.Correction) error {
		for month := range monthsOf(k, p) {
			n.months[month.From.Unix()] = month
		}
		return each(k)
	})
}
