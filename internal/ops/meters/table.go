package meters

import (
	"errors"
	"regexp"
	"slices"
	"strings"
	"unicode"

	"tidewater.example/sealed/internal/base/text"
	"tidewater.example/sealed/internal/protocol/committee"
)

// maxPreamble is how many records may stand above the header, such as a title or the details of an export.
const maxPreamble = 50

// A table is a file whose records have been told apart.
type table struct {
	Format
	header
	separator rune
	rows      []row          // the readings, in the file's order
	byMember  [][]*row       // the same, for each member
	places    map[string]int // of each member in byMember
	totals    []total
	titles    []record // the records above the header
	remarks   []record // the other records below the header that have any digit or letter
	last      record   // of the file, whatever it is
	rounding  float64  // the most Wh by which a reading may differ from what its meter counted
}

// A row is a record that is a reading. Each step of parse fills in a part.
type row struct {
	record
	Reading
	name     string
	from, to stamp // the second is zero if the file has no column end
}

// A header is the record that names the columns.
type header struct {
	names                      []string // as letters gives them, without any empty ones at the end
	member, start, end, energy int      // the places of those columns, or -1
	unit                       unit
	heading                    record
}

func (h *header) hasEnd() bool { return h.end >= 0 }

func (h *header) isRead(column int) bool {
	return column == h.member || column == h.start || column == h.end || column == h.energy
}

// A unit is the name of one of energy, in lower case.
type unit string

const (
	wattHours     unit = "wh"
	kilowattHours unit = "kwh"
)

var errNoHeader = errors.New("no line names the columns member, start, and delivered_wh or delivered_kwh; save the readings as CSV under such a header")

// readTable finds the header, which also shows the separator, and accounts for every other record.
func readTable(file []byte, f Format) (*table, error) {
	content := strings.ReplaceAll(strings.ReplaceAll(string(text.Decode(file)), "\r\n", "\n"), "\r", "\n")
	t := &table{Format: f}
	headerLine, err := t.findHeader(content)
	if err != nil {
		return nil, err
	}
	t.rows = make([]row, 0, min(strings.Count(content, "\n"), len(content)/16))
	for r, err := range records(content, t.separator) {
		switch {
		case r.line < headerLine:
			t.titles, err = append(t.titles, r), nil // it is judged by its whole text, so its quotes do not matter
		case err == nil:
			err = t.take(r)
		}
		if err != nil {
			return nil, err
		}
		t.last = r
	}
	for _, r := range t.titles {
		if err := t.checkTitle(r); err != nil {
			return nil, err
		}
	}
	if len(t.rows) == 0 {
		return nil, errors.New("the file has a header, and no readings below it")
	}
	return t, t.checkFlow()
}

func (t *table) findHeader(content string) (line int, _ error) {
	for _, t.separator = range ",;\t" {
		seen := 0
		for r := range records(content, t.separator) {
			h, err := headerOf(r)
			if !errors.Is(err, errNoHeader) {
				t.header = h
				return r.line, err
			}
			if seen++; seen == maxPreamble {
				break
			}
		}
	}
	return 0, errNoHeader
}

// letters returns a column's name without its case, spaces and marks, so that "Delivered (kWh)" is delivered_kwh.
func letters(cell string) string {
	return strings.Map(func(r rune) rune {
		if unicode.IsLetter(r) || unicode.IsDigit(r) {
			return unicode.ToLower(r)
		}
		return -1
	}, cell)
}

// oppositeFlow matches a column beside which "delivered" may be what the grid delivered, as North American and Dutch meters have it.
var oppositeFlow = regexp.MustCompile(`^(energy|kwh|wh)?(received|returned|export(ed)?|fedin|feedin|inject(ed|ion)|einspeisung)(energy|(to|by)(the)?grid)?$|(received|returned|export|feedin|inject|einspeisung).*wh|wh.*(received|returned)`)

// perUnit is the unit of a price. A slash alone does not make one, since Received/kWh is how physics heads a column of energy.
const perUnit = `(?:(?:\d[.,]\d+|\p{Sc} ?\d*|(?:\b|_)(?:euros?|eur|usd|gbp|chf|[acn][auz]d|[dns][eko]k|pln|czk|ct|cents?|pence|c|p|rp|kr|prices?|costs?|tariff?|rate)|preis) ?/|(?:\b|_)p(?:er|ro))[ _-]?[km]?wh`

