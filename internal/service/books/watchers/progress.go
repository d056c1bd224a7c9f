package watchers

import (
	"slices"

	"tidewater.example/sealed/internal/net/officeapi"
)

// maxAtHand bounds the entries that wait in memory for one watcher. Beyond that it reads them from the database.
const maxAtHand = 4096

// A progress decides what one watcher is sent next. It does no I/O, and its owner guards it.
type progress struct {
	cursor uint64 // all of the member's trades up to here have been given out

	// atHand has all the member's entries that have been in the news after position handFrom. Earlier ones take a Page.
	handFrom uint64
	atHand   []*Entry
	returned []*Entry // that have been in the news, and are yet to be considered

	// heldUntil is the position that the office must reach before the stream begins, or zero once it has begun. An office that is
	// short of the cursor cannot tell which trades have returned, and one that is short of the member's tip may miss an ending.
	heldUntil uint64

	fresh  bool            // nothing has been sent yet
	roster uint64          // the number that the last Pong named
	pinged bool            // a Pong is owed at once
	wish   *officeapi.Ping // a Pong is owed once the stream has reached this, or nil
}

// newProgress returns that of a new watch, which owes a Pong as soon as it has caught up with the horizon.
func newProgress(request *officeapi.Watch, h *Horizon) progress {
	return progress{
		cursor: request.After, heldUntil: max(request.After, request.Through), handFrom: h.Through,
		roster: h.Roster.Number, wish: new(officeapi.Ping), fresh: true,
	}
}

// add notes a new entry of the member's, which comes with a horizon.
func (p *progress) add(e *Entry, h *Horizon) {
	switch {
	case p.heldUntil > 0 || e.Position <= p.handFrom:
	case len(p.atHand) == maxAtHand:
		p.handFrom, p.atHand = h.Through, nil
	default:
		p.atHand = append(p.atHand, e)
	}
}

// addReturned notes an entry that was missing from the news of its own time. The entries at hand lack it,
// and it may change their links, so they are dropped. If the cursor has yet to pass it, a Page then brings it in order.
func (p *progress) addReturned(e *Entry, h *Horizon) {
	p.handFrom, p.atHand, p.returned = h.Through, nil, append(p.returned, e)
}

// ping notes a Ping.
func (p *progress) ping(wish *officeapi.Ping) { p.pinged, p.wish = true, wish }

// waits reports whether a later horizon can give the watcher work, even with no entry for it.
func (p *progress) waits() bool { return p.wish != nil || p.heldUntil > 0 }

// A step is what a watcher is sent next, in the order of the fields.
type step struct {
	greet    bool // with a Pong that only says that the watch is admitted
	before   *officeapi.Pong
	recall   *Span // for Source.Returned
	returned []*Entry
	page     *Span // for Source.Page, after which the caller moves the cursor
	entries  []*Entry
	after    *officeapi.Pong

	soFar officeapi.Pong // answers a ping while the source is being asked
}

// due reports whether next has a step to give.
func (p *progress) due(h *Horizon) bool {
	owed := p.fresh || p.pinged || p.roster != h.Roster.Number
	if p.heldUntil > 0 {
		return owed || h.Through >= p.heldUntil
	}
	return owed || p.wished(h) || p.cursor < p.handFrom || len(p.atHand) > 0 || len(p.returned) > 0
}

func (p *progress) wished(h *Horizon) bool {
	return p.wish != nil && h.Through >= p.wish.Position && h.TimeMs >= p.wish.TimeMs
}

// next returns the next step, and counts it as done. The caller takes no other until it has sent this one.
func (p *progress) next(h *Horizon) (s step) {
	pinged, newRoster := p.pinged, p.roster != h.Roster.Number
	s.greet = p.fresh
	p.fresh, p.pinged, p.roster = false, false, h.Roster.Number
	s.soFar = officeapi.Pong{Position: min(p.cursor, h.Through), Roster: h.Roster}
	if h.Through < p.heldUntil {
		if pinged || newRoster {
			s.before = new(s.soFar)
		}
		return s
	}
	if p.heldUntil > 0 {
		p.heldUntil, p.handFrom, p.returned = 0, h.Through, nil
		s.recall = &Span{After: p.cursor, Through: h.Through}
	}
	s.returned, p.returned = slices.DeleteFunc(p.returned, func(e *Entry) bool { return e.Position > p.cursor }), nil
	behind := p.cursor < p.handFrom
	if behind && pinged || newRoster && (behind || len(p.atHand) > 0) {
		s.before = new(s.soFar)
	}
	if behind {
		s.page = &Span{After: p.cursor, Through: p.handFrom}
		return s
	}
	s.entries, p.atHand, p.cursor = p.atHand, nil, h.Through
	if pinged || newRoster || p.wished(h) {
		s.after = &officeapi.Pong{Position: h.Through, TimeMs: h.TimeMs, Epoch: h.Epoch, Roster: h.Roster}
	}
	if p.wished(h) {
		p.wish = nil
	}
	return s
}
