package throttle

import (
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"tidewater.example/sealed/internal/base/quorum"
	"tidewater.example/sealed/internal/crypto/share"
)

// A Trade is one trade of a batch, with the dealers' verdicts on it.
type Trade[M comparable] struct {
	Member M
	ID     share.ID // the same each time that it is sent, even as another draft
	// Look stands for everything by which a dealer can tell trades apart. Only
	// trades that look the same are compared.
	Look    uint64
	Refused quorum.Seats
}

// Compare weighs the trades of one batch against each other, and returns the
// members that this convicts. The batch must have been shuffled, and dealers
// must not be able to predict random.
//
// It is a test by betting (Shafer, JRSS A 184, 2021). Each member stakes one
// trade, and its odds are multiplied by a factor that grows with the trade's
// rank in blame. The ranking treats all trades alike, so whatever dealers
// refuse, an honest member's factor is at most 1 on average, and by Ville's
// inequality its odds reach x with a chance of at most 1/x. That still holds if
// up to half of the members compared point out their own trades to the liars.
// It does not hold for a trade that is pointed out by its own counterparty, or by
// a lying gateway that it went to first. So a conviction adds no debt, and turns nobody away.
//
// Dealers know a trade that is sent again, and could refuse the same one each time.
// So a trade that has counted against its member is staked no more.
func (b *Book[M]) Compare(trades []Trade[M], random *rand.Rand, now time.Time) (convicted []M) {
	if !slices.ContainsFunc(trades, func(t Trade[M]) bool { return t.Refused != 0 }) {
		return nil
	}
	for _, group := range groups(slices.DeleteFunc(slices.Clone(trades), b.counted.has), random) {
		for i, factor := range factors(group) {
			if factor > 1 {
				b.counted.add(group[i])
			}
			member := group[i].Member
			a := b.get(member, now)
			// Starting again from zero (Page, Biometrika 41, 1954) keeps a long
			// honest past from paying for cheating now.
			a.suspicion = max(0, a.suspicion+math.Log(factor))
			if a.suspicion > threshold {
				a.suspicion = threshold
				convicted = append(convicted, member)
			}
			b.put(member, a)
		}
	}
	return convicted
}

// maxCounted is how many trades are remembered at least. A busy gateway takes longer
// to see so many stand out than a member takes to try again.
const maxCounted = 1 << 15

// counted holds the latest trades that have counted against their members.
type counted[M comparable] struct{ newer, older map[stake[M]]bool }

// A stake names its member, so that nobody spends another's by replaying its trade.
type stake[M comparable] struct {
	member M
	id     share.ID
}

func (c *counted[M]) add(t Trade[M]) {
	if c.newer == nil || len(c.newer) == maxCounted {
		c.newer, c.older = make(map[stake[M]]bool), c.newer
	}
	c.newer[stake[M]{t.Member, t.ID}] = true
}

func (c *counted[M]) has(t Trade[M]) bool {
	s := stake[M]{t.Member, t.ID}
	return c.newer[s] || c.older[s]
}

// groups picks one trade for each member and look. It picks at random: a busy
// member's first trade tends to lie early in the batch, where liars could aim.
func groups[M comparable](trades []Trade[M], random *rand.Rand) [][]Trade[M] {
	var groups [][]Trade[M]
	byLook := make(map[uint64]int)
	picked := make(map[Trade[M]]bool, len(trades))
	for _, i := range random.Perm(len(trades)) {
		t := trades[i]
		who := Trade[M]{Member: t.Member, Look: t.Look}
		if picked[who] {
			continue
		}
		picked[who] = true
		g, ok := byLook[t.Look]
		if !ok {
			g, byLook[t.Look], groups = len(groups), len(groups), append(groups, nil)
		}
		groups[g] = append(groups[g], t)
	}
	return groups
}

// factors returns each member's factor, or nothing if no trade stands out.
func factors[M comparable](group []Trade[M]) []float64 {
	// Each seat has one unit of blame to spread over the trades that it refuses,
	// so one that refuses many says little about each.
	var refusals [quorum.MaxSeats]int
	for _, t := range group {
		for seat := range t.Refused.Each() {
			refusals[seat]++
		}
	}
	blame := make([]int, len(group))
	for i, t := range group {
		for seat := range t.Refused.Each() {
			blame[i] += 1 << 20 / refusals[seat]
		}
	}

	// A trade weighs one over the number that are blamed at least as much.
	ranked := slices.Sorted(slices.Values(blame))
	weights, total := make([]float64, len(group)), 0.0
	for i := range group {
		if below, _ := slices.BinarySearch(ranked, blame[i]); below > 0 {
			weights[i] = 1 / float64(len(group)-below)
			total += weights[i]
		}
	}
	if total == 0 {
		return nil
	}

	// Half of the odds are staked, and paid out among the half that is surely honest.
	honest := float64(len(group)) / 2
	for i, w := range weights {
		weights[i] = 0.5 + 0.5*honest*w/total
	}
	return weights
}
