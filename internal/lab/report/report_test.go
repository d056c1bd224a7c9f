package report

import (
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"tidewater.example/sealed/internal/base/code"
	"tidewater.example/sealed/internal/lab/history"
	"tidewater.example/sealed/internal/lab/meter"
	"tidewater.example/sealed/internal/lab/workload"
)

const ms = time.Millisecond

// steady is 60 s of 100 trades a second. Each has a block of its own 5 ms after
// it is due, waits 100 ms, and is settled 50 ms later.
func steady() Run {
	h := &history.History{Start: time.Unix(1000, 0), Failures: []history.Failure{{Code: code.Overloaded}}}
	run := Run{History: h, Dealers: 4, Workload: &workload.Workload{
		Phases: []workload.Phase{{Seconds: 60}},
		Reads:  workload.Reads{Settlement: true},
		Expect: workload.Expect{P99Ms: new(1000.0), SavedFraction: new(1.0)},
	}}
	for i := range uint64(6000) {
		due := time.Duration(i) * 10 * ms
		h.Trades = append(h.Trades, history.Trade{Index: i, From: 1, To: 2, Due: due, Done: due + 100*ms, Position: i + 1})
		h.Settled = append(h.Settled, history.Settled{Position: i + 1, Done: due + 150*ms})
		run.Blocks = append(run.Blocks, history.Block{Epoch: 1, Time: h.Start.Add(due + 5*ms), First: i + 1, Trades: 1})
	}
	return run
}

func TestASteadyRun(t *testing.T) {
	run := steady()
	run.History.Reads = []history.Read{{Reader: 2, Done: 30 * ms}, {Reader: 3, Outcome: 1}}
	for range 2 {
		run.Usage = append(run.Usage, meter.Usage{
			CPU: map[string]time.Duration{"dealer": 3 * time.Second}, DeliveryBytes: 6000 * 1000, KeptBytes: []int64{6000 * 250},
		})
	}
	r := New(run)
	got := []Figure{r.P50Ms, r.WorstWindowP99Ms, r.LongestGapMs, r.SettlementLagMs, r.BestWindowSavedPerS, r.ReadP99Ms,
		r.CPUUsPerTrade.Dealers, r.WireBytesPerShare, r.KeptBytesPerTrade}
	if want := []Figure{100, 100, 5, 50, 100, 30, 1000, 500, 250}; !slices.Equal(got, want) {
		t.Errorf("got %v, want %v", got, want)
	}
	if !r.Passed() || r.Reads != 1 || r.FailedReads != 0 || r.UnauthorizedReads != 1 {
		t.Errorf("got %+v", r)
	}
}

func TestAStallCannotHideBetweenWindows(t *testing.T) {
	run := steady()
	for i := 1994; i < 2006; i++ {
		run.History.Trades[i].Done += 2 * time.Second
	}
	if r := New(run); r.P99Ms != 100 || r.WorstWindowP99Ms != 2100 || r.Passed() {
		t.Errorf("p99 %v, in the worst window %v", r.P99Ms, r.WorstWindowP99Ms)
	}
}

func TestAnUnsavedTradeWaitsForEver(t *testing.T) {
	run := steady()
	for i := 5900; i < 6000; i++ {
		run.History.Trades[i].Outcome, run.History.Trades[i].Done = 1, 90*time.Second
	}
	run.Blocks = run.Blocks[:5900]
	var out strings.Builder
	if err := New(run).WriteJSON(&out); err != nil {
		t.Fatal(err)
	}
	for _, want := range []string{`"worst_window_p99_ms":null`, `"unsaved":{"overloaded":100}`, `"longest_gap_ms":31000`, `"violations":[]`, "saved_fraction: 5900 of 6000"} {
		if !strings.Contains(out.String(), want) {
			t.Errorf("the report lacks %s", want)
		}
	}
}

func TestHandovers(t *testing.T) {
	run := steady()
	run.Blocks[10].NoteBytes = 700
	for i := range run.Blocks[3000:] {
		run.Blocks[3000+i].Epoch = 2
	}
	run.Blocks = slices.Insert(run.Blocks, 0,
		history.Block{Time: time.Unix(900, 0), First: 1, NoteBytes: 5},
		history.Block{Epoch: 1, Time: time.Unix(901, 0), First: 1})
	if got := New(run).Handovers; !slices.Equal(got, []Handover{{30005, 10, 700}}) {
		t.Errorf("got %v", got)
	}
}

