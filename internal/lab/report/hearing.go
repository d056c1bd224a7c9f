package report

import (
	"fmt"
	"slices"
	"time"

	"tidewater.example/sealed/internal/base/code"
	"tidewater.example/sealed/internal/lab/history"
	"tidewater.example/sealed/internal/lab/workload"
)

// Hearing holds the figures of a run in which members follow their inboxes. A trade is
// heard once its counterparty has verified and opened it, and that wait runs from when it was due.
type Hearing struct {
	Heard      int    `json:"heard"`
	HeardP50Ms Figure `json:"heard_p50_ms"`
	HeardP99Ms Figure `json:"heard_p99_ms"` // of the worst window

	// PushP99Ms runs from the time of a trade's block, when that was proposed, and is of the whole run.
	PushP99Ms Figure `json:"push_p99_ms"`

	// HeardApart counts the trades that those two leave out, because a fault had struck their counterparty's office.
	HeardApart   int    `json:"heard_apart"`
	HeardAgainMs Figure `json:"heard_again_ms"` // the longest wait of those, from the fault on

	Outages map[code.Code]int `json:"outages,omitempty"`
}

func (r *Report) addDeals(run Run) {
	h := run.History
	r.CallsPerTrade = Ratio(h.Calls) / Ratio(r.Saved)
	for _, t := range h.Endings {
		if t.Outcome == history.OK {
			r.Ended++
		}
	}
	if floor := run.Workload.Expect.SavedFraction; floor != nil && float64(r.Ended) < *floor*float64(len(h.Endings)) {
		r.Unmet = append(r.Unmet, fmt.Sprintf("saved_fraction: %d of %d cancellations, against at least %v", r.Ended, len(h.Endings), *floor))
	}
	if run.Workload.Hearing {
		r.addHearing(run)
	}
}

func (r *Report) addHearing(run Run) {
	h, load := run.History, run.Workload.Duration()
	r.Hearing = &Hearing{Outages: make(map[code.Code]int)}
	for _, p := range h.Outages {
		r.Outages[h.Failure(p.Outcome).Code]++
	}
	heardAs, struckAt, unheard := heardByCounterparties(h), strikesOf(run), 0
	waits := make([][]Figure, load/time.Second+1)
	var pushes []Figure
	for _, t := range h.Trades {
		waited := endless
		item, heard := heardAs[t.ID]
		if heard {
			r.Heard++
			waited = millis(item.Done - t.Due)
		} else if t.Outcome == history.OK {
			unheard++
		}
		if began, struck := struckAt.over(t.To, t.Due, waited); struck && t.Outcome == history.OK {
			r.HeardApart++
			r.HeardAgainMs = max(r.HeardAgainMs, waited-millis(max(0, began-t.Due)))
			continue
		}
		waits[t.Due/time.Second] = append(waits[t.Due/time.Second], waited)
		if heard {
			pushes = append(pushes, millis(item.Done-item.Dated))
		}
	}
	slices.Sort(pushes)
	r.PushP99Ms = percentile(pushes, 99)
	for _, w := range waits {
		slices.Sort(w)
	}
	all := slices.Concat(waits...)
	slices.Sort(all)
	r.HeardP50Ms, r.HeardP99Ms = percentile(all, 50), worstP99(waits, load)

	e := run.Workload.Expect
	if unheard > 0 {
		r.Unmet = append(r.Unmet, fmt.Sprintf("heard: the counterparties of %d saved trades never heard of them", unheard))
	}
	if e.HeardP99Ms != nil && !e.SafetyOnly && r.HeardP99Ms > Figure(*e.HeardP99Ms) {
		r.Unmet = append(r.Unmet, fmt.Sprintf("heard_p99_ms: %v in the worst window, against at most %v", r.HeardP99Ms, *e.HeardP99Ms))
	}
	if limit := millis(workload.HearAgainWithin); !e.SafetyOnly && r.HeardAgainMs > limit {
		r.Unmet = append(r.Unmet, fmt.Sprintf("heard_again_ms: %v after a fault struck an office, against at most %v", r.HeardAgainMs, limit))
	}
}

func heardByCounterparties(h *history.History) map[history.ID]*history.Heard {
	heardAs := make(map[history.ID]*history.Heard, len(h.Heard)/2)
	for i := range h.Heard {
		if item := &h.Heard[i]; item.Member == item.Got.To {
			heardAs[item.ID] = item
		}
	}
	return heardAs
}

// strikes has, for each member whose office a fault struck, the times at which those faults began.
type strikes map[int32][]time.Duration

func strikesOf(run Run) strikes {
	h, found := run.History, make(strikes)
	for _, f := range h.Faults {
		if !slices.ContainsFunc(run.Offices, f.Befell) {
			continue
		}
		moved := make(map[int32]int) // the site of the office that a member was watching, if it had had an outage by then
		for _, p := range h.Outages {
			if p.Done < f.Began {
				moved[p.Member] = int(p.Next)
			}
		}
		for _, w := range h.Watches {
			site, away := moved[w.Member]
			if !away {
				site = run.Workload.SiteOf(int(w.Member))
			}
			if f.Befell(run.Offices[site]) {
				found[w.Member] = append(found[w.Member], f.Began)
			}
		}
	}
	return found
}

// over returns when a fault struck the member's office, if a trade was then unheard, or fell due within the time that the member has to hear again.
func (s strikes) over(member int32, due time.Duration, waited Figure) (began time.Duration, struck bool) {
	for _, began := range s[member] {
		if millis(due)+waited > millis(began) && due < began+workload.HearAgainWithin {
			return began, true
		}
	}
	return 0, false
}
