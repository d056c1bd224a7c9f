package check

import (
	"fmt"
	"maps"
	"slices"
	"sync"
)

// Findings collects violations from any goroutine. It keeps one example of each
// kind and a count, since one bug can spoil a million trades.
type Findings struct {
	mu      sync.Mutex
	found   []finding
	checked map[string]int
	skipped []string
}

type finding struct {
	kind, example string
	count         int
}

// Add notes one violation.
func (f *Findings) Add(kind, format string, args ...any) {
	f.mu.Lock()
	defer f.mu.Unlock()
	for i := range f.found {
		if f.found[i].kind == kind {
			f.found[i].count++
			return
		}
	}
	f.found = append(f.found, finding{kind, fmt.Sprintf(format, args...), 1})
}

// List returns a line for each kind of violation.
func (f *Findings) List() (lines []string) {
	f.mu.Lock()
	defer f.mu.Unlock()
	for _, v := range f.found {
		line := v.kind + ": " + v.example
		if v.count > 1 {
			line += fmt.Sprintf(" (and %d more)", v.count-1)
		}
		lines = append(lines, line)
	}
	return lines
}

// Checked counts the items that a check looked at, so that a pass over none shows.
func (f *Findings) Checked(what string, count int) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.checked == nil {
		f.checked = make(map[string]int)
	}
	f.checked[what] += count
}

// Counts returns what was checked.
func (f *Findings) Counts() map[string]int {
	f.mu.Lock()
	defer f.mu.Unlock()
	return maps.Clone(f.checked)
}

// Skip notes a check that was not made, and why.
func (f *Findings) Skip(format string, args ...any) {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.skipped = append(f.skipped, fmt.Sprintf(format, args...))
}

// Skipped returns what was not checked.
func (f *Findings) Skipped() []string {
	f.mu.Lock()
	defer f.mu.Unlock()
	return slices.Clone(f.skipped)
}
