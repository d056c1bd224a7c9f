package office

import "time"

const (
	// slowSpreads is over how many times spreadOf the members of a slow office leave it. That is 4 minutes for 200,000 members.
	slowSpreads = 8
	// maxVainMoves bounds how often that time doubles.
	maxVainMoves = 3
)

// A lag is what a watch knows of an office that is behind the ledger.
type lag struct {
	advancing bool          // the office is still taking trades in
	endured   time.Duration // for which it has been behind while this connection lasted
	served    bool          // this connection had caught up before that
	vainMoves int           // how many slow offices the watch has left since it last caught up
}

// outlastsPatience reports whether the watch should try another office. Lot is the connection's random number in [0, 1).
//
// An office that has stopped is left at once. But offices all read the same ledger, so a load that slows one often slows all. Members
// that moved then would gain nothing, and their handshakes would slow the offices further. So they leave a slow
// office at a rate that any office can admit, and at half that rate after each move that did not help. See journal/slow-offices.md.
func (l lag) outlastsPatience(members int, lot float64) bool {
	metSlow := !l.served && l.vainMoves == 0 // as when it is refilling, which says nothing of the others
	if !l.advancing || metSlow {
		return true
	}
	within := slowSpreads * spreadOf(members) << min(l.vainMoves, maxVainMoves)
	return l.endured >= time.Duration(lot*float64(within))
}
