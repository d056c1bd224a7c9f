// Package fate decides what has become of an offer. A member that hears that its offer has lapsed sells that energy
// again, so every such answer comes from [Of], whether an office's list, a watch or a refused acceptance asks.
// It makes no call. docs/spec/deals.md has the rule.
package fate

import (
	"slices"
	"time"
)

// A State is what has become of an offer.
type State string

// Lapsed and Ended are final. An accepted offer can still end, and an unknown one becomes known if a lost trade returns.
const (
	Open     State = "open"
	Accepted State = "accepted"
	Lapsed   State = "lapsed"  // its deadline has passed on the ledger, and no trade accepted it
	Ended    State = "ended"   // its deal was cancelled or voided, before or after it was accepted
	Unknown  State = "unknown" // a lost trade or a lost ledger may have accepted it
)

// An Origin says which ledger an offer was made for.
type Origin uint8

const (
	EitherLedger Origin = iota // this one, or the lost one that it follows
	ThisLedger
	OtherLedger
)

// A Loss is the time in which some trades were saved that are written off, and that the office has not read.
type Loss struct {
	From  time.Time `json:"from"`  // of the first
	Until time.Time `json:"until"` // of the last
}

// Facts are all that an offer's fate depends on.
type Facts struct {
	Deadline time.Time
	Made     time.Time // no block before this can have accepted it; zero if that is not known
	Origin   Origin

	// The rest is what an office has read.
	ReadUntil time.Time // every trade from before this, but for the Losses
	Losses    []Loss
	Accepted  bool
	Ended     bool
}

// Of returns an offer's fate.
func Of(f Facts) State {
	switch {
	case f.Ended:
		return Ended
	case f.Accepted:
		return Accepted
	case f.Origin == OtherLedger:
		return Unknown
	case f.ReadUntil.Before(f.Deadline):
		return Open
	case f.Origin == EitherLedger, slices.ContainsFunc(f.Losses, f.mayBeAcceptedIn):
		return Unknown
	}
	return Lapsed
}

func (f Facts) mayBeAcceptedIn(l Loss) bool {
	return l.From.Before(f.Deadline) && !l.Until.Before(f.Made)
}
