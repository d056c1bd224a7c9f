package main

import (
	"cmp"
	"fmt"
	"maps"
	"math"
	"slices"
	"strings"

	"gonum.org/v1/plot/plotter"
)

// throughput has a point for each report, and joins them by rising load.
func (f *figure) throughput() (*sheet, error) {
	tail := newChart("99th percentile of the wait, worst window (ms)", "trades saved a second")
	middle := newChart("Median wait (ms)", "trades saved a second")
	s := &sheet{rows: [][]*chart{{tail, middle}}, rowHeight: 250}
	for i, one := range f.Series {
		slices.SortStableFunc(one.reports, func(a, b *report) int {
			dueA, _ := a.rates()
			dueB, _ := b.rates()
			return cmp.Compare(dueA, dueB)
		})
		var p99, p50 plotter.XYs
		for _, r := range one.reports {
			_, saved := r.rates()
			p99, p50 = append(p99, point(saved, r.P99Ms)), append(p50, point(saved, r.P50Ms))
		}
		tail.curves = append(tail.curves, curve{p99, colour(i), true})
		middle.curves = append(middle.curves, curve{p50, colour(i), true})
		s.keys = append(s.keys, key{one.Name, colour(i)})
	}
	tail.limit = f.LimitMs
	return s, nil
}

// timeline has a row for each series, which is one run.
func (f *figure) timeline() (*sheet, error) {
	s := &sheet{rowHeight: 170, keys: []key{{"99th percentile", colour(1)}, {"median", colour(0)}, {"due", grey}, {"saved", colour(3)}}}
	for _, one := range f.Series {
		if len(one.reports) != 1 {
			return nil, fmt.Errorf("series %q: names %d reports; a timeline takes one", one.Name, len(one.reports))
		}
		r := one.reports[0]
		var p50, p99, due, saved plotter.XYs
		for i, second := range r.Seconds {
			at := float64(i) + 0.5
			due, saved = append(due, plotter.XY{X: at, Y: second.Due}), append(saved, plotter.XY{X: at, Y: second.Saved})
			if second.Due > 0 {
				p50, p99 = append(p50, point(at, second.P50Ms)), append(p99, point(at, second.P99Ms))
			}
		}
		waits, rates := newChart(one.Name+": wait (ms)", "seconds"), newChart("Trades a second", "seconds")
		waits.curves, waits.limit = []curve{{p50, colour(0), false}, {p99, colour(1), false}}, f.LimitMs
		rates.curves = []curve{{due, grey, false}, {saved, colour(3), false}}
		mark := func(fromMs, toMs measure, label string) {
			from, to := float64(fromMs)/1000, float64(toMs)/1000
			waits.bands, rates.bands = append(waits.bands, band{from, to, label}), append(rates.bands, band{from, to, ""})
		}
		for _, fault := range r.Faults {
			mark(fault.BeganMs, fault.EndedMs, fault.label())
		}
		for _, h := range r.Handovers {
			if h.AtMs > 0 { // early reports lack it
				mark(h.AtMs, h.AtMs, "new epoch")
			}
		}
		s.rows = append(s.rows, []*chart{waits, rates})
	}
	return s, nil
}

func (f fault) label() string {
	kind := strings.ReplaceAll(f.Kind, "_", " ")
	switch n := len(f.Victims); n {
	case 0:
		return kind
	case 1:
		return fmt.Sprintf("%s: 1 %s", kind, strings.TrimSuffix(f.Who, "s"))
	default:
		return fmt.Sprintf("%s: %d %s", kind, n, f.Who)
	}
}

type cost struct {
	key, title string
	of         func(*report) float64
}

func cpu(role string) func(*report) float64 {
	return func(r *report) float64 { return float64(r.CPUUs[role]) }
}

var costs = []cost{
	{"dealers", "CPU for a trade, all dealers (µs)", cpu("dealers")},
	{"standbys", "CPU for a trade, all standbys (µs)", cpu("standbys")},
	{"gateways", "CPU for a trade, gateways (µs)", cpu("gateways")},
	{"clients", "CPU for a trade, clients (µs)", cpu("clients")},
	{"share", "Sent to one dealer for a trade (bytes)", func(r *report) float64 { return float64(r.WireBytes) }},
	{"kept", "Kept by one node for a trade (bytes)", func(r *report) float64 { return float64(r.KeptBytes) }},
}

// cost has a bar for the median of each series, and one for the floor.
func (f *figure) cost() (*sheet, error) {
	var charts []*chart
	floors := maps.Clone(f.Floors)
	for _, cost := range costs {
		c := newChart(cost.title, "")
		for i, one := range f.Series {
			c.bars = append(c.bars, bar{one.Name, median(one.reports, cost.of), colour(i)})
		}
		if floor, ok := floors[cost.key]; ok {
			c.bars = append(c.bars, bar{"floor", floor, grey})
		}
		if delete(floors, cost.key); slices.ContainsFunc(c.bars, func(b bar) bool { return b.value > 0 }) {
			charts = append(charts, c)
		}
	}
	if len(floors) > 0 {
		return nil, fmt.Errorf("floors: has %v; choose from dealers, standbys, gateways, clients, share and kept", slices.Sorted(maps.Keys(floors)))
	}
	return &sheet{rows: slices.Collect(slices.Chunk(charts, 2)), rowHeight: 24 + 18*float64(len(f.Series)+min(1, len(f.Floors)))}, nil
}

// committee has a point for the median of the reports at each size.
func (f *figure) committee() (*sheet, error) {
	s := &sheet{rowHeight: 160}
	var charts []*chart
	for _, cost := range []cost{costs[0], costs[2], costs[3],
		{title: "Sent to all dealers for a trade (bytes)", of: func(r *report) float64 { return float64(r.WireBytes) * float64(r.Dealers) }},
		costs[5],
		{title: "99th percentile of the wait, worst window (ms)", of: func(r *report) float64 { return float64(r.P99Ms) }},
	} {
		c := newChart(cost.title, "dealers")
		for i, one := range f.Series {
			bySize := make(map[int][]*report)
			for _, r := range one.reports {
				bySize[r.Dealers] = append(bySize[r.Dealers], r)
			}
			var points plotter.XYs
			for _, size := range slices.Sorted(maps.Keys(bySize)) {
				points = append(points, plotter.XY{X: float64(size), Y: median(bySize[size], cost.of)})
				c.marks = append(c.marks, float64(size))
			}
			c.curves = append(c.curves, curve{points, colour(i), true})
		}
		charts = append(charts, c)
	}
	for i, one := range f.Series {
		s.keys = append(s.keys, key{one.Name, colour(i)})
	}
	s.rows = slices.Collect(slices.Chunk(charts, 2))
	return s, nil
}

func point(x float64, y measure) plotter.XY { return plotter.XY{X: x, Y: float64(y)} }

func endless(v float64) bool { return math.IsInf(v, 1) }
