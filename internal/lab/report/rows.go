package report

import (
	"cmp"
	"slices"
	"time"

	"tidewater.example/sealed/internal/lab/history"
	"tidewater.example/sealed/internal/lab/workload"
)

// A Row is a run of consecutive turns whose proposers were all under a fault.
type Row struct {
	Turns  int                        `json:"turns"`
	Kinds  map[workload.FaultKind]int `json:"kinds"`
	Height uint64                     `json:"height"`  // of its first turn
	AtMs   Figure                     `json:"at_ms"`   // of the last block before it
	TookMs Figure                     `json:"took_ms"` // until the first block of a later turn, or else the run's last
}

func (r *Report) addRows(h *history.History, blocks []history.Block) {
	rows := faultyRows(h, blocks)
	if len(rows) == 0 {
		return
	}
	byTime := func(a, b *Row) int { return cmp.Compare(a.TookMs, b.TookMs) }
	r.LongestRow = slices.MaxFunc(rows, func(a, b *Row) int { return cmp.Or(cmp.Compare(a.Turns, b.Turns), byTime(a, b)) })
	r.SlowestRow = slices.MaxFunc(rows, byTime)
}

// faultyRows returns every row. The blocks show only that a turn fell between
// two of them, so it counts if its proposer was under a fault at any time between those.
func faultyRows(h *history.History, blocks []history.Block) (rows []*Row) {
	var row *Row
	var from time.Duration
	for _, b := range blocks {
		to := b.Time.Sub(h.Start)
		if to < 0 {
			continue
		}
		for _, proposer := range b.Proposers {
			fault := h.FaultOf(proposer, from, to)
			if row == nil && fault == nil {
				continue
			}
			if row == nil {
				row = &Row{Kinds: make(map[workload.FaultKind]int), Height: b.Height, AtMs: millis(from)}
				rows = append(rows, row)
			}
			row.TookMs = millis(to) - row.AtMs
			if fault == nil {
				row = nil
				continue
			}
			row.Turns++
			row.Kinds[fault.Kind]++
		}
		from = to
	}
	return rows
}
