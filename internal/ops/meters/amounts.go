package meters

import (
	"fmt"
	"math"
	"regexp"
	"strconv"
	"strings"
)

// A DecimalMark separates a number's fraction. The other mark may group its thousands.
type DecimalMark string

// The marks.
const (
	Point DecimalMark = "point"
	Comma DecimalMark = "comma"
)

// maxWh is far over what any meter counts, and keeps every reading exact in a float64.
const maxWh = 1e12

// numbers has the form of a number under each mark: its whole part, its fraction, its exponent and its unit.
var numbers = map[DecimalMark]*regexp.Regexp{Point: numberForm(`,`, `\.`), Comma: numberForm(`\.`, `,`)}

// numberForm lets any byte that is not UTF-8 group thousands, since each 8-bit encoding has its own no-break space.
func numberForm(grouping, decimal string) *regexp.Regexp {
	return regexp.MustCompile(`(?i)^\+?(\d*|[1-9]\d{0,2}(?:[` + grouping + ` '’\x{fffd}]\d{3})+)(?:` + decimal + `(\d+))?(?:e([-+]?\d{1,2}))?[ \x{fffd}]?(k?wh)?$`)
}

// A number is a cell as it reads under one mark.
type number struct{ whole, fraction, exponent, unit string }

func parseNumber(cell string, mark DecimalMark) (_ number, ok bool) {
	if cell != "" && strings.Trim(cell, "0123456789") == "" {
		return number{whole: cell}, true
	}
	parts := numbers[mark].FindStringSubmatch(cell)
	if parts == nil || parts[1]+parts[2] == "" {
		return number{}, false
	}
	return number{parts[1], parts[2], parts[3], strings.ToLower(parts[4])}, true
}

// mayBeFraction reports whether the number has one mark, which groups its thousands, and so would read otherwise under the other.
func (n number) mayBeFraction() bool {
	return n.fraction == "" && strings.Count(n.whole, ".")+strings.Count(n.whole, ",") == 1 && len(n.whole) <= len("123,456")
}

// scale returns the power of ten that turns the number into Wh.
func (n number) scale(u unit) int {
	exponent, _ := strconv.Atoi(n.exponent) // it may be empty
	if u == kilowattHours {
		exponent += 3
	}
	return exponent
}

// wh is infinite for too large a number.
func (n number) wh(u unit) float64 {
	wh, _ := strconv.ParseFloat("0"+letters(n.whole)+"."+n.fraction+"e"+strconv.Itoa(n.scale(u)), 64)
	return wh
}

// readAmounts rounds each row's energy to the nearest Wh.
func (t *table) readAmounts() error {
	var distinct []*row // the first with each text, since a large file repeats few
	values := make(map[string]int64)
	for i := range t.rows {
		if cell := t.rows[i].cell(t.energy); !hasKey(values, cell) {
			values[cell], distinct = 0, append(distinct, &t.rows[i])
		}
	}
	mark, err := t.findMark(distinct)
	if err != nil {
		return err
	}
	t.rounding = maxWh
	for _, r := range distinct {
		cell := r.cell(t.energy)
		n, _ := parseNumber(cell, mark)
		t.rounding = min(t.rounding, max(math.Pow10(n.scale(t.unit)-len(n.fraction)), 1)/2)
		switch wh := n.wh(t.unit); {
		case n.unit != "" && unit(n.unit) != t.unit:
			return r.errorf("the energy %q is not in the unit of its column, which is %s", cell, t.unit)
		case wh > maxWh:
			return r.errorf("the energy %q is over a million MWh", cell)
		default:
			values[cell] = int64(math.Round(wh))
		}
	}
	for i := range t.rows {
		t.rows[i].Wh = values[t.rows[i].cell(t.energy)]
	}
	last := &t.rows[len(t.rows)-1]
	if n, _ := parseNumber(last.cell(t.energy), mark); last.Cut == CutInEnergy && n.exponent == "" && len(n.fraction) >= max(n.scale(t.unit), 1) {
		last.Cut = NotCut // more digits would be less than a Wh
	}
	return nil
}

func hasKey[V any](m map[string]V, key string) bool {
	_, has := m[key]
	return has
}

