package meters

import (
	"cmp"
	"math"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"
	"unicode"

	"tidewater.example/sealed/internal/protocol/committee"
)

// These are the names, as letters gives them, of the columns that say something of a reading, and the cells that do so in any column.
var (
	unitColumns   = []string{"unit", "units", "uom", "unitofmeasure", "einheit"}
	zoneColumns   = []string{"timezone", "tz", "utcoffset", "zeitzone"}
	lengthColumns = []string{"interval", "duration", "minutes", "intervalminutes", "durationminutes", "intervallength", "resolution"}

	units = []string{"wh", "kwh", "mwh", "gwh", "kw", "mw", "varh", "kvarh", "kvah"}
)

// checkOthers refuses a row in which a column that is not read contradicts those that are.
func (t *table) checkOthers() error {
	if t.confirms(Columns) {
		return nil
	}
	for column, name := range t.names {
		if t.isRead(column) {
			continue
		}
		rule := t.ruleFor(name)
		for i := range t.rows {
			if r := &t.rows[i]; r.cell(column) != "" && !rule.agrees(r, r.cell(column)) {
				return r.errorf("its %s is %q, but it reads as %d Wh fed in from %s to %s; %s, or give --confirm columns",
					name, r.cell(column), r.Wh, r.Start.Format(time.RFC3339), r.End.Format(time.RFC3339), rule.cure)
			}
		}
	}
	for i := range t.rows {
		if err := t.checkUnits(&t.rows[i].record, true); err != nil {
			return err
		}
	}
	return t.checkStatements()
}

func (t *table) ruleFor(name string) rule {
	if rule, applies := t.ruleOfMeaning(name); applies {
		return rule
	}
	if isEnd := endName.MatchString(name); isEnd || startName.MatchString(name) {
		return t.ruleOfTime(name, isEnd)
	}
	return rule{t.checkFor(name), cureFormat}
}

// checkFor returns the test of a column that may give a unit, a zone or a length, and that of any other.
func (t *table) checkFor(name string) func(r *row, cell string) bool {
	switch {
	case slices.Contains(unitColumns, name):
		return func(_ *row, cell string) bool {
			if first, _, _ := strings.Cut(cell, " "); slices.Contains(units, letters(first)) && len(first) < len(cell) { // as in "kWh (net)"
				return unit(letters(first)) == t.unit
			}
			return !spelledUnits.MatchString(letters(cell)) || strings.HasPrefix(letters(cell), map[unit]string{wattHours: "watth", kilowattHours: "kilowatth"}[t.unit])
		}
	case slices.Contains(zoneColumns, name):
		return func(r *row, cell string) bool {
			return t.isZoneOf(r, cell) || strings.EqualFold(cell, "local") || t.isSeasonOfZone(r, cell)
		}
	case name == "zone" || name == "offset": // or else it is one of the grid, of a tariff or of a meter
		return func(r *row, cell string) bool { return !zoneShape.MatchString(cell) || t.isZoneOf(r, cell) }
	case slices.Contains(lengthColumns, name):
		return func(r *row, cell string) bool { return isLengthOf(r, name, cell) }
	}
	return func(r *row, cell string) bool {
		return !hasOtherFullCode(cell) && (cell != "UTC" && cell != "GMT" || t.isZoneOf(r, cell))
	}
}

var (
	// spelledUnits are those that checkUnits does not look for in every column.
	spelledUnits = regexp.MustCompile(`^w$|watt`)
	// statedUnit finds a unit in a title or a remark.
	statedUnit = regexp.MustCompile(`(?i)\b(?:units?|einheit|in|are)\W+([kmg]?wh|[km]w)\b|(?:^|[(\[]|/ ?|[a-z:] )([kmg]?wh)\b`)
)

var zoneShape = regexp.MustCompile(`^(UTC|GMT|[A-Z]{1,3}T$|[A-Z][a-z]+/[A-Z]|[-+]\d\d:)`)

func (t *table) isZoneOf(r *row, cell string) bool {
	if !r.from.local || strings.EqualFold(cell, t.Zone.String()) {
		return true
	}
	abbreviation, offset := r.Start.In(t.Zone).Zone()
	east := r.Start.In(t.Zone).Format("-07:00")
	stated := strings.TrimPrefix(strings.TrimPrefix(strings.ToUpper(cell), "UTC"), "GMT")
	return strings.EqualFold(cell, abbreviation) || stated == east || stated == strings.Replace(east, ":", "", 1) ||
		offset%secondsInHour == 0 && !strings.ContainsFunc(stated, unicode.IsLetter) && integer(stated) == int64(offset/secondsInHour) && len(stated) <= len("+02")
}

