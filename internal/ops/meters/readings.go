// Package meters turns meter readings into adjustments of the deals that were not delivered.
//
// [Parse] reads a table as spreadsheets save it, [Plan] shares each reading out among its seller's deals, and [Adjuster]
// saves the result on the ledger. A plan goes by the amounts that the parties signed, so the same readings always come
// to the same amounts, however often a run is repeated or cut short. See journal/meter-readings.md.
package meters

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"tidewater.example/sealed/internal/base/code"
	"tidewater.example/sealed/internal/protocol/committee"
)

// A Reading is the energy that a member delivered from one time until another.
type Reading struct {
	Start, End time.Time
	Wh         int64
	Line       int    // of the file
	rest       string // of its row, by which two meters that read the same differ from a line that is given twice
}

// Readings has each member's, in order of time. No two of one member overlap.
type Readings map[string][]Reading

// A Format says what a file cannot say of itself. Each field may be zero, and is asked for only if the file needs it.
type Format struct {
	Interval time.Duration  // the length of each reading, if no column gives its end
	Zone     *time.Location // of the times that have no offset
	Decimal  DecimalMark
	Dates    DateOrder
}

// Parse reads a file of readings whole, or refuses it by its line.
func Parse(file []byte, f Format) (Readings, error) {
	readings, err := parse(file, f)
	if err != nil {
		return nil, code.Malformed.Errorf("%v", err)
	}
	return readings, nil
}

func parse(file []byte, f Format) (Readings, error) {
	t, err := readTable(file)
	if err != nil {
		return nil, err
	}
	if !t.hasEnd && f.Interval == 0 {
		return nil, errors.New("no column is named end, so say how long each reading lasts, as in --interval 15m")
	}
	amounts, err := t.amounts(f.Decimal)
	if err != nil {
		return nil, err
	}
	spans, err := t.spans(f.Dates)
	if err != nil {
		return nil, err
	}
	readings := make(Readings)
	for i, r := range t.rows {
		name := memberName(r.member)
		if err := committee.CheckName(name); err != nil {
			return nil, fmt.Errorf("line %d: the member's name %w", r.line, err)
		}
		var previousEnd time.Time
		if earlier := readings[name]; len(earlier) > 0 {
			previousEnd = earlier[len(earlier)-1].End
		}
		start, end, err := spans[i].instants(f, previousEnd)
		if err != nil {
			return nil, fmt.Errorf("line %d: %w", r.line, err)
		}
		readings[name] = append(readings[name], Reading{start, end, amounts[i], r.line, r.rest})
	}
	return readings, readings.order()
}

// memberName undoes what spreadsheets and typists do to a name. Every name on a roster is in lower case.
func memberName(cell string) string {
	if inner, isFormula := strings.CutPrefix(cell, `="`); isFormula {
		cell = strings.TrimSuffix(inner, `"`)
	}
	return strings.ToLower(strings.TrimPrefix(cell, "'"))
}

// order sorts the readings, drops those that are given twice, and refuses those that overlap.
func (all Readings) order() error {
	for _, name := range all.Members() {
		own := all[name]
		slices.SortStableFunc(own, func(a, b Reading) int { return a.Start.Compare(b.Start) })
		own = slices.CompactFunc(own, func(a, b Reading) bool {
			return a.Start.Equal(b.Start) && a.End.Equal(b.End) && a.Wh == b.Wh && a.rest == b.rest
		})
		for i := 1; i < len(own); i++ {
			if own[i].Start.Before(own[i-1].End) {
				return fmt.Errorf("lines %d and %d both give %s a reading for %s; keep one, or give their sum if the member has two meters",
					own[i-1].Line, own[i].Line, name, own[i].Start.Format(time.RFC3339))
			}
		}
		all[name] = own
	}
	return nil
}

// Members returns those that have readings, in the order in which the file begins to list them.
func (all Readings) Members() (names []string) {
	for name := range all {
		names = append(names, name)
	}
	slices.SortFunc(names, func(a, b string) int { return cmp.Compare(all[a][0].Line, all[b][0].Line) })
	return names
}

// Span returns the start of the first reading, and the end of the last.
func (all Readings) Span() (from, to time.Time) {
	for _, own := range all {
		if first := own[0].Start; from.IsZero() || first.Before(from) {
			from = first
		}
		if last := own[len(own)-1].End; last.After(to) {
			to = last
		}
	}
	return from, to
}

// settle parses each row in the one way that suits the whole file, out of two. If both suit it and differ, it takes the way
// that choose gives for the first row that differs. So a file is never read partly in one way, and never by a silent guess.
func settle[Way, Value comparable](rows []row, ways []Way, parse func(row, Way) (Value, error), choose func(row) (Way, error)) ([]Value, error) {
	values, furthest := make(map[Way][]Value), -1
	var failure error // of the way that got furthest, which is likely to be the one that was meant
	for _, way := range ways {
		parsed, err := parseEach(rows, func(r row) (Value, error) { return parse(r, way) })
		if err == nil {
			values[way] = parsed
		} else if len(parsed) > furthest {
			furthest, failure = len(parsed), err
		}
	}
	first, second := values[ways[0]], values[ways[len(ways)-1]]
	switch {
	case first == nil && second == nil:
		return nil, failure
	case first == nil:
		return second, nil
	case second == nil:
		return first, nil
	}
	for i, r := range rows {
		if first[i] != second[i] {
			way, err := choose(r)
			return values[way], err
		}
	}
	return first, nil
}

// parseEach returns the values of the rows before the first that fails.
func parseEach[Value any](rows []row, parse func(row) (Value, error)) (values []Value, _ error) {
	for _, r := range rows {
		value, err := parse(r)
		if err != nil {
			return values, fmt.Errorf("line %d: %w", r.line, err)
		}
		values = append(values, value)
	}
	return values, nil
}
