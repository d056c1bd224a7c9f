package meters

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"
)

// A sample is some true readings, and a file that has them.
type sample struct {
	*rand.Rand
	truth     Readings
	format    Format
	separator string
	columns   []string
	isKWh     bool
	decimal   string
	lines     []string
	rows      []int // the places of the readings among the lines
	isOpen    bool  // a flag is left out that the file may need
}

func pick[T any](s *sample, choices ...T) T { return choices[s.IntN(len(choices))] }

func (s *sample) sometimes() bool { return s.IntN(4) == 0 }

func (s *sample) line(cells map[string]string) string {
	var written []string
	for _, column := range s.columns {
		cell := cells[column]
		if strings.ContainsAny(cell, s.separator+"\"\n") {
			cell = `"` + strings.ReplaceAll(cell, `"`, `""`) + `"`
		}
		written = append(written, cell)
	}
	return strings.Join(written, s.separator)
}

func (s *sample) energy(wh int64) string {
	if s.isKWh {
		return fmt.Sprintf("%d%s%03d", wh/1000, s.decimal, wh%1000)
	}
	return fmt.Sprint(wh)
}

func newSample(seed uint64) *sample {
	s := &sample{Rand: rand.New(rand.NewPCG(seed, 1)), truth: make(Readings)}
	s.separator, s.decimal, s.isKWh = pick(s, ",", ";", "\t"), pick(s, ".", ","), pick(s, true, false)
	zone, _ := time.LoadLocation(pick(s, "Europe/Berlin", "America/Los_Angeles", "UTC", "Australia/Sydney"))
	interval := pick(s, 15*time.Minute, time.Hour, 24*time.Hour)
	dates := pick(s, []string{"2006-01-02", ""}, []string{"2006.01.02", ""}, []string{"2 Jan 2006", ""}, []string{"Jan 2, 2006", ""},
		[]string{"02.01.2006", "day-first"}, []string{"2/1/06", "day-first"}, []string{"02-01-06", "day-first"},
		[]string{"1/2/2006", "month-first"}, []string{"01.02.2006", "month-first"}, []string{"06/01/02", "year-first"})
	layout := dates[0] + pick(s, " 15:04", " 15:04:05", " 3:04 PM", " 15.04", " 15:04Z07:00", "T15:04:05Z07:00")
	if interval == 24*time.Hour && !s.sometimes() {
		layout = dates[0]
	}
	s.format = Format{Interval: interval, Zone: zone, Dates: DateOrder(dates[1]), Decimal: map[string]DecimalMark{".": Point, ",": Comma}[s.decimal]}
	if s.sometimes() && dates[0] != "01.02.2006" { // nobody but the caller can know that such a date begins with the month
		s.format.Dates, s.isOpen = "", dates[1] != ""
	}
	if s.IntN(2) == 0 {
		s.format.Decimal, s.isOpen = "", s.isOpen || s.isKWh
	}
	s.columns = append([]string{"member", "start", "energy"}, pick(s, nil, []string{"note"}, []string{"end"}, []string{"unit", "note"}, []string{"end", "meter"})...)
	if s.sometimes() {
		s.Shuffle(len(s.columns), func(i, k int) { s.columns[i], s.columns[k] = s.columns[k], s.columns[i] })
	}
	unitName := map[bool]string{false: "Wh", true: "kWh"}[s.isKWh]
	s.lines = pick(s, nil, []string{"Readings of 2027-06-01", ""}, []string{"Exported" + s.separator + "01.07.2027 08:00", `"Our" meters`})
	s.lines = append(s.lines, s.line(map[string]string{
		"member": "Member", "start": "start", "end": "End", "note": "note", "unit": "unit", "meter": "meter", "energy": fmt.Sprintf(pick(s, "delivered_%s", "Delivered (%s)"), unitName),
	}))
	// Most of these days are just before the clocks change in one of the zones.
	day := pick(s, [2]int{3, 14}, [2]int{3, 28}, [2]int{4, 4}, [2]int{6, 1}, [2]int{6, 27}, [2]int{10, 31}, [2]int{11, 7})
	var sum int64
	for _, name := range []string{"elm", "007", "oak"}[:1+s.IntN(3)] {
		start := time.Date(2027, time.Month(day[0]), day[1], 0, 0, 0, 0, zone)
		for range 2 + s.IntN(14) {
			r := Reading{Start: start, End: start.Add(interval), Wh: pick(s, 0, s.Int64N(1000), s.Int64N(20_000))}
			if interval == 24*time.Hour {
				r.End = start.AddDate(0, 0, 1)
			}
			s.truth[name], s.rows, sum, start = append(s.truth[name], r), append(s.rows, len(s.lines)), sum+r.Wh, r.End
			s.lines = append(s.lines, s.line(map[string]string{
				"member": pick(s, name, strings.ToUpper(name), `="`+name+`"`), "start": r.Start.Format(layout), "end": r.End.Format(layout), "energy": s.energy(r.Wh),
				"note": pick(s, "", "", "read on site", "snow, and ice; 2 panels", "two\nlines", `a 5" pipe`), "unit": unitName, "meter": "A-17",
			}))
		}
		s.lines = append(s.lines, pick(s, nil, []string{""}, []string{s.line(nil)})...)
	}
	if s.sometimes() {
		s.lines = append(s.lines, s.line(map[string]string{"member": pick(s, "", "Total", "Gesamtergebnis", "Total général"), "energy": s.energy(sum)}))
	}
	return s
}

