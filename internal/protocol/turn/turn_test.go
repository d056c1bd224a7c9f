package turn

import (
	"testing"

	"tidewater.example/sealed/internal/base/quorum"
)

// play takes so many turns, in which the places before failing make no block.
func play(t Turn, n quorum.Size, turns, failing int) Turn {
	for range turns {
		if t.Place(n) < failing {
			t = t.AfterMiss(n)
		} else {
			t = t.AfterBlock(n)
		}
	}
	return t
}

func TestTimeoutsGrowOnlyWhenMostSeatsMissTheirTurn(t *testing.T) {
	for _, n := range []quorum.Size{4, 7, 16, 64} {
		lap := int(n)
		if got := play(Turn{}, n, 10*lap, lap/2); got.Level != 0 {
			t.Errorf("%d seats: half of them raised the level to %d", n, got.Level)
		}
		grown := play(Turn{}, n, lap/2+1, lap)
		if want := (Turn{Number: uint64(lap/2 + 1), Level: 2}); grown != want {
			t.Errorf("%d seats: got %+v, want %+v", n, grown, want)
		}
		for laps, want := range []uint8{2, 2, 1, 1, 0, 0, 0} {
			if got := play(grown, n, laps*lap, n.Faulty()); got.Level != want {
				t.Errorf("%d seats: level %d after %d good laps, want %d", n, got.Level, laps, want)
			}
		}
		if got := play(Turn{}, n, 100*lap, lap); got.Level != MaxLevel {
			t.Errorf("%d seats: level %d after a long failure", n, got.Level)
		}
	}
}
