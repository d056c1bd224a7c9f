package main

import (
	"regexp"
	"strings"
	"testing"

	"tidewater.example/sealed/office"
)

// The period was closed whole. This office was restored from a backup that lacked nine of its trades, and five more were written off later.
func TestNoAdviceRepeatsTheCountOfAnOfficeThatMayBeRestored(t *testing.T) {
	restored := &office.Summary{AsOf: 40, Lost: 9, Returned: 9, LastLost: 9, LostSince: 5, LastLostSince: 85}
	for _, corrections := range []bool{false, true} {
		var said strings.Builder
		(&statementCommand{Corrections: corrections}).report(&said, restored, 0)
		advisesIt := regexp.MustCompile(`--lost (9|14)|give that number`).MatchString(said.String())
		if advisesIt || !strings.Contains(said.String(), "with which you closed the period") {
			t.Errorf("with corrections %t, it says:\n%s", corrections, &said)
		}
	}
}
