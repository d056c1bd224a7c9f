package supply

import (
	"slices"
	"testing"

	"tidewater.example/sealed/internal/base/quorum"
)

func TestADealerSuppliesAsManyPoolsAsAPoolHasSuppliers(t *testing.T) {
	for n := quorum.Size(quorum.MinSeats); n <= quorum.MaxSeats; n++ {
		want, pools := min(perPool, int(n)-1), make([]int, n)
		for seat := range int(n) {
			suppliers := Suppliers(n, seat)
			if suppliers.Has(seat) || suppliers.Len() != want {
				t.Fatalf("seat %d of %d has the suppliers %b", seat, n, suppliers)
			}
			for supplier := range suppliers.Each() {
				pools[supplier]++
			}
		}
		if slices.Max(pools) != want {
			t.Fatalf("of %d seats, one supplies %d pools", n, slices.Max(pools))
		}
	}
}

func TestMostOfAPoolsSuppliersAreAtOtherSites(t *testing.T) {
	const n = 64
	for sites := 3; sites <= 6; sites++ {
		for _, site := range []func(int) int{func(seat int) int { return seat % sites }, func(seat int) int { return seat * sites / n }} {
			for seat := range n {
				elsewhere := slices.DeleteFunc(slices.Collect(Suppliers(n, seat).Each()), func(s int) bool { return site(s) == site(seat) })
				if len(elsewhere) <= perPool/2 {
					t.Fatalf("with %d sites, seat %d has only the suppliers %v elsewhere", sites, seat, elsewhere)
				}
			}
		}
	}
}

func TestOnlySuppliersThatMayHaveSparesAreChosen(t *testing.T) {
	const n, seat = 16, 0 // its suppliers are seats 1 to 8
	for _, c := range []struct {
		holders []quorum.Seats
		salt    int
		want    []int
	}{
		{nil, 0, nil},
		{[]quorum.Seats{1 << 12}, 0, nil},
		{[]quorum.Seats{1<<3 | 1<<12}, 5, []int{3}},
		{[]quorum.Seats{1<<3 | 1<<4 | 1<<7}, 0, []int{3, 4}},
		{[]quorum.Seats{1<<3 | 1<<4 | 1<<7}, 2, []int{7, 3}},
		{[]quorum.Seats{1<<3 | 1<<4 | 1<<7, 1 << 7, 0}, 1, []int{7, 4}},
	} {
		if got := Choose(n, seat, c.holders, c.salt); !slices.Equal(got, c.want) {
			t.Errorf("with the holders %b and the salt %d it chose %v, and not %v", c.holders, c.salt, got, c.want)
		}
	}
}

func TestSuppliersThatDoNotHelpAreSeldomAskedUntilOneDoes(t *testing.T) {
	var r Record
	search := func(times int, helped bool) (asked int) {
		for range times {
			if r.Worthwhile() {
				asked++
				r.Note(helped)
			}
		}
		return asked
	}
	if asked := search(maxMisses+10*probeEvery, false); asked != maxMisses+10 {
		t.Errorf("%d searches asked suppliers that never help", asked)
	}
	if asked := search(100, true); asked <= 100-probeEvery {
		t.Errorf("only %d of 100 searches asked suppliers that help again", asked)
	}
}
