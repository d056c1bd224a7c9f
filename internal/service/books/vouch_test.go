package books_test

import (
	"testing"
	"time"

	"tidewater.example/sealed/client"
	"tidewater.example/sealed/deal"
	"tidewater.example/sealed/internal/base/testkit/bubble"
	"tidewater.example/sealed/internal/net/officeapi"
	"tidewater.example/sealed/internal/service/books/markettest"
	"tidewater.example/sealed/office"
)

func TestAStatementSaysThatNoShareIsStaleOnlyOfItsOwnClosing(t *testing.T) {
	t.Parallel()
	bubble.Test(t, func(t *testing.T) {
		m, terms, june := markettest.New(t, names...), markettest.Terms("ann", "bob", 10), days(time.June, 1, 1, 0)
		read := officeapi.Delivery{Start: terms.Start.Unix(), End: terms.End.Unix()}
		body, err := deal.AdjustBody(&terms, deal.Adjustment{Revision: 1, AmountWh: 5}, officeapi.MeteredReason(read, read, 5, 10))
		must(t, err)
		late := m.Deal(markettest.Terms("ann", "cho", 10))
		trades := []*client.Trade{m.Deal(terms), m.Trade(deal.Office, "ann", body), m.Trade(deal.Office, "bob", body), late}
		b := open(t, markettest.Databases["SQLite"](t), m, markettest.Number(1, trades...)...)
		for _, c := range []struct {
			checked, answered uint64
			want              bool
		}{{3, 3, true}, {4, 4, false}, {3, 4, false}} {
			_, noneStale, err := b.BesideStale(t.Context(), june, c.checked, func() (*office.Summary, error) {
				return b.Statement(t.Context(), june, c.answered, ignore)
			})
			if err != nil || noneStale != c.want {
				t.Errorf("with the check at %d, the statement at %d says %v: %v", c.checked, c.answered, noneStale, err)
			}
		}
	})
}
