package settle

import (
	"regexp"
	"strings"
)

// convertible matches the names that a spreadsheet may take for a number, a truth value or a date,
// such as 007, 1e5 and mar-1. It knows the words of the larger languages of western Europe.
var convertible = regexp.MustCompile(`^(\d|(true|false|wahr|falsch|vrai|faux|waar|onwaar|vero|verdadero|falso)$|` +
	`(jan|gen|ene|feb|fev|mar|mrz|mrt|maa|apr|avr|abr|ma[gijy]|mei|ju[iln]|giu|lug|aug|ago|sep|set|o[ckt]t|nov|de[cz]|dic)[a-z]*[-.]*\d)`)

// AsText returns a name as a cell that a spreadsheet shows unchanged. No name has a quote or begins a formula.
func AsText(name string) string {
	if convertible.MatchString(name) {
		return `="` + name + `"`
	}
	return name
}

// cell is AsText, quoted as CSV requires.
func cell(name string) string {
	if text := AsText(name); text != name {
		return `"` + strings.ReplaceAll(text, `"`, `""`) + `"`
	}
	return name
}
