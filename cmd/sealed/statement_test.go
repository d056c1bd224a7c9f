package main

import (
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
