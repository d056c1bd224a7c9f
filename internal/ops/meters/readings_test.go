package meters

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"
	_ "time/tzdata"
	"unicode/utf16"

	"tidewater.example/sealed/client"
)

var berlin, _ = time.LoadLocation("Europe/Berlin")

// summary gives each reading as its member, its start in UTC, its minutes and its Wh.
func summary(all Readings) string {
	var lines []string
	for _, name := range all.Members() {
		for _, r := range all[name] {
			lines = append(lines, fmt.Sprint(name, " ", r.Start.UTC().Format("01-02T15:04"), " ", r.End.Sub(r.Start).Minutes(), " ", r.Wh))
		}
	}
	return strings.Join(lines, "; ")
}

func inUTF16(text string) string {
	file := []byte{0xff, 0xfe}
	for _, u := range utf16.Encode([]rune(text)) {
		file = append(file, byte(u), byte(u>>8))
	}
	return string(file)
}

func TestFilesAsSpreadsheetsSaveThem(t *testing.T) {
	const want = "007 06-01T10:00 15 600; elm 06-13T11:45 15 1255"
	for name, file := range map[string]string{
		"plain":      "member,start,delivered_wh\n007,2027-06-01T12:00:00+02:00,600\nelm,2027-06-13T11:45:00Z,1255",
		"German":     "\ufeffsep=;\r\nZählerstände\r\n;;\r\nMember;Start;Delivered (kWh)\r\n;;kWh\r\n=\"007\";01.06.2027 12:00;0,6\r\nElm;13.06.27 13:45;1,255\r\nSumme;;1,855\r\n;;\r\n",
		"American":   "delivered_wh,note,start,member\r\"600\",\"two\nlines\",6/1/27 12:00 PM,\"=\"\"007\"\"\"\r\"1,255\",,6/13/27 1:45 PM,elm\r",
		"British":    inUTF16("member\tstart\tend\tdelivered_wh\n007\t01/06/2027 12:00\t01/06/2027 12:15\t599.5 Wh\nelm\t13/06/2027 13:45\t13/06/2027 14:00\t1.2554E+03\n"),
		"grouped":    "member;start;delivered_wh\n'007;1 Jun 2027 12:00;600\nelm;13-Jun-27 13:45;1.255\n",
		"spaced":     "member, start, delivered kWh,\n 007 , 2027/06/01 12:00, .6,\n  \nelm, 2027-06-13 17:15+0530, １.２５５,\n",
		"serial":     "member;start;delivered_wh\n007;46539,5;600\nelm;46551,5729166667;1\u00a0255\n",
		"sent twice": "member,start,delivered_wh\n007,2027-06-01 12:00,600\nelm,2027-06-13 13:45,1255\n007,2027-06-01T10:00Z,600\n",
	} {
		decimal := map[string]DecimalMark{"American": Point, "grouped": Comma}[name] // their Wh could have three decimals
		got, err := Parse([]byte(file), Format{Interval: 15 * time.Minute, Zone: berlin, Decimal: decimal})
		if err != nil || summary(got) != want {
			t.Errorf("%s: %s, %v", name, summary(got), err)
		}
	}
}

