package order

import (
	"testing"
	"time"
)

func TestSilenceIsNoticedAndForgiven(t *testing.T) {
	var p pace
	for silent, want := range []patience{fullPatience, fullPatience, littlePatience, littlePatience, littlePatience, littlePatience, noPatience} {
		if p.rounds = silent; p.patience(1, true) != want {
			t.Errorf("%d rounds after its last vote: %d, want %d", silent, p.patience(1, true), want)
		}
	}
	if p.hear(1); p.patience(1, true) != fullPatience || p.patience(1, false) != noPatience {
		t.Error("a vote should restore patience, but only while the link is up")
	}
	if p.wasted.Add(1); p.patience(1, true) != littlePatience {
		t.Error("voting made up for a wasted turn")
	}
}

func TestTypicalFollowsTheNetworkButNotOutliers(t *testing.T) {
	var p pace
	for i := range 60 {
		p.observe([]time.Duration{20 * time.Millisecond, 20 * time.Millisecond, time.Hour}[i%3])
	}
	if p.typical() != 20*time.Millisecond {
		t.Errorf("a third of slow rounds made it %v", p.typical())
	}
	for range sampleCount / 2 {
		p.observe(300 * time.Millisecond)
	}
	if p.typical() != 300*time.Millisecond {
		t.Errorf("a slower network made it %v", p.typical())
	}
}
