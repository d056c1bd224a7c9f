package meters

import (
	"strings"
	"testing"
	"time"
)

func TestAColumnThatChangesAReadingsMeaningIsRefused(t *testing.T) {
	zone := time.FixedZone("CEST", 2*secondsInHour)
	for _, c := range []struct{ names, harmless, changing string }{
		{"multiplier|Factor|CT ratio|Wandlerfaktor|scale", "1|1.000|x1|5/5|100%|", "40|0.001|200/5|k|0"},
		{"powerOfTenMultiplier|scaler", "0", "3|1|-1"},
		{"OBIS|obis_code|register|channel|direction", "1-1:2.29.0|2.9.0|1.0.2.29.0.255", "1.8.0|2.8.0|1-0:2.8.1*255|1-1:1.29.0|1.0.1.8.0.255|7-0:2.29.0"},
		{"code", "1-1:2.29.0|1.8.0", "1-0:1.8.0|1-0:2.8.0"},
		{"direction|Energy flow|Richtung", "export|OUT|A-|Einspeisung|to grid|south-west", "in|IN|A+|I|delivered|received|Bezug|net|import (export excluded)|import/export|non-export"},
		{"type|reading_type", "interval|Import/export meter|PV", "in|cumulative|Zählerstand|Electric usage|import (export excluded)"},
		{"status|Quality|reading_status", "ok|valid|estimated|default|no error|A", "invalid|MISSING|NO_DATA|meterFault|not valid|ungültig"},
		{"note", "NULL|roof|a missing tile was replaced", "missing|no data|meter offline"},
		{"valid|is_valid", "true|1|yes", "false|0|N"},
		{"missing|error", "false|0|-|NULL|OK|0.0", "true|1|x"},
		{"end_utc|End time (UTC)|utc_to", "2027-06-01 11:00|2027-06-01T11:00:00Z|11:00|10:59|1811847600", "2027-06-01 10:15|2027-06-01 13:00|10:15|2027-06-02 11:00|1811844900"},
		{"end_local|interval_end|to|ends_at", "2027-06-01 13:00|01.06.2027 12:59|2027-06-01T11:00:00Z|13:00|2027-06-30|bakery", "2027-06-01 12:15|2027-06-02 13:00|2027-06-01T13:00:00Z|12:15"},
		{"start_utc", "2027-06-01 10:00|10:00", "2027-06-01 12:00|12:00"},
		{"power_factor|factory|CO2 factor|contract_end|firmware|wind_direction|payment_status", "0.95|2028-01-01 00:00|1.8.0|in|failed", ""},
	} {
		for name := range strings.SplitSeq(c.names, "|") {
			parse := func(cell string, confirmed ...Doubt) error {
				file := "member," + name + ",start,delivered_wh\nelm," + cell + ",2027-06-01 12:00,150\n"
				got, err := Parse([]byte(file), Format{Interval: time.Hour, Zone: zone, Confirmed: confirmed})
				if err == nil && got["elm"][0].Wh != 150 {
					t.Errorf("%s %q gives %v", name, cell, got)
				}
				return err
			}
			for cell := range strings.SplitSeq(c.harmless, "|") {
				if err := parse(cell); err != nil {
					t.Errorf("%s %q: %v", name, cell, err)
				}
			}
			for cell := range strings.FieldsFuncSeq(c.changing, func(r rune) bool { return r == '|' }) {
				if err := parse(cell); err == nil || !strings.Contains(err.Error(), "line 2") || !strings.Contains(err.Error(), "--confirm columns") {
					t.Errorf("%s %q gives %v", name, cell, err)
				}
				if err := parse(cell, Columns); err != nil {
					t.Errorf("%s %q, confirmed: %v", name, cell, err)
				}
			}
		}
	}
}

func TestATitleThatChangesTheReadingsMeaningIsRefused(t *testing.T) {
	for title, isSound := range map[string]bool{"Multiplier: 40": false, "Multiplier,1": true, "OBIS,1.8.0": false, "Register 1-0:2.8.0": false, "OBIS: 1-1:2.29.0": true, "Direction: in": false, "Status: final": true} {
		_, err := Parse([]byte(title+"\nmember,start,delivered_wh\nelm,2027-06-01T12:00:00Z,150\n"), Format{Interval: time.Hour})
		if (err == nil) != isSound {
			t.Errorf("%q gives %v", title, err)
		}
	}
}

func TestAPriceHidesNoUnitAndNoFlow(t *testing.T) {
	const row = "\nelm,2027-06-01T12:00:00Z,6,7\n"
	titled := func(title string) string { return title + "\nmember,start,delivered_wh,meter" + row }
	beside := func(column string) string { return "member,start,Delivered/Wh," + column + row }
	for file, isSound := range map[string]bool{
		titled("Values in kWh (prices in EUR)"): false, titled("Energy / kWh"): false, titled("Readings in kWh for cost centre 12"): false, titled("8 ct/kWh; values in kWh"): false,
		titled("Prices in EUR/kWh"): true, titled("Price: 0.08 per kWh"): true, titled("Tariff 0.08 €/kWh"): true, titled("kWh price 8 ct"): true, titled("Values in Wh (prices in ct / kWh)"): true,
		beside("Received/kWh"): false, beside("Export / kWh"): false, beside("Feed-in (ct/kWh)"): true, beside("export_eur_per_kwh"): true, beside("Export rate/kWh"): true,
	} {
		if _, err := Parse([]byte(file), Format{Interval: time.Hour}); (err == nil) != isSound {
			t.Errorf("%q gives %v", file, err)
		}
	}
}
