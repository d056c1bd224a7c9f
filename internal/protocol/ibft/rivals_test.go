package ibft

import (
	"flag"
	"slices"

	"tidewater.example/sealed/internal/base/quorum"
)

var rivalName = flag.String("patience", "", "other rules for waiting in the scenarios: capped, doubling, whole, no-halves or no-bystanders")

// rivals are the rules for waiting that journal/ibft-waits.md compares with the engine's own.
var rivals = map[string]func(quorum.Size) Patience{
	"":         func(n quorum.Size) Patience { return newPatience(n) },
	"capped":   func(n quorum.Size) Patience { return &capped{n: n} },
	"doubling": func(quorum.Size) Patience { return doubling{} },

	"whole":         func(n quorum.Size) Patience { return without{newPatience(n), true, true} },
	"no-halves":     func(n quorum.Size) Patience { return without{newPatience(n), true, false} },
	"no-bystanders": func(n quorum.Size) Patience { return without{newPatience(n), false, true} },
}

// without lacks rule 5, rule 6 or both.
type without struct {
	Patience
	halves, bystanders bool
}

func (w without) Wait(a Attempt) Time {
	a.Unproposed, a.Bystander = a.Unproposed && !w.halves, a.Bystander && !w.bystanders
	return w.Patience.Wait(a)
}

// capped waits twice the median of the last turns, up to 3 s. While a majority has failed, every eighth turn gets 6 s more.
type capped struct {
	n      quorum.Size
	took   [quorum.MaxSeats]Time
	failed quorum.Seats
}

func (c *capped) Wait(a Attempt) Time {
	took := c.took
	slices.Sort(took[:c.n])
	wait := min(max(240*ms, 2*took[c.n/2]), 3*second)
	if c.failed.Len() > int(c.n)/2 && a.Turn%8 == 0 {
		wait += 6 * second
	}
	return wait
}

func (c *capped) Ended(a Attempt, outcome Outcome) {
	if outcome == Sealed || outcome == Resealed {
		c.took[a.Proposer] = min(a.Lasted, c.Wait(a))
		c.failed.Remove(a.Proposer)
	} else {
		c.took[a.Proposer] = 500 * ms
		c.failed.Add(a.Proposer)
	}
}

// doubling is IBFT's own rule.
type doubling struct{}

func (doubling) Wait(a Attempt) Time    { return LeastWait << min(a.Round, 30) }
func (doubling) Ended(Attempt, Outcome) {}
