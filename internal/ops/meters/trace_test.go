package meters

import (
	"testing"

	"tidewater.example/sealed/internal/base/testkit/knownbug"
	"tidewater.example/sealed/office"
)

// dueFor returns what a run would save for a deal of 10 Wh and an hour, under a reading of two hours.
func dueFor(t *testing.T, billedWh, readWh int64, recorded ...office.StaleShare) []Finding {
	readings := Readings{"elm": {{Start: minute(0), End: minute(120), Wh: readWh}}}
	findings := Plan(readings, []Sale{{Position: 1, Seller: "elm", Start: minute(0), End: minute(60), SignedWh: 10, BilledWh: billedWh, Revision: uint64(len(recorded))}})
	markStale(findings, nil, recorded)
	s, err := sortOut(findings, readings, nil)
	if err != nil {
		t.Fatal(err)
	}
	return s.due
}

func TestAShareThatNamesTooShortASpanIsAdjustedAnew(t *testing.T) {
	for minutes, want := range map[int]int{60: 1, 120: 0} {
		if due := dueFor(t, 5, 5, office.StaleShare{Position: 1, From: minute(0), To: minute(minutes)}); len(due) != want {
			t.Errorf("with a span of %d minutes, %d are due", minutes, len(due))
		}
	}
}

// The office knows of readings only by their adjustments, so it can hold a late deal against none if a run saves none.
func TestARunThatLowersNothingLeavesATrace(t *testing.T) {
	knownbug.Fails(t, 1582, `the run saves nothing`, func(t *testing.T) {
		if len(dueFor(t, 10, 10)) == 0 {
			t.Error("the run saves nothing")
		}
	})
}
