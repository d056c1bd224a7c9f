package throttle

import (
	"math/rand/v2"
	"testing"
	"time"
)

// One gateway of the grid under siege hears 500 bad trades a second from 2,000 members, and a third of those prove their sender's guilt.
func TestACrowdOfCheatersIsNotTolerated(t *testing.T) {
	const cheaters, rate, seconds = 2000, 500, 120
	var b Book[int]
	var passed [2]int // in each minute
	random, now := rand.New(rand.NewPCG(1, 0)), time.Unix(1e9, 0)
	for i := range rate * seconds {
		now = now.Add(time.Second / rate)
		member := random.IntN(cheaters)
		if b.Wait(member, now) > 0 {
			continue
		}
		passed[i/rate/60]++
		if random.IntN(3) == 0 {
			b.Offend(member, now)
		}
	}
	t.Logf("of %d bad trades a minute, %v passed", 60*rate, passed)
	if passed[0] > 4*cheaters || passed[1] > 60*rate/100 {
		t.Error("too many passed")
	}

	now = now.Add(10 * time.Minute)
	b.Offend(cheaters, now)
	if wait := b.Wait(cheaters, now); wait > 0 || b.Sweep(now) > 0 {
		t.Errorf("ten minutes after the siege some are still throttled, and a first offence costs %v", wait)
	}
}
