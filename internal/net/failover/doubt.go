package failover

import (
	"slices"
	"time"
)

// StuckAfter is how many times the Patience a call goes unserved before its gateways are suspected of having been removed.
const StuckAfter = 5

// A Doubt is how much reason a call has to ask whether its gateways are still the ledger's.
type Doubt int

const (
	noDoubt Doubt = iota
	// Routine allows a check, if the last was long ago.
	Routine
	// Suspicious means that the call has been turned away for some time, and not for want of room.
	Suspicious
)

// doubtOfList judges the gateways' answers. A removed gateway still proves tips, but turns away reads
// and trades as in an outage. Silence and overload are no such sign, so slowness alone asks nothing.
func (r *race) doubtOfList(stuck bool, now time.Time) Doubt {
	turnedAway := stuck && slices.ContainsFunc(r.lanes, func(l lane) bool { return l.turnedAway })
	switch {
	case turnedAway && !slices.ContainsFunc(r.lanes, func(l lane) bool { return Shed(l.err) }):
		return Suspicious
	case turnedAway:
		return Routine
	case r.Duty == Saving, r.pool.Budget.Balance(now) < budgetReserve-0.5: // the ledger may be overloaded, and a routine check can wait
		return noDoubt
	}
	return Routine
}