var (
	// priceName matches a column of money, which may well name a flow and a unit.
	priceName = regexp.MustCompile(`(?i)price|preis|cost|(?:\b|_)(?:eur|usd|gbp|chf)[ _-][km]?wh|` + perUnit)
	// priceUnit matches the part of a title in which a unit is that of a price.
	priceUnit = regexp.MustCompile(`(?i)` + perUnit + `|^[km]?wh[ -](?:price|preis)|(?:price|preis)s? ?\([km]?wh\)`)
)

// checkFlow refuses "delivered" beside the energy of the opposite flow. A name with no unit, such as "received", is that only if it heads numbers.
func (t *table) checkFlow() error {
	if !strings.HasPrefix(t.names[t.energy], "delivered") {
		return nil
	}
	for i, name := range t.names {
		if !oppositeFlow.MatchString(name) || priceName.MatchString(t.heading.cells[i]) {
			continue
		}
		hasAmount := func(r row) bool { return isNumber(r.cell(i)) && !numericForm.MatchString(r.cell(i)) }
		if strings.Contains(name, "wh") || slices.ContainsFunc(t.rows, hasAmount) {
			return t.heading.errorf("beside %q, the column %q may be what the member consumed; name the column of what it fed in fed_in_%s", t.heading.cells[i], t.heading.cells[t.energy], t.unit)
		}
	}
	return nil
}

func headerOf(r record) (h header, _ error) {
	for _, cell := range r.cells {
		h.names = append(h.names, letters(cell))
	}
	flow := "delivered"
	if slices.Contains(h.names, "fedinwh") || slices.Contains(h.names, "fedinkwh") {
		flow = "fedin"
	}
	roles := slices.Clone(h.names)
	for i, name := range h.names {
		if u := unit(strings.TrimPrefix(name, flow)); u != unit(name) && (u == wattHours || u == kilowattHours) {
			roles[i], h.unit = "the energy", u
		}
	}
	h.member, h.start, h.end, h.energy = slices.Index(roles, "member"), slices.Index(roles, "start"), slices.Index(roles, "end"), slices.Index(roles, "the energy")
	if min(h.member, h.start, h.energy) < 0 {
		return h, errNoHeader
	}
	for i, role := range roles {
		if h.isRead(i) && slices.Contains(roles[i+1:], role) {
			return h, r.errorf("two columns give %s; remove one", role)
		}
	}
	h.heading = r
	for h.names[len(h.names)-1] == "" {
		h.names = h.names[:len(h.names)-1]
	}
	return h, nil
}

func hasDigit(cell string) bool {
	return strings.ContainsFunc(cell, func(r rune) bool { return r >= '0' && r <= '9' })
}

func (t *table) errNoStart(r record) error {
	return r.errorf("has an energy, and %q is no time; give its start, or label it Total if it is one", r.cell(t.start))
}

// footerWords begin the lines that put the day of an export, or a count, where a reading has its start.
var footerWords = regexp.MustCompile(`^(Exported|Generated|Created|Printed|Period|Date|Datum|Rows|Count|Page)$`)

// take accounts for the header, or for a record below it.
func (t *table) take(r record) error {
	member, start, energy := r.cell(t.member), r.cell(t.start), r.cell(t.energy)
	isTimed := hasDigit(start) && (timeShape.MatchString(start) || labelOf(start) == noLabel)
	isFooter := energy == "" && (member == "" || strings.ContainsAny(member, " :") && !timeShape.MatchString(member) || footerWords.MatchString(member))
	switch {
	case isTimed && !isFooter:
		t.rows = append(t.rows, row{record: r, Reading: Reading{Line: r.line}})
		return nil
	case mayBeReading(r.text) && (t.hasNoTotalLabel(r) || !hasDigit(energy)):
		return r.errorf("looks like a reading, but its cells are not in the header's columns; separate them by %q, and put them in the header's order", t.separator)
	case hasDigit(energy) && !strings.HasPrefix(energy, "="):
		if t.hasNoTotalLabel(r) && (timeShape.MatchString(member) || committee.CheckName(member) == nil) {
			return t.errNoStart(r)
		}
		t.totals = append(t.totals, total{r, len(t.rows)})
		return nil
	}
	if again, err := headerOf(r); err == nil && slices.Equal(again.names, t.names) {
		return nil
	}
	holdsNothing := letters(energy) == "" || unit(letters(energy)) == t.unit || (strings.HasPrefix(energy, "=") || strings.HasPrefix(energy, "#")) && !t.hasNoTotalLabel(r)
	isRemark := member == "" && start == ""
	if !holdsNothing && !isRemark {
		return r.errorf("is neither a reading nor the first header again; remove it, or give the rows below it in a file of their own if it is another header")
	}
	if letters(r.text) != "" {
		t.remarks = append(t.remarks, r)
	}
	return t.checkUnits(&r, false)
}
