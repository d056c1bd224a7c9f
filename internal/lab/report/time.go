package report

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"tidewater.example/sealed/internal/lab/history"
	"tidewater.example/sealed/internal/lab/meter"
)

// Time says where the time of a run went: for its trades, its gateways' batches, and its machines.
type Time struct {
	Steps         []Step          `json:"steps"`
	SlowestByPart []PartOfSlowest `json:"slowest_by_part"`
	Stages        []Stage         `json:"stages"`
	Machines      []MachineGroup  `json:"machines"`
}

// A Step is one part of the wait of the saved trades.
type Step struct {
	Name          string `json:"name"`
	P50Ms         Figure `json:"p50_ms"`
	P90Ms         Figure `json:"p90_ms"`
	P99Ms         Figure `json:"p99_ms"`
	SlowestMeanMs Figure `json:"slowest_mean_ms"` // among the 1% of trades that waited longest in all
}

// A PartOfSlowest says how many of the slowest 1% of the trades one part of the load sent.
type PartOfSlowest struct {
	Part    int32  `json:"part"`
	Percent Figure `json:"percent"`
}

// A Stage compares the gateways by the mean time that their batches spent in it.
type Stage struct {
	Name      string `json:"name"`
	MedianMs  Figure `json:"median_ms"`
	P90Ms     Figure `json:"p90_ms"`
	SlowestMs Figure `json:"slowest_ms"`
	Slowest   string `json:"slowest"`
}

// A MachineGroup is the machines that held the same roles. They are ranked by how little they were idle.
type MachineGroup struct {
	Roles  string `json:"roles"`
	Count  int    `json:"count"`
	Median Use    `json:"median"`
	P90    Use    `json:"p90"`
	Last   Use    `json:"last"`
}

// A Use is what a machine's cores did during the load, in percent.
type Use struct {
	Host     string `json:"host"`
	Programs Figure `json:"programs"`
	Kernel   Figure `json:"kernel"`
	Disk     Figure `json:"disk"`
	Stolen   Figure `json:"stolen"`
	Idle     Figure `json:"idle"`
}

// slowestParts is how many parts of the load SlowestByPart names.
const slowestParts = 3

func (r *Report) addTime(run Run) {
	r.Time.addSteps(run.History)
	r.Time.addStages(run.Usage)
	r.Time.addMachines(run.Usage, run.Workload.Duration())
}

// A stepper gives the length of one step of a trade. Its item is nil unless the counterparty heard of it.
type stepper struct {
	name string
	of   func(t *history.Trade, item *history.Heard) time.Duration
}

var (
	membersSteps = []stepper{
		{"late", func(t *history.Trade, _ *history.Heard) time.Duration { return t.Began - t.Due }},
		{"member", func(t *history.Trade, _ *history.Heard) time.Duration { return t.Calls.First - t.Began }},
		{"retries", func(t *history.Trade, _ *history.Heard) time.Duration { return t.Calls.Last - t.Calls.First }},
	}
	ledgersStep = stepper{"ledger", func(t *history.Trade, _ *history.Heard) time.Duration { return t.Done - t.Calls.Last }}
	// A trade's block can be older than its last call, if that call only asked again.
	heardSteps = []stepper{
		{"to_block", func(t *history.Trade, item *history.Heard) time.Duration { return max(0, item.Dated-t.Calls.Last) }},
		{"to_receipt", func(t *history.Trade, item *history.Heard) time.Duration {
			return t.Done - max(item.Dated, t.Calls.Last)
		}},
		{"to_heard", func(_ *history.Trade, item *history.Heard) time.Duration { return item.Done - item.Dated }},
	}
)

