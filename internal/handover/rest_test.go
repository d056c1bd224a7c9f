package handover

import (
	"math/rand/v2"
	"testing"

	"tidewater.example/sealed/internal/committee"
	"tidewater.example/sealed/internal/knownbug"
	"tidewater.example/sealed/internal/quorum"
)

// contest plays one round of the schedule alone, in which every refresh closes at once. After each
// refresh a liar asks for the next. It returns how many refreshes there were, and the longest that
// a dealer which has used its first two requests would have waited, had it asked just after one of them.
func contest(t *testing.T, n quorum.Size, roundMs uint64, liar func(refreshes int) (seat int)) (refreshes int, longestMs uint64) {
	s := newSim(t, 1, n, 1, roundMs).head().Clone()
	s.sitting = &committee.Committee{Epoch: 1, Round: 1, Seats: s.sitting.Seats}
	s.laterMs = s.ration()
	victim := int(n) - 1
	s.served[victim] = later
	servedAt := func(seat int) (atMs uint64) {
		s.asked = 1 << seat
		for atMs = s.endedMs; !s.refreshDue(Env{TimeMs: atMs}); atMs += 1_000 {
		}
		return atMs
	}
	for {
		longestMs = max(longestMs, servedAt(victim)-s.endedMs)
		atMs := servedAt(liar(refreshes))
		if atMs >= roundMs {
			return refreshes, longestMs
		}
		s.openRefresh(Env{TimeMs: atMs})
		s.endedMs = atMs
		refreshes++
	}
}

// orders are ways in which f liars can spend their requests.
func orders(f int) map[string]func(int) int {
	rng := rand.New(rand.NewPCG(1, 1))
	return map[string]func(int) int{
		"in turn":        func(i int) int { return i % f },
		"one alone":      func(int) int { return 0 },
		"one by one":     func(i int) int { return i / 3 % f },
		"later at first": func(i int) int { return max(0, i-6) % f },
		"at random":      func(int) int { return rng.IntN(f) },
	}
}

func TestNoOrderOfRequestsGivesLiarsMoreRefreshes(t *testing.T) {
	t.Parallel()
	for _, n := range []quorum.Size{4, 16, 49, 64} {
		for _, minutes := range []uint64{1, 5, 15, 16, 17, 60} {
			for name, order := range orders(n.Faulty()) {
				refreshes, longestMs := contest(t, n, minutes*60_000, order)
				if limit := 2*n.Faulty() + int(minutes/2); refreshes > limit || longestMs > 120_000 {
					t.Errorf("%d seats, %d minutes, %s: %d refreshes where %d are allowed, and a rest of %d ms", n, minutes, name, refreshes, limit, longestMs)
				}
			}
		}
	}
}

// A refresh beside silent dealers takes about 10 s, so this rest leaves saving a margin within its minute.
func restsBriefly(t *testing.T, n quorum.Size, roundMs uint64) {
	for name, order := range orders(n.Faulty()) {
		if _, longestMs := contest(t, n, roundMs, order); longestMs > 45_000 {
			t.Errorf("liars that ask %s make an honest request rest for %d s", name, longestMs/1_000)
		}
	}
}

func TestLiarsCannotLengthenAnHonestRestAmongSixtyFour(t *testing.T) {
	t.Parallel()
	restsBriefly(t, 64, 15*60_000)
}

func TestLiarsCannotLengthenAnHonestRestInALongRound(t *testing.T) {
	t.Parallel()
	knownbug.Fails(t, 51, `make an honest request rest for \d+ s`, func(t *testing.T) { restsBriefly(t, 64, 60*60_000) })
}
