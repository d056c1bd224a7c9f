package meters

import (
	"encoding/csv"
	"errors"
	"fmt"
	"io"
	"iter"
	"regexp"
	"slices"
	"strings"
	"unicode"
	"unicode/utf8"

	"golang.org/x/text/width"
)

// A record is one line of a file, or several if a cell in quotes has a line break.
type record struct {
	line  int
	text  string // as the file has it, with its line end
	cells []string
}

// cell returns the empty text for a column that the record lacks.
func (r *record) cell(column int) string {
	if column < 0 || column >= len(r.cells) {
		return ""
	}
	return r.cells[column]
}

func (r *record) errorf(format string, args ...any) error {
	return fmt.Errorf("line %d: %w", r.line, fmt.Errorf(format, args...))
}

// records yields each record of a text whose lines end in "\n". A record whose quotes may have swallowed others comes with an error.
func records(content string, separator rune) iter.Seq2[record, error] {
	return func(yield func(record, error) bool) {
		reader, line := newReader(content, separator), 1
		for {
			from := reader.InputOffset()
			cells, err := reader.Read()
			if err == io.EOF {
				return
			}
			read := content[from:reader.InputOffset()]
			r := record{text: strings.TrimLeft(read, "\n"), cells: cells}
			r.line, line = line+len(read)-len(r.text), line+strings.Count(read, "\n")
			_, further, _ := strings.Cut(r.text, "\n")
			if err != nil && further == "" {
				r.cells, err = looseCells(r.text, separator, err)
			}
			if err != nil || further != "" && slices.ContainsFunc(r.cells, hidesReading) {
				err = r.errorf("a quote is not closed, so what follows it would be lost; remove it, or close it")
			}
			for i, cell := range r.cells {
				r.cells[i] = plain(cell)
			}
			if !yield(r, err) {
				return
			}
		}
	}
}

func newReader(content string, separator rune) *csv.Reader {
	reader := csv.NewReader(strings.NewReader(content))
	reader.Comma, reader.FieldsPerRecord, reader.TrimLeadingSpace = separator, -1, separator != '\t'
	return reader
}

// looseCells reads one line that breaks the rules of quotes, as ="007" and a note on a 5" pipe do.
// If no quotes hold a separator, each separator ends a cell, whatever they mean.
func looseCells(line string, separator rune, broken error) ([]string, error) {
	cells, paired := strings.Split(line, string(separator)), true
	for i, cell := range cells {
		cell = strings.TrimSpace(cell)
		if inner, opens := strings.CutPrefix(cell, `"`); opens {
			paired = paired && strings.Count(cell, `"`)%2 == 0
			cells[i] = strings.TrimSuffix(inner, `"`)
		}
	}
	if paired {
		return cells, nil
	}
	if !errors.Is(broken, csv.ErrBareQuote) {
		return nil, broken
	}
	reader := newReader(strings.TrimSuffix(line, "\n")+"\n", separator)
	reader.LazyQuotes = true
	cells, err := reader.Read()
	if err != nil || strings.HasSuffix(cells[len(cells)-1], "\n") {
		return nil, broken
	}
	return cells, nil
}

// plain removes what only changes a cell's looks: wide forms, kinds of space, and marks that are not seen. A raised digit stays as it is.
func plain(cell string) string {
	if strings.ContainsFunc(cell, func(r rune) bool { return r >= utf8.RuneSelf }) {
		cell = strings.Map(func(r rune) rune {
			switch {
			case unicode.Is(unicode.Zs, r):
				return ' '
			case unicode.Is(unicode.Cf, r):
				return -1
			}
			return r
		}, width.Fold.String(cell))
	}
	return strings.TrimSpace(cell)
}

// hidesReading reports whether a cell of several lines has a row in it, as when two stray quotes make a pair.
func hidesReading(cell string) bool {
	return strings.Contains(cell, "\n") && slices.ContainsFunc(strings.Split(cell, "\n"), mayBeReading)
}

const monthAndDay = `(?:jan|feb|mar|apr|may|jun|jul|aug|sep|oct|nov|dec)[a-z]* \d{1,2}`

var (
	commaInDate = regexp.MustCompile(`(?i)\b(` + monthAndDay + `), (\d{4})`)
	timeShape   = regexp.MustCompile(`(?i)^(\d{1,4}[-/.] ?\d{1,2}[-/.] ?\d{1,4}|\d{1,2}[-. ]+[a-z]{3,9}[-. ]+\d{2,4}|` + monthAndDay + `($|,? \d{4})|[3-9]\d{4}([.,]\d+)?$)`)
	energyShape = regexp.MustCompile(`(?i)^[-+]?[\d.][\d.'’ \x{fffd}]*(e[-+]?\d+)? ?([km]?wh)?$`)
	spacedShape = regexp.MustCompile(`(?i)^\S+ +\d{1,4}[-/.]\d{1,2}[-/.]\d{1,4}[t ]+\d+:\S+ +[\d.,]+$`)
)

// piecesOf cuts text wherever any separator or quote would, but not within a date such as June 1, 2027.
func piecesOf(text string) []string {
	pieces := strings.FieldsFunc(commaInDate.ReplaceAllString(plain(text), "$1 $2"), func(r rune) bool { return strings.ContainsRune(",;\t|\"\n", r) })
	for i := range pieces {
		pieces[i] = strings.TrimSpace(pieces[i])
	}
	return pieces
}

// mayBeReading reports whether some text has a time, a number and something more, under any separator and in any order.
func mayBeReading(text string) bool {
	pieces := piecesOf(text)
	for i, piece := range pieces {
		if len(pieces) < 3 || !timeShape.MatchString(piece) {
			continue
		}
		for k, other := range pieces {
			if k != i && energyShape.MatchString(other) && strings.Count(other, ".") != 2 { // that is a second date
				return true
			}
		}
	}
	return spacedShape.MatchString(plain(text))
}