func TestAFileThatCouldBeMisreadIsRefusedWithItsCure(t *testing.T) {
	const header, noon = "member,start,delivered_wh\n", "elm,2027-06-01 12:00,"
	for file, says := range map[string]string{
		"":                                "no line names",
		"member,start,delivered\n" + noon: "delivered_wh or delivered_kwh",
		"member,start,delivered_wh,delivered_kwh": "two columns",
		header:                                      "no readings",
		header + noon:                               `line 2: the energy ""`,
		header + noon + "#N/A":                      "is no number",
		header + noon + "-5":                        "negative",
		header + noon + "5 kWh":                     "not in the unit",
		header + noon + "1e99":                      "over a million",
		header + noon + "1,255":                     "more cells",
		header + noon + "1.255":                     "--decimal",
		header + noon + "1.5\n" + noon + `"1,5"`:    "line 3",
		header + noon + "5\n" + noon + "6":          "lines 2 and 3",
		header + noon + "5\nelm,2027-06-01 12:05,5": "lines 2 and 3",
		"meter," + header + "east," + noon + "5\nwest," + noon + "5":        "lines 2 and 3",
		"member,start,delivered_kwh,note\n" + noon + "0,85,":                "more cells",
		header + "elm,01/06/2027 12:00,5":                                   "--dates",
		header + "elm,13/06/2027 12:00,5\nelm,06/14/2027 12:00,5":           "line 3",
		header + "elm,2027-06-31 12:00,5":                                   "is no time",
		header + "elm,,5":                                                   "is no time",
		header + "elm,46539.51,5":                                           "no whole minute",
		header + "elm,2027-03-28 02:15,5":                                   "skip or repeat",
		header + "elm,2027-10-31 02:15,5":                                   "skip or repeat",
		header + ",2027-06-01 12:00,5":                                      "the member's name",
		"member,start,delivered_wh,note\n" + noon + "5,\"a\n" + noon + "6,": "quote is not closed",
		"member,start,end,delivered_wh\n" + noon + "2027-06-01 12:00,5":     "not after its start",
		"member,start,end,delivered_wh\n" + noon + "2027-06-01 13:00,5":     "--interval is 15m",
		"member;start;delivered_kwh\nelm;2027-06-01 12:00;1.255":            "--decimal",
		"member;start;delivered_wh\nelm;2027-06-01 12:00;850.000":           "--decimal",
		header + noon + `"850,000"`:                                         "--decimal",
	} {
		got, err := Parse([]byte(file), Format{Interval: 15 * time.Minute, Zone: berlin})
		if !errors.Is(err, client.ErrMalformed) || !strings.Contains(err.Error(), says) {
			t.Errorf("%q gives %s, %v", file, summary(got), err)
		}
	}
	for says, f := range map[string]Format{"--zone": {Interval: time.Hour}, "--interval": {Zone: berlin}} {
		if _, err := Parse([]byte(header+noon+"5"), f); err == nil || !strings.Contains(err.Error(), says) {
			t.Errorf("without %s: %v", says, err)
		}
	}
	if got, err := Parse([]byte("member,start,delivered_kwh\n"+noon+"1.255"), Format{Interval: time.Hour, Zone: time.UTC}); summary(got) != "elm 06-01T12:00 60 1255" {
		t.Errorf("kWh with three decimals: %s, %v", summary(got), err)
	}
	got, err := Parse([]byte(header+"elm,01/06/2027 12:00,1.255"), Format{time.Hour, time.UTC, Comma, MonthFirst})
	if err != nil || summary(got) != "elm 01-06T12:00 60 1255" {
		t.Errorf("with the cures: %s, %v", summary(got), err)
	}
}

func TestAnUnquotedCommaNeverCutsAReadingShort(t *testing.T) {
	const noted, unnamed = "member,start,delivered_kwh,note\n", "member,start,delivered_kwh,\n"
	const elm, oak = "elm,2027-06-01 12:00,", "\noak,2027-06-01 12:00,"
	f := Format{Interval: time.Hour, Zone: time.UTC}
	for _, file := range []string{
		noted + elm + "0,85 ,",
		noted + elm + "0,85 kWh,",
		noted + elm + "+0,85,",
		noted + elm + "1,250.5,",
		noted + elm + "1.250,5,",
		noted + elm + "8,5E-01,",
		noted + elm + "0,85" + oak + "2",
		unnamed + elm + "0,85",
	} {
		if got, err := Parse([]byte(file), f); !errors.Is(err, client.ErrMalformed) || !strings.Contains(err.Error(), "line 2: ") || !strings.Contains(err.Error(), "in quotes") {
			t.Errorf("%q gives %s, %v", file, summary(got), err)
		}
	}
	for _, file := range []string{
		noted + elm + "1,85" + oak + "2,",
		noted + elm + "1,85" + oak + "2,7\nTotal,,3",
		noted + elm + "1,2 panels down" + oak + "2",
		noted + elm + "1.0,85," + oak + "2,,",
		unnamed + elm + "1,checked" + oak + "2,",
		strings.ReplaceAll(unnamed+elm+"1,85"+oak+"2", ",", ";"),
	} {
		if got, err := Parse([]byte(file), f); summary(got) != "elm 06-01T12:00 60 1000; oak 06-01T12:00 60 2000" {
			t.Errorf("%q gives %s, %v", file, summary(got), err)
		}
	}
}