// A markTrial is what a column of energy looks like under one mark.
type markTrial struct {
	misfit     *row // the first that is no number
	asGrouped  *row // the first that reads a thousand times higher than under the other mark
	asFraction *row // the first that has a fraction
	groups     bool // some cell can only be read with the other mark between its thousands, as 1,250.5 can
	isPrecise  bool // some cell can only be read with three decimals or more, as 0.600 can
}

func (t *table) tryMark(rows []*row, mark, other DecimalMark) (trial markTrial) {
	for _, r := range rows {
		n, ok := parseNumber(r.cell(t.energy), mark)
		switch {
		case !ok:
			trial.misfit = r
			return trial
		case n.mayBeFraction() && trial.asGrouped == nil:
			trial.asGrouped = r
		case n.fraction != "" && trial.asFraction == nil:
			trial.asFraction = r
		}
		trial.groups = trial.groups || !n.mayBeFraction() && strings.ContainsAny(n.whole, ".,")
		if len(n.fraction) >= 3 && !trial.isPrecise {
			_, fitsOther := parseNumber(r.cell(t.energy), other)
			trial.isPrecise = !fitsOther
		}
	}
	return trial
}

// findMark returns the one mark under which the column can be read. That every cell parses is not enough,
// since a cell that was typed with the other mark parses too, as thousands.
func (t *table) findMark(rows []*row) (DecimalMark, error) {
	trials := map[DecimalMark]markTrial{Point: t.tryMark(rows, Point, Comma), Comma: t.tryMark(rows, Comma, Point)}
	mark, other := Point, Comma
	if t.Decimal == Comma || t.Decimal == "" && trials[Comma].isLikelierThan(trials[Point]) {
		mark, other = Comma, Point
	}
	own, rival := trials[mark], trials[other]
	isGiven := t.Decimal != ""
	ask := func(r *row) error {
		return r.errorf("in %q the mark may begin a fraction or group thousands; say which with --decimal point or --decimal comma", r.cell(t.energy))
	}
	switch {
	case own.misfit != nil:
		return "", own.misfit.errorf("%s", whyNoNumber(own.misfit.cell(t.energy), mark))
	case own.asGrouped != nil && own.asFraction != nil && t.unit == kilowattHours && !(isGiven && (own.groups || t.confirms(Columns))):
		return "", own.asGrouped.errorf("%q has another mark than %q on line %d, and would be read as thousands; write it with a decimal %s, or with no mark, or give --decimal %[4]s and --confirm columns",
			own.asGrouped.cell(t.energy), own.asFraction.cell(t.energy), own.asFraction.line, mark)
	case isGiven || own.groups:
	case own.asGrouped != nil:
		return "", ask(own.asGrouped)
	case rival.misfit == nil && rival.asGrouped != nil:
		// Every mark has three digits after it. That is usual for kWh, if the separator agrees: spreadsheets that separate by semicolons have a decimal comma.
		if t.unit != kilowattHours || mark != map[rune]DecimalMark{',': Point, ';': Comma}[t.separator] {
			return "", ask(rival.asGrouped)
		}
	case t.unit == wattHours && !own.isPrecise:
		for _, r := range rows {
			if n, ok := parseNumber(r.cell(t.energy), other); ok && n.mayBeFraction() {
				return "", ask(r)
			}
		}
	}
	return mark, nil
}

// isLikelierThan prefers the mark that fits more of the column, and then the one that reads no cell as thousands.
func (m markTrial) isLikelierThan(other markTrial) bool {
	if other.misfit != nil {
		return m.misfit == nil || m.misfit.line > other.misfit.line
	}
	return m.misfit == nil && m.asGrouped == nil && other.asGrouped != nil
}

func whyNoNumber(cell string, mark DecimalMark) string {
	if strings.HasPrefix(cell, "-") && hasDigit(cell) {
		return fmt.Sprintf("the energy %q is negative; give what the member fed in, which is 0 if it only consumed", cell)
	}
	return fmt.Sprintf("the energy %q is no number with a decimal %s; correct it, or remove the line if the meter gave no reading", cell, mark)
}
