package report

import (
	"strings"
	"testing"
	"time"

	"tidewater.example/sealed/internal/lab/history"
	"tidewater.example/sealed/internal/lab/workload"
)

func TestRowsOfFaultyProposers(t *testing.T) {
	run := steady()
	run.History.Faults = []history.Fault{
		{Fault: workload.Fault{Kind: workload.Lie}, Began: 10 * time.Second, Victims: []history.Victim{{Name: "liar"}}},
		{Fault: workload.Fault{Kind: workload.Kill}, Began: 20 * time.Second, Ended: 30 * time.Second, Victims: []history.Victim{{Name: "dead"}}},
	}
	run.Blocks = nil
	for i, b := range []struct {
		at        time.Duration
		proposers string
	}{
		{-5000, "liar liar liar liar liar"},
		{5000, "liar dead liar dead liar"}, // before either fault
		{21000, "sound"},
		{21100, "dead liar"}, // a liar's block does not end the row
		{21300, "dead dead sound"},
		{22300, "liar sound"},
		{22400, "dead dead dead sound dead dead sound"}, // a sound turn does, though it made no block
		{31000, "sound"},
		{31100, "dead dead liar dead dead sound"}, // after the restart
	} {
		run.Blocks = append(run.Blocks, history.Block{Height: uint64(i + 1), Time: run.History.Start.Add(b.at * ms), Proposers: strings.Fields(b.proposers)})
	}
	r := New(run)
	var out strings.Builder
	r.WriteJSON(&out)
	r.WriteText(&out)
	for _, want := range []string{
		`"longest_row":{"turns":4,"kinds":{"kill":3,"lie":1},"height":4,"at_ms":21000,"took_ms":300}`,
		`"slowest_row":{"turns":1,"kinds":{"lie":1},"height":6,"at_ms":21300,"took_ms":1000}`,
		"at most 4 in a row, which took 300 ms from 21000 ms; the slowest row had 1, and took 1000 ms from 21300 ms",
	} {
		if !strings.Contains(out.String(), want) {
			t.Errorf("the report lacks %s; its rows are %+v and %+v", want, r.LongestRow, r.SlowestRow)
		}
	}
	run.History.Faults = nil
	if row := New(run).LongestRow; row != nil {
		t.Errorf("a run without faults has the row %+v", row)
	}
}
