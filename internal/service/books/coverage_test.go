package books_test

import (
	"errors"
	"slices"
	"strings"
	"testing"
	"time"

	"tidewater.example/sealed/client"
	"tidewater.example/sealed/deal"
	"tidewater.example/sealed/internal/base/testkit/knownbug"
	"tidewater.example/sealed/internal/net/officeapi"
	"tidewater.example/sealed/internal/service/books"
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
	body := officeapi.Coverage{AsOf: 1<<63 - 1, Without: officeapi.OmissionOf(officeapi.Set{{First: 1 << 62, Last: 1<<63 - 1}}), Runs: slices.Repeat([]officeapi.Run{run}, officeapi.MaxRuns)}.Encode()
	if _, ok := officeapi.ParseCoverage(body); !ok || len(body) > client.MaxBody {
		t.Errorf("it has %d bytes, and is valid: %v", len(body), ok)
	}
}

// hourOf returns a coverage of the readings for a delivery, from a run that was without some trades.
func hourOf(d deal.Terms, asOf uint64, without officeapi.Set) []byte {
	run := officeapi.Run{Seller: d.Seller, Read: officeapi.Delivery{Start: d.Start.Unix(), End: d.End.Unix()}, Step: d.End.Unix() - d.Start.Unix()}
	return officeapi.Coverage{AsOf: asOf, Without: officeapi.OmissionOf(without), Runs: []officeapi.Run{run}}.Encode()
}

func staleIn(t *testing.T, b *books.Books, p office.Period) (stale []uint64, err error) {
	_, err = b.Stale(t.Context(), p, b.Position(), func(s *office.StaleShare) error {
		stale = append(stale, s.Position)
		return nil
	})
	return stale, err
}

func TestATradeThatARunWasWithoutIsLateOnceItReturns(t *testing.T) {
	t.Parallel()
	m := markettest.New(t, names...)
	one, two := markettest.Terms("ann", "bob", 10), markettest.Terms("ann", "cho", 10)
	share := func(d deal.Terms, revision uint64, without officeapi.Set) []*client.Trade {
		reason := officeapi.MeteredReason(officeapi.Delivery{}, officeapi.Delivery{}, 5, 10) + officeapi.OmissionOf(without).Suffix() + " From the grid."
		body, err := deal.AdjustBody(&d, deal.Adjustment{Revision: revision, AmountWh: 5}, reason)
		must(t, err)
		return []*client.Trade{m.Trade(deal.Office, d.Seller, body), m.Trade(deal.Office, d.Buyer, body)}
	}
	for name, c := range map[string]struct {
		before  []*client.Trade // from position 3
		without office.Positions
		lowers  bool // the run lowers the second deal, or else saves a coverage
		stale   []uint64
	}{
		"a deal beside a coverage":   {nil, "1", false, []uint64{1}},
		"a deal beside a share":      {nil, "1", true, []uint64{1, 2}},
		"a deal that has a share":    {share(one, 1, nil), "1", false, []uint64{1}},
		"a share":                    {share(one, 1, nil), "3-4", false, []uint64{1}},
		"a cancellation":             {[]*client.Trade{m.Cancel(one)}, "3", true, []uint64{2}},
		"the first half of a void":   {[]*client.Trade{m.Void(one, "ann"), m.Void(one, "bob")}, "3", true, []uint64{2}},
		"another seller's deal":      {[]*client.Trade{m.Deal(markettest.Terms("bob", "cho", 10))}, "3", true, nil},
		"two spans around the share": {[]*client.Trade{m.Deal(markettest.Terms("bob", "cho", 10))}, "1,3", true, []uint64{1, 2}},
	} {
		without, err := c.without.Spans()
		must(t, err)
		trades := append([]*client.Trade{m.Deal(one), m.Deal(two)}, c.before...)
		if c.lowers {
			trades = append(trades, share(two, 1, without)...)
		} else {
			trades = append(trades, m.Trade(deal.Office, deal.Office, hourOf(two, uint64(len(trades)), without)))
		}
		applied, june := uint64(len(trades)), days(time.June, 1, 1, 0)
		b := open(t, markettest.Databases["SQLite"](t), m, markettest.Number(1, slices.Concat(trades, share(one, 2, nil), share(two, 2, nil))...)...)
		for _, closing := range []struct {
			asOf    uint64
			without office.Positions
			want    []uint64
		}{{applied, c.without, nil}, {applied, office.None, c.stale}, {b.Position(), office.None, nil}} {
			june.AsOf, june.Without = closing.asOf, closing.without
			if got, err := staleIn(t, b, june); err != nil || !slices.Equal(got, closing.want) {
				t.Errorf("%s: as of %d and without %s the stale deals are %v, and not %v: %v", name, june.AsOf, june.Without, got, closing.want, err)
			}
		}
	}
}

