package draw

import (
	"math"
	"slices"

	"tidewater.example/sealed/internal/base/quorum"
)

// Sizes returns the sizes of the pools that Pools makes of so many nodes.
func Sizes(nodes int, n quorum.Size) []int {
	sizes := make([]int, n)
	for seat := range sizes {
		sizes[seat] = (nodes + int(n) - 1 - seat) / int(n)
	}
	return sizes
}

// Risk returns the chance that one draw from pools of these sizes, none empty,
// seats more bad nodes than may be faulty, if the attacker chooses which are bad.
//
// For a given mean, the tail of a sum of independent trials is largest when the
// chances take at most one value besides 0 and 1 (Hoeffding, 1956). So Risk tries
// each way to own some pools whole and spread the rest evenly over some others,
// smallest pools first. Nodes come in whole numbers, which makes this a search
// and not a proof.
func Risk(sizes []int, bad int) (worst float64) {
	sizes = slices.Sorted(slices.Values(sizes))
	need := quorum.Size(len(sizes)).Threshold()
	for whole := 0; bad >= 0; whole++ {
		if whole == need {
			return 1
		}
		for end := need; end <= len(sizes); end++ {
			worst = max(worst, tail(spread(sizes[whole:end], bad), need-whole))
		}
		bad -= sizes[whole]
	}
	return worst
}

// Over returns the chance that at least one of so many draws goes bad.
func Over(risk, draws float64) float64 { return -math.Expm1(draws * math.Log1p(-risk)) }

// spread deals bad nodes to the pools in turn, and returns each pool's chance of a bad winner.
func spread(sizes []int, bad int) []float64 {
	chances := make([]float64, len(sizes))
	for i, size := range sizes {
		left := len(sizes) - i
		own := min(size, (bad+left-1)/left)
		chances[i], bad = float64(own)/float64(size), bad-own
	}
	return chances
}

// tail returns the chance that at least need of the independent trials succeed.
func tail(chances []float64, need int) float64 {
	atLeast := make([]float64, need+1)
	atLeast[0] = 1
	for _, p := range chances {
		for k := need; k > 0; k-- {
			atLeast[k] = p*atLeast[k-1] + (1-p)*atLeast[k]
		}
	}
	return atLeast[need]
}
