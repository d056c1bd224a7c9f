package report

import (
	"cmp"
	"slices"
	"time"

	"tidewater.example/sealed/internal/base/code"
	"tidewater.example/sealed/internal/lab/history"
)

// window is in seconds. Windows slide by a second, so that a stall cannot hide
// by lying across the edge of two.
const window = 10

// percentile returns the least wait that p in 100 of the sorted ones keep to.
func percentile(sorted []Figure, p int) Figure {
	if len(sorted) == 0 {
		return 0
	}
	return sorted[len(sorted)-1-above(len(sorted), p)]
}

// above is how many of n values lie above their p-th percentile.
func above(n, p int) int { return n * (100 - p) / 100 }

// p99 takes the percentile of several sorted lists from their tails alone.
func p99(lists [][]Figure) Figure {
	n := 0
	for _, l := range lists {
		n += len(l)
	}
	if n == 0 {
		return 0
	}
	rank := above(n, 99) + 1
	var tails []Figure
	for _, l := range lists {
		tails = append(tails, l[max(0, len(l)-rank):]...)
	}
	slices.Sort(tails)
	return tails[len(tails)-rank]
}

// worstP99 returns the highest p99 of any window of a load. It takes the sorted waits of the trades due in each second.
func worstP99(waits [][]Figure, load time.Duration) (worst Figure) {
	loaded := int((load + time.Second - 1) / time.Second)
	for first := 0; first == 0 || first+window <= loaded; first++ {
		worst = max(worst, p99(waits[first:min(first+window, len(waits))]))
	}
	return worst
}

func wait(due, done time.Duration, o history.Outcome) Figure {
	if o != history.OK {
		return endless
	}
	return millis(done - due)
}

func (r *Report) addTrades(h *history.History, load time.Duration) {
	r.Due, r.Unsaved = len(h.Trades), make(map[code.Code]int)
	end := load
	for _, t := range h.Trades {
		if t.Outcome == history.OK {
			r.Saved++
			end = max(end, t.Done)
		} else {
			r.Unsaved[h.Failure(t.Outcome).Code]++
		}
	}
	r.SavedPerS = Figure(r.Saved) / Figure(end.Seconds())

	r.Seconds = make([]Second, end/time.Second+1)
	waits, late := make([][]Figure, len(r.Seconds)), make([][]Figure, len(r.Seconds))
	for _, t := range h.Trades {
		due := t.Due / time.Second
		waits[due] = append(waits[due], wait(t.Due, t.Done, t.Outcome))
		late[due] = append(late[due], millis(t.Began-t.Due))
		if t.Outcome == history.OK {
			r.Seconds[t.Done/time.Second].Saved++
		}
	}
	for i, w := range waits {
		slices.Sort(w)
		slices.Sort(late[i])
		s := &r.Seconds[i]
		s.Due, s.P50Ms, s.P99Ms, s.LateP99Ms = len(w), percentile(w, 50), percentile(w, 99), percentile(late[i], 99)
	}
	all := slices.Concat(waits...)
	slices.Sort(all)
	r.P50Ms, r.P99Ms, r.SlowestMs, r.LateP99Ms = percentile(all, 50), percentile(all, 99), percentile(all, 100), p99(late)

	r.WorstWindowP99Ms = worstP99(waits, load)
	saved := 0
	for i, s := range r.Seconds {
		if saved += s.Saved; i >= window {
			saved -= r.Seconds[i-window].Saved
		}
		r.BestWindowSavedPerS = max(r.BestWindowSavedPerS, Figure(saved)/Figure(min(window, end.Seconds())))
	}
}

func (r *Report) addReads(h *history.History) {
	parties := make(map[uint64][2]int32, len(h.Reads))
	for _, read := range h.Reads {
		parties[read.Trade] = [2]int32{}
	}
	for _, t := range h.Trades {
		if _, read := parties[t.Index]; read {
			parties[t.Index] = [2]int32{t.From, t.To}
		}
	}
	var waits []Figure
	for _, read := range h.Reads {
		if p := parties[read.Trade]; read.Trade != history.NoTrade && read.Reader != p[0] && read.Reader != p[1] {
			r.UnauthorizedReads++
			continue
		}
		if r.Reads++; read.Outcome != history.OK {
			r.FailedReads++
		}
		waits = append(waits, wait(read.Due, read.Done, read.Outcome))
	}
	slices.Sort(waits)
	r.ReadP99Ms = percentile(waits, 99)
}

func (r *Report) addSettlement(h *history.History) {
	settled := make(map[uint64]time.Duration, len(h.Settled))
	for _, s := range h.Settled {
		if s.Outcome == history.OK {
			settled[s.Position] = s.Done
		}
	}
	r.Settled = len(settled)
	for _, t := range h.Trades {
		if t.Outcome != history.OK {
			continue
		}
		lag := endless
		if done, ok := settled[t.Position]; ok {
			lag = millis(done - t.Done)
		}
		s := &r.Seconds[t.Due/time.Second]
		r.SettlementLagMs, s.SettlementLagMs = max(r.SettlementLagMs, lag), max(s.SettlementLagMs, lag)
	}
}

func (r *Report) addBlocks(h *history.History, blocks []history.Block) {
	waited := r.addGapsBetween(h, blocks)
	r.Handovers = []Handover{}
	var next Handover
	begun := false
	for i, b := range blocks {
		at := b.Time.Sub(h.Start)
		if begun = begun || b.HandsOver; begun {
			next.PauseMs = max(next.PauseMs, waited[at])
		}
		if i > 0 && b.Epoch != blocks[i-1].Epoch {
			if at >= 0 {
				next.AtMs, next.PauseMs = millis(at), max(next.PauseMs, millis(b.Time.Sub(blocks[i-1].Time)))
				r.Handovers = append(r.Handovers, next)
			}
			next, begun = Handover{}, false
		}
		next.Bytes += b.NoteBytes
	}
}

// addGapsBetween returns, by the time of each block, how long trades had waited with no block before it.
func (r *Report) addGapsBetween(h *history.History, blocks []history.Block) map[time.Duration]Figure {
	var times []time.Duration
	for _, b := range blocks {
		if at := b.Time.Sub(h.Start); at >= 0 {
			times = append(times, at)
		}
	}
	r.Blocks = len(times)
	slices.Sort(times)

	waited := make(map[time.Duration]Figure)
	// A trade waits for a block from when it is due until its own is proposed.
	for _, t := range h.Trades {
		until := t.Done
		if t.Outcome == history.OK {
			i, _ := slices.BinarySearchFunc(blocks, t.Position+1, func(b history.Block, end uint64) int {
				return cmp.Compare(b.First+b.Trades, end)
			})
			if i < len(blocks) {
				until = min(until, blocks[i].Time.Sub(h.Start))
			}
		}
		next, _ := slices.BinarySearch(times, t.Due)
		for from := t.Due; from < until; next++ {
			to := until
			if next < len(times) {
				to = min(to, times[next])
			}
			waited[to] = max(waited[to], millis(to-from))
			r.LongestGapMs, from = max(r.LongestGapMs, waited[to]), to
		}
	}
	return waited
}