var (
	lengthForm  = regexp.MustCompile(`^(?:pt?)?(\d+(?:\.\d+)?)(s|secs?|seconds?|m|mins?|minute[sn]?|h|hrs?|hours?|d|days?)?$`)
	elapsedForm = regexp.MustCompile(`^(\d{1,3}):(\d\d)(?::(\d\d))?$`)
	lengthMarks = strings.NewReplacer(" ", "", "-", "", ",", ".")
	lengthWords = strings.NewReplacer("quarterhourly", "15m", "halfhourly", "30m", "hourly", "1h", "daily", "1d")
)

// compact brings a length into lengthForm.
func compact(cell string) string {
	return lengthWords.Replace(lengthMarks.Replace(strings.ToLower(cell)))
}

// isLengthOf fails a figure that it cannot read. But a column named interval may also count the day's intervals, or give their times.
func isLengthOf(r *row, column, cell string) bool {
	length := r.End.Sub(r.Start)
	fits := func(stated time.Duration) bool {
		return stated == length || stated >= 24*time.Hour && (stated-length).Abs() <= time.Hour
	}
	if parts := elapsedForm.FindStringSubmatch(cell); parts != nil {
		seconds := integer(parts[1])*secondsInHour + integer(parts[2])*60 + integer(parts[3])
		return fits(time.Duration(seconds)*time.Second) || column == "interval" && (seconds == r.from.sinceMidnight() || isEndOf(r, cell))
	}
	parts := lengthForm.FindStringSubmatch(compact(cell))
	if parts == nil || parts[2] == "" && column == "interval" {
		return column == "interval" || !hasDigit(cell) || length >= 28*24*time.Hour // months have no one length
	}
	count, _ := strconv.ParseFloat(parts[1], 64)
	for name, each := range map[string]time.Duration{"s": time.Second, "m": time.Minute, "h": time.Hour, "d": 24 * time.Hour} {
		if (parts[2] == "" || parts[2][:1] == name) && fits(time.Duration(count*float64(each))) {
			return true
		}
	}
	return strings.EqualFold(cell, "P1M") && length >= 28*24*time.Hour
}

var clockForm = regexp.MustCompile(`(?i)(?:^|[T ])(\d{1,2}):(\d\d)(?::(\d\d))? ?(?:([ap])m)?`)

// isEndOf compares only the times of day, and allows for an end that names its last minute, or that a change of the clocks has moved.
func isEndOf(r *row, cell string) bool {
	end := r.from.wall + int64(r.End.Sub(r.Start)/time.Second)
	isWeekend := r.Start.Weekday()%time.Saturday == 0
	return isClockOf(cell, end) || isWeekend && (isClockOf(cell, end-secondsInHour) || isClockOf(cell, end+secondsInHour))
}

// checkUnits refuses a record in which a cell is another unit than the energy's, unless that cell is plainly about another column.
func (t *table) checkUnits(r *record, isReading bool) error {
	for column, cell := range r.cells {
		if !isReading {
			cell = unitIn(cell)
		}
		if len(cell) > len("[kvarh]") || isReading && t.isRead(column) || t.confirms(Columns) {
			continue
		}
		if u := letters(cell); slices.Contains(units, u) && unit(u) != t.unit && !t.statesOwnUnit(r) {
			return r.errorf("has the unit %q, but the header gives the energy in %s; correct the header, or give --confirm columns if that is the unit of something else", cell, t.unit)
		}
	}
	return nil
}

// unitIn returns the unit that a cell of a title or a remark states of something other than a price, or else the rest of the cell.
func unitIn(cell string) string {
	cell = priceUnit.ReplaceAllString(cell, "")
	if found := statedUnit.FindStringSubmatch(cell); found != nil {
		return found[1] + found[2]
	}
	return cell
}

// statesOwnUnit reports whether a record has the energy's unit in the energy's column, or just after it.
func (t *table) statesOwnUnit(r *record) bool {
	return unit(letters(r.cell(t.energy))) == t.unit || unit(letters(r.cell(t.energy+1))) == t.unit
}

// A total is a record that has an energy and no time.
type total struct {
	record
	after int // so many rows
}

// A label is what the words of a cell say of its row.
type label int

