package client

import (
	"slices"
	"sync"
	"sync/atomic"
)

// A rosterView is all that a Ledger knows of rosters at one moment. It is a value, and its methods
// return the view that follows from some news. They do no I/O, and verify nothing.
type rosterView struct {
	newest  *Roster // by which trades are judged, or nil
	ordered *Roster // the newest that was given to the Ledger, or named by a block; nil for genesis
	offered *Roster // a fetched one that no block has named, or nil
	inForce uint64  // the highest number that a block has named
}

// named takes r, which covers the roster that a verified block names. If r is a later one, the ledger may never order it.
// So it adds gateways, with those that it has removed since the named one, and takes none away until a block names it.
func (v rosterView) named(r *Roster, ref RosterRef) (_ rosterView, relist bool) {
	later := ref.Number > v.inForce
	v.inForce = max(v.inForce, ref.Number)
	switch {
	case r == v.ordered || r.Number < numberOf(v.ordered) || ref.Number == 0:
		return v, false
	case r.Number == ref.Number:
		v.ordered = r
	case r != v.offered || later:
		v.offered = r
	default:
		return v, false
	}
	return v, true
}

// given takes a roster from the member's profile, which must be later than the ordered one.
func (v rosterView) given(r *Roster) rosterView {
	if numberOf(v.newest) < r.Number {
		v.newest = r
	}
	v.ordered = r
	return v
}

// fetched has trades judged by r, unless the newest roster is r already, or a later one.
func (v rosterView) fetched(r *Roster) rosterView {
	if !v.newest.Includes(r) {
		v.newest = r
	}
	return v
}

// without has a disowned roster no longer outrank others. Its gateways stay until one of those comes, which they may have to bring.
func (v rosterView) without(r *Roster) rosterView {
	for _, held := range []**Roster{&v.newest, &v.ordered, &v.offered} {
		if *held == r {
			*held = nil
		}
	}
	return v
}

// lacks reports whether the view has only a later roster than one that a block names.
func (v rosterView) lacks(ref RosterRef) bool {
	return numberOf(v.ordered) < ref.Number && ref.Number < numberOf(v.offered)
}

// gateways returns those that the Ledger should use. Some may be there twice.
func (v rosterView) gateways(g *Genesis) []Gateway {
	entries := v.ordered.GatewaysOf(g)
	if numberOf(v.offered) > numberOf(v.ordered) {
		entries = slices.Concat(entries, v.offered.GatewaysSince(g, max(v.inForce, numberOf(v.ordered))))
	}
	return entries
}

func numberOf(r *Roster) uint64 {
	if r == nil {
		return 0
	}
	return r.Number
}

// heldRosters holds a Ledger's view. It is read without a lock, and replaced only by learn.
type heldRosters struct {
	mu   sync.Mutex
	view atomic.Pointer[rosterView]
}

// learn replaces the view by what step makes of it, and brings the gateways into line if step says so.
func (l *Ledger) learn(step func(rosterView) (_ rosterView, relist bool)) {
	l.rosters.mu.Lock()
	defer l.rosters.mu.Unlock()
	held := *l.rosters.view.Load()
	next, relist := step(held)
	if next != held {
		l.rosters.view.Store(new(next))
	}
	if relist {
		l.relist(next)
	}
}

func (l *Ledger) relist(v rosterView) {
	entries := l.options.Gateways
	if len(entries) == 0 {
		entries = v.gateways(l.genesis)
	}
	l.pool.Relist(entries, l.openGateway)
}

// useNamed takes up the gateways of r, which covers the roster that a verified block names.
func (l *Ledger) useNamed(r *Roster, ref RosterRef) {
	l.learn(func(v rosterView) (rosterView, bool) { return v.named(r, ref) })
}

// useGiven takes up a roster from the member's profile, unless the Ledger has one as new.
func (l *Ledger) useGiven(r *Roster) {
	l.Roster() // drops a disowned one, which might outrank r
	l.learn(func(v rosterView) (rosterView, bool) {
		if r.Number <= numberOf(v.ordered) || r.Disowned(l.verifier) {
			return v, false
		}
		l.verifier.Heed(r.Succession)
		return v.given(r), true
	})
}

// takeRoster makes r the Ledger's roster, unless that is r already, or a later one.
func (l *Ledger) takeRoster(r *Roster) {
	l.Roster() // drops a disowned one, which might include r
	l.learn(func(v rosterView) (rosterView, bool) { return v.fetched(r), false })
}
