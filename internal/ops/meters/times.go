package meters

import (
	"errors"
	"fmt"
	"slices"
	"time"
)

// An EndDay says whether a reading takes in the day that its end names, if that has no time of day.
type EndDay string

// The two meanings.
const (
	Included EndDay = "included"
	Excluded EndDay = "excluded"
)

// readInstants gives each row its start and end, and sorts each member's rows by time.
func (t *table) readInstants() error {
	if err := t.checkOffsets(); err != nil {
		return err
	}
	if t.hasEnd() {
		t.closeEnds()
		if err := t.closeDays(); err != nil {
			return err
		}
	}
	for _, own := range t.byMember {
		var previousEnd time.Time
		for _, r := range own {
			if err := t.place(r, previousEnd); err != nil {
				return r.errorf("%w", err)
			}
			previousEnd = r.End
		}
		slices.SortStableFunc(own, func(a, b *row) int { return a.Start.Compare(b.Start) })
		if err := t.joinDays(own); err != nil {
			return err
		}
	}
	return t.checkGaps()
}

// checkOffsets tells 06:00-07:00 as a time in Arizona from the same as a range. The zone decides, or else a row that can be no range.
func (t *table) checkOffsets() error {
	var first *row
	offsets, isProven := extent{0, -secondsInDay}, false
	for i := range t.rows {
		r := &t.rows[i]
		for _, s := range []stamp{r.from, r.to} {
			if !s.mayBeRange {
				continue
			}
			if t.Zone != nil && !s.agreesWith(t.Zone) {
				return r.errorf("its time ends in a range, or in an offset that is not that of %v; keep only the start of a range, or leave out --zone", t.Zone)
			}
			if first == nil {
				first = r
			}
			offsets.add(int64(s.offset))
			length := (-int64(s.offset) - s.sinceMidnight() + secondsInDay) % (secondsInDay / 2) // of the range, on a clock of 12 hours
			isProven = isProven || s.wall != first.from.wall && s.offset == first.from.offset && s == r.from ||
				length == 0 || length > secondsInHour && time.Duration(length)*time.Second != t.Interval%(12*time.Hour)
		}
	}
	if first != nil && t.Zone == nil && (!isProven || offsets.to-offsets.from > secondsInHour) {
		return first.errorf("%q may end in a range or in an offset; keep only the start of a range, or name the offset's zone with --zone", first.cell(t.start))
	}
	return nil
}

func (s stamp) agreesWith(zone *time.Location) bool {
	_, offset := time.Unix(s.wall-int64(s.offset), 0).In(zone).Zone()
	return offset == int(s.offset)
}

// closeEnds moves the ends on if every one names the last second of its reading, as 12:14:59 does, or the last minute of a quarter.
func (t *table) closeEnds() {
	for _, step := range []struct{ last, of int64 }{{1, 60}, {60, 15 * 60}} {
		if !slices.ContainsFunc(t.rows, func(r row) bool { return r.from.wall%step.of != 0 || (r.to.wall+step.last)%step.of != 0 }) {
			for i := range t.rows {
				t.rows[i].to.wall += step.last
			}
			return
		}
	}
}

// closeDays moves the ends that name a day to the end of that day, if that is what the file means by them.
func (t *table) closeDays() error {
	var open []*row
	shown, zerosAreDays := make(map[EndDay]bool), t.zerosAreDays()
	for _, own := range t.byMember {
		starts := make(map[int64]bool, len(own))
		for _, r := range own {
			starts[r.from.wall] = true
		}
		for _, r := range own {
			length := time.Duration(r.to.wall-r.from.wall) * time.Second
			endsDaysLastPart := r.from.sinceMidnight() != 0 && length > 0 && (length <= time.Hour || length == t.Interval || starts[r.to.wall])
			namesDay := r.to.isDay || r.endsMonth() || zerosAreDays
			if r.to.sinceMidnight() != 0 || endsDaysLastPart || !namesDay {
				continue
			}
			open = append(open, r)
			switch {
			case length <= 0 || t.Interval == length+24*time.Hour:
				shown[Included] = true
			case starts[r.to.wall] || t.Interval == length || beginsMonth(r.from.wall) && beginsMonth(r.to.wall):
				shown[Excluded] = true
			case r.endsMonth() && r.to.isDay:
				shown[Included] = true
			}
		}
	}
	if open != nil && t.EndDay == "" && len(shown) != 1 {
		return open[0].errorf("its end, %q, may be the start of that day or its end; say which with --end-day included or --end-day excluded", open[0].cell(t.end))
	}
	if t.EndDay == Included || t.EndDay == "" && shown[Included] {
		for _, r := range open {
			r.to.wall += secondsInDay
		}
	}
	return nil
}

