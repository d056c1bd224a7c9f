package main

import (
	"strings"
	"testing"
)

func TestTheClockNeverNamesASale(t *testing.T) {
	err := run([]string{"-profile", t.TempDir(), "-to", "m1"})
	if err == nil || !strings.Contains(err.Error(), "-start is required") {
		t.Errorf("a sale with no start went on to: %v", err)
	}
}
