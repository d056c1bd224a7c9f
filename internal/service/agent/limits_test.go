package agent

import (
	"errors"
	"log/slog"
	"math"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"tidewater.example/sealed/client"
	"tidewater.example/sealed/deal"
)

var noon = time.Date(2027, time.June, 1, 12, 0, 0, 0, time.UTC)

func TestEachLimitRefusesJustPastItsValue(t *testing.T) {
	atLimits := deal.Terms{AmountWh: 10_000, Price: -2_000_000, Start: noon, End: noon.Add(quarter), Expires: noon.Add(2 * time.Hour)}
	for _, c := range []struct {
		setting string
		change  func(*deal.Terms)
	}{
		{"", func(*deal.Terms) {}},
		{"", func(t *deal.Terms) { t.AmountWh, t.End = 40_000, noon.Add(time.Hour) }},
		{"", func(t *deal.Terms) { t.Start, t.End = noon.Add(399*day), noon.Add(400*day) }},
		{"", func(t *deal.Terms) { t.Start = noon.Add(-2 * day) }},
		{"max_wh_per_quarter", func(t *deal.Terms) { t.AmountWh++ }},
		{"max_wh_per_quarter", func(t *deal.Terms) { t.AmountWh, t.End = 40_001, noon.Add(time.Hour) }},
		{"max_price", func(t *deal.Terms) { t.Price-- }},
		{"max_price", func(t *deal.Terms) { t.Price = 2_000_001 }},
		{"max_days_ahead", func(t *deal.Terms) { t.Start, t.End = noon.Add(399*day), noon.Add(400*day+time.Second) }},
		{"max_days_ahead", func(t *deal.Terms) { t.Start, t.End = noon.AddDate(7000, 0, 0), noon.AddDate(7000, 0, 1) }},
		{"max_days_past", func(t *deal.Terms) { t.Start = noon.Add(-2*day - time.Second) }},
		{"max_offer_minutes", func(t *deal.Terms) { t.Expires = t.Expires.Add(time.Second) }},
	} {
		terms, setting := atLimits, ""
		c.change(&terms)
		if p, refused := errors.AsType[*Problem](householdLimits.check(&terms, true, noon)); refused && strings.Contains(p.Message, p.Setting) {
			setting = p.Setting
		}
		if setting != c.setting {
			t.Errorf("%+v is refused for %q, not for %q", terms, setting, c.setting)
		}
	}
}

func TestABadFileOfLimitsIsRefusedByName(t *testing.T) {
	profile := t.TempDir()
	load := func(content string) (Limits, error) {
		if err := os.WriteFile(filepath.Join(profile, LimitsFile), []byte(content), 0o600); err != nil {
			t.Fatal(err)
		}
		return loadLimits(profile)
	}
	want := householdLimits
	want.MaxPrice = 60_000_000
	if got, err := load("\ufeffmax_price = 60_000_000\r\n"); got != want || err != nil {
		t.Errorf("one setting gives %+v, %v", got, err)
	}
	for _, bad := range []string{"", "max_prize = 1", "max_price = 0", "max_price = -1", "max_price = 0.5", `max_price = "1"`, "max_days_ahead = 9999999999"} {
		if _, err := load(bad); !errors.Is(err, client.ErrBadConfig) || !strings.Contains(err.Error(), LimitsFile) {
			t.Errorf("%s gives %v", bad, err)
		}
	}
}

func TestTheFullestQuarterIsThatOfAFullSearch(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	draw := func() commitment {
		start := noon.Add(time.Duration(random.IntN(7200)) * time.Second)
		return commitment{Wh: 1 + random.Uint64N(5000), Start: start, End: start.Add(time.Duration(1+random.IntN(7200)) * time.Second)}
	}
	for range 2000 {
		c, all := draw(), []commitment{draw(), draw(), draw(), draw()}
		var want int64
		for start := noon; start.Before(c.End); start = start.Add(quarter) {
			sum := c.whIn(start)
			for _, other := range all {
				sum += other.whIn(start)
				if c.whIn(start) > 0 && other.whIn(start) > 0 && !c.sharesQuarterWith(other) {
					t.Fatalf("%+v and %+v share the quarter from %v", c, other, start)
				}
			}
			if c.whIn(start) > 0 {
				want = max(want, sum)
			}
		}
		if (Limits{MaxWhPerQuarter: want - 1}).plainlyFits(c, slices.Values(all)) {
			t.Fatalf("%+v among %+v is said to fit within %d Wh", c, all, want-1)
		}
		if got := fullestQuarter(c, all); got.wh != want {
			t.Fatalf("%+v among %+v: got %+v, want %d Wh", c, all, got, want)
		}
	}
}

