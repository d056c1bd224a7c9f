// Package knob switches the options of one experiment.
package knob

import (
	"os"
	"strconv"
)

func Int(name string, usual int) int {
	if v, err := strconv.Atoi(os.Getenv("K_" + name)); err == nil {
		return v
	}
	return usual
}

var Beat, Reserve, Lists, Slack = Int("BEAT", 0), Int("RESERVE", 18), Int("LISTS", 1), Int("SLACK", 500)