func beginsMonth(wall int64) bool {
	return wall%secondsInDay == 0 && time.Unix(wall, 0).UTC().Day() == 1
}

// endsMonth reports whether a row goes from the first day of a month to the last of one.
func (r row) endsMonth() bool { return beginsMonth(r.from.wall) && beginsMonth(r.to.wall+secondsInDay) }

// zerosAreDays reports whether a spreadsheet may have added 00:00 to ends that name a day. It would have done so to all of them.
func (t *table) zerosAreDays() bool {
	if slices.ContainsFunc(t.rows, func(r row) bool { return r.to.isDay }) {
		return false
	}
	return t.EndDay != "" && t.rows[0].to.local || slices.ContainsFunc(t.rows, row.endsMonth)
}

// instants returns the moments that a stamp may stand for, in order. There are none where a zone's clocks skip
// an hour, and two where they repeat one.
func (s stamp) instants(zone *time.Location) (moments []time.Time) {
	if !s.local {
		return []time.Time{time.Unix(s.wall-int64(s.offset), 0).UTC()}
	}
	for _, near := range []int64{s.wall - secondsInDay, s.wall + secondsInDay} {
		_, offset := time.Unix(near, 0).In(zone).Zone()
		moment := time.Unix(s.wall-int64(offset), 0).UTC()
		if slices.Contains(moments, moment) {
			break
		}
		if _, actual := moment.In(zone).Zone(); actual == offset {
			moments = append(moments, moment)
		}
	}
	return moments
}

// justAfter returns the moments at which the clocks would show a stamp, had they not been changed just then.
func (s stamp) justAfter(zone *time.Location) (moments []time.Time) {
	s.wall--
	for _, lastSecond := range s.instants(zone) {
		moments = append(moments, lastSecond.Add(time.Second))
	}
	return moments
}

// place gives a row its start and end. In an hour that the clocks repeat, a start must follow on from the member's line before.
func (t *table) place(r *row, previousEnd time.Time) (err error) {
	if t.Zone == nil && (r.from.local || r.to.local) {
		return errors.New("its time has no offset, so name the meters' time zone, as in --zone Europe/Berlin")
	}
	starts := r.from.instants(t.Zone)
	if r.from.isDay && starts == nil { // some zones skip midnight
		starts = r.from.justAfter(t.Zone)
	}
	switch {
	case len(starts) == 1 || r.from.isDay && starts != nil:
		r.Start = starts[0]
	case slices.ContainsFunc(starts, previousEnd.Equal):
		r.Start = previousEnd
	default:
		return fmt.Errorf("the clocks of %v skip or repeat its start; give the time with its offset", t.Zone)
	}
	if r.from.local && r.Start.Sub(previousEnd) == time.Hour && t.goesBack(previousEnd) {
		return fmt.Errorf("the clocks of %v repeat the hour before it, which has only one reading; give both, or give that hour with its offset", t.Zone)
	}
	if !t.hasEnd() {
		r.End, err = t.endAfter(r)
		return err
	}
	r.End, err = t.endAt(r.Start, r.to, r.to.wall-r.from.wall)
	byClock := time.Duration(r.to.wall-r.from.wall) * time.Second
	if err == nil && t.Interval != 0 && r.End.Sub(r.Start) != t.Interval && (byClock != t.Interval || byClock <= time.Hour) {
		return fmt.Errorf("it lasts %v, but --interval is %v", r.End.Sub(r.Start), t.Interval)
	}
	return err
}

