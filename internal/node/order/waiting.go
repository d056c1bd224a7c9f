package order

import (
	"time"

	"tidewater.example/sealed/internal/base/quorum"
	"tidewater.example/sealed/internal/protocol/seal"
)

// A Step is what an engine is waiting for.
type Step string

const (
	ForWork       Step = "work"       // the height is idle
	ForProposal   Step = "proposal"   // or for the polka that it cites
	ForCheck      Step = "check"      // App.Propose or App.Check has not returned
	ForPrevotes   Step = "prevotes"   // a quorum of them, or a quorum that agrees
	ForPrecommits Step = "precommits" // likewise
	ForBlock      Step = "block"      // a quorum has decided one that this dealer lacks
	ForCommit     Step = "commit"     // App.Commit has not returned
)

// A Wait says what an engine is waiting for, and from whom.
type Wait struct {
	Height   uint64
	Round    int
	Step     Step
	Proposer int
	// From holds the seats whose proposal or vote is missing, or that have the missing block.
	From quorum.Seats
	// Level is how often the round's timeouts have been doubled, because turns were missed.
	Level int
	// Timeout is this dealer's wait for the round's proposal.
	Timeout time.Duration
}

// Waiting returns what keeps the engine from deciding its height.
func (e *Engine) Waiting() Wait {
	e.mu.Lock()
	defer e.mu.Unlock()
	h, d := e.current, e.driver
	t := h.turn(h.round)
	w := Wait{Height: h.number, Round: h.round, Proposer: h.proposer(h.round), Level: int(e.pacer.level(t)), Timeout: e.pacer.timeouts(t).proposal}
	unheard := func(kind seal.Kind) quorum.Seats {
		t := h.tally(kind, h.round)
		return e.size.All() &^ (t.seats | t.waiting)
	}
	switch {
	case d != nil && d.h != h:
		w.Height, w.Step = d.h.number, ForCommit
	case h.decisive != nil:
		w.Step, w.From = ForBlock, h.decisive.agreed.seats
	case d == nil || d.round == nil:
		w.Step = ForWork
	case d.round.precommitted:
		w.Step, w.From = ForPrecommits, unheard(seal.Precommit)
	case d.round.voted:
		w.Step, w.From = ForPrevotes, unheard(seal.Prevote)
	case d.round.checking || d.round.drafting:
		w.Step = ForCheck
	default:
		w.Step, w.From = ForProposal, only(w.Proposer)
	}
	return w
}
