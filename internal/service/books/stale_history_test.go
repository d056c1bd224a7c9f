package books_test

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"tidewater.example/sealed/client"
	"tidewater.example/sealed/deal"
	"tidewater.example/sealed/internal/net/officeapi"
	"tidewater.example/sealed/internal/service/books/markettest"
	"tidewater.example/sealed/office"
)

// The model remembers with whom each deal has shared. The deals and their readings cross the month's end.
func TestStaleSharesAgreeWithAModel(t *testing.T) {
	onBoth(t, func(t *testing.T, newDatabase func(testing.TB) string) {
		type sold struct {
			deal.Terms
			position, revision, wh uint64
			read                   officeapi.Delivery
			rivals                 []*sold // at its last adjustment
			ended, isLate          bool    // it is late if it came after some readings for its time
		}
		m, random, month := markettest.New(t, names...), rand.New(rand.NewPCG(3, 4)), days(time.June, 1, 1, 0)
		var trades []*client.Trade
		var deals, adjusted []*sold // the second has a copy from each adjustment
		wanted := make(map[uint64][]uint64)
		for range 150 {
			d := &sold{Terms: markettest.Terms(names[random.IntN(2)], "cho", 10)}
			if len(deals) > 0 && random.IntN(3) > 0 {
				d = deals[random.IntN(len(deals))]
			}
			switch {
			case d.position == 0:
				d.Start = month.To.Add(time.Duration(random.IntN(40)-30) * time.Hour)
				d.End = d.Start.Add(15 * time.Minute << random.IntN(5))
				d.Price += int64(len(deals)) // equal terms would be a repeat, and no other deal
				trades, deals = append(trades, m.Deal(d.Terms)), append(deals, d)
				d.position = uint64(len(trades))
				d.isLate = slices.ContainsFunc(adjusted, func(a *sold) bool {
					return a.Seller == d.Seller && a.Start.Before(month.To) && d.Start.Unix() < a.read.End && d.End.Unix() > a.read.Start
				})
			case random.IntN(3) == 0:
				trades, d.ended = append(trades, m.Cancel(d.Terms)), true
			default:
				own := officeapi.Delivery{Start: d.Start.Unix(), End: d.End.Unix()}
				d.read = officeapi.Delivery{Start: own.Start, End: own.End + random.Int64N(2)*6*3600}
				d.revision, d.wh, d.rivals = d.revision+1, 8+random.Uint64N(3), slices.DeleteFunc(slices.Clone(deals), func(r *sold) bool { return r.ended })
				body, err := deal.AdjustBody(&d.Terms, deal.Adjustment{Revision: d.revision, AmountWh: d.wh}, officeapi.MeteredReason(own, d.read, int64(d.wh), 10))
				must(t, err)
				adjusted = append(adjusted, new(*d))
				trades = append(trades, m.Trade(deal.Office, d.Seller, body), m.Trade(deal.Office, d.Buyer, body))
			}
			var stale []uint64
			for _, d := range deals {
				outdates := func(r *sold) bool {
					shared := slices.Contains(d.rivals, r)
					return r.Seller == d.Seller && r.Start.Unix() < d.read.End && r.End.Unix() > d.read.Start && (!shared && !r.ended || shared && r.ended && d.wh < 10)
				}
				if !d.ended && d.Start.Before(month.To) && (d.revision == 0 && d.isLate || d.revision > 0 && slices.ContainsFunc(deals, outdates)) {
					stale = append(stale, d.position)
				}
			}
			if random.IntN(8) == 0 {
				wanted[uint64(len(trades))] = stale
			}
		}
		b, found := open(t, newDatabase(t), m, markettest.Number(1, trades...)...), 0
		for asOf, want := range wanted {
			var got []uint64
			month.AsOf = asOf
			_, err := b.Stale(t.Context(), month, b.Position(), func(s *office.StaleShare) error {
				got = append(got, s.Position)
				return nil
			})
			if found += len(got); err != nil || !slices.Equal(got, want) {
				t.Errorf("as of %d the stale shares are %v, and not %v: %v", asOf, got, want, err)
			}
		}
		if found == 0 {
			t.Error("no share was ever stale")
		}
	})
}
