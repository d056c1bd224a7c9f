package office

import (
	"testing"
	"time"

	"tidewater.example/sealed/internal/net/officeapi"
)

func TestWhenAnOfficeThatIsBehindIsLeft(t *testing.T) {
	const unlucky = 0.99
	for name, c := range map[string]struct {
		lag
		members int
		want    bool
	}{
		"it has stopped":                    {lag{served: true, vainMoves: 3}, 200_000, true},
		"it was refilling when it was met":  {lag{advancing: true}, 200_000, true},
		"it has just become slow":           {lag{advancing: true, served: true}, 200_000, false},
		"it is slow, as the last one was":   {lag{advancing: true, vainMoves: 1, endured: time.Minute}, 200_000, false},
		"it has been slow for four minutes": {lag{advancing: true, served: true, endured: 4 * time.Minute}, 200_000, true},
		"it is slow for a few members":      {lag{advancing: true, served: true, endured: 8 * time.Second}, 100, true},
		"many moves were in vain":           {lag{advancing: true, vainMoves: 100, endured: 32 * time.Minute}, 200_000, true},
	} {
		if got := c.outlastsPatience(c.members, unlucky); got != c.want {
			t.Errorf("%s: leaving is %v", name, got)
		}
	}
}

// A member decides at each pong, and one in a thousand stands for the rest here.
func TestMembersMoveEverLessWhileAllOfficesAreSlow(t *testing.T) {
	const members, sample, minutes = 200_000, 200, 30
	var moves [minutes]int
	for member := range sample {
		l := lag{advancing: true, served: true}
		lot := func() float64 { return float64((member*37+l.vainMoves*61)%sample) / sample }
		for at := time.Duration(0); at < minutes*time.Minute; at += officeapi.PingEvery {
			if l.outlastsPatience(members, lot()) {
				moves[at/time.Minute] += members / sample
				l = lag{advancing: true, vainMoves: l.vainMoves + 1}
			}
			l.endured += officeapi.PingEvery
		}
	}
	for minute, count := range moves {
		limit := redialRate / 4
		if minute >= 20 {
			limit = redialRate / 16
		}
		if count/60 > limit {
			t.Errorf("in minute %d, %d members move in a second", minute, count/60)
		}
	}
}