// goesBack reports whether the zone's clocks are put back at a moment.
func (t *table) goesBack(at time.Time) bool {
	_, before := at.Add(-time.Second).In(t.Zone).Zone()
	_, after := at.In(t.Zone).Zone()
	return after < before
}

// endAfter ends a reading of over an hour by the zone's clocks, so that a day is as long as the zone makes it.
func (t *table) endAfter(r *row) (time.Time, error) {
	if t.Interval <= time.Hour || t.Zone == nil {
		return r.Start.Add(t.Interval), nil
	}
	seconds, wall := int64(t.Interval/time.Second), r.from.wall
	if !r.from.local && !r.from.agreesWith(t.Zone) {
		_, offset := r.Start.In(t.Zone).Zone()
		wall = r.Start.Unix() + int64(offset)
	}
	if !r.from.local && (seconds%secondsInDay != 0 || wall != r.from.wall && wall%secondsInDay != 0) {
		return r.Start.Add(t.Interval), nil
	}
	return t.endAt(r.Start, stamp{wall: wall + seconds, local: true, isDay: r.from.isDay}, seconds)
}

// endAt returns the moment at which a reading ends, which lasts so many seconds by the clock. One of up to an hour lies
// within an hour that the clocks repeat, and so ends at the first moment that fits. A longer one spans that hour.
func (t *table) endAt(start time.Time, end stamp, byClock int64) (time.Time, error) {
	ends := end.instants(t.Zone)
	if end.local && (ends == nil || byClock <= secondsInHour) {
		ends = append(ends, end.justAfter(t.Zone)...)
	}
	ends = slices.DeleteFunc(ends, func(end time.Time) bool { return !end.After(start) })
	switch {
	case len(ends) == 0:
		return start, errors.New("its end is not after its start, or is a time that the clocks skip")
	case len(ends) > 1 && byClock > secondsInHour && !end.isDay:
		return start, fmt.Errorf("the clocks of %v repeat its end; give a column end, with offsets", t.Zone)
	}
	return slices.MinFunc(ends, time.Time.Compare), nil
}

// joinDays is for readings of whole days whose starts have offsets, when no zone is named. The next start then shows a day's length.
func (t *table) joinDays(own []*row) error {
	if t.hasEnd() || t.Zone != nil || t.Interval%(24*time.Hour) != 0 {
		return nil
	}
	clocksChange := []time.Month{time.March, time.April, time.September, time.October, time.November}
	for i, r := range own {
		switch {
		case i+1 < len(own) && own[i+1].Start.Sub(r.End).Abs() <= time.Hour:
			r.End = own[i+1].Start
		case r.Start.Unix()%secondsInDay != 0 && (slices.Contains(clocksChange, r.Start.Month()) || slices.Contains(clocksChange, r.End.Month())):
			return r.errorf("the clocks may change within it, so name the meters' time zone, as in --zone Europe/Berlin")
		}
	}
	return nil
}

// checkGaps refuses an interval that the file's own times contradict.
func (t *table) checkGaps() error {
	if t.hasEnd() || t.confirms(Gaps) {
		return nil
	}
	if t.Interval < 24*time.Hour && !slices.ContainsFunc(t.rows, func(r row) bool { return !r.from.isDay }) {
		return t.rows[0].errorf("%q has no time of day, though --interval is %v; put the date and the time in one cell, or give --confirm gaps", t.rows[0].cell(t.start), t.Interval)
	}
	const regular = 4 // so many equal steps in a row are no accident
	var spaced *row
	var step time.Duration
	for _, own := range t.byMember {
		for i, run := 1, 0; i < len(own); i++ {
			gap := own[i].Start.Sub(own[i-1].Start)
			if !own[i].Start.After(own[i-1].End) {
				spaced = nil
				break
			}
			if run++; i > 1 && gap != own[i-1].Start.Sub(own[i-2].Start) {
				run = 1
			}
			if run >= regular && gap <= time.Hour {
				spaced, step = own[i], gap
			}
		}
		if spaced != nil {
			return spaced.errorf("the readings of %s are %v apart, but --interval is %v; correct that, or give --confirm gaps", spaced.name, step, t.Interval)
		}
	}
	return nil
}
