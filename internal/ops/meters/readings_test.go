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
		"plain":        "member,start,delivered_wh\n007,2027-06-01T12:00:00+02:00,600\nelm,2027-06-13T11:45:00Z,1255",
		"German":       "\ufeffsep=;\r\nZählerstände\r\n;;\r\nMember;Start;Delivered (kWh)\r\n;;kWh\r\n=\"007\";01.06.2027 12:00;0,6\r\nElm;13.06.27 13:45;1,255\r\nSumme;;1,855\r\n;;\r\n",
		"American":     "delivered_wh,note,start,member\r\"600\",\"two\nlines\",6/1/27 12:00 PM,\"=\"\"007\"\"\"\r\"1,255\",,6/13/27 1:45 PM,elm\r",
		"British":      inUTF16("member\tstart\tend\tdelivered_wh\n007\t01/06/2027 12:00\t01/06/2027 12:15\t599.5 Wh\nelm\t13/06/2027 13:45\t13/06/2027 14:00\t1.2554E+03\n"),
		"grouped":      "member;start;delivered_wh\n'007;1 Jun 2027 12:00;600\nelm;13-Jun-27 13:45;1.255\n",
		"spaced":       "member, start, delivered kWh,\n 007 , 2027/06/01 12:00, .6,\n  \nelm, 2027-06-13 17:15+0530, １.２５５,\n",
		"serial":       "member;start;delivered_wh\n007;46539,5;600\nelm;46551,5729166667;1\u00a0255\n",
		"joined":       "member,start,delivered_wh\n007,2027-06-01 12:00,600\n\ufeffmember,start,delivered_wh\nelm,2027-06-13 13:45,1255\nToplam,,1855\nExported,2027-07-01\nGenerated on Jul 1, 2027\n",
		"Finnish":      "Z\xe4hler\nmember;start;delivered_wh\n007;1.6.2027 12.00;600\nelm;2027.06.13 13:45;1\xa0255\n;;1\xa0855\n",
		"subtotals":    "member,start,delivered_wh\n007,01-06-27 12:00,600\n007 Total,,600\nelm,13-06-27 13:45,1255\nelm Ergebnis,,1255\nTotaal,,1855\nAverage,,927.5\n",
		"two flows":    "Member,Start,Delivered (kWh),Fed in (kWh),Time zone\n007,2027-06-01 12:00,0.02,0.6,CEST\nelm,2027-06-13 13:45,0,1.255,Europe/Berlin\n",
		"total above":  "Summe;01.06.2027;1855\nmember;start;delivered_wh;timezone\n007;2027-06-01 12:00;600;CET\nelm;2027-06-13 13:45;1255;local\nTotal;;#WERT!\n",
		"last seconds": "member,start,end,delivered_wh\n007,2027-06-01 12:00,2027-06-01 12:14:59,600\nelm,2027-06-13 13:45,2027-06-13 13:59:59,1255\n",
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
		"meter," + header + "east," + noon + "5\nwest," + noon + "5":   "lines 2 and 3",
		"member,start,delivered_kwh,note\n" + noon + "0,85,":           "in quotes",
		"elm,2027-06-01 11:00,5\n" + header + noon + "5":               "line 1: looks like a reading",
		header + noon + "5\n" + noon + "5":                             "--confirm repeats",
		header + noon + "1200¹":                                        "is no number",
		header + noon + "5\nTotal,,905\n":                              "not the sum",
		header + noon + "5\noak,,5\n":                                  "label it Total",
		header + noon + "5\nmember,start,delivered_kwh\n":              "another header",
		header + noon + "5\noak;2027-06-01 12:00;5\n":                  "not in the header's columns",
		"Unit: kWh\n" + header + noon + "5":                            `the unit "kWh"`,
		"member,start,delivered_wh,unit\n" + noon + "5,kilowatt-hours": "its unit",
		"member,start,delivered_wh,unit\n" + noon + "5,kWh (net)":      "its unit",
		header + ",,kWh\n" + noon + "5":                                `the unit "kWh"`,
		header + "elm,2027-06-01 13:00-14:00,5":                        "range",
		header + "elm,2027-06-01 06:00-07:00,5":                        "range",
		header + "elm,27/06/01 12:00,5":                                "--dates year-first",
		header + "elm,06.01.2027 12:00 PM,5":                           "--dates month-first",
		header + "elm,06/01/2027 12:00,5\noak,13/06/2027 12:00,5":      "--dates",
		header + "elm,2027-06-01,5":                                    "no time of day",
		header + noon + "5\nelm,2027-06-01 13:00,5\nelm,2027-06-01 14:00,5\nelm,2027-06-01 15:00,5\nelm,2027-06-01 16:00,5": "1h0m0s apart",
		"member,start,delivered_wh,unit\n" + noon + "5,kWh":                                                                 `the unit "kWh"`,
		"member,start,delivered_wh,tz\n" + noon + "5,UTC":                                                                   `its tz is "UTC"`,
		"member,start,delivered_wh,minutes\n" + noon + "5,60":                                                               `its minutes is "60"`,
		"member,start,delivered_wh,until\n" + noon + "5,13:00":                                                              `its until is "13:00"`,
		"member,start,delivered_wh,direction\n" + noon + "5,Import":                                                         "its direction",
		"member,start,delivered_wh,received_wh\n" + noon + "5,9000":                                                         "fed_in_wh",
		"member,start,delivered_wh,meter\n" + noon + "50":                                                                   "--confirm whole",
		"member,start,delivered_wh,used_wh\n" + noon + "5,7\noak,2027-06-01 12:00,7\n":                                      "fewer cells",
		"member,start,price,delivered_wh,note\n" + noon + "0,25,600\n":                                                      "in quotes",
		"member;start;delivered_kwh\nelm;2027-06-01 12:00;0,6\noak;2027-06-01 12:00;2.500":                                  "another mark",
		header + "elm,01/06/2027 12:00,5":                                                                                   "--dates",
		header + "elm,13/06/2027 12:00,5\nelm,06/14/2027 12:00,5":                                                           "line 3",
		header + "elm,2027-06-31 12:00,5":                                                                                   "is no time",
		header + "elm,,5":                                                                                                   "is no time",
		header + "elm,46539.51,5":                                                                                           "no whole minute",
		header + "elm,2027-03-28 02:15,5":                                                                                   "skip or repeat",
		header + "elm,2027-10-31 02:15,5":                                                                                   "skip or repeat",
		header + ",2027-06-01 12:00,5":                                                                                      "the member's name",
		"member,start,delivered_wh,note\n" + noon + "5,\"a\n" + noon + "6,":                                                 "quote is not closed",
		"member,start,end,delivered_wh\n" + noon + "2027-06-01 12:00,5":                                                     "not after its start",
		"member,start,end,delivered_wh\n" + noon + "2027-06-01 13:00,5":                                                     "--interval is 15m",
		"member;start;delivered_kwh\nelm;2027-06-01 12:00;1.255":                                                            "--decimal",
		"member;start;delivered_wh\nelm;2027-06-01 12:00;850.000":                                                           "--decimal",
		header + noon + `"850,000"`:                                                                                         "--decimal",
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
	got, err := Parse([]byte(header+"elm,01/06/2027 12:00,1.255"), Format{Interval: time.Hour, Zone: time.UTC, Decimal: Comma, Dates: MonthFirst})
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
		noted + elm + "0,85",
		noted + elm + "0,85" + oak + "2",
		noted + elm + "1,85" + oak + "2,",
		unnamed + elm + "0,85",
	} {
		if got, err := Parse([]byte(file+"\n"), f); !errors.Is(err, client.ErrMalformed) || !strings.Contains(err.Error(), "line 2: ") || !strings.Contains(err.Error(), "in quotes") {
			t.Errorf("%q gives %s, %v", file, summary(got), err)
		}
	}
	for _, file := range []string{
		noted + elm + "1,85" + oak + "2.0,7\nTotal,,3",
		strings.Replace(noted, "note", "used_kwh", 1) + elm + "1,85" + oak + "2,7",
		noted + elm + "1,2 panels down" + oak + "2",
		noted + elm + "1.0,85," + oak + "2,,",
		unnamed + elm + "1,checked" + oak + "2,",
		strings.ReplaceAll(unnamed+elm+"1,85"+oak+"2", ",", ";"),
	} {
		if got, err := Parse([]byte(file+"\n"), f); summary(got) != "elm 06-01T12:00 60 1000; oak 06-01T12:00 60 2000" {
			t.Errorf("%q gives %s, %v", file, summary(got), err)
		}
	}
}