func TestCommitmentsHoldTheLimitTogetherAndAcrossARestart(t *testing.T) {
	dir := t.TempDir()
	open := func() *commitments {
		s := new(commitments)
		if err := s.open(dir, slog.New(slog.DiscardHandler)); err != nil {
			t.Fatal(err)
		}
		return s
	}
	sale := func(i byte) commitment {
		return commitment{Deal: deal.ID{i}, Sells: true, Wh: 100, Price: new(int64(1)), Start: noon, End: noon.Add(quarter)}
	}
	s, limits := open(), householdLimits
	limits.MaxWhPerQuarter = 300
	var taken atomic.Int32
	var callers sync.WaitGroup
	for i := range byte(20) {
		callers.Go(func() {
			if _, err := s.add(sale(i), limits); err == nil {
				taken.Add(1)
			}
		})
	}
	callers.Wait()
	s = open()
	rivals, err := s.add(sale(20), limits)
	if taken.Load() != 3 || len(rivals) != 3 || err == nil {
		t.Fatalf("%d were taken, and after a restart another meets %d: %v", taken.Load(), len(rivals), err)
	}
	purchase := sale(21)
	purchase.Sells = false
	for _, fits := range []commitment{rivals[0], purchase} {
		if _, err := s.add(fits, limits); err != nil {
			t.Errorf("%+v: %v", fits, err)
		}
	}
	releaseBefore := func(t time.Time) {
		ended, _ := s.endedBefore(t)
		for _, id := range ended {
			s.release(id)
		}
	}
	releaseBefore(noon.Add(quarter))
	if kept := open().count(); kept != 4 {
		t.Errorf("%d are kept at the end of their delivery", kept)
	}
	releaseBefore(noon.Add(day))
	if kept := open().count(); kept != 0 {
		t.Errorf("%d are kept after it", kept)
	}
}

func TestAllCommitmentsTogetherCostNoMoreThanTheLimit(t *testing.T) {
	// Each is for 10 MWh over a year, which is far within the limit on energy.
	yearOf := func(id byte, sells bool, price int64) commitment {
		return commitment{Deal: deal.ID{id}, Sells: sells, Wh: 10_000_000, Price: &price, Start: noon, End: noon.Add(365 * day)}
	}
	unpriced := yearOf(1, true, 0)
	unpriced.Price = nil
	for name, c := range map[string]struct {
		held, next commitment
		refused    bool
	}{
		"two purchases up to the limit":       {yearOf(1, false, 250_000), yearOf(2, false, 250_000), false},
		"two purchases past it":               {yearOf(1, false, 250_000), yearOf(2, false, 250_001), true},
		"a sale below zero, and a purchase":   {yearOf(1, true, -250_000), yearOf(2, false, 250_001), true},
		"income, which offsets nothing":       {yearOf(1, true, 2_000_000), yearOf(2, false, 500_001), true},
		"income beside a cost past the limit": {yearOf(1, false, 2_000_000), yearOf(2, true, 1), false},
		"a record with no price":              {unpriced, yearOf(2, false, 1), true},
		"a false office's largest numbers":    {commitment{Deal: deal.ID{1}, Wh: math.MaxUint64, Price: new(int64(math.MaxInt64))}, yearOf(2, false, 1), true},
	} {
		rivals, err := householdLimits.checkBeside(c.next, slices.Values([]commitment{c.held}))
		p, refused := errors.AsType[*Problem](err)
		if refused != c.refused || refused && (p.Setting != "max_cost" || len(rivals) != int(min(c.held.cost(1), 1))) {
			t.Errorf("%s: %v, with %d in the way", name, err, len(rivals))
		}
	}
}

func TestLimitsThatLeadNowhereAreNotTheDefaults(t *testing.T) {
	profile := t.TempDir()
	if err := os.Symlink(filepath.Join(profile, "unmounted", LimitsFile), filepath.Join(profile, LimitsFile)); err != nil {
		t.Fatal(err)
	}
	if _, err := loadLimits(profile); !errors.Is(err, client.ErrBadConfig) {
		t.Errorf("a link to nothing gives %v", err)
	}
}
