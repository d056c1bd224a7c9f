package workload

import (
	"slices"
	"testing"
)

func TestCheatersComeOnTop(t *testing.T) {
	w, err := Load("../../../workloads/complaint_storm.json")
	if err != nil {
		t.Fatal(err)
	}
	w = w.times(0.05)
	calm := *w
	calm.BadClients = nil
	honest, alone := slices.Collect(w.Trades()), slices.Collect(calm.Trades())
	if !slices.EqualFunc(honest, alone, func(a, b Trade) bool { return a.Due == b.Due && a.Bytes == b.Bytes && a.From == b.From%38000 }) {
		t.Error("the honest load differs, beyond the cheaters' places in it")
	}
	bad := slices.Collect(w.BadTrades())
	if share := float64(len(bad)) / float64(len(honest)); share < 0.145 || share > 0.155 {
		t.Errorf("bad trades add %.3f", share)
	}
	if slices.ContainsFunc(bad, func(b BadTrade) bool { return b.From < 38000 || b.From >= 40000 }) {
		t.Error("an honest controller cheats")
	}
}
