package meters

import (
	"encoding/csv"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"unicode"

	"golang.org/x/text/unicode/norm"

	"tidewater.example/sealed/internal/base/text"
)

// maxPreamble is how many records may stand above the header, such as a title or the details of an export.
const maxPreamble = 50

// A table is the cells of a file that matter, as text.
type table struct {
	separator rune
	unit      unit
	hasEnd    bool
	width     int // of the header
	named     int // the same, without any empty cells at its end
	column    struct{ member, start, end, amount int }
	rows      []row
}

type row struct {
	line                       int
	member, start, end, amount string
	rest                       string // the other cells, joined
	width                      int
	next                       string // the cell after the energy
}

// A unit is the name of one of energy, in lower case.
type unit string

const (
	wattHours     unit = "wh"
	kilowattHours unit = "kwh"
)

var errNoHeader = errors.New("no line names the columns member, start, and delivered_wh or delivered_kwh; save the readings as CSV under such a header")

// readTable finds the header, which also shows the separator, and takes the rows below it.
func readTable(file []byte) (*table, error) {
	// Compatibility forms turn no-break spaces and full-width digits into plain ones.
	content := strings.NewReplacer("\r\n", "\n", "\r", "\n").Replace(norm.NFKC.String(string(text.Decode(file))))
	for _, separator := range ",;\t" {
		records := csv.NewReader(strings.NewReader(content))
		records.Comma, records.FieldsPerRecord, records.LazyQuotes, records.TrimLeadingSpace = separator, -1, true, separator != '\t'
		t := &table{separator: separator}
		err := t.readHeader(records)
		if err == nil {
			return t, t.readRows(records)
		} else if !errors.Is(err, errNoHeader) {
			return nil, err
		}
	}
	return nil, errNoHeader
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

func (t *table) readHeader(records *csv.Reader) error {
	for range maxPreamble {
		names, err := records.Read()
		if err != nil {
			break
		}
		for i := range names {
			names[i] = letters(names[i])
			if u := unit(strings.TrimPrefix(names[i], "delivered")); u != unit(names[i]) && (u == wattHours || u == kilowattHours) {
				names[i], t.unit = "delivered_", u
			}
		}
		c := &t.column
		c.member, c.start, c.end, c.amount = slices.Index(names, "member"), slices.Index(names, "start"), slices.Index(names, "end"), slices.Index(names, "delivered_")
		if min(c.member, c.start, c.amount) < 0 {
			continue
		}
		for _, first := range []int{c.member, c.start, c.end, c.amount} {
			if first >= 0 && slices.Contains(names[first+1:], names[first]) {
				line, _ := records.FieldPos(0)
				return fmt.Errorf("line %d: two columns give %s; remove one", line, strings.TrimSuffix(names[first], "_"))
			}
		}
		t.hasEnd, t.width = c.end >= 0, len(names)
		t.named = t.width
		for names[t.named-1] == "" {
			t.named--
		}
		return nil
	}
	return errNoHeader
}

func (t *table) readRows(records *csv.Reader) error {
	for {
		cells, err := records.Read()
		if err == io.EOF {
			break
		} else if err != nil {
			return err
		}
		cell := func(i int) string {
			if i < 0 || i >= len(cells) {
				return ""
			}
			return strings.TrimSpace(cells[i])
		}
		line, _ := records.FieldPos(0)
		r := row{line, cell(t.column.member), cell(t.column.start), cell(t.column.end), cell(t.column.amount), t.rest(cells), len(cells), cell(t.column.amount + 1)}
		switch {
		case slices.ContainsFunc(cells, t.swallowsRows):
			return fmt.Errorf("line %d: a quote is not closed, so the lines after it would be lost; remove it, or close it", line)
		case t.isDecoration(r, cells):
		case strings.TrimSpace(strings.Join(cells[min(t.width, len(cells)):], "")) != "":
			return fmt.Errorf("line %d: has more cells than the header, as when a number has a comma in it; put such a number in quotes", line)
		default:
			t.rows = append(t.rows, r)
		}
	}
	if len(t.rows) == 0 {
		return errors.New("the file has a header, and no readings below it")
	}
	return t.checkCommas()
}

// checkCommas refuses a row whose energy an unquoted comma may have cut in two. Such a row has a number when its energy
// and the next cell are joined, and is wider than the named columns or than some other row.
func (t *table) checkCommas() error {
	if t.separator != ',' {
		return nil
	}
	narrowest := t.named
	for _, r := range t.rows {
		narrowest = min(narrowest, r.width)
	}
	for _, r := range t.rows {
		if joined := r.amount + "," + r.next; r.width > narrowest && r.amount != "" && (numbers[Point].MatchString(joined) || numbers[Comma].MatchString(joined)) {
			return fmt.Errorf("line %d: has more cells than another line, and %q may be one number; put it in quotes, or else give every column a name and every line as many cells", r.line, joined)
		}
	}
	return nil
}

// rest joins the cells of the columns that are not read.
func (t *table) rest(cells []string) string {
	var joined strings.Builder
	for i, cell := range cells {
		if c := t.column; i != c.member && i != c.start && i != c.end && i != c.amount {
			joined.WriteString(strings.TrimSpace(cell) + "\n")
		}
	}
	return strings.TrimRight(joined.String(), "\n")
}

// swallowsRows reports whether a cell goes on over a line that looks like a row of its own. A note may well have two lines.
func (t *table) swallowsRows(cell string) bool {
	_, rest, _ := strings.Cut(cell, "\n")
	return strings.Count(rest, string(t.separator)) >= t.width-1 && strings.ContainsAny(rest, "0123456789")
}

// isDecoration reports whether a row holds no reading: it is empty, or has only units, a total or the end of a fence.
func (t *table) isDecoration(r row, cells []string) bool {
	if letters(strings.Join(cells, "")) == "" {
		return true
	}
	if letters(r.start) != "" && !isTotal(r.start) {
		return false
	}
	isUnits := r.member == "" && unit(letters(r.amount)) == t.unit
	return isUnits || slices.ContainsFunc(cells, isTotal)
}

func isTotal(cell string) bool {
	return slices.Contains([]string{"total", "totals", "grandtotal", "sum", "summe", "gesamt"}, letters(cell))
}