func (w *Time) addSteps(h *history.History) {
	heardAs, steppers := heardByCounterparties(h), slices.Concat(membersSteps, heardSteps)
	if len(heardAs) == 0 {
		steppers = slices.Concat(membersSteps, []stepper{ledgersStep})
	}
	type timed struct {
		*history.Trade
		item *history.Heard
	}
	var trades []timed
	for i := range h.Trades {
		t := &h.Trades[i]
		if item := heardAs[t.ID]; t.Outcome == history.OK && t.Calls.Count > 0 && (item != nil || len(heardAs) == 0) {
			trades = append(trades, timed{t, item})
		}
	}
	if len(trades) == 0 {
		return
	}
	slices.SortFunc(trades, func(a, b timed) int { return cmp.Compare(b.Done-b.Due, a.Done-a.Due) })
	slowest := above(len(trades), 99) + 1
	lengths := make([]Figure, len(trades))
	for _, s := range steppers {
		step := Step{Name: s.name}
		for i, t := range trades {
			if lengths[i] = millis(s.of(t.Trade, t.item)); i < slowest {
				step.SlowestMeanMs += lengths[i] / Figure(slowest)
			}
		}
		slices.Sort(lengths)
		step.P50Ms, step.P90Ms, step.P99Ms = percentile(lengths, 50), percentile(lengths, 90), percentile(lengths, 99)
		w.Steps = append(w.Steps, step)
	}

	counts := make(map[int32]int)
	for _, t := range trades[:slowest] {
		counts[t.Part]++
	}
	parts := slices.SortedFunc(maps.Keys(counts), func(a, b int32) int { return cmp.Or(counts[b]-counts[a], int(a-b)) })
	for _, part := range parts[:min(slowestParts, len(parts))] {
		w.SlowestByPart = append(w.SlowestByPart, PartOfSlowest{part, Figure(100*counts[part]) / Figure(slowest)})
	}
}

// ranks returns the median, the 90th percentile and the last of a sorted list that is not empty.
func ranks[T any](sorted []T) (median, p90, last T) {
	end := len(sorted) - 1
	return sorted[end-above(len(sorted), 50)], sorted[end-above(len(sorted), 90)], sorted[end]
}

func (w *Time) addStages(usage []meter.Usage) {
	byName := make(map[string][]meter.Stage)
	for _, u := range usage {
		for _, s := range u.Stages {
			byName[s.Name] = append(byName[s.Name], s)
		}
	}
	for _, name := range slices.Sorted(maps.Keys(byName)) {
		slices.SortFunc(byName[name], func(a, b meter.Stage) int { return cmp.Compare(a.Mean, b.Mean) })
		median, p90, last := ranks(byName[name])
		w.Stages = append(w.Stages, Stage{name, millis(median.Mean), millis(p90.Mean), millis(last.Mean), last.Gateway})
	}
}

func (w *Time) addMachines(usage []meter.Usage, load time.Duration) {
	roles, uses := make(map[string][]string), make(map[string]Use) // by host, which may have several records
	for _, u := range usage {
		if samples := spanning(u.Samples, 0, load); len(samples) >= 2 {
			roles[u.Host] = slices.AppendSeq(roles[u.Host], maps.Keys(u.CPU))
			uses[u.Host] = useBetween(u.Host, samples[0], samples[len(samples)-1])
		}
	}
	groups := make(map[string][]Use)
	for host, use := range uses {
		slices.Sort(roles[host])
		name := strings.Join(slices.Compact(roles[host]), ", ")
		groups[name] = append(groups[name], use)
	}
	for _, name := range slices.Sorted(maps.Keys(groups)) {
		slices.SortFunc(groups[name], func(a, b Use) int { return cmp.Or(cmp.Compare(b.Idle, a.Idle), cmp.Compare(a.Host, b.Host)) })
		median, p90, last := ranks(groups[name])
		w.Machines = append(w.Machines, MachineGroup{name, len(groups[name]), median, p90, last})
	}
}

func useBetween(host string, first, last meter.Sample) Use {
	busy, kernel := Figure(last.Busy-first.Busy), Figure(last.Kernel-first.Kernel)
	disk, stolen, idle := Figure(last.DiskWait-first.DiskWait), Figure(last.Steal-first.Steal), Figure(last.Idle-first.Idle)
	percent := (busy + disk + stolen + idle) / 100
	return Use{host, (busy - kernel) / percent, kernel / percent, disk / percent, stolen / percent, idle / percent}
}

func (u Use) String() string {
	return fmt.Sprintf("%v%% in programs, %v in the kernel, %v on disk, %v stolen and %v idle", u.Programs, u.Kernel, u.Disk, u.Stolen, u.Idle)
}

func (w *Time) write(line func(name, format string, args ...any)) {
	for _, s := range w.Steps {
		line("step "+s.Name, "p50 %v ms, p90 %v ms, p99 %v ms; %v ms of the slowest 1%%", s.P50Ms, s.P90Ms, s.P99Ms, s.SlowestMeanMs)
	}
	for _, s := range w.Stages {
		line("stage "+s.Name, "%v ms at the median process, and %v ms at %s", s.MedianMs, s.SlowestMs, s.Slowest)
	}
	for _, g := range w.Machines {
		line("machines", "%d with %s; the median had %v", g.Count, g.Roles, g.Median)
		if g.Count > 1 {
			line("", "the last, %s, had %v", g.Last.Host, g.Last)
		}
	}
}
