package ibft

// The sizes and limits here are those that the CometBFT engine was held to.

import (
	"cmp"
	"testing"

	"tidewater.example/sealed/internal/base/testkit/knownbug"
)

// losesNoTurn is holds for a scenario in which no honest turn may time out. A symptom says how bug 202 fails it.
func losesNoTurn(t *testing.T, name string, sc scenario, limit Time, symptom string) {
	check := func(t *testing.T) {
		if got := holds(t, sc, limit); got.Lost > 0 {
			t.Errorf("honest turns were lost: %v", got)
		}
	}
	t.Run(name, func(t *testing.T) {
		t.Parallel()
		if symptom == "" {
			check(t)
		} else {
			knownbug.Fails(t, 202, symptom, check)
		}
	})
}

func TestARowOfFourLiarsCostsNoHonestTurn(t *testing.T) {
	t.Parallel()
	limits := map[fault]Time{dead: 200 * ms, mute: 600 * ms, locker: second, dark: 350 * ms, oust: 1645 * ms}
	for _, faulty := range append([]fault{dead, mute, mix, foist}, scripted...) {
		sc := scenario{Seats: sized(13, 64), Faulty: faulty, Row: 4, For: sized(3*second, 6*second)}
		losesNoTurn(t, string(faulty), sc, cmp.Or(limits[faulty], 2*second), "")
	}
}

func TestHonestTurnsDoNotFail(t *testing.T) {
	t.Parallel()
	const lost = `honest turns were lost: .*halted: false`
	symptoms := map[string]string{"one slow dealer": lost}
	for name, sc := range map[string]scenario{
		"three sites":                   {Link: 20 * ms},
		"three sites with lockers":      {Faulty: locker, Link: 20 * ms},
		"three sites with late locks":   {Faulty: hide, Link: 20 * ms},
		"busy":                          {Heavy: 20},
		"busy with lockers":             {Faulty: locker, Heavy: 12, Jitter: true},
		"one slow dealer":               {Faulty: late, Slow: 150 * ms, Voting: collected},
		"one slow dealer, votes to all": {Faulty: late, Slow: 150 * ms, Voting: toAll},
	} {
		sc.Seats, sc.Row, sc.For = sized(10, 64), 3, 4*second
		losesNoTurn(t, name, sc, 2*second, symptoms[name])
	}
}

func TestABusyCommitteeAdaptsOnce(t *testing.T) {
	t.Parallel()
	adaptsOnce(t, 16)
}

func TestABusyCommitteeOfSixtyFourAdaptsOnce(t *testing.T) {
	t.Parallel()
	knownbug.Fails(t, 202, `over six honest turns were lost: .*halted: false`, func(t *testing.T) { adaptsOnce(t, 64) })
}

// Votes are slow too, and every honest one is needed.
func TestABusyCommitteeAdaptsBesideLockers(t *testing.T) {
	t.Parallel()
	got := holds(t, scenario{Seats: sized(22, 64), Faulty: locker, Row: 3, Noise: 150 * ms, Heavy: 20, Jitter: true, For: 20 * second}, sized(10*second, 60*second))
	t.Run("waits", func(t *testing.T) {
		knownbug.Fails(t, 202, `the waits doubled`, func(t *testing.T) {
			if got.LongestWait > failedNeed {
				t.Errorf("so many turns were lost that the waits doubled: %v", got)
			}
		})
	})
}

func adaptsOnce(t *testing.T, seats int) {
	if got := holds(t, scenario{Seats: seats, Heavy: 60, For: 40 * second}, 10*second); got.Lost > 6 {
		t.Errorf("over six honest turns were lost: %v", got)
	}
}
