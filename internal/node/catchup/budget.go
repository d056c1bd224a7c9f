package catchup

import "time"

// On a narrow link, full replies from rivals crowd each other until all are late.
// Once f+1 dealers have been, of whom one is honest, the node asks each source for
// little, and each earns larger replies by its own speed. No wait depends on this.
//
// It takes so much proof because small replies are not free: they cost round trips,
// and on a slow disk they put pulls out of step, each with a sync of its own.

const (
	// PullTimeout is how long the driver waits for a reply, beyond the pull's Wait.
	// A link that is cut fails its calls sooner, so a partition proves nothing.
	PullTimeout = 5 * time.Second

	// FullBudget is the most that a pull asks for, in bytes.
	FullBudget  = 2 << 20
	leastBudget = 32 << 10

	slack  = 100 * time.Millisecond // that a reply's size may add to its time, and yet grow
	brisk  = time.Second
	memory = time.Minute
)

// narrowness is what the node has learned of its own link.
type narrowness struct {
	late  grudges // nodes whose reply took half the timeout, or never came over a live link
	until time.Time
}

func (n *narrowness) holds(now time.Time) bool { return now.Before(n.until) }

func (n *narrowness) pulled(now time.Time, pull Pull, outcome Outcome, took time.Duration) {
	if waited := took - pull.Wait; waited >= PullTimeout || outcome != Failed && waited >= PullTimeout/2 {
		n.late[pull.From.Key] = now.Add(memory)
	}
	switch {
	case outcome == More && pull.Budget == FullBudget && took < hintTurn: // no rival would have overlapped it
		clear(n.late)
		n.until = now
	case outcome == More && n.holds(now):
		n.until = now.Add(memory)
	}
}

// opening returns the budget for a source that has yet to earn one.
func (n *narrowness) opening(now time.Time, v View) int {
	count := 0
	for _, dealer := range v.Committee.Seats {
		if n.late.has(now, dealer.Key) {
			count++
		}
	}
	if count >= v.Committee.Size().Threshold() {
		n.until = now.Add(memory)
	}
	if n.holds(now) {
		return leastBudget
	}
	return FullBudget
}

// next returns the pull that would follow one whose reply took so long. That is
// measured against the source's quickest, or distance would pass for a narrow link.
func (p Pull) next(took time.Duration) Pull {
	if took = max(took, time.Millisecond); p.quickest == 0 || took < p.quickest {
		p.quickest = took
	}
	switch delay := took - p.quickest; {
	case delay < slack:
		p.Budget = min(p.Budget*max(2, int(hintTurn/took)), FullBudget)
	case delay > brisk:
		p.Budget = max(p.Budget/2, leastBudget)
	}
	return p
}
