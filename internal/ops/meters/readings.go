// Package meters turns meter readings into adjustments of the deals that were not delivered.
//
// [Parse] reads a table as spreadsheets save it, [Plan] shares each reading out among its seller's deals, and [Adjuster]
// saves the result on the ledger. A plan goes by the amounts that the parties signed, so the same readings always come
// to the same amounts, however often a run is repeated or cut short. See journal/meter-readings.md.
//
// Parse takes a file only if it has exactly one meaning. It works in steps, and each accounts for all that it is given:
//
//   - records.go cuts the text into records, so that no quote can hide a line.
//   - table.go shows each record to be the header, a reading, a total that adds up, or something that cannot be a reading.
//   - titles.go holds what stands around the readings against them.
//   - slips.go finds the rows that may have been cut short, or whose cells may be in other columns.
//   - amounts.go and dates.go read each column in the one way that fits all of its cells.
//   - times.go turns what the clocks showed into instants.
//   - others.go and meaning.go hold the remaining cells, and the totals, against that result.
//
// See journal/one-meaning.md.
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
	Line       int // of the file
	Cut        Cut
}

// A Cut is the cell within which a file ends with no line end, and which may so have lost its last characters.
// The file cannot tell, so the Adjuster refuses such a reading wherever more characters would change a bill.
type Cut int

// The cells that are still valid when they are cut short.
const (
	NotCut Cut = iota
	CutInEnergy
	CutInName
)

// Readings has each member's, in order of time. No two of one member overlap.
type Readings map[string][]Reading

// A Format says what a file cannot say of itself. Each field may be zero, and is asked for only if the file needs it.
type Format struct {
	Interval  time.Duration  // the length of each reading, if no column gives its end
	Zone      *time.Location // of the times that have no offset
	Decimal   DecimalMark
	Dates     DateOrder
	EndDay    EndDay
	Confirmed []Doubt
}

// A Doubt is something that looks like a slip, and may be meant. It is refused unless the caller confirms it.
type Doubt string

// The doubts.
const (
	Whole    Doubt = "whole"    // the file is whole, though its last line has no line end
	Columns  Doubt = "columns"  // every cell is in its column, and no other column bears on the readings
	Repeats  Doubt = "repeats"  // equal rows are one reading, and not two meters
	Gaps     Doubt = "gaps"     // the readings are as short as is said, though there are regular gaps between them
	NoDeals  Doubt = "no-deals" // the readings may meet no deal
	Oversold Doubt = "oversold" // a deal may be cut to almost nothing by its seller's far larger ones
)

func (f Format) confirms(d Doubt) bool { return slices.Contains(f.Confirmed, d) }

// Parse reads a file of readings whole, or refuses it by its line.
func Parse(file []byte, f Format) (Readings, error) {
	readings, err := parse(file, f)
	if err != nil {
		return nil, code.Malformed.Errorf("%v", err)
	}
	return readings, nil
}

func parse(file []byte, f Format) (Readings, error) {
	t, err := readTable(file, f)
	if err != nil {
		return nil, err
	}
	if !t.hasEnd() && t.Interval == 0 {
		return nil, errors.New("no column is named end, so say how long each reading lasts, as in --interval 15m")
	}
	for _, step := range []func() error{t.checkEnding, t.readNames, t.checkRemarks, t.checkAlignment, t.readAmounts, t.readStamps, t.readInstants, t.checkOthers, t.checkTotals} {
		if err := step(); err != nil {
			return nil, err
		}
	}
	return t.readings()
}

// readNames also groups the rows by member, in the file's order.
func (t *table) readNames() error {
	t.places = make(map[string]int)
	for i := range t.rows {
		r := &t.rows[i]
		r.name = memberName(r.cell(t.member))
		place, known := t.places[r.name]
		if !known {
			if err := committee.CheckName(r.name); err != nil {
				return r.errorf("the member's name %w", err)
			}
			place = len(t.byMember)
			t.places[r.name], t.byMember = place, append(t.byMember, nil)
		}
		t.byMember[place] = append(t.byMember[place], r)
	}
	return nil
}

// memberName undoes what spreadsheets and typists do to a name. Every name on a roster is in lower case.
func memberName(cell string) string {
	if inner, isFormula := strings.CutPrefix(cell, `="`); isFormula {
		cell = strings.TrimSuffix(inner, `"`)
	}
	return strings.ToLower(strings.TrimPrefix(cell, "'"))
}

// readings refuses rows that overlap. Each member's rows are in order of time by now.
func (t *table) readings() (Readings, error) {
	all := make(Readings, len(t.byMember))
	for _, own := range t.byMember {
		kept := append(make([]Reading, 0, len(own)), own[0].Reading)
		for i := 1; i < len(own); i++ {
			before, r := own[i-1], own[i]
			switch {
			case !r.Start.Before(before.End):
				kept = append(kept, r.Reading)
			case !t.isRepeat(before, r):
				return nil, fmt.Errorf("lines %d and %d both give %s a reading for %s; keep one, or give their sum if the member has two meters",
					before.line, r.line, r.name, r.Start.Format(time.RFC3339))
			case !t.confirms(Repeats):
				return nil, fmt.Errorf("lines %d and %d are equal; give their sum if %s has two meters, or give --confirm repeats if they are one reading", before.line, r.line, r.name)
			}
		}
		all[own[0].name] = kept
	}
	return all, nil
}

// isRepeat reports whether two rows give the same reading, however they spell it, and agree in every other column.
func (t *table) isRepeat(a, b *row) bool {
	for column := range max(len(a.cells), len(b.cells)) {
		if !t.isRead(column) && a.cell(column) != b.cell(column) {
			return false
		}
	}
	return a.Start.Equal(b.Start) && a.End.Equal(b.End) && a.Wh == b.Wh
}

// Members returns those that have readings, by the line of the earliest.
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
