package meters

import (
	"fmt"
	"math"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"
)

// A DateOrder says how to read a date such as 01/06/27. One that begins with a year of four digits needs none.
type DateOrder string

// The orders.
const (
	DayFirst   DateOrder = "day-first"
	MonthFirst DateOrder = "month-first"
	YearFirst  DateOrder = "year-first"
)

// firstYear is before any ledger was founded. Unless the caller says so, a date is not taken to begin with an earlier year of two digits.
const firstYear = 2025

const (
	secondsInHour = 3600
	secondsInDay  = 24 * secondsInHour
)

// A stamp is a time as a cell gives it.
type stamp struct {
	wall       int64 // the Unix time that it would be in UTC
	offset     int32 // in seconds east, unless it is local
	local      bool  // it has no offset
	isDay      bool  // it has no time of day
	mayBeRange bool  // its offset could also be the end of a range, as in 06:00-07:00
}

func (s stamp) sinceMidnight() int64 { return s.wall % secondsInDay }

// A dating is what the cells of a file mean under one order.
type dating struct {
	order  DateOrder
	stamps map[string]stamp
	misfit *row // the first that has no time under this order
	why    error
}

// readStamps reads all times in the one order that fits them.
func (t *table) readStamps() error {
	orders := []DateOrder{DayFirst, MonthFirst, YearFirst}
	if t.Dates != "" {
		orders = []DateOrder{t.Dates}
	}
	var fitting, failed []dating
	for _, order := range orders {
		if d := t.tryOrder(order); d.misfit == nil {
			fitting = append(fitting, d)
		} else {
			failed = append(failed, d)
		}
	}
	if fitting == nil { // the order that got furthest is likely to be the one that was meant
		d := slices.MaxFunc(failed, func(a, b dating) int { return a.misfit.line - b.misfit.line })
		return d.misfit.errorf("%w", d.why)
	}
	chosen := fitting[0]
	for _, rival := range slices.Concat(fitting[1:], failed) {
		if r := t.contested(chosen, rival); r != nil {
			return r.errorf("%q can be read in two ways; say which with --dates %s or --dates %s", r.cell(t.start), chosen.order, rival.order)
		}
	}
	for i := range t.rows {
		r := &t.rows[i]
		r.from, r.to = chosen.stamps[r.cell(t.start)], chosen.stamps[r.cell(t.end)]
	}
	return nil
}

// tryOrder parses each distinct cell once. It goes on past a misfit, since contested needs the rest.
func (t *table) tryOrder(order DateOrder) dating {
	d := dating{order: order, stamps: make(map[string]stamp)}
	tried := make(map[string]bool)
	for i := range t.rows {
		for _, column := range []int{t.start, t.end} {
			cell := t.rows[i].cell(column)
			if column < 0 || tried[cell] {
				continue
			}
			tried[cell] = true
			s, err := parseStamp(cell, order, t.Dates != "")
			if err == nil {
				d.stamps[cell] = s
			} else if d.misfit == nil {
				d.misfit, d.why = &t.rows[i], err
			}
		}
	}
	return d
}

// contested returns a row that a rival order reads otherwise, unless the file rules that order out. A date that does not fit the
// rival rules it out only if the chosen order keeps the file's dates as close together. Or else one mistyped date would move all others.
func (t *table) contested(chosen, rival dating) *row {
	own, other := extent{math.MaxInt64, math.MinInt64}, extent{math.MaxInt64, math.MinInt64}
	differs := false
	for cell, s := range chosen.stamps {
		own.add(s.wall)
		if rivals, fits := rival.stamps[cell]; fits && rivals != s {
			s, differs = rivals, true
		}
		other.add(s.wall)
	}
	if !differs || rival.misfit != nil && own.to-own.from <= other.to-other.from {
		return nil
	}
	for i := range t.rows {
		for _, cell := range []string{t.rows[i].cell(t.start), t.rows[i].cell(t.end)} {
			if s, fits := rival.stamps[cell]; fits && s != chosen.stamps[cell] {
				return &t.rows[i]
			}
		}
	}
	return nil
}

// An extent is the Unix seconds from one until another.
type extent struct{ from, to int64 }

func (e *extent) add(at int64) { e.from, e.to = min(e.from, at), max(e.to, at) }

var (
	// stampForm gives a date, and any hour, minute, second, half of the day and offset.
	stampForm = regexp.MustCompile(`(?i)^(.*?\d)\.?(?:(?:T|,? +)(\d{1,2})[:.h](\d\d)(?:[:.](\d\d)(?:[.,]0+)?)? ?(?:([ap])\.? ?m\.?|uhr)? ?(z|utc|gmt|[-+]\d\d(?::?\d\d)?)?)?$`)
	// numericForm gives the three numbers of a date, and the marks between them.
	numericForm = regexp.MustCompile(`^(\d{1,4})([-/.]) ?(\d{1,2})([-/.]) ?(\d{1,4})$`)
	// serialForm is a spreadsheet's count of days, from 1982 to 2173.
	serialForm = regexp.MustCompile(`^[3-9]\d{4}([.,]\d+)?$`)

	namedDates = []string{"2 Jan 2006", "2 January 2006", "2. Jan 2006", "2. January 2006", "2-Jan-2006", "2-Jan-06", "2 Jan 06", "Jan 2, 2006", "January 2, 2006", "Jan 2 2006", "January 2 2006"}
)

