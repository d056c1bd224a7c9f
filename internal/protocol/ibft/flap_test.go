package ibft

import (
	"fmt"
	"testing"
	"time"
)

// A flap is when a liar has an honest dealer take its link for down. Its messages arrive all the same.
type flap string

const (
	butItsTurn flap = "but for its own turn"
	toOne      flap = "to one dealer, but for its own turn"
	toHalf     flap = "to every other dealer"
	byLaps     flap = "for three laps, and then not for one"
	atRandom   flap = "at random"
)

func (p *node) flapped(seat int) bool {
	if p.Flap == "" || !p.liars.Has(seat) {
		return false
	}
	switch leads := p.m.proposer(p.m.r) == seat || p.m.proposer(p.m.r+1) == seat; p.Flap {
	case butItsTurn:
		return !leads
	case toOne:
		return !leads && p.seat == p.laggard
	case toHalf:
		return p.rank(p.seat)%2 == 0
	case byLaps:
		return p.m.turn(p.m.r)/uint64(p.Seats)%4 != 3
	}
	return p.random.IntN(2) == 0
}

// With steady links, lure already gives the dealers that it leads ahead twice the least wait.
func TestLiarsThatFlapTheirLinksGrowNoWait(t *testing.T) {
	t.Parallel()
	for _, f := range []flap{butItsTurn, toOne, byLaps, atRandom} {
		for _, faulty := range []fault{half, lure, mix} {
			t.Run(fmt.Sprint(faulty, " ", f), func(t *testing.T) {
				t.Parallel()
				sc := scenario{Seats: sized(13, 64), Faulty: faulty, Flap: f, Link: 8 * ms, Sync: 2 * ms, For: sized(20*second, 2*time.Minute)}
				if got := holds(t, sc, sized(2*second, 6*second)); got.P99 > 2*second || got.LongestWait > 2*LeastWait {
					t.Errorf("the p99 is over 2 s, or the liars have grown a wait: %v", got)
				}
			})
		}
	}
}
