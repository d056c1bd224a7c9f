package books_test

import (
	"slices"
	"strings"
	"testing"
	"time"

	"tidewater.example/sealed/client"
	"tidewater.example/sealed/deal"
	"tidewater.example/sealed/internal/net/officeapi"
	"tidewater.example/sealed/internal/service/books/markettest"
	"tidewater.example/sealed/office"
)

// The readings last two hours each, and one of them crosses the month's end.
func TestALateDealIsHeldAgainstReadingsThatLoweredNothing(t *testing.T) {
	onBoth(t, func(t *testing.T, newDatabase func(testing.TB) string) {
		m, month, seller := markettest.New(t, names...), days(time.June, 1, 1, 0), names[0]
		at := func(hour int) time.Time { return month.To.Add(time.Duration(hour) * time.Hour) }
		terms := func(seller string, hour int) deal.Terms {
			d := markettest.Terms(seller, "cho", 10)
			d.Start, d.End = at(hour), at(hour+1)
			return d
		}
		coverage := func(seller string, asOf uint64) []byte {
			run := officeapi.Run{Seller: seller, Read: officeapi.Delivery{Start: at(-5).Unix(), End: at(9).Unix()}, Step: 7200}
			return officeapi.Coverage{AsOf: asOf, Runs: []officeapi.Run{run}}.Encode()
		}
		beyond := terms(seller, 0)
		share, err := deal.AdjustBody(&beyond, deal.Adjustment{Revision: 1, AmountWh: 5}, officeapi.MeteredReason(officeapi.Delivery{}, officeapi.Delivery{}, 5, 10))
		must(t, err)
		steps := []struct {
			trade *client.Trade
			stale []uint64
		}{
			{m.Deal(terms(seller, -1)), nil},
			{m.Deal(terms(seller, -2)), nil}, // between the run's listing and its trade
			{m.Trade(deal.Office, deal.Office, coverage(seller, 1)), []uint64{2}},
			{m.Cancel(terms(seller, -2)), nil},
			{m.Trade(names[1], deal.Office, coverage(names[1], 1)), nil},
			{m.Trade(deal.Office, deal.Office, append(coverage(names[1], 1), '\n')), nil},
			{m.Deal(terms(names[1], -1)), nil},
			{m.Deal(terms(seller, -6)), nil},
			{m.Deal(terms(seller, 1)), nil},
			{m.Deal(beyond), []uint64{10}},
			{m.Trade(deal.Office, seller, share), []uint64{10}},
			{m.Trade(deal.Office, "cho", share), nil},
		}
		var trades []*client.Trade
		for _, s := range steps {
			trades = append(trades, s.trade)
		}
		b := open(t, newDatabase(t), m, markettest.Number(1, trades...)...)
		for i, step := range steps {
			var got []uint64
			month.AsOf = uint64(i + 1)
			_, err := b.Stale(t.Context(), month, b.Position(), func(s *office.StaleShare) error {
				got = append(got, s.Position)
				return nil
			})
			if err != nil || !slices.Equal(got, step.stale) {
				t.Errorf("as of %d the stale deals are %v, and not %v: %v", month.AsOf, got, step.stale, err)
			}
		}
	})
}

func TestTheLongestCoverageFitsInATrade(t *testing.T) {
	last := office.Ever().To.Unix()
	run := officeapi.Run{Seller: strings.Repeat("a", 64), Read: officeapi.Delivery{Start: last - 366*24*3600, End: last}, Step: 366 * 24 * 3600}
	body := officeapi.Coverage{AsOf: 1<<63 - 1, Runs: slices.Repeat([]officeapi.Run{run}, officeapi.MaxRuns)}.Encode()
	if _, ok := officeapi.ParseCoverage(body); !ok || len(body) > client.MaxBody {
		t.Errorf("it has %d bytes, and is valid: %v", len(body), ok)
	}
}