func TestAHandoversPauseCountsAStallBeforeItsClosingBlock(t *testing.T) {
	run := steady()
	stall := func(from, to int) {
		for i := from; i < to; i++ {
			run.Blocks[i].Time, run.History.Trades[i].Done = run.Blocks[to].Time, run.History.Trades[to].Done
		}
	}
	stall(100, 1500) // before the draw
	run.Blocks[2000].HandsOver = true
	stall(2100, 2900)
	for i := range run.Blocks[3000:] {
		run.Blocks[3000+i].Epoch = 2
	}
	if r := New(run); len(r.Handovers) != 1 || r.Handovers[0].PauseMs != 8005 || r.LongestGapMs != 14005 {
		t.Errorf("got %v, and a longest gap of %v", r.Handovers, r.LongestGapMs)
	}
}

func TestTailsGiveTheSamePercentile(t *testing.T) {
	rng := rand.New(rand.NewPCG(1, 1))
	for range 100 {
		lists := make([][]Figure, window)
		for i := range lists {
			for range rng.IntN(300) {
				lists[i] = append(lists[i], Figure(rng.Float64()*float64(i)))
			}
			slices.Sort(lists[i])
		}
		if got, want := p99(lists), percentile(slices.Sorted(slices.Values(slices.Concat(lists...))), 99); got != want {
			t.Fatalf("got %v, want %v", float64(got), float64(want))
		}
	}
}

func TestExpectBoundsFailedReadsAndSettlementsLag(t *testing.T) {
	run := steady()
	run.History.Reads = []history.Read{{Reader: 2, Outcome: 1}, {Trade: history.NoTrade, Reader: 9, Outcome: 1}}
	expect := &run.Workload.Expect
	expect.FailedReads, expect.SettlementLagMs = new(2), new(50.0)
	if r := New(run); !r.Passed() {
		t.Errorf("at the limits: %q", r.Unmet)
	}
	expect.FailedReads, expect.SettlementLagMs = new(1), new(49.0)
	want := []string{"failed_reads: 2 of 2, against at most 1", "settlement_lag_ms: 50, against at most 49"}
	if r := New(run); !slices.Equal(r.Unmet, want) {
		t.Errorf("past the limits: %q", r.Unmet)
	}
}

func TestALateLoadNamesItsPartAndItsMachine(t *testing.T) {
	run := steady()
	for i := range run.History.Trades {
		trade := &run.History.Trades[i]
		trade.Part, trade.Began = int32(i%2), trade.Due
		if trade.Part == 1 && trade.Due >= 20*time.Second && trade.Due < 23*time.Second {
			trade.Began, trade.Done = 23*time.Second, 23*time.Second+100*ms
		}
	}
	for part, host := range []string{"calm", "robbed"} {
		u := meter.Usage{Host: host, Load: &meter.Load{Part: part}}
		for s := (meter.Sample{}); s.At <= time.Minute; s.At += time.Second {
			s.Busy, s.RunQueue = s.Busy+time.Second, 1
			if part == 1 && s.At > 20*time.Second && s.At <= 23*time.Second {
				s.Steal, s.RunQueue = s.Steal+3*time.Second, 40
			} else {
				s.Idle += 3 * time.Second
			}
			u.Samples = append(u.Samples, s)
		}
		run.Usage = append(run.Usage, u)
	}
	r := New(run)
	if len(r.LateSpells) != 1 || r.WorstWindowP99Ms < 2800 || r.Passed() {
		t.Fatalf("the worst p99 is %v ms, with the spells %+v", r.WorstWindowP99Ms, r.LateSpells)
	}
	s := r.LateSpells[0]
	if s.Part != 1 || s.Host != "robbed" || s.FromS != 20 || s.ToS != 23 || s.LateMs != 2990 || s.Machine.StealPercent < 50 || s.Machine.RunQueue != 40 {
		t.Errorf("got %+v", s)
	}
}

func TestFiguresThatWouldMisleadFailTheRun(t *testing.T) {
	run := steady()
	run.Unmeasured = []string{"n3"}
	if r := New(run); r.Passed() || r.CPUUsPerTrade.Dealers.finite() {
		t.Errorf("without a meter: %v µs, and unmet %q", r.CPUUsPerTrade.Dealers, r.Unmet)
	}
	run.MayBeUnmeasured = true
	if r := New(run); !r.Passed() || len(r.NotChecked) != 1 {
		t.Errorf("with no need of one: unmet %q, and not checked %q", r.Unmet, r.NotChecked)
	}
	run.Usage = []meter.Usage{{OutOfFiles: []string{"g0"}}}
	if New(run).Passed() {
		t.Error("a run passed in which a gateway could open no more connections")
	}
}
