package catchup

import "time"

// A node cannot tell its own slow link from a slow source, so it asks rivals all
// the same. But it asks them for little, and each earns larger replies by its own
// speed. No wait depends on this, and all that a liar can do to another source is
// to have it start small.

const (
	// FullBudget is the most that a pull asks for, in bytes.
	FullBudget  = 2 << 20
	leastBudget = 32 << 10

	slack     = 100 * time.Millisecond // that a reply's size may add to its time, and yet grow
	lateReply = 2500 * time.Millisecond
	lateFor   = time.Minute // a reply that was given up may still be on the link
)

// A load is what the node has asked of its link.
type load struct {
	open int       // pulls
	late time.Time // when one last ended late
}

// opening returns the budget for a source that has yet to earn one.
func (l *load) opening(now time.Time) int {
	if l.open > 0 || now.Sub(l.late) < lateFor {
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
	case delay > lateReply/2:
		p.Budget = max(p.Budget/2, leastBudget)
	}
	return p
}
