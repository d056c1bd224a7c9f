package report

import (
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"tidewater.example/sealed/internal/code"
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
