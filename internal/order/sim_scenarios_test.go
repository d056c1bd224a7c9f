package order

import (
	"encoding/json"
	"flag"
	"testing"
)

var (
	oneScenario = flag.String("scenario", "", `scenarios to simulate, such as [{"Seats":64,"Attack":"hoard","Row":4,"Seconds":10}]`)
)

// TestScenario logs the figures of the scenarios that it is given.
func TestScenario(t *testing.T) {
	if *oneScenario == "" {
		t.Skip("needs -scenario")
	}
	var list []scenario
	check(t, json.Unmarshal([]byte(*oneScenario), &list))
	for _, sc := range list {
		t.Run(string(sc.Attack), func(t *testing.T) {
			t.Parallel()
			simulate(t, sc)
		})
	}
}
