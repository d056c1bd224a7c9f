package fetch

import (
	"slices"
	"time"
)

const (
	// A trial measures one way of working through a backlog: with the slow preferred peers, or without.
	trialLength = 2 * time.Second
	// A backlog must last this long before they are left out on trial, and so must their exclusion before they get another.
	trialAfter = 10 * time.Second
	// trialLife is how long the result of a trial without them is believed, and how long a peer counts as slow.
	trialLife = 30 * time.Second
	// discount is what a rebuild's rate counts for. On a full link the trials are noisy, and a rebuild
	// that wins one by chance costs many times the bytes.
	discount = 0.75
	// slowAnswer is the delay from which a peer can keep the window shut. Quicker answers open it.
	slowAnswer = queueTarget / 2
)

// A bypass decides when searches leave out their slow preferred peers, and gather parts from the sources.
//
// A preferred peer that answers just in time looks like an honest one behind a slow link, and can hold a
// node to a few pieces a second. No delay tells the two apart. So while pieces wait, the scheduler tries
// both ways and keeps to the one that gains more. A liar is then used only while it about matches the sources.
type bypass struct {
	on      bool
	since   time.Time // when the backlog began or on last changed; zero without a backlog
	began   time.Time // when this trial did
	gained  int       // verified bytes in this trial, where a part counts for its share of a piece
	with    float64   // bytes gained a second in the last trial of each way
	without float64
	tried   time.Time // when without was measured
}

// step ends a trial that is due, and chooses the way for the next.
func (b *bypass) step(now time.Time, backlog bool) {
	if !backlog || b.since.IsZero() {
		b.on, b.since, b.began, b.gained = false, time.Time{}, now, 0
		if backlog {
			b.since = now
		}
		return
	}
	if now.Sub(b.began) < trialLength {
		return
	}
	rate := float64(b.gained) / now.Sub(b.began).Seconds()
	b.began, b.gained = now, 0
	was, overdue := b.on, now.Sub(b.since) >= trialAfter
	switch {
	case was:
		b.without, b.tried = discount*rate, now
		b.on = b.without > b.with && !overdue
	case now.Sub(b.tried) < trialLife:
		b.with, b.on = rate, b.without > rate
	default:
		b.with, b.on = rate, overdue
	}
	if b.on != was {
		b.since = now
	}
}

// note takes in a request that has ended.
func (b *bypass) note(now time.Time, r *Request, outcome Outcome, took time.Duration) {
	if took-r.Search.Wait >= slowAnswer {
		r.peer.slow = now
	}
	switch {
	case outcome == Part:
		b.gained += r.Bytes / max(r.Search.Parts, 1)
	case outcome == Whole: // less the parts, which have been counted
		b.gained += r.Bytes - r.Bytes*r.Search.parts/max(r.Search.Parts, r.Search.parts, 1)
	}
}

// prefers reports whether one of a search's preferred peers is to be asked ahead of the sources now.
func (s *Scheduler) prefers(now time.Time, search *Search, p *peer) bool {
	bypassed := s.bypass.on && search.Parts > 1 && now.Sub(p.slow) < trialLife
	return p.preferable(now, &s.window) && !bypassed
}

// backlog reports whether pieces wait that could do without their preferred peers. On a long link those that
// only wait behind manifests do not count, since a trial there costs more than the link may have to spare.
func (s *Scheduler) backlog() bool {
	queued := func(search *Search) bool { return search.Priority == Manifests && search.timely == 0 }
	if s.Far() && !s.bypass.on && slices.ContainsFunc(s.searches, queued) {
		return false
	}
	return slices.ContainsFunc(s.searches, (*Search).waits)
}

// waits reports whether a search that could bypass its preferred peers has no request under way.
func (search *Search) waits() bool {
	return search.Parts > 1 && len(search.preferred) > 0 && search.timely == 0
}
