package meters

// These checks find the rows that still parse after a slip, but to another value.

import (
	"slices"
	"strings"
	"unicode"

	"tidewater.example/sealed/internal/protocol/committee"
)

// checkEnding looks at a last line that has no line end. Some programs save files so, and a copy that broke off ends so too.
func (t *table) checkEnding() error {
	if strings.HasSuffix(t.last.text, "\n") || strings.HasSuffix(t.last.text, `"`) || t.confirms(Whole) {
		return nil
	}
	cut := t.last.errorf("has no line end, and may have been cut short; copy the file again, or give --confirm whole")
	r, column := &t.rows[len(t.rows)-1], len(t.last.cells)-1
	if r.line != t.last.line {
		beginsRow := committee.CheckName(memberName(t.last.cell(t.member))) == nil || t.member != 0 && hasDigit(t.last.cells[0][:min(len(t.last.cells[0]), 1)]) || timeShape.MatchString(t.last.cell(t.start))
		if column < max(t.member, t.start, t.energy) && beginsRow {
			return cut
		}
		return nil
	}
	before := &t.rows[max(len(t.rows)-2, 0)]
	switch cell := r.cells[column]; {
	case len(r.cells) < len(before.cells) || r == before && len(r.cells) < len(t.names):
		return cut
	case column == t.energy && hasDigit(cell[max(len(cell)-1, 0):]):
		r.Cut = CutInEnergy
	case column == t.member:
		r.Cut = CutInName
	case column == t.start || column == t.end:
		isComplete := strings.ContainsAny(cell[max(len(cell)-1, 0):], "zZmM") || r != before && timeSkeleton(cell) == timeSkeleton(before.cell(column)) && len(cell) >= len(before.cell(column))
		if !isComplete {
			return cut
		}
	}
	return nil
}

// timeSkeleton returns the marks between the numbers of a time.
func timeSkeleton(cell string) string {
	return strings.Map(func(r rune) rune {
		if unicode.IsDigit(r) {
			return -1
		}
		return r
	}, cell)
}

// checkRemarks refuses a record that has a member's name and a number or a time, since it may be what is left of a reading.
func (t *table) checkRemarks() error {
	for _, r := range t.remarks {
		pieces := piecesOf(r.text)
		name := slices.IndexFunc(pieces, func(piece string) bool { return hasKey(t.places, memberName(piece)) })
		if name < 0 || !t.hasNoTotalLabel(r) {
			continue
		}
		if slices.ContainsFunc(slices.Delete(pieces, name, name+1), func(piece string) bool { return isNumber(piece) || timeShape.MatchString(piece) }) {
			return r.errorf("looks like a part of a reading; give its member, start and energy in the header's columns, or remove the line")
		}
	}
	return nil
}

// checkAlignment refuses a row whose cells may have slipped into other columns, by a comma in a number or by a cell that was left out.
func (t *table) checkAlignment() error {
	width, isEven, hasNumbers := len(t.rows[0].cells), true, false
	for i := range t.rows {
		r := &t.rows[i]
		if slices.ContainsFunc(r.cells[min(len(t.names), len(r.cells)):], func(cell string) bool { return cell != "" }) && t.isTooWide(r) {
			return r.errorf("has more cells than the header has names, as when a number has a comma in it; put such a number in quotes, or name every column")
		}
		isEven = isEven && len(r.cells) == width && width >= len(t.names)
		hasNumbers = hasNumbers || !t.isRead(t.energy+1) && isNumber(r.cell(t.energy+1)) && t.splitNumber(r) == ""
	}
	// The column after the energy has numbers of its own if its name or another row shows that, and no row leaves it out.
	isOwn := isEven && (hasNumbers || t.energy+1 < len(t.names) && strings.HasSuffix(t.names[t.energy+1], "wh"))
	if isOwn || t.confirms(Columns) {
		return nil
	}
	for i := range t.rows {
		r := &t.rows[i]
		if joined := t.splitNumber(r); joined != "" {
			return r.errorf("%q may be one number; put it in quotes, or give --confirm columns if it is two cells", joined)
		}
		if hasNumbers && len(r.cells) == t.energy+1 && len(r.cells) < len(t.names) {
			return r.errorf("has fewer cells than other lines, so %q may belong to the column after the energy; give every line as many cells, or give --confirm columns", r.cell(t.energy))
		}
	}
	return nil
}

// isTooWide is for a row that has text in a column with no name. That is harmless only if it cannot have been pushed there.
func (t *table) isTooWide(r *row) bool {
	return len(r.cells) > len(t.heading.cells) || t.splitNumber(r) != ""
}

func isNumber(cell string) bool {
	return cell != "" && energyShape.MatchString(strings.Replace(cell, ",", "", 1))
}

// splitNumber returns two cells that would be one number under which the row's energy is another, if there are any.
func (t *table) splitNumber(r *row) string {
	next := t.energy + 1
	if t.separator != ',' || next == t.start || next == t.end || !isNumber(strings.Trim(r.cell(next), `"`)) {
		return ""
	}
	if next == t.member && !hasKey(t.places, memberName(r.cell(next+1))) { // the name has not been pushed on
		return ""
	}
	for i := t.energy; i >= 0; i-- {
		if i != t.energy && t.isRead(i) {
			break // a slip before this column would have spoilt it
		}
		joined := r.cells[i] + "," + strings.Trim(r.cells[i+1], `"`)
		_, groups := parseNumber(joined, Point)
		_, isFraction := parseNumber(joined, Comma)
		fractionMatters := i != t.energy || t.unit == kilowattHours || strings.ContainsAny(joined, ".eE")
		if r.cells[i] != "" && !strings.Contains(r.cells[i], ",") && (groups || isFraction && fractionMatters) {
			return joined
		}
	}
	return ""
}
