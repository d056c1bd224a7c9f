package agenda

import (
	"time"

	"tidewater.example/sealed/internal/protocol/handover"
	"tidewater.example/sealed/internal/protocol/ledger"
)

// Dealers of an earlier build refuse an urge. If the quorum needs one of them, every proposal with an urge is a
// lost turn. So dealers urge only at first, and then for a moment now and again, which their clocks make the same.
const (
	urgeAtFirst = 3 * time.Second
	urgeEvery   = 30 * time.Second
	urgeAgain   = time.Second
)

// due is [ledger.State.Due], but rests from urging.
func (a *Agenda) due(s *ledger.State, atMs uint64, now time.Time) (ledger.Note, bool) {
	note, due := s.Due(atMs)
	if !due || !handover.IsUrge(note.Handover) {
		a.urging = time.Time{}
		return note, due
	}
	if a.urging.IsZero() {
		a.urging = now
	}
	return note, now.Sub(a.urging) < urgeAtFirst || now.Sub(now.Truncate(urgeEvery)) < urgeAgain
}