const (
	noLabel    label = iota
	sumLabel         // the row adds others up
	otherLabel       // it has some other figure of them, such as their mean
)

var (
	sumWords   = regexp.MustCompile(`^((sub|grand)?tota+l(s|e|t|es)?|gesamt.*|(zwischen)?summe|sum|summa|suma|somme|som|soma|(teil)?ergebnis|result|razem|celkem|yhteensä|итого|合計|合计)$`)
	otherWords = regexp.MustCompile(`^(average|avg|mean|median|min|minimum|max|maximum|count|rows|mittelwert|durchschnitt|anzahl|moyenne)$`)
)

func labelOf(cell string) label {
	for _, word := range strings.FieldsFunc(strings.ToLower(cell), func(r rune) bool { return !unicode.IsLetter(r) }) {
		switch {
		case sumWords.MatchString(word):
			return sumLabel
		case otherWords.MatchString(word):
			return otherLabel
		}
	}
	return noLabel
}

// labelIn looks at the cells where a spreadsheet puts a label, which a note is not among.
func (t *table) labelIn(r record) label {
	for _, column := range []int{t.member, t.start, t.end, 0, t.energy - 1} {
		if l := labelOf(r.cell(column)); l != noLabel {
			return l
		}
	}
	return noLabel
}

func (t *table) hasNoTotalLabel(r record) bool { return t.labelIn(r) == noLabel }

// checkTotals refuses a total that may be a reading which has lost its time, and one that shows rows to be lost or changed.
func (t *table) checkTotals() error {
	if t.totals == nil {
		return nil
	}
	upTo, ofMember := make([]tally, len(t.rows)+1), make(map[string]tally)
	for i := range t.rows {
		r := &t.rows[i]
		upTo[i+1] = tally{upTo[i].wh + r.Wh, i + 1}
		ofMember[r.name] = tally{ofMember[r.name].wh + r.Wh, ofMember[r.name].rows + 1}
	}
	// A word with a capital is a label in some language if the file writes all its members' names in lower case.
	hasStyledNames := slices.ContainsFunc(t.rows, func(r row) bool { return strings.ContainsFunc(r.cell(t.member), unicode.IsUpper) })
	for i, s := range t.totals {
		name, label := memberName(s.cell(t.member)), t.labelIn(s.record)
		mayBeName := hasKey(ofMember, name) || label == noLabel && committee.CheckName(name) == nil && (hasStyledNames || name == strings.Trim(s.cell(t.member), `="'`))
		if mayBeName && labelOf(s.cell(t.start)) == noLabel {
			return t.errNoStart(s.record)
		}
		if label == otherLabel {
			continue
		}
		// It may add up all rows, those above it, those since any earlier total, those until the next, or one member's.
		next := len(t.rows)
		if i+1 < len(t.totals) {
			next = t.totals[i+1].after
		}
		sums := []tally{upTo[len(t.rows)], upTo[s.after], upTo[next].minus(upTo[s.after])}
		for _, earlier := range t.totals[max(i-maxSubtotals, 0):i] {
			sums = append(sums, upTo[s.after].minus(upTo[earlier.after]))
		}
		for _, word := range strings.Fields(name) {
			sums = append(sums, ofMember[strings.Trim(word, ":()")])
		}
		if !t.isAnyOf(s.cell(t.energy), sums) {
			return s.errorf("has no time, and %q is not the sum of the readings, so some may be lost or changed; check them, and correct or remove this line", s.cell(t.energy))
		}
	}
	return nil
}

// maxSubtotals bounds the totals that a higher one is looked for among, at a month of days with some to spare.
const maxSubtotals = 100

// A tally is the sum of some rows.
type tally struct {
	wh   int64
	rows int
}

func (a tally) minus(b tally) tally { return tally{a.wh - b.wh, a.rows - b.rows} }

// isAnyOf allows for the rounding of each row and of the total, and for either mark, since a total may have thousands where no row has.
func (t *table) isAnyOf(cell string, sums []tally) bool {
	for _, mark := range []DecimalMark{Point, Comma} {
		n, ok := parseNumber(cell, mark)
		u := cmp.Or(unit(n.unit), t.unit)
		lastDigit := math.Pow10(n.scale(u) - len(n.fraction))
		matches := func(s tally) bool {
			return s.rows > 0 && math.Abs(n.wh(u)-float64(s.wh)) <= lastDigit/2+float64(s.rows)*t.rounding
		}
		if ok && slices.ContainsFunc(sums, matches) {
			return true
		}
	}
	return false
}
