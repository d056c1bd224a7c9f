package failover

import "time"

const (
	// leastAway and mostAway bound the time between two trials of a gateway that was left for its silence.
	leastAway, mostAway = minStay / 2, 12 * time.Hour
	// awayPart is the part of an absence so far for which the next trial waits.
	awayPart = 10
	// awayHalfLife is the stay that makes up for one silence.
	awayHalfLife = time.Hour
)

// An absence is a Pool's time away from a gateway that it has left for its silence. Each trial of that gateway may hold a trade up,
// and each return lets it hold up a few more. A liar could have both for ever, by being silent just before it would be left for good.
// So trials grow rarer as an absence goes on, and twice as rare with each silence that follows soon after the last.
type absence struct {
	home     *Gateway      // or nil
	gap      time.Duration // between two trials, if it is over leastAway; it outlasts the absence
	lastCall time.Time     // when home was left or last tried
	returnAt time.Time     // when it is due a trial
}

// leave begins an absence, or goes on with one from a further gateway. The Pool had stayed for so long where it was.
func (a *absence) leave(home *Gateway, stayed time.Duration, now time.Time, jittered func(time.Duration) time.Duration) {
	a.home = home
	a.wait(2*a.gap>>max(stayed/awayHalfLife, 0), now, jittered)
}

// tryHome notes that a trial begins.
func (a *absence) tryHome(now time.Time, jittered func(time.Duration) time.Duration) {
	a.wait(a.gap+now.Sub(a.lastCall)/awayPart, now, jittered)
}

func (a *absence) wait(gap time.Duration, now time.Time, jittered func(time.Duration) time.Duration) {
	a.gap, a.lastCall = min(gap, mostAway), now
	a.returnAt = now.Add(jittered(max(a.gap, leastAway)))
}
