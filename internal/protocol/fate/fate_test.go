package fate

import (
	"testing"
	"time"
)

func TestAnOfferLapsesOnlyIfNothingCanHaveAcceptedIt(t *testing.T) {
	at := func(second int64) time.Time { return time.Unix(second, 0) }
	lost := func(from, until int64) []Loss { return []Loss{{at(from), at(until)}} }
	for name, c := range map[string]struct {
		change func(*Facts)
		want   State
	}{
		"read up to its deadline":           {func(*Facts) {}, Lapsed},
		"not read so far":                   {func(f *Facts) { f.ReadUntil = at(199) }, Open},
		"accepted":                          {func(f *Facts) { f.Accepted = true }, Accepted},
		"accepted beside a loss":            {func(f *Facts) { f.Accepted, f.Losses = true, lost(0, 300) }, Accepted},
		"accepted and ended":                {func(f *Facts) { f.Accepted, f.Ended = true, true }, Ended},
		"ended while it was open":           {func(f *Facts) { f.Ended, f.ReadUntil = true, at(150) }, Ended},
		"of a lost ledger":                  {func(f *Facts) { f.Origin = OtherLedger }, Unknown},
		"of a lost ledger, and not expired": {func(f *Facts) { f.Origin, f.ReadUntil = OtherLedger, at(150) }, Unknown},
		"perhaps of a lost ledger":          {func(f *Facts) { f.Origin = EitherLedger }, Unknown},
		"a loss in its life":                {func(f *Facts) { f.Losses = lost(150, 150) }, Unknown},
		"a loss as it was made":             {func(f *Facts) { f.Losses = lost(50, 100) }, Unknown},
		"a loss before it was made":         {func(f *Facts) { f.Losses = lost(50, 99) }, Lapsed},
		"a loss, and no time of making":     {func(f *Facts) { f.Losses, f.Made = lost(50, 99), time.Time{} }, Unknown},
		"a loss from its deadline on":       {func(f *Facts) { f.Losses = lost(200, 300) }, Lapsed},
	} {
		f := Facts{Made: at(100), Deadline: at(200), ReadUntil: at(200), Origin: ThisLedger}
		c.change(&f)
		if got := Of(f); got != c.want {
			t.Errorf("%s: the offer is %s, not %s", name, got, c.want)
		}
	}
}