// soundTitles and soundColumns say nothing against any readings.
var (
	soundTitles = []string{"Meter readings, June 1, 2027||", "Exported|June 2, 2027|", "Exported|2027-06-02|08:15", "Date|2027-06-02|Account|123456", "Account|54321|Meter|987",
		"Meter readings|Week 22|2027", "12, Rue Victor Hugo, 75001, Paris||", "Kundennummer|4711|Datum|02.06.2027", "Printed 2027-07-01 08:00 UTC", "Price per kWh|0.08"}
	soundColumns = [][2]string{{"Feed-in tariff (EUR/kWh)", "EUR 0.08"}, {"export_price_per_kwh", "EUR 0.08"}, {"received", "2027-06-02 08:00"}, {"exported", "yes"}, {"type", "Import/export meter"}}
)

// addTitle is given cells with bars between them.
func (s *sample) addTitle(cells string) {
	title := strings.Split(cells, "|")
	for i, cell := range title {
		if strings.Contains(cell, s.separator) {
			title[i] = `"` + cell + `"`
		}
	}
	s.lines = slices.Insert(s.lines, 0, strings.Join(title, s.separator))
	for i := range s.rows {
		s.rows[i]++
	}
}

func (s *sample) addColumn(name, cell string) {
	s.lines[s.rows[0]-1] += s.separator + name
	for _, at := range s.rows {
		s.lines[at] += s.separator + cell
	}
}

// stateOtherwise has the file contradict the way in which it is read, so that only a refusal is right.
func (s *sample) stateOtherwise() string {
	other := map[bool]string{false: "kWh", true: "Wh"}[s.isKWh]
	titles := []string{"Energy (" + other + ")", "All values are " + other, "Direction|Grid import", "Interval: 5 min", "5-minute values"}
	columns := [][2]string{{"type", "Electric usage"}, {"direction", "Grid import"}, {"duration", "00:05:00"}, {"duration", "0.5 h"}}
	if _, err := Parse([]byte(s.file()), Format{Interval: s.format.Interval, Dates: s.format.Dates, Decimal: s.format.Decimal}); err != nil && strings.Contains(err.Error(), "has no offset") {
		titles = append(titles, "All times in UTC+5", "Time zone|Asia/Tokyo", "Time zone|+05:00")
		columns = append(columns, [2]string{"offset", "+05:00"})
	}
	if column := pick(s, columns...); s.IntN(2) == 0 {
		s.addColumn(column[0], column[1])
	} else {
		s.addTitle(pick(s, titles...))
	}
	s.truth = nil
	return s.file()
}

func (s *sample) file() string {
	return pick(s, "", "\ufeff") + strings.ReplaceAll(strings.Join(s.lines, "\n")+"\n", "\n", pick(s, "\n", "\r\n", "\r"))
}

