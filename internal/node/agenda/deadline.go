package agenda

import (
	"time"

	"tidewater.example/sealed/internal/protocol/handover"
	"tidewater.example/sealed/internal/protocol/ledger"
)

// A dealer whose clock is fast finds the next handover due before the others do, and no block that it calls for
// opens that. So it rests from calling, ever longer. The others call by their own clocks, and its proposals are unchanged.
const firstRest, longestRest = time.Second, 15 * time.Minute

// A rest is a pause in calling for blocks to open a handover.
type rest struct {
	futile int // blocks since the last rest that left the handover due
	lasts  time.Duration
	until  time.Time
}

// NoteDeadline is told of the state after each block. It returns how long the dealer now rests, or 0.
// It first lets f+1 blocks go by, since liars can date theirs back.
func (a *Agenda) NoteDeadline(s *ledger.State, now time.Time) time.Duration {
	r := &a.rest
	note, due := s.Due(a.date(s, now))
	if !due || handover.IsUrge(note.Handover) || s.Handover.Status().Phase != handover.Idle {
		*r = rest{}
		return 0
	}
	if now.Before(r.until) {
		return 0
	}
	if r.futile++; r.futile <= a.size.Faulty() {
		return 0
	}
	lasts := min(max(2*r.lasts, firstRest), longestRest)
	*r = rest{lasts: lasts, until: now.Add(lasts)}
	return lasts
}

// callsForDeadline reports whether a deadline is reason for a block after s. One that has
// passed by the ledger's own time, as after a decree, depends on no clock.
func (a *Agenda) callsForDeadline(s *ledger.State, now time.Time) bool {
	at := a.date(s, now)
	if now.Before(a.rest.until) {
		at = s.Tip.TimeMs
	}
	_, due := a.due(s, at, now)
	return due
}
