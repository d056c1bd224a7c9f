package order

import (
	"slices"
	"time"

	"tidewater.example/sealed/internal/quorum"
)

// pace decides how long to wait. No choice made here bears on safety.
type pace struct {
	// samples are the latest times from a proposal being due to its decision.
	samples []time.Duration
	// notBefore is the earliest time for the next proposal.
	notBefore time.Time

	// Silence is measured in rounds that we took part in, not in seconds: an
	// idle or overloaded committee makes nobody look dead.
	rounds int
	heard  [quorum.MaxSeats]int // by seat, the value of rounds at its last timely vote
	// wasted holds the seats that let their last turn go by, or proposed junk.
	wasted quorum.Seats
}

const (
	sampleCount  = 15
	firstTypical = 50 * time.Millisecond
	maxTypical   = time.Second

	// A seat is doubted after missing one whole round, and given up on after five.
	doubtAfter  = 2
	giveUpAfter = 6
)

// patience is how much a proposer is waited for.
type patience uint8

const (
	noPatience patience = iota
	littlePatience
	fullPatience
)

func (p *pace) observe(d time.Duration) {
	p.samples = append(p.samples[max(0, len(p.samples)+1-sampleCount):], min(max(d, 0), maxTypical))
}

// typical returns how long a good round takes. A median forgets a partition at
// once, and a third of the proposers cannot drag it up by being slow.
func (p *pace) typical() time.Duration {
	if len(p.samples) < 3 {
		return firstTypical
	}
	return slices.Sorted(slices.Values(p.samples))[len(p.samples)/2]
}

// fastest returns how long a round takes when nothing is lost. Asking for lost
// messages must not go by the typical time, which includes the wait to ask.
func (p *pace) fastest() time.Duration {
	if len(p.samples) < 3 {
		return firstTypical
	}
	return slices.Min(p.samples)
}

// interval is the time from one proposal to the next height's. A block costs the
// same however full, so when rounds are slow there are up to a third fewer.
func (p *pace) interval(least time.Duration) time.Duration {
	return min(max(least, p.typical()*5/2), least*3/2)
}

func (p *pace) hear(seat int) { p.heard[seat] = p.rounds }

func (p *pace) patience(seat int, up bool) patience {
	switch silence := p.rounds - p.heard[seat]; {
	case !up || silence >= giveUpAfter:
		return noPatience
	case silence >= doubtAfter || p.wasted.Has(seat):
		return littlePatience
	}
	return fullPatience
}

// expected returns the seats whose votes are worth waiting for.
func (p *pace) expected(n quorum.Size) (seats quorum.Seats) {
	for seat := range int(n) {
		if p.rounds-p.heard[seat] < doubtAfter {
			seats.Add(seat)
		}
	}
	return seats
}

// grown lengthens a wait by half for each round of this height that failed.
// Waits must outgrow any delay for Tendermint to be live.
func grown(wait time.Duration, failures int) time.Duration {
	return wait + wait*time.Duration(failures)/2
}

// forProposal is the wait from when a proposal is due until it has to be here.
func (p *pace) forProposal(how patience, failures int) time.Duration {
	if how == fullPatience {
		return grown(3*p.typical()+200*time.Millisecond, failures)
	}
	return grown(p.typical()+30*time.Millisecond, failures)
}

// forCheck is the further wait for the App's verdict on a body of this size.
func (p *pace) forCheck(how patience, failures, size int) time.Duration {
	return p.forProposal(how, failures) + grown(time.Duration(size)*2*time.Microsecond, failures)
}

// forVotes is the wait for stragglers after a quorum has voted but not agreed.
func (p *pace) forVotes(failures int) time.Duration {
	return grown(p.typical()+20*time.Millisecond, failures)
}

const (
	idleAsk = time.Second
	maxAsk  = 400 * time.Millisecond
)

// forProgress is how long a round may last before we ask for what we might have
// missed, having asked so many times already.
func (p *pace) forProgress(asked int) time.Duration {
	wait := min(2*p.fastest()+30*time.Millisecond, maxAsk)
	return min(grown(wait, asked/8), maxAsk)
}

// forStraggler is the wait for a message that others are known to have had.
func (p *pace) forStraggler() time.Duration { return p.forProgress(0) / 3 }