func TestARunThatIsWithoutSomeTradesReliesOnNoOtherRunsCoverage(t *testing.T) {
	t.Parallel()
	m, d, june := markettest.New(t, names...), markettest.Terms("ann", "bob", 10), days(time.June, 1, 1, 0)
	trades := markettest.Number(1, m.Deal(d), m.Trade(deal.Office, deal.Office, hourOf(d, 1, nil)), m.Trade(deal.Office, deal.Office, hourOf(d, 2, officeapi.Through(1))))
	b := open(t, markettest.Databases["SQLite"](t), m, trades...)
	for asOf, want := range map[uint64][]int64{2: nil, 3: {d.End.Unix() - d.Start.Unix()}} {
		var steps []int64
		june.AsOf, june.Without = asOf, "1"
		_, err := b.Coverage(t.Context(), june, 3, func(s *office.StaleShare) error {
			steps = append(steps, s.Step)
			return nil
		})
		if err != nil || !slices.Equal(steps, want) {
			t.Errorf("as of %d the known spans have the steps %v: %v", asOf, steps, err)
		}
	}
}

func TestACoverageThatAnEarlierReleasePassedOverIsReadAgain(t *testing.T) {
	onBoth(t, func(t *testing.T, newDatabase func(testing.TB) string) {
		m, fresh, old := markettest.New(t, names...), newDatabase(t), newDatabase(t)
		d, june := markettest.Terms("ann", "bob", 10), days(time.June, 1, 1, 0)
		trades := markettest.Number(1, m.Trade(deal.Office, deal.Office, hourOf(d, 0, nil)), m.Trade(deal.Office, deal.Office, []byte("a note")), m.Deal(d))
		open(t, fresh, m, trades...)
		b := open(t, old, m, trades...)
		must(t, errors.Join(b.ForgetCoverages(), b.Close()))
		must(t, open(t, old, m).Close()) // a start that reads nothing

		upgraded := open(t, old, m)
		if stale, err := staleIn(t, upgraded, june); !errors.Is(err, client.ErrUnconfirmed) {
			t.Errorf("before it is read again, the stale deals are %v: %v", stale, err)
		}
		statement(t, upgraded, june) // what is owed is in no doubt
		must(t, errors.Join(upgraded.Reread(t.Context(), source{m.Roster, trades}, m.Roster, nil), upgraded.Close()))
		markettest.SameTables(t, fresh, old)
		if stale, err := staleIn(t, open(t, old, m), june); err != nil || !slices.Equal(stale, []uint64{3}) {
			t.Errorf("after the next start the stale deals are %v: %v", stale, err)
		}
	})
}

func TestAnUpgradeKeepsATradeOfSettlementToItselfThatIsWrittenOffSince(t *testing.T) {
	t.Parallel()
	m, file, june := markettest.New(t, names...), markettest.Databases["SQLite"](t), days(time.June, 1, 1, 0)
	trades := markettest.Number(1, m.Trade(deal.Office, deal.Office, []byte{0}), m.Deal(markettest.Terms("ann", "bob", 10)))
	b := open(t, file, m, trades...)
	must(t, errors.Join(b.ForgetCoverages(), b.Close()))
	upgraded := open(t, file, m)
	if stored, err := upgraded.Count("doubts"); stored != 0 || err != nil {
		t.Errorf("an earlier release would find %d doubts: %v", stored, err)
	}
	must(t, upgraded.Reread(t.Context(), source{m.Roster, writeOff(trades, func(uint64) bool { return true })}, m.Roster, officeapi.Through(2)))
	_, summary := statement(t, upgraded, june)
	if _, err := staleIn(t, upgraded, june); err != nil || summary.Lacks != office.None {
		t.Errorf("the office lacks %s: %v", summary.Lacks, err)
	}
}

func TestADealIsStaleIfOnlyItsLateRivalHasBeenGivenAShare(t *testing.T) {
	t.Parallel()
	knownbug.Fails(t, 1976, `the stale deals are \[\]: <nil>`, func(t *testing.T) {
		m, late := markettest.New(t, names...), markettest.Terms("ann", "cho", 10)
		long := markettest.Terms("ann", "bob", 20)
		long.End = long.End.Add(long.End.Sub(long.Start))
		share, err := deal.AdjustBody(&late, deal.Adjustment{Revision: 1, AmountWh: 5}, officeapi.MeteredReason(officeapi.Delivery{}, officeapi.Delivery{}, 5, 10))
		must(t, err)
		trades := markettest.Number(1, m.Deal(long), m.Trade(deal.Office, deal.Office, hourOf(long, 1, nil)), m.Deal(late), m.Trade(deal.Office, "ann", share), m.Trade(deal.Office, "cho", share))
		if stale, err := staleIn(t, open(t, markettest.Databases["SQLite"](t), m, trades...), days(time.June, 1, 1, 0)); !slices.Contains(stale, 1) {
			t.Errorf("the stale deals are %v: %v", stale, err)
		}
	})
}
