package books_test

import (
	"errors"
	"testing"

	"tidewater.example/sealed/deal"
	"tidewater.example/sealed/internal/service/books"
	"tidewater.example/sealed/internal/service/books/markettest"
)

func TestAnAcceptedOfferIsNeverSaidToHaveNoAcceptance(t *testing.T) {
	onBoth(t, func(t *testing.T, newDatabase func(testing.TB) string) {
		m, database := markettest.New(t, names...), newDatabase(t)
		offer := func(wh uint64) *deal.Offer { return m.Offer(deal.KindDeal, "ann", markettest.Terms("ann", "bob", wh)) }
		first, late, vain := offer(1), offer(2), offer(3)
		trades := markettest.Number(1, m.Accept(first), m.Accept(late))
		b := open(t, database, m, trades[:1]...)
		ask := func(o *deal.Offer, want int, wantErr error) {
			t.Helper()
			found, err := b.Acceptances(t.Context(), "ann", []deal.ID{o.Deal}, b.Position())
			if len(found) != want || !errors.Is(err, wantErr) {
				t.Errorf("the offer of %d Wh has the acceptances %v: %v", o.AmountWh, found, err)
			}
			b.ForgetFault()
		}
		ask(first, 1, nil)
		ask(late, 0, nil)
		must(t, b.Follow(t.Context(), source{m.Roster, trades}))
		must(t, b.Exec("CREATE TABLE good AS SELECT * FROM deals WHERE position = 2; DELETE FROM deals WHERE position = 2"))
		ask(late, 0, books.ErrUnsound) // what was proven before its acceptance no longer holds

		must(t, b.Exec("INSERT INTO deals SELECT * FROM good"))
		ask(late, 1, nil)
		ask(vain, 0, nil)
		must(t, b.Exec("DELETE FROM deals WHERE position = 2"))
		ask(late, 0, books.ErrUnsound) // and what was proven since still does
		ask(vain, 0, nil)
	})
}