// slips has, by name, what people and copies do to a file. Each is given one reading and the place of its line, and returns the file.
var slips = map[string]func(s *sample, r Reading, at int) string{
	"sorted with the header": func(s *sample, _ Reading, at int) string {
		line := s.lines[at]
		s.lines = slices.Insert(slices.Delete(s.lines, at, at+1), 0, line)
		return s.file()
	},
	"a statement to the contrary": func(s *sample, _ Reading, _ int) string { return s.stateOtherwise() },
	"a total in another unit": func(s *sample, _ Reading, _ int) string {
		var sum int64
		for _, r := range s.inOrder() {
			sum += r.Wh
		}
		s.lines = append(s.lines, s.line(map[string]string{"member": "Total", "energy": s.energy(sum) + map[bool]string{false: " kWh", true: " Wh"}[s.isKWh]}))
		if sum > 100 && !s.isKWh { // kWh with three decimals are also Wh with thousands
			s.truth = nil
		}
		return s.file()
	},
	"a stray quote": func(s *sample, _ Reading, at int) string {
		for _, at := range []int{at, pick(s, s.rows...)}[:1+s.IntN(2)] {
			cells := strings.Split(s.lines[at], s.separator)
			i := s.IntN(len(cells))
			cells[i] = pick(s, `"`+cells[i], cells[i]+`"`)
			s.lines[at] = strings.Join(cells, s.separator)
		}
		return s.file()
	},
	"a second meter that agrees": func(s *sample, r Reading, at int) string {
		if r.Start.Add(time.Hour).Hour() != r.Start.Hour() { // or else the second line is a true one, for the hour that is repeated
			s.lines, s.truth = slices.Insert(s.lines, at, s.lines[at]), nil
		}
		return s.file()
	},
	"cut short": func(s *sample, _ Reading, _ int) string {
		last := s.rows[len(s.rows)-1]
		s.lines = s.lines[:last+1]
		s.lines[last] = s.lines[last][:len(s.lines[last])-s.IntN(min(len(s.lines[last])-1, 12))]
		return strings.Join(s.lines, "\n")
	},
	"a footnote": func(s *sample, r Reading, at int) string {
		return s.retype(at, s.energy(r.Wh), s.energy(r.Wh)+pick(s, "¹", "²", "①", "*"))
	},
	"the other mark": func(s *sample, r Reading, at int) string {
		return s.retype(at, s.energy(r.Wh), strings.NewReplacer(".", ",", ",", ".").Replace(s.energy(r.Wh)))
	},
	"a comma with no quotes": func(s *sample, r Reading, at int) string {
		s.lines[at] = strings.TrimSuffix(s.lines[at], s.separator)
		return s.retype(at, `"`+s.energy(r.Wh)+`"`, s.energy(r.Wh))
	},
	"another separator": func(s *sample, _ Reading, at int) string {
		s.lines[at] = strings.ReplaceAll(s.lines[at], s.separator, pick(s, ",", ";", "\t", "|"))
		return s.file()
	},
	"a cell that is lost": func(s *sample, _ Reading, at int) string {
		cells := strings.Split(s.lines[at], s.separator)
		if i := s.IntN(len(cells)); len(cells) == len(s.columns) {
			cells[i] = ""
			s.lines[at] = strings.Join(pick(s, cells, slices.Delete(slices.Clone(cells), i, i+1)), s.separator)
		}
		return s.file()
	},
	"ranges of times": func(s *sample, _ Reading, _ int) string {
		for i, r := range s.inOrder() {
			s.lines[s.rows[i]] = strings.Replace(s.lines[s.rows[i]], r.Start.Format(" 15:04")+s.separator, r.Start.Format(" 15:04-")+r.End.Format("15:04")+s.separator, 1)
		}
		return s.file()
	},
	"the other unit in the header": func(s *sample, _ Reading, _ int) string {
		if header := &s.lines[s.rows[0]-1]; slices.Contains(s.columns, "unit") {
			*header = strings.NewReplacer("kWh", "Wh", "Wh", "kWh").Replace(*header)
		}
		return s.file()
	},
}

// retype changes a whole cell of one line.
func (s *sample) retype(at int, cell, typed string) string {
	line := s.separator + s.lines[at] + s.separator
	line = strings.Replace(line, s.separator+cell+s.separator, s.separator+typed+s.separator, 1)
	s.lines[at] = line[1 : len(line)-1]
	return s.file()
}

func (s *sample) inOrder() []Reading {
	return slices.Concat(s.truth["elm"], s.truth["007"], s.truth["oak"])
}