func TestWhatOnlyLooksLikeASlipIsTakenOnceConfirmed(t *testing.T) {
	const header, noted, elm, oak = "member,start,delivered_kwh\n", "member,start,delivered_kwh,note\n", "elm,2027-06-01 12:00,", "\noak,2027-06-01 12:00,"
	for file, doubt := range map[string]Doubt{
		noted + elm + "1,85" + oak + "2,":                                Columns,
		noted + elm + "1,85" + oak + "2,7\nTotal,,3":                     Columns,
		header + elm + "1.0" + oak + "2\nyew,2027-06-01 12:00,\"1,250\"": Columns,
		"Read by,elm,2027-06-02,12\n" + header + elm + "1" + oak + "2":   Columns,
		header + elm + "1" + oak + "2\nelm,2027-06-01T10:00Z,1.0":        Repeats,
	} {
		f := Format{Interval: time.Hour, Zone: berlin, Decimal: Point}
		if _, err := Parse([]byte(file+"\n"), f); err == nil || !strings.Contains(err.Error(), "--confirm "+string(doubt)) {
			t.Errorf("%q gives %v", file, err)
		}
		f.Confirmed = []Doubt{doubt}
		if got, err := Parse([]byte(file+"\n"), f); !strings.HasPrefix(summary(got), "elm 06-01T10:00 60 1000; oak 06-01T10:00 60 2000") {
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

func TestADayIsAsLongAsItsZoneMakesIt(t *testing.T) {
	const daily, ended = "member,start,delivered_wh\n", "member,start,end,delivered_wh\n"
	day := 24 * time.Hour
	for _, c := range []struct {
		file   string
		format Format
		want   string
	}{
		{daily + "elm,2027-10-31,1", Format{Zone: berlin, Interval: day}, "elm 10-30T22:00 1500 1"},
		{daily + "elm,2027-03-27T23:00:00Z,1", Format{Zone: berlin, Interval: day}, "elm 03-27T23:00 1380 1"},
		{daily + "elm,2027-03-28T00:00:00Z,1", Format{Zone: berlin, Interval: day}, "elm 03-28T00:00 1440 1"},
		{daily + "elm,2027-10-31T00:00:00+02:00,1", Format{Interval: day}, "--zone"},
		{daily + "elm,2027-10-31 00:00,1", Format{Zone: berlin, Interval: 6 * time.Hour}, "elm 10-30T22:00 420 1"},
		{daily + "elm,2027-10-31 01:00,1\nelm,2027-10-31 02:00,1\nelm,2027-10-31 03:00,1", Format{Zone: berlin, Interval: time.Hour}, "only one reading"},
		{daily + "elm,2027-06-01 06:00-07:00,1", Format{Interval: time.Hour}, "range"},
		{daily + "elm,2027-06-01 12:00-07:00,1", Format{Interval: time.Hour}, "elm 06-01T19:00 60 1"},
		{ended + "elm,2027-10-31 00:00,2027-10-31 03:00,1", Format{Zone: berlin}, "elm 10-30T22:00 240 1"},
		{ended + "elm,2027-06-01,2027-06-30,1", Format{Zone: berlin}, "elm 05-31T22:00 43200 1"},
		{ended + "elm,2027-06-01,2027-07-01,1", Format{Zone: berlin}, "elm 05-31T22:00 43200 1"},
		{ended + "elm,2027-06-01 00:00,2027-06-30 00:00,1", Format{Zone: berlin}, "--end-day"},
		{ended + "elm,2027-06-07,2027-06-13,1", Format{Zone: berlin}, "--end-day"},
		{ended + "elm,2027-06-29 14:00,2027-06-30,1", Format{Zone: berlin}, "--end-day"},
		{ended + "elm,2027-06-29 23:00,2027-06-30,1", Format{Zone: berlin}, "elm 06-29T21:00 60 1"},
		{ended + "elm,2027-06-29 14:00,2027-06-30,1", Format{Zone: berlin, EndDay: Included}, "elm 06-29T12:00 2040 1"},
		{ended + "elm,2027-06-29 00:00,2027-06-30 00:00,1", Format{Zone: berlin, EndDay: Included}, "elm 06-28T22:00 2880 1"},
		{ended + "elm,2027-06-07,2027-06-13,1", Format{Zone: berlin, EndDay: Included}, "elm 06-06T22:00 10080 1"},
		{ended + "elm,2027-06-07,2027-06-14,1\nelm,2027-06-14,2027-06-21,2", Format{Zone: berlin}, "elm 06-06T22:00 10080 1; elm 06-13T22:00 10080 2"},
	} {
		got, err := Parse([]byte(c.file+"\n"), c.format)
		if err == nil && summary(got) != c.want || err != nil && !strings.Contains(err.Error(), c.want) {
			t.Errorf("%q gives %s, %v; want %s", c.file, summary(got), err, c.want)
		}
	}
}

func TestWhatIsConfirmedIsTaken(t *testing.T) {
	const noted, elm = "member,start,delivered_wh,note\n", "elm,2027-06-01 12:00,5"
	for doubt, file := range map[Doubt]string{Whole: noted + elm, Columns: noted + elm + ",850\n", Repeats: noted + elm + "\n" + elm + "\n", Gaps: noted + "elm,2027-06-01,5\n"} {
		f := Format{Interval: time.Hour, Zone: time.UTC}
		if _, err := Parse([]byte(file), f); err == nil || !strings.Contains(err.Error(), "--confirm "+string(doubt)) {
			t.Errorf("%q gives %v", file, err)
		}
		f.Confirmed = []Doubt{doubt}
		if got, err := Parse([]byte(file), f); err != nil || len(got["elm"]) != 1 || got["elm"][0].Wh != 5 {
			t.Errorf("with --confirm %s: %s, %v", doubt, summary(got), err)
		}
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
	if s, err := sortOut(findings, readings, nil); err != nil || len(s.due) != 4 || len(s.unmetered) != 2 || len(s.unsettled) != 1 {
		t.Errorf("they are sorted as %+v, %v", s, err)
	}
}

func TestWhatTheReadingsCannotSettleIsNamed(t *testing.T) {
	sale := func(seller string, minutes int, signed, billed int64) Sale {
		return Sale{Seller: seller, Start: minute(0), End: minute(minutes), SignedWh: signed, BilledWh: billed}
	}
	stale := sale("elm", 15, 5000, 1000)
	stale.IsStale = true
	sham := []Sale{sale("elm", 15, 1000, 1000), sale("elm", 15, 1e9, 1e9)}
	for name, c := range map[string]struct {
		sales     []Sale
		cut       Cut
		confirmed Doubt
		want      string
	}{
		"short in a part, after it was lowered": {sales: []Sale{sale("elm", 60, 4400, 3500)}, want: "0 due, 1 unmetered, 1 unsettled"},
		"whole in a part, after it was lowered": {sales: []Sale{sale("elm", 60, 4000, 3500)}, want: "0 due, 1 unmetered, 1 unsettled"},
		"whole in a part":                       {sales: []Sale{sale("elm", 60, 4000, 4000)}, want: "0 due, 1 unmetered, 0 unsettled"},
		"a seller with no reading":              {sales: []Sale{sale("elm", 15, 9, 9), sale("oak", 15, 9, 5)}, want: "0 due, 1 unmetered, 0 unsettled"},
		"no deal is met":                        {sales: []Sale{sale("oak", 15, 9, 9)}, want: "--confirm no-deals"},
		"no deal is expected":                   {confirmed: NoDeals, want: "0 due, 0 unmetered, 0 unsettled"},
		"a cut number that lowers a deal":       {sales: []Sale{sale("elm", 15, 5000, 5000)}, cut: CutInEnergy, want: "line 2: has no line end"},
		"a cut number that lowers none":         {sales: []Sale{sale("elm", 15, 900, 500)}, cut: CutInEnergy, want: "1 due, 0 unmetered, 0 unsettled"},
		"stale at the right amount":             {sales: []Sale{stale}, want: "1 due, 0 unmetered, 0 unsettled"},
		"beside a sham deal":                    {sales: sham, want: "1 due, 0 unmetered, 1 unsettled"},
		"a little short, beside a sham deal":    {sales: []Sale{sale("elm", 15, 1001, 1001), sham[1]}, want: "1 due, 0 unmetered, 1 unsettled"},
		"beside a true one as large":            {sales: sham, confirmed: Oversold, want: "2 due, 0 unmetered, 0 unsettled"},
	} {
		readings := Readings{"elm": {{Start: minute(0), End: minute(15), Wh: 1000, Line: 2, Cut: c.cut}}}
		s, err := sortOut(Plan(readings, c.sales), readings, []Doubt{c.confirmed})
		got := fmt.Sprintf("%d due, %d unmetered, %d unsettled", len(s.due), len(s.unmetered), len(s.unsettled))
		if err != nil {
			got = err.Error()
		}
		if !strings.Contains(got, c.want) {
			t.Errorf("%s: %s, want %s", name, got, c.want)
		}
	}
}

// The sham deals have the true one's terms, and some come before it, so that nothing but its buyer's name tells it from them.
func TestManySmallShamDealsAreSharedWithLikeTrueOnes(t *testing.T) {
	sales := make([]Sale, 50)
	for i := range sales {
		sales[i] = Sale{Position: uint64(i), Seller: "elm", Start: minute(0), End: minute(15), SignedWh: 10_000, BilledWh: 10_000}
	}
	for _, f := range Plan(Readings{"elm": {{Start: minute(0), End: minute(15), Wh: 10_000}}}, sales) {
		if f.DeliveredWh() != 200 || f.isCrowdedOut() {
			t.Fatalf("%+v", f)
		}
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
