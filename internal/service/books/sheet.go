package books

import (
	"cmp"
	"maps"
	"slices"
	"strings"

	"tidewater.example/sealed/office"
)

// The sums of an account. Those of one-sided trades follow in the same order.
const (
	soldWh = iota
	soldValue
	boughtWh
	boughtValue
	oneSidedSums
)

// An account is what one line adds up.
type account [2 * oneSidedSums]office.Sum

func (a *account) add(other *account) {
	for i := range a {
		a[i].Add(other[i])
	}
}

// part returns the four sums that begin at one.
func (a *account) part(first int) office.Account {
	due := a[first+soldValue]
	due.Sub(a[first+boughtValue])
	return office.Account{
		SoldWh: a[first+soldWh], SoldValue: office.Money{Billionths: a[first+soldValue]}, Due: office.Money{Billionths: due},
		BoughtWh: a[first+boughtWh], BoughtValue: office.Money{Billionths: a[first+boughtValue]},
	}
}

// A lineKey names one line of a statement.
type lineKey struct {
	start  int64
	member string
}

// A sheet is lines in the making.
type sheet map[lineKey]*account

func (s sheet) account(key lineKey) *account {
	a := s[key]
	if a == nil {
		a = new(account)
		s[key] = a
	}
	return a
}

// post adds so many Wh of a sale, which may be fewer than none, to its parties' lines. If only is a name, the other party gets none.
func (s sheet) post(start int64, sold *sale, wh int64, only string) {
	if wh == 0 {
		return
	}
	enter := func(member string, first int) {
		if only != "" && only != member {
			return
		}
		if sold.oneSided {
			first += oneSidedSums
		}
		a := s.account(lineKey{start, member})
		a[first].Add(office.SumOf(wh))
		a[first+1].Add(sold.valueOf(wh).Billionths)
	}
	enter(sold.seller, soldWh)
	enter(sold.buyer, boughtWh)
}

// postStep adds to the lines of a start what a step changes within a span.
func (s sheet) postStep(start int64, w span, taken *step) {
	s.post(start, taken.sold, taken.sold.within(w, taken.after)-taken.sold.within(w, taken.before), "")
}

func (s sheet) merge(other sheet) {
	for key, a := range other {
		s.account(key).add(a)
	}
}

// emit gives each, in order, the lines in which anything is delivered.
func (s sheet) emit(each func(*office.Line) error) error {
	for _, key := range slices.SortedFunc(maps.Keys(s), func(a, b lineKey) int {
		return cmp.Or(cmp.Compare(a.start, b.start), strings.Compare(a.member, b.member))
	}) {
		a := s[key]
		if *a == (account{}) {
			continue
		}
		if err := each(&office.Line{Member: key.member, Start: utc(key.start), Account: a.part(0), OneSided: a.part(oneSidedSums)}); err != nil {
			return err
		}
	}
	return nil
}
