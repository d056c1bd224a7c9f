package meters

import (
	"errors"
	"fmt"
	"math"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"
)

// A DateOrder says how to read a date such as 01/06/2027.
type DateOrder string

// The orders.
const (
	DayFirst   DateOrder = "day-first"
	MonthFirst DateOrder = "month-first"
)

// A stamp is a time as a cell gives it.
type stamp struct {
	unix  int64 // if it is local, as though its zone were UTC
	local bool  // it has no offset
}

// A span is a row's two stamps. The end is zero if the file has no such column.
type span struct{ start, end stamp }

func (t *table) spans(given DateOrder) ([]span, error) {
	ways := []DateOrder{DayFirst, MonthFirst}
	if given != "" {
		ways = []DateOrder{given}
	}
	parse := func(r row, order DateOrder) (s span, err error) {
		s.start, err = parseStamp(r.start, order)
		if err == nil && t.hasEnd {
			s.end, err = parseStamp(r.end, order)
		}
		return s, err
	}
	return settle(t.rows, ways, parse, func(r row) (DateOrder, error) {
		return "", fmt.Errorf("line %d: %q may begin with the day or with the month; say which with --dates day-first or --dates month-first", r.line, r.start)
	})
}

var (
	// stampForm gives a date, and any hour, minute, second, half of the day and offset.
	stampForm = regexp.MustCompile(`(?i)^(.*?\d)(?:(?:T|,? +)(\d{1,2}):(\d\d)(?::(\d\d)(?:[.,]0+)?)? ?([ap]m)? ?(z|utc|[-+]\d\d(?::?\d\d)?)?)?$`)
	// serialForm is a spreadsheet's count of days, from 1982 to 2173.
	serialForm = regexp.MustCompile(`^[3-9]\d{4}([.,]\d+)?$`)

	plainDates = []string{"2006-1-2", "2006/1/2", "2.1.2006", "2.1.06", "2 Jan 2006", "2 January 2006", "2-Jan-2006", "2-Jan-06", "Jan 2, 2006", "January 2, 2006"}
	dateForms  = map[DateOrder][]string{
		DayFirst:   slices.Concat(plainDates, []string{"2/1/2006", "2/1/06", "2-1-2006"}),
		MonthFirst: slices.Concat(plainDates, []string{"1/2/2006", "1/2/06", "1-2-2006"}),
	}
)

func parseStamp(cell string, order DateOrder) (stamp, error) {
	if serialForm.MatchString(cell) {
		return parseSerial(cell)
	}
	if parts := stampForm.FindStringSubmatch(cell); parts != nil {
		sinceMidnight, valid := parseClock(parts[2], parts[3], parts[4], strings.ToLower(parts[5]))
		for _, form := range dateForms[order] {
			if day, err := time.Parse(form, parts[1]); err == nil && valid {
				return stamp{day.Unix() + sinceMidnight - parseOffset(parts[6]), parts[6] == ""}, nil
			}
		}
	}
	return stamp{}, fmt.Errorf("%q is no time; write it as in 2027-06-01T12:00:00+02:00, or as in 2027-06-01 12:00 with --zone", cell)
}

// parseSerial takes only whole minutes, since a spreadsheet may have cut the fraction short.
func parseSerial(cell string) (stamp, error) {
	const daysTo1970 = 25569
	days, _ := strconv.ParseFloat(strings.Replace(cell, ",", ".", 1), 64)
	minutes := (days - daysTo1970) * 24 * 60
	if math.Abs(minutes-math.Round(minutes)) > 0.01 {
		return stamp{}, fmt.Errorf("%q is a spreadsheet's number for a time that is no whole minute; format the column as a date and time, and save it again", cell)
	}
	return stamp{int64(math.Round(minutes)) * 60, true}, nil
}

// number returns zero for no digits.
func number(digits string) int64 {
	n, _ := strconv.ParseInt(digits, 10, 64)
	return n
}

// parseClock also takes 24:00, with which meters end a day.
func parseClock(hour, minute, second, half string) (sinceMidnight int64, valid bool) {
	h, m, s := number(hour), number(minute), number(second)
	valid = m < 60 && s < 60 && (half == "" || h >= 1 && h <= 12)
	if half != "" {
		h %= 12
	}
	if half == "pm" {
		h += 12
	}
	sinceMidnight = h*3600 + m*60 + s
	return sinceMidnight, valid && sinceMidnight <= 24*3600
}

func parseOffset(offset string) (secondsEast int64) {
	if !strings.ContainsAny(offset, "+-") {
		return 0
	}
	secondsEast = number(offset[1:3])*3600 + number(strings.TrimPrefix(offset[3:], ":"))*60
	if offset[0] == '-' {
		return -secondsEast
	}
	return secondsEast
}

// instants returns the moments that a stamp may stand for, in order. There are none where a zone's clocks skip
// an hour, and two where they repeat one.
func (s stamp) instants(zone *time.Location) (moments []time.Time) {
	wall := time.Unix(s.unix, 0).UTC()
	if !s.local {
		return []time.Time{wall}
	}
	for _, near := range []time.Time{wall.AddDate(0, 0, -1), wall.AddDate(0, 0, 1)} {
		_, offset := near.In(zone).Zone()
		moment := wall.Add(-time.Duration(offset) * time.Second)
		if _, actual := moment.In(zone).Zone(); actual == offset && !slices.Contains(moments, moment) {
			moments = append(moments, moment)
		}
	}
	return moments
}

// instants returns a reading's start and end. In an hour that the clocks repeat, a start must follow on from the member's line before.
func (s span) instants(f Format, previousEnd time.Time) (start, end time.Time, _ error) {
	if f.Zone == nil && (s.start.local || s.end.local) {
		return start, end, errors.New("its time has no offset, so name the meters' time zone, as in --zone Europe/Berlin")
	}
	switch starts := s.start.instants(f.Zone); {
	case len(starts) == 1:
		start = starts[0]
	case slices.ContainsFunc(starts, previousEnd.Equal):
		start = previousEnd
	default:
		return start, end, fmt.Errorf("the clocks of %v skip or repeat its start; give the time with its offset", f.Zone)
	}
	if s.end == (stamp{}) {
		return start, start.Add(f.Interval), nil
	}
	ends := s.end.instants(f.Zone)
	for _, lastSecond := range (stamp{s.end.unix - 1, s.end.local}).instants(f.Zone) { // an end may be named by the clock before it was changed
		ends = append(ends, lastSecond.Add(time.Second))
	}
	ends = slices.DeleteFunc(ends, func(end time.Time) bool { return !end.After(start) })
	if len(ends) == 0 {
		return start, end, errors.New("its end is not after its start, or is a time that the clocks skip")
	}
	end = slices.MinFunc(ends, time.Time.Compare)
	if f.Interval != 0 && end.Sub(start) != f.Interval {
		return start, end, fmt.Errorf("it lasts %v, but --interval is %v", end.Sub(start), f.Interval)
	}
	return start, end, nil
}