// parseStamp takes a date with points and a clock of 24 hours to begin with the day, as it does wherever those are written, unless an order is given.
func parseStamp(cell string, order DateOrder, isGiven bool) (stamp, error) {
	if serialForm.MatchString(cell) {
		return parseSerial(cell)
	}
	noTime := fmt.Errorf("%q is no time; write it as in 2027-06-01T12:00:00+02:00, or as in 2027-06-01 12:00 with --zone, and check --dates", cell)
	parts := stampForm.FindStringSubmatch(cell)
	if parts == nil {
		return stamp{}, noTime
	}
	date, hour, minute, second, half, offset := parts[1], parts[2], parts[3], parts[4], strings.ToLower(parts[5]), parts[6]
	if !isGiven && half == "" && strings.Contains(date, ".") {
		order = DayFirst
	}
	day, isDate := parseDate(date, order)
	sinceMidnight, isClock := parseClock(hour, minute, second, half)
	if !isDate || !isClock || order == YearFirst && !isGiven && day.Year() < firstYear && !hasFullYear(date) {
		return stamp{}, noTime
	}
	east, exists := parseOffset(offset)
	if !exists || second == "" && offset == "-00:00" {
		return stamp{}, fmt.Errorf("%q ends in no zone's offset; if it is a range of times, keep only its start", cell)
	}
	return stamp{day.Unix() + sinceMidnight, int32(east), offset == "", hour == "", east < 0 && second == ""}, nil
}

var hasFullYear = regexp.MustCompile(`\d{4}`).MatchString

func parseDate(date string, order DateOrder) (_ time.Time, ok bool) {
	layouts := namedDates
	if parts := numericForm.FindStringSubmatch(date); parts != nil && parts[2] == parts[4] {
		date = parts[1] + " " + parts[3] + " " + parts[5]
		layouts = map[DateOrder][]string{DayFirst: {"2006 1 2", "2 1 2006", "2 1 06"}, MonthFirst: {"2006 1 2", "1 2 2006", "1 2 06"}, YearFirst: {"2006 1 2", "06 1 2"}}[order]
	}
	for _, layout := range layouts {
		if day, err := time.Parse(layout, date); err == nil && day.Unix() > 0 {
			return day, true
		}
	}
	return time.Time{}, false
}

// parseSerial takes only whole minutes, since a spreadsheet may have cut the fraction short.
func parseSerial(cell string) (stamp, error) {
	const daysTo1970 = 25569
	days, _ := strconv.ParseFloat(strings.Replace(cell, ",", ".", 1), 64)
	minutes := (days - daysTo1970) * 24 * 60
	if math.Abs(minutes-math.Round(minutes)) > 0.01 {
		return stamp{}, fmt.Errorf("%q is a spreadsheet's number for a time that is no whole minute; format the column as a date and time, and save it again", cell)
	}
	return stamp{wall: int64(math.Round(minutes)) * 60, local: true, isDay: !strings.ContainsAny(cell, ".,")}, nil
}

// integer returns zero for no digits.
func integer(digits string) int64 {
	n, _ := strconv.ParseInt(digits, 10, 64)
	return n
}

// parseClock also takes 24:00, with which meters end a day.
func parseClock(hour, minute, second, half string) (sinceMidnight int64, valid bool) {
	h, m, s := integer(hour), integer(minute), integer(second)
	valid = m < 60 && s < 60 && (half == "" || h >= 1 && h <= 12)
	if half != "" {
		h %= 12
	}
	if half == "p" {
		h += 12
	}
	sinceMidnight = h*secondsInHour + m*60 + s
	return sinceMidnight, valid && sinceMidnight <= secondsInDay
}

// parseOffset also reports whether the clocks of any zone are so far from UTC.
func parseOffset(offset string) (secondsEast int64, exists bool) {
	if !strings.ContainsAny(offset, "+-") {
		return 0, true
	}
	hours, minutes := integer(offset[1:3]), integer(strings.TrimPrefix(offset[3:], ":"))
	secondsEast = hours*secondsInHour + minutes*60
	if offset[0] == '-' {
		return -secondsEast, hours <= 12 && minutes == 0 || minutes == 30 && slices.Contains([]int64{2, 3, 9}, hours)
	}
	return secondsEast, hours <= 14 && (minutes == 0 || minutes == 30 || minutes == 45)
}
