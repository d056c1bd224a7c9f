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

func numberForm(grouping, decimal string) *regexp.Regexp {
	return regexp.MustCompile(`(?i)^\+?(\d*|[1-9]\d{0,2}(?:[` + grouping + ` '’]\d{3})+)(?:` + decimal + `(\d+))?(?:e([-+]?\d{1,2}))? ?(k?wh)?$`)
}

// amounts returns each row's Wh.
func (t *table) amounts(given DecimalMark) ([]int64, error) {
	ways := []DecimalMark{Point, Comma}
	if given != "" {
		ways = []DecimalMark{given}
	}
	return settle(t.rows, ways, t.parseAmount, t.chooseMark)
}

// parseAmount rounds to the nearest Wh.
func (t *table) parseAmount(r row, mark DecimalMark) (int64, error) {
	parts := numbers[mark].FindStringSubmatch(r.amount)
	switch {
	case strings.HasPrefix(r.amount, "-"):
		return 0, fmt.Errorf("the energy %q is negative; give what the member fed in, which is 0 if it only consumed", r.amount)
	case parts == nil || parts[1]+parts[2] == "":
		return 0, fmt.Errorf("the energy %q is no number with a decimal %s; correct it, or remove the line if the meter gave no reading", r.amount, mark)
	case parts[4] != "" && unit(strings.ToLower(parts[4])) != t.unit:
		return 0, fmt.Errorf("the energy %q is not in the unit of its column, delivered_%s", r.amount, t.unit)
	}
	exponent, _ := strconv.Atoi(parts[3]) // it may be empty
	if t.unit == kilowattHours {
		exponent += 3
	}
	wh, _ := strconv.ParseFloat(fmt.Sprintf("0%s.%se%d", letters(parts[1]), parts[2], exponent), 64) // too large a number is infinite
	if wh > maxWh {
		return 0, fmt.Errorf("the energy %q is over a million MWh", r.amount)
	}
	return int64(math.Round(wh)), nil
}

// chooseMark decides for a file in which every mark has three digits after it, as in 1.250. It takes kWh to have three decimals
// if the separator agrees: spreadsheets that separate by semicolons have a decimal comma. It never guesses that a mark groups
// thousands, since a meter may well give 850.000 Wh.
func (t *table) chooseMark(r row) (DecimalMark, error) {
	written := Point
	if strings.Contains(r.amount, ",") {
		written = Comma
	}
	if t.unit != kilowattHours || written != map[rune]DecimalMark{',': Point, ';': Comma}[t.separator] {
		return "", fmt.Errorf("line %d: in %q the mark may begin a fraction or group thousands; say which with --decimal point or --decimal comma", r.line, r.amount)
	}
	return written, nil
}
