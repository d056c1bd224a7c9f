package admission

import (
	"testing"
	"time"
)

// A sixth of the grid's burst is 7,000 trades. Most come at once, and the rest as their proofs of the tip do.
func TestABurstThatIsAnsweredWithinTwoSecondsIsTakenWhole(t *testing.T) {
	for _, capacity := range []int{3700, 5000, 6700} {
		for _, between := range []int{0, 300} { // trades a second
			m := newModel(capacity, 50*time.Millisecond)
			m.batch = 100 * time.Millisecond
			for burst := range 3 {
				m.run(between, 8740*time.Millisecond)
				shed := m.run(steps*5000, step).shed + m.run(1600, 1250*time.Millisecond).shed
				if shed > 0 {
					t.Errorf("capacity %d, load %d: %d trades of burst %d were shed", capacity, between, shed, burst)
				}
			}
		}
	}
}

func TestAnswersThatOnceCameTogetherDoNotHideALaterOverload(t *testing.T) {
	m := newModel(4000, 50*time.Millisecond)
	m.run(3300, 10*time.Second)
	m.batch = 600 * time.Millisecond
	m.run(3300, 1600*time.Millisecond)
	m.batch = step
	m.run(3300, 20*time.Second)
	if r := m.run(12_000, 10*time.Second); r.worstDelay > Patience*5/4 {
		t.Errorf("at the onset: %+v", r)
	}
}
