package main

import (
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"math"
	"os"
	"path/filepath"
	"slices"
	"strings"
)

// A report is what the figures need of the lab's.
type report struct {
	BestWindow float64 `json:"best_window_saved_per_s"`

	Dealers    int
	Machines   []machine
	Due, Saved int
	Violations []string

	P50Ms     measure            `json:"p50_ms"`
	P99Ms     measure            `json:"worst_window_p99_ms"`
	CPUUs     map[string]measure `json:"cpu_us_per_trade"`
	WireBytes measure            `json:"wire_bytes_per_share"`
	KeptBytes measure            `json:"kept_bytes_per_trade"`

	Faults    []fault
	Handovers []struct {
		AtMs measure `json:"at_ms"`
	}
	Seconds []second
}

type machine struct {
	CPU   string
	Cores int
}

type fault struct {
	Kind, Who string
	Victims   []struct{}
	BeganMs   measure `json:"began_ms"`
	EndedMs   measure `json:"ended_ms"`
}

type second struct {
	Due, Saved float64
	P50Ms      measure `json:"p50_ms"`
	P99Ms      measure `json:"p99_ms"`
}

// A measure is infinite where the report has null: a wait or a fault without end.
type measure float64

func (m *measure) UnmarshalJSON(text []byte) error {
	*m = measure(math.Inf(1))
	return json.Unmarshal(text, (*float64)(m))
}

func load(dir string, patterns []string) (reports []*report, err error) {
	for _, pattern := range patterns {
		paths, _ := filepath.Glob(filepath.Join(dir, pattern))
		if len(paths) == 0 {
			return nil, fmt.Errorf("nothing in %s matches %q", dir, pattern)
		}
		for _, path := range paths {
			text, err := os.ReadFile(path)
			if err != nil {
				return nil, err
			}
			r := new(report)
			if err := json.Unmarshal(text, r); err != nil || r.Due == 0 {
				return nil, errors.Join(fmt.Errorf("%s is not a report of `sealed-lab run --json`", path), err)
			}
			reports = append(reports, r)
		}
	}
	if len(reports) == 0 {
		return nil, errors.New("it names no reports")
	}
	return reports, nil
}

// rates are those of the load's median second, which leaves out a ramp before
// it and any catching up. A report trimmed of its seconds gives its best window.
func (r *report) rates() (due, saved float64) {
	if len(r.Seconds) == 0 {
		return r.BestWindow, r.BestWindow
	}
	loaded := slices.DeleteFunc(slices.Clone(r.Seconds), func(s second) bool { return s.Due == 0 })
	return median(loaded, func(s second) float64 { return s.Due }), median(loaded, func(s second) float64 { return s.Saved })
}

func median[T any](items []T, of func(T) float64) float64 {
	var values []float64
	for _, item := range items {
		values = append(values, of(item))
	}
	if slices.Sort(values); len(values) == 0 {
		return 0
	}
	return (values[(len(values)-1)/2] + values[len(values)/2]) / 2
}

// hardware gives a line for each set of machines.
func hardware(reports []*report) (lines []string) {
	for _, r := range reports {
		count := make(map[string]int)
		for _, m := range r.Machines {
			count[fmt.Sprintf("%s, %d cores", m.CPU, m.Cores)]++
		}
		var kinds []string
		for _, kind := range slices.Sorted(maps.Keys(count)) {
			kinds = append(kinds, fmt.Sprintf("%d × %s", count[kind], kind))
		}
		if line := "Machines, those of the load included: " + strings.Join(kinds, "; ") + "."; !slices.Contains(lines, line) {
			lines = append(lines, line)
		}
	}
	return lines
}

// failures says what the charts alone might hide.
func failures(reports []*report) (lines []string) {
	var short, wrong int
	for _, r := range reports {
		short += min(1, r.Due-r.Saved)
		wrong += min(1, len(r.Violations))
	}
	if short > 0 {
		lines = append(lines, fmt.Sprintf("%d of the %d runs left trades unsaved. A cross at the top is a wait without end.", short, len(reports)))
	}
	if wrong > 0 {
		lines = append(lines, fmt.Sprintf("%d of the %d runs broke a promise.", wrong, len(reports)))
	}
	return lines
}