// isTrue allows a reading that is marked as cut to be less than the truth, since the Adjuster lowers no deal by it.
func (s *sample) isTrue(got Readings) bool {
	for name, own := range got {
		if own[len(own)-1].Cut == CutInName && s.truth[name] == nil {
			return true
		}
	}
	for name, own := range s.truth {
		agrees := func(want, r Reading) bool {
			return r.Start.Equal(want.Start) && r.End.Equal(want.End) && (r.Wh == want.Wh || r.Cut == CutInEnergy && r.Wh < want.Wh)
		}
		if !slices.EqualFunc(own, got[name], agrees) {
			return false
		}
	}
	return len(got) == len(s.truth)
}

func TestEveryDialectGivesTheTruth(t *testing.T) {
	for seed := range uint64(600) {
		s := newSample(seed)
		plain := s.file()
		column := pick(s, soundColumns...)
		s.addColumn(column[0], column[1])
		s.addTitle(pick(s, pick(s, soundTitles...), pick(s, soundTitles...), "All times in "+s.format.Zone.String()))
		for _, file := range []string{plain, s.file()} {
			got, err := Parse([]byte(file), s.format)
			asks := err != nil && (strings.Contains(err.Error(), "say which with --dates") || strings.Contains(err.Error(), "say which with --decimal"))
			if !(err == nil && s.isTrue(got) || asks && s.isOpen) {
				t.Fatalf("seed %d, %+v:\n%q\ngives %s, %v", seed, s.format, file, summary(got), err)
			}
		}
	}
}

// Each member joins at some time of a month, and every row names the month's last day as its end.
func TestAnEndDayMeansTheSameInEveryRow(t *testing.T) {
	for seed := range uint64(200) {
		s := &sample{Rand: rand.New(rand.NewPCG(seed, 2)), truth: make(Readings)}
		first := time.Date(2027, time.Month(4+s.IntN(6)), 1, 0, 0, 0, 0, berlin)
		next, layout := first.AddDate(0, 1, 0), pick(s, time.DateOnly, "2006-01-02 15:04")
		file := "member,start,end,delivered_wh\n"
		for _, name := range []string{"elm", "oak", "yew"} {
			start := pick(s, first, first.AddDate(0, 0, s.IntN(30)).Add(time.Duration(s.IntN(2)*14)*time.Hour))
			s.truth[name] = []Reading{{Start: start, End: next, Wh: 1}}
			file += fmt.Sprintf("%s,%s,%s,1\n", name, start.Format("2006-01-02 15:04"), next.AddDate(0, 0, -1).Format(layout))
		}
		if got, err := Parse([]byte(file), Format{Zone: berlin, EndDay: Included}); err != nil || !s.isTrue(got) {
			t.Fatalf("%q gives %s, %v", file, summary(got), err)
		}
	}
}

func TestASlipGivesTheTruthOrARefusal(t *testing.T) {
	for name, slip := range slips {
		t.Run(name, func(t *testing.T) {
			refused := 0
			for seed := range uint64(200) {
				s := newSample(seed)
				i := s.IntN(len(s.rows))
				file := slip(s, s.inOrder()[i], s.rows[i])
				got, err := Parse([]byte(file), s.format)
				if err != nil && strings.Contains(err.Error(), "line") {
					refused++
				} else if err != nil || !s.isTrue(got) {
					t.Fatalf("seed %d, %+v:\n%q\ngives %s, %v", seed, s.format, file, summary(got), err)
				}
			}
			if refused == 0 {
				t.Error("no file was refused, so the slip was never made")
			}
		})
	}
}

// BenchmarkParse reads a day of quarters for 10,000 members.
func BenchmarkParse(b *testing.B) {
	file := []byte("Member;Start;Delivered (kWh);Meter\n")
	random := rand.New(rand.NewPCG(1, 2))
	for i := range 960_000 {
		file = fmt.Appendf(file, "house-%d;%s;%d,%03d;A-%[1]d\n", i/96, minute(15*(i%96)).Format("02.01.2006 15:04"), random.IntN(3), random.IntN(1000))
	}
	b.ReportAllocs()
	for b.Loop() {
		if _, err := Parse(file, Format{Interval: 15 * time.Minute, Zone: berlin}); err != nil {
			b.Fatal(err)
		}
	}
}
