package lab

import (
	"strings"
	"testing"

	"tidewater.example/sealed/internal/lab/history"
	"tidewater.example/sealed/internal/lab/workload"
)

func TestRealClientsMustFitTheLimitOnOpenFiles(t *testing.T) {
	grid := &workload.Workload{Controllers: 40_000}
	least := planWithin(grid, 20_000)
	if err := fitsWithin(grid, 20_000, least); err != nil || least != (Plan{LoadParts: 5, Gateways: 4}) {
		t.Fatalf("the plan is %+v: %v", least, err)
	}
	for want, have := range map[string]Plan{"at least 5 parts": {4, 4}, "at least 4 gateways": {5, 3}, "use fewer parts": {20_000, 4}} {
		if err := fitsWithin(grid, 20_000, have); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("with %+v, got %v, want %q", have, err, want)
		}
	}
}

func TestARecordMustHoldEveryTradeAndEveryRead(t *testing.T) {
	w := &workload.Workload{
		Controllers: 3, Sizes: []workload.Size{{Bytes: 1, Weight: 1}}, Reads: workload.Reads{PerTrade: 1},
		Phases: []workload.Phase{{Seconds: 1, Rate: 4, Arrivals: workload.Burst, BurstEvery: 1}},
	}
	for name, spoil := range map[string]func(*history.History){
		"":                        func(*history.History) {},
		"a trade missing":         func(h *history.History) { h.Trades = h.Trades[:3] },
		"a read missing":          func(h *history.History) { h.Reads = h.Reads[:3] },
		"one trade for another":   func(h *history.History) { h.Trades[1] = h.Trades[0] },
		"one read for another":    func(h *history.History) { h.Reads[1] = h.Reads[0] },
		"a read that was not due": func(h *history.History) { h.Reads = append(h.Reads, history.Read{Index: 4}) },
	} {
		h := new(history.History)
		for i := range uint64(4) {
			h.Trades, h.Reads = append(h.Trades, history.Trade{Index: i}), append(h.Reads, history.Read{Index: i})
		}
		spoil(h)
		if got := covers(h, w); got != (name == "") {
			t.Errorf("with %q, covers is %v", name, got)
		}
	}
}
