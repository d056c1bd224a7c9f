package handover

import (
	"maps"

	"tidewater.example/sealed/internal/crypto/digest"
)

const (
	// silenceMs is how long a winner may have no rekey waiting, and still be waited for. It spans the
	// gap until a note is repeated, and the one between a rekey and the offer that waited behind it.
	silenceMs = 2 * repeatMs
	// maxLateRekeys is how many rekeys of one winner a dealer waits for once its patience has run out.
	// An honest winner has at most one ahead of its offer. A liar has twenty, with its resets.
	maxLateRekeys = 2
)

// patience decides when a dealer has waited enough for the last winners. A winner that the dealer
// heard in time is not late: lying proposers are leaving it out, and the dealer goes on waiting.
type patience struct {
	waited timer
	heard  map[int]*heardWinner // by seat
}

// A heardWinner was heard in time, and has yet to offer.
type heardWinner struct {
	rekey   digest.Hash // the last that was seen waiting
	rekeys  int         // how many are or were waited for beyond the dealer's patience
	silence timer
}

// over reports whether the dealer has waited enough. It is called at each step once a quorum has offered.
func (p *patience) over(s *State, in Input) bool {
	inTime := p.waited.elapsedMs(in.NowMs) < PatienceMs
	for seat, rekey := range in.Rekeys {
		p.hear(seat, rekey, inTime, in.NowMs)
	}
	maps.DeleteFunc(p.heard, func(seat int, w *heardWinner) bool {
		return s.offered.Has(seat) || w.rekeys > maxLateRekeys || w.silence.elapsedMs(in.NowMs) >= silenceMs
	})
	return !inTime && len(p.heard) == 0
}

func (p *patience) hear(seat int, rekey digest.Hash, inTime bool, nowMs uint64) {
	switch w := p.heard[seat]; {
	case inTime:
		if p.heard == nil {
			p.heard = map[int]*heardWinner{}
		}
		p.heard[seat] = &heardWinner{rekey: rekey, rekeys: 1, silence: startedAt(nowMs)}
	case w != nil:
		if w.rekey != rekey {
			w.rekeys++
		}
		w.rekey, w.silence = rekey, startedAt(nowMs)
	}
}