func TestLocalTimesAcrossAChangeOfTheClocks(t *testing.T) {
	const file = `member,start,end,delivered_wh
		elm,2027-03-28 01:00,2027-03-28 02:00,1
		elm,2027-03-28 03:00,2027-03-28 04:00,2
		elm,2027-10-31 01:00,2027-10-31 02:00,3
		elm,2027-10-31 02:00,2027-10-31 02:00,4
		elm,2027-10-31 02:00,2027-10-31 03:00,5
		elm,2027-10-31 23:00,2027-10-31 24:00,6`
	const want = "elm 03-28T00:00 60 1; elm 03-28T01:00 60 2; elm 10-30T23:00 60 3; elm 10-31T00:00 60 4; elm 10-31T01:00 60 5; elm 10-31T22:00 60 6"
	if got, err := Parse([]byte(file), Format{Zone: berlin}); err != nil || summary(got) != want {
		t.Errorf("%s, %v", summary(got), err)
	}
}

func FuzzParse(f *testing.F) {
	f.Add("member;start;end;delivered_kwh\nelm;1.6.27 1:00 pm;46539,6;1.000,5e-1 kWh")
	f.Fuzz(func(t *testing.T, file string) {
		all, _ := Parse([]byte(file), Format{Zone: berlin})
		for _, own := range all {
			if slices.ContainsFunc(own, func(r Reading) bool { return r.Wh < 0 || !r.Start.Before(r.End) }) {
				t.Errorf("%q gives %+v", file, own)
			}
		}
	})
}

var noon = time.Date(2027, time.June, 1, 12, 0, 0, 0, time.UTC)

func minute(n int) time.Time { return noon.Add(time.Duration(n) * time.Minute) }

func TestAReadingIsSharedAmongItsSellersDeals(t *testing.T) {
	readings := Readings{"elm": {{Start: minute(0), End: minute(15), Wh: 100}, {Start: minute(15), End: minute(30), Wh: 9000}, {Start: minute(45), End: minute(60)}}}
	sale := func(position uint64, from, to int, wh int64) Sale {
		return Sale{Position: position, Seller: "elm", Start: minute(from), End: minute(to), SignedWh: wh, BilledWh: wh}
	}
	var got []string
	findings := Plan(readings, []Sale{sale(3, 0, 30, 200), sale(2, 0, 15, 100), sale(1, 5, 10, 100), sale(4, 30, 45, 7), sale(5, 30, 60, 8), sale(6, 50, 55, 9)})
	for _, f := range findings {
		got = append(got, fmt.Sprint(f.Position, ":", f.DeliveredWh(), ":", f.Whole()))
	}
	if want := "1:34:true 2:33:true 3:133:true 4:7:false 5:4:false 6:0:true"; strings.Join(got, " ") != want {
		t.Errorf("got %v, want %s", got, want)
	}
	var r Report
	if due := r.sortOut(findings); len(due) != 4 || r.Unmetered != 2 || len(r.Unsettled) != 1 || r.leftovers() == nil {
		t.Errorf("%d are due, and the report is %+v", len(due), r)
	}
}

func TestSharesAddUpToTheReadingsWhateverTheOrder(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for range 1000 {
		var own []Reading
		var sales []Sale
		for i := range 8 {
			start := random.IntN(119)
			own = append(own, Reading{Start: minute(15 * i), End: minute(15*i + 15), Wh: random.Int64N(1e9)})
			sales = append(sales, Sale{Position: uint64(i), Seller: "elm", Start: minute(start), End: minute(start + 1 + random.IntN(120-start)), SignedWh: 1 + random.Int64N(1e9)})
		}
		var want, got int64
		for _, r := range own {
			var sold int64
			for _, s := range sales {
				sold += s.before(r.End) - s.before(r.Start)
			}
			want += min(sold, r.Wh)
		}
		findings := Plan(Readings{"elm": own}, sales)
		for _, f := range findings {
			got += f.DeliveredWh()
			if !f.Whole() || f.ShortWh < 0 || f.DeliveredWh() < 0 {
				t.Fatalf("%+v", f)
			}
		}
		slices.Reverse(sales)
		if got != want || !slices.Equal(Plan(Readings{"elm": own}, sales), findings) {
			t.Fatalf("%d Wh of %d, or another order gives other shares: %+v", got, want, findings)
		}
	}
}
