package consensus

import (
	"math/bits"
	"time"

	"tidewater.example/sealed/internal/base/quorum"
	"tidewater.example/sealed/internal/protocol/ibft"
)

// A Step is what an engine is waiting for.
type Step string

const (
	ForWork      Step = "work"       // the height is idle
	ForProposal  Step = "proposal"   // or, at the proposer, for the reports that it needs
	ForCheck     Step = "check"      // App.Propose or App.Check has not returned
	ForPrepares  Step = "prepares"   // a quorum of them
	ForCommits   Step = "commits"    // likewise
	ForNextRound Step = "next round" // the dealer has given up the round, and a quorum has not
	ForBlock     Step = "block"      // a quorum has decided one that this dealer lacks
	ForStorage   Step = "storage"    // App.Commit has not returned
)

// A Wait says what an engine is waiting for, and from whom.
type Wait struct {
	Height   uint64
	Round    int
	Step     Step
	Proposer int
	// From holds the seats whose word is missing, or that have the missing block.
	From quorum.Seats
	// Timeout is how long this dealer lets the round last, and Level is how many times the least wait has doubled in it.
	Timeout time.Duration
	Level   int
}

// Waiting returns what keeps the engine from deciding its height.
func (e *Engine) Waiting() Wait {
	p := e.progress.Load()
	w := Wait{Height: p.Height, Round: p.Round, Proposer: p.Proposer, From: p.Awaited, Timeout: p.Wait}
	w.Level = bits.Len64(uint64(p.Wait / (2 * ibft.LeastWait)))
	switch {
	case p.Storing:
		w.Step, w.From = ForStorage, 0
	case p.Sealed:
		w.Step = ForBlock
	case !p.Active:
		w.Step, w.From = ForWork, 0
	case p.Working:
		w.Step, w.From = ForCheck, 0
	case p.Leaving:
		w.Step = ForNextRound
	case p.Stage == ibft.Proposed:
		w.Step = ForPrepares
	case p.Stage == ibft.Prepared:
		w.Step = ForCommits
	default:
		w.Step = ForProposal
	}
	return w
}
