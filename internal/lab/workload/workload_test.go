package workload

import (
	"math"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"
)

// document returns the minimal workload, with the given fields added or replaced.
func document(fields string) []byte {
	for name, value := range map[string]string{
		`"name"`: `"t"`, `"controllers"`: "100", `"sizes"`: `[{"bytes": 10, "weight": 1}]`, `"phases"`: `[{"seconds": 10, "rate": 1000}]`,
	} {
		if !strings.Contains(fields, name) {
			fields = name + ": " + value + ", " + fields
		}
	}
	return []byte("{" + fields + "}")
}

// with parses such a document.
func with(t *testing.T, fields string) *Workload {
	t.Helper()
	w, err := parse(document(fields))
	if err != nil {
		t.Fatal(err)
	}
	return w
}

func near(t *testing.T, what string, got int, want float64) {
	t.Helper()
	if math.Abs(float64(got)-want) > 4*math.Sqrt(want) {
		t.Errorf("%s: got %d, want about %.0f", what, got, want)
	}
}

func TestExamplesLoad(t *testing.T) {
	paths, _ := filepath.Glob("../../../workloads/*.json")
	if len(paths) == 0 {
		t.Fatal("no examples")
	}
	for _, path := range paths {
		if _, err := Load(path); err != nil {
			t.Error(err)
		}
	}
}

func TestErrorsNameTheField(t *testing.T) {
	for fields, want := range map[string]string{
		`"rate": 1`:                     `unknown field "rate"`,
		`"reads": {"agee": "x"}`:        `unknown field "agee"`,
		`"reads": {"age": "young"}`:     `reads.age is "young"`,
		`"name": ""`:                    "name is missing",
		`"faults": [{"kind": "theft"}]`: "faults[0].rounds is 0",
		`"faults": [{"kind": "theft", "rounds": 1}, {"kind": "handover"}]`: "must be the only fault",
		`"controllers": 0`:                                            "controllers is 0",
		`"sender_skew": -1`:                                           "sender_skew is -1",
		`"sizes": [{"bytes": 65537, "weight": 1}]`:                    "sizes[0].bytes is 65537",
		`"sizes": [{"bytes": 1, "weight": 0}]`:                        "sizes needs",
		`"phases": []`:                                                "phases needs",
		`"phases": [{"seconds": 1, "arrivals": "burst"}]`:             "phases[0].burst_every_s is 0",
		`"phases": [{"seconds": 1, "arrivals": "lumpy"}]`:             `phases[0].arrivals is "lumpy"`,
		`"bad_clients": {"kinds": ["sulk"]}`:                          `bad_clients.kinds[0] is "sulk"`,
		`"faults": [{"kind": "flood", "who": "all"}]`:                 `faults[0].kind is "flood"`,
		`"faults": [{"kind": "kill"}]`:                                `faults[0].who is ""`,
		`"faults": [{"kind": "slow", "who": "all"}]`:                  "faults[0].delay_ms is 0",
		`"faults": [{"kind": "kill", "who": "dealers", "at_s": 100}]`: "faults[0].at_s is after",
		`"expect": {"saved_fraction": 2}`:                             "expect.saved_fraction is 2",
		`"trades": "swaps"`:                                           `trades is "swaps"`,
		`"sites": {"rtt_ms": 30}`:                                     "sites.count is 0",
		`"member_rtt_ms": -1`:                                         "member_rtt_ms is -1",
		`"expect": {"heard_p99_ms": 1}`:                               "expect.heard_p99_ms needs hearing",
		`"faults": [{"kind": "kill", "who": "site"}]`:                 "has no sites",
		`"sites": {"count": 2}, "faults": [{"kind": "kill", "who": "site", "count": 3}]`: "there are 2 sites",
		`"seed": 1} {"seed": 2`: "text follows",
	} {
		_, err := parse(document(fields))
		if err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%s: got %v, want %q", fields, err, want)
		}
	}
}

func TestTheSeedFixesTheSchedule(t *testing.T) {
	one := slices.Collect(with(t, `"seed": 1`).Trades())
	if !slices.Equal(one, slices.Collect(with(t, `"seed": 1, "reads": {"per_trade": 2}`).Trades())) {
		t.Error("one seed gave two schedules")
	}
	if slices.Equal(one, slices.Collect(with(t, `"seed": 2`).Trades())) {
		t.Error("two seeds gave one schedule")
	}
}

func TestDealsKeepTheScheduleOfBareTrades(t *testing.T) {
	const sizes = `"sizes": [{"bytes": 4096, "weight": 1}, {"bytes": 4097, "weight": 1}]`
	bare, deals, endings := slices.Collect(with(t, sizes).Trades()), 0, 0
	for trade := range with(t, sizes+`, "trades": "deals"`).Trades() {
		if trade.Deal != (trade.Bytes == 4096) || trade.Ends && !trade.Deal {
			t.Fatalf("got %+v", trade)
		}
		if trade.Deal {
			deals++
		}
		endings += trade.OnLedger() - 1
		trade.Deal, trade.Ends = false, false
		if trade != bare[trade.Index] {
			t.Fatalf("got %+v, and as a bare trade %+v", trade, bare[trade.Index])
		}
	}
	if want := (deals + endEvery - firstEnding) / endEvery; endings != want || want == 0 {
		t.Errorf("%d of %d deals end, want %d", endings, deals, want)
	}
}

