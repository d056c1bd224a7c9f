package workload

import (
	"iter"
	"math"
	"math/rand/v2"
)

// A BadTrade is one cheat of the schedule. Its Index counts cheats alone.
type BadTrade struct {
	Trade
	Cheat   Cheat
	Victims int // dealers
}

// Honest returns how many controllers are honest. The cheaters are the rest, who
// would otherwise have been the least busy, and they send nothing but bad trades.
func (w *Workload) Honest() int {
	if w.BadClients == nil {
		return w.Controllers
	}
	return w.Controllers - int(math.Ceil(w.BadClients.Fraction*float64(w.Controllers)))
}

// BadTrades yields the cheats in order. Each cheater sends at the mean rate of a
// controller times the multiplier, so 5% of them at three times add 15% to each phase.
func (w *Workload) BadTrades() iter.Seq[BadTrade] {
	return func(yield func(BadTrade) bool) {
		b, honest := w.BadClients, w.Honest()
		if honest == w.Controllers {
			return
		}
		factor := b.Fraction
		if b.RateMultiplier > 0 {
			factor *= b.RateMultiplier
		}
		rng := rand.New(rand.NewPCG(w.Seed, cheatStream))
		sizes := weighted(len(w.Sizes), func(i int) float64 { return w.Sizes[i].Weight })
		t := BadTrade{Victims: 1}
		for t.Due = range w.times(factor).arrivalsFrom(cheatArrivalStream) {
			t.From, t.To = honest+rng.IntN(w.Controllers-honest), rng.IntN(honest)
			t.Bytes, t.Cheat = w.Sizes[sizes.draw(rng)].Bytes, b.Kinds[rng.IntN(len(b.Kinds))]
			if len(b.Victims) > 0 {
				t.Victims = b.Victims[rng.IntN(len(b.Victims))]
			}
			if !yield(t) {
				return
			}
			t.Index++
		}
	}
}
