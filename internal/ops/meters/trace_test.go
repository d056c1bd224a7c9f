package meters

import (
	"slices"
	"testing"

	"tidewater.example/sealed/internal/base/testkit/knownbug"
	"tidewater.example/sealed/internal/net/officeapi"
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

// The office can hold a late deal only against readings that it knows of.
func TestARunThatLowersNothingLeavesATrace(t *testing.T) {
	reading := func(from, to int) Reading { return Reading{Start: minute(from), End: minute(to), Wh: 10} }
	run := func(from, to, step int) officeapi.Run {
		return officeapi.Run{Seller: "elm", Read: officeapi.Delivery{Start: minute(from).Unix(), End: minute(to).Unix()}, Step: int64(60 * step)}
	}
	readings := Readings{"elm": {reading(0, 30), reading(30, 60), reading(60, 75), reading(120, 135)}}
	for name, c := range map[string]struct {
		known office.StaleShare
		want  []officeapi.Run
	}{
		"another seller's":     {office.StaleShare{Seller: "oak", From: minute(0), To: minute(135)}, []officeapi.Run{run(0, 60, 30), run(60, 75, 15), run(120, 135, 15)}},
		"a part of a run":      {office.StaleShare{Seller: "elm", From: minute(30), To: minute(135)}, []officeapi.Run{run(0, 60, 30)}},
		"shorter readings":     {office.StaleShare{Seller: "elm", From: minute(0), To: minute(135), Step: 900}, []officeapi.Run{run(0, 60, 30)}},
		"readings out of step": {office.StaleShare{Seller: "elm", From: minute(-15), To: minute(135), Step: 1800}, []officeapi.Run{run(0, 60, 30)}},
		"longer readings":      {office.StaleShare{Seller: "elm", From: minute(0), To: minute(180), Step: 3600}, nil},
		"all":                  {office.StaleShare{Seller: "elm", From: minute(0), To: minute(135)}, nil},
	} {
		if got := uncovered(readings, []office.StaleShare{c.known}); !slices.Equal(got, c.want) {
			t.Errorf("if the office knows %s, the run saves %v", name, got)
		}
	}
}

func TestARunFailsIfItLeavesADealStale(t *testing.T) {
	t.Parallel()
	knownbug.Fails(t, 1977, `the run succeeds`, func(t *testing.T) {
		readings := Readings{"elm": {{Start: minute(0), End: minute(60), Wh: 100}}}
		findings := Plan(readings, []Sale{{Position: 1, Seller: "elm", Start: minute(0), End: minute(120), SignedWh: 10, BilledWh: 10, IsStale: true}})
		if s, err := sortOut(findings, readings, nil); err == nil && len(s.due)+len(s.unsettled) == 0 {
			t.Error("the run succeeds, and the deal is still stale")
		}
	})
}
