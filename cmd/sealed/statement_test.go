package main

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"tidewater.example/sealed/office"
)

// The period was closed whole. This office was restored from a backup that lacks nine of its trades, and five more were written off later.
func TestNoAdviceRepeatsTheCountOfAnOfficeThatMayBeRestored(t *testing.T) {
	restored := &office.Summary{AsOf: 40, Without: "1-9", Through: 90, StillWithout: "1-9,81-85", Lacks: "1-9,81-85", Lost: 9, LostSince: 5}
	for _, corrections := range []bool{false, true} {
		for _, whole := range []bool{false, true} {
			var said strings.Builder
			(&statementCommand{Corrections: corrections}).report(&said, restored, whole)
			if strings.Contains(said.String(), "--without 1-9") != whole {
				t.Errorf("with corrections %t, of an answer that is whole %t, it says:\n%s", corrections, whole, &said)
			}
		}
	}
}

func TestAClosingMayBeAtPositionZeroOrHaveItsPositionsInAFile(t *testing.T) {
	file := filepath.Join(t.TempDir(), "without")
	check(t, os.WriteFile(file, []byte("\ufeff2-3,7\r\n"), 0o600))
	for _, c := range []struct {
		asOf    *uint64
		without string
		want    office.Positions // or nothing, if it is refused
	}{
		{new(uint64(0)), "none", office.All}, {new(uint64(0)), "all", office.All}, {new(uint64(9)), "@" + file, "2-3,7"},
		{new(uint64(0)), "1", ""}, {new(uint64(9)), "all", ""}, {nil, "all", ""}, {nil, "@" + os.DevNull, ""},
	} {
		command := &statementCommand{Month: "2027-06", Zone: "UTC", AsOf: c.asOf, Without: c.without}
		if err := command.Validate(); (err != nil) != (c.want == "") || err == nil && command.asked.Without != c.want {
			t.Errorf("--without %s gives %q and %v", c.without, command.asked.Without, err)
		}
	}
}