func TestRamps(t *testing.T) {
	w, err := with(t, `"phases": [{"seconds": 2, "rate": 0, "ramp_to": 2000}, {"seconds": 1, "rate": 0},
		{"seconds": 2, "rate": 2000, "ramp_to": 0, "arrivals": "even"}]`).Scaled(10)
	if err != nil {
		t.Fatal(err)
	}
	var perSecond [5]int
	var last time.Duration
	for trade := range w.Trades() {
		if trade.Due < last {
			t.Fatalf("trade %d is due before its predecessor", trade.Index)
		}
		last = trade.Due
		perSecond[trade.Due/time.Second]++
	}
	near(t, "second 0", perSecond[0], 5000)
	near(t, "second 1", perSecond[1], 15000)
	if got := [3]int(perSecond[2:]); got != [3]int{0, 15000, 5000} {
		t.Errorf("seconds 2 to 4: got %v", got)
	}
}

func TestBursts(t *testing.T) {
	due := map[time.Duration]int{}
	for trade := range with(t, `"phases": [{"seconds": 6, "rate": 100, "arrivals": "burst", "burst_every_s": 3}]`).Trades() {
		due[trade.Due]++
	}
	if len(due) != 2 || due[0] != 300 || due[3*time.Second] != 300 {
		t.Errorf("got %v", due)
	}
}

func TestSkewUnderOne(t *testing.T) {
	var sent, received [100]int
	total := 0.0
	for trade := range with(t, `"sender_skew": 0.5`).Trades() {
		if trade.From == trade.To {
			t.Fatal("a controller trades with itself")
		}
		sent[trade.From]++
		received[trade.To]++
		total++
	}
	const harmonic = 18.59 // of 100 terms, at exponent 0.5
	near(t, "the first sender", sent[0], total/harmonic)
	near(t, "the last sender", sent[99], total/harmonic/10)
	near(t, "a recipient", received[50], total/100)
}

func TestReads(t *testing.T) {
	var by [3]int
	for read := range with(t, `"reads": {"per_trade": 1.5, "unauthorized_fraction": 0.2}`).ScheduledReads() {
		by[read.Reader]++
	}
	near(t, "authors", by[Author], 6000)
	near(t, "counterparties", by[Counterparty], 6000)
	near(t, "strangers", by[Stranger], 3000)

	for age, want := range map[Age]int{Recent: 9499, Uniform: 5000, Oldest: 500} {
		if got := age.Choose(0.5, 10000); got != want || age.Choose(0.99, 1) != 0 {
			t.Errorf("%s: chose %d, want %d", age, got, want)
		}
	}
}

func FuzzParse(f *testing.F) {
	f.Add(document(`"seed": 0`))
	f.Fuzz(func(t *testing.T, data []byte) {
		w, err := parse(data)
		if err != nil {
			return
		}
		for trade := range w.Trades() {
			if trade.Due < 0 || trade.Due > w.Duration()+time.Microsecond {
				t.Fatalf("due at %v of %v", trade.Due, w.Duration())
			}
			if trade.Index == 100 {
				break
			}
		}
	})
}

func TestHomesShareOutControllersAndTraffic(t *testing.T) {
	const controllers, parts = 40_001, 8
	w := &Workload{
		Controllers: controllers, SenderSkew: 1, Sizes: []Size{{1, 1}},
		Phases: []Phase{{Seconds: 1, Rate: 80_000, Arrivals: Even}},
	}
	homes := w.Homes(controllers, parts)
	var residents, trades [parts]int
	for _, home := range homes {
		residents[home]++
	}
	for trade := range w.Trades() {
		trades[homes[trade.From]]++
	}
	for part := range parts {
		if residents[part] < 5000 || residents[part] > 5001 || trades[part] < 9000 || trades[part] > 11_000 {
			t.Errorf("part %d has %d controllers, who send %d trades", part, residents[part], trades[part])
		}
	}
}

func TestTheBusiestControllersHavePartsAlmostToThemselves(t *testing.T) {
	const controllers, parts = 200_000, 36
	for skew, apart := range map[float64]int{0: 0, 1: 2, 1.3: 3} {
		homes := (&Workload{SenderSkew: skew}).Homes(controllers, parts)
		var residents [parts]int
		for _, home := range homes {
			residents[home]++
		}
		for part, n := range residents {
			if part < apart && (n != LeastResidents || homes[part] != part) {
				t.Errorf("with a skew of %v, part %d has %d controllers, and controller %d is in part %d", skew, part, n, part, homes[part])
			}
			if even := (controllers - apart*LeastResidents) / (parts - apart); part >= apart && n != even && n != even+1 {
				t.Errorf("with a skew of %v, part %d has %d controllers, not about %d", skew, part, n, even)
			}
		}
	}
}
