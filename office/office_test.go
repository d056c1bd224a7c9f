package office

import (
	"encoding/json"
	"math"
	"math/big"
	"os/exec"
	"regexp"
	"testing"
	"time"
	_ "time/tzdata"
)

func TestSumsAreExactPastSixtyFourBits(t *testing.T) {
	for _, step := range []int64{math.MaxInt64, math.MinInt64, 1, -1, -400_000_000} {
		var got Account
		want := new(big.Int)
		for range 5 {
			got.SoldWh.Add(SumOf(step))
			got.Due.Billionths = got.SoldWh
			want.Add(want, big.NewInt(step))
			text, _ := json.Marshal(got)
			var back Account
			if err := json.Unmarshal(text, &back); err != nil || back != got {
				t.Errorf("%s comes back as %v, %v", text, back, err)
			}
			if got.SoldWh.String() != want.String() || got.Due.String() != new(big.Rat).SetFrac(want, big.NewInt(1e9)).FloatString(9) {
				t.Errorf("%v is shown as %s", want, text)
			}
		}
	}
}

func TestAMonthStartsOnItsFirstDayWhereClocksSkipMidnight(t *testing.T) {
	zone, _ := time.LoadLocation("America/Asuncion")
	month := func(m time.Month) Period { return Days(time.Date(2023, m, 1, 0, 0, 0, 0, time.UTC), 1, 0, zone) }
	october := month(time.October)
	if october.From.Format(time.RFC3339) != "2023-10-01T01:00:00-03:00" || !month(time.September).To.Equal(october.From) {
		t.Errorf("October starts at %v", october.From)
	}
}

func TestADayStartsAtItsFirstMidnight(t *testing.T) {
	for name, want := range map[string]string{"Asia/Amman": "2021-10-29T00:00:00+03:00", "America/Havana": "2021-11-07T00:00:00-04:00"} {
		zone, _ := time.LoadLocation(name)
		day, _ := time.Parse(time.RFC3339, want)
		if got := Days(day, 0, 1, zone).From; !got.Equal(day) {
			t.Errorf("in %s the day starts at %v, and not at %s", name, got, want)
		}
	}
}

func TestTheClientLinksNoDatabase(t *testing.T) {
	out, err := exec.Command("go", "list", "-deps", ".").Output()
	if driver := regexp.MustCompile(`sqlite|pgx`).Find(out); err != nil || driver != nil {
		t.Errorf("it links %s, or listing failed with %v", driver, err)
	}
}
