package ibft

import (
	"math"
	"slices"
	"time"

	"tidewater.example/sealed/internal/base/quorum"
)

// Patience says how long a dealer waits for a round. That is each dealer's own affair: none of it is in
// a header or on a disk, and no answer can harm safety. journal/ibft-waits.md compares several sets of rules.
type Patience interface {
	// Wait returns how long the round may last in all. It is asked again with every event.
	Wait(Attempt) Time
	// Ended says how a round ended. It is not called for a round that says nothing of its proposer.
	Ended(Attempt, Outcome)
}

// An Attempt is a round as one dealer has seen it so far.
type Attempt struct {
	Round    int
	Turn     uint64
	Proposer int
	Lasted   Time // less any time for which this dealer or the proposer was behind, since liars can cause that
	Syncing  Time // the part of Lasted in which this dealer's record was being written
}

// An Outcome is how a round ended.
type Outcome uint8

const (
	undecided Outcome = iota
	Sealed            // it made a block
	Resealed          // it sealed the block of an earlier round
	TimedOut          // more time might have helped
	Skipped           // its proposer was absent, gave up, or sent a bad block
)

// LeastWait is how long a round may last in a committee that is quick.
const LeastWait = 220 * time.Millisecond

const (
	failedNeed = time.Second // what a turn that timed out is taken to need, at least
	longWait   = 2 * time.Second
	longEvery  = 8 // turns
)

// patience has three rules:
//
//  1. The usual wait is twice what a majority of the seats needed in their last turns.
//  2. While more turns time out than liars can account for, every eighth is long, and long turns grow without bound.
//  3. A dealer whose own disk is slow expects the same of the others.
type patience struct {
	n      quorum.Size
	needs  [quorum.MaxSeats]Time
	usual  Time
	failed quorum.Seats // their last turns timed out

	troubledFor Time
	isSlow      bool // the last block took more than the usual wait
}

func newPatience(n quorum.Size) *patience { return &patience{n: n, usual: LeastWait} }

// troubled holds after f+1 turns in a row that made no block. Liars can prevent
// that with blocks of their own, so it also holds while a majority has timed out.
func (p *patience) troubled(a Attempt) bool {
	return a.Round > p.n.Faulty() || p.failed.Len() > int(p.n)/2
}

func (p *patience) Wait(a Attempt) Time {
	wait := max(p.usual, 2*a.Syncing)
	switch {
	case p.troubled(a) && a.Turn%longEvery == 0:
		// This grows slowly, because a liar may have a long turn just as an outage ends.
		seconds := math.Sqrt(longWait.Seconds()*longWait.Seconds() + 0.75*p.troubledFor.Seconds())
		return max(wait, Time(seconds*float64(time.Second)))
	case p.isSlow:
		return max(wait, longWait)
	}
	return wait
}

func (p *patience) Ended(a Attempt, outcome Outcome) {
	took := min(a.Lasted, p.Wait(a))
	if p.troubled(a) {
		p.troubledFor += took
	} else {
		p.troubledFor = 0
	}
	switch need := &p.needs[a.Proposer]; outcome {
	case Sealed:
		*need, p.isSlow = 2*took, took > max(p.usual, 2*a.Syncing)
		p.failed.Remove(a.Proposer)
	case Resealed: // liars may have voted only because the block was theirs, so this does not show what the proposer needs
		p.isSlow = took > max(p.usual, 2*a.Syncing)
	case TimedOut:
		*need, p.isSlow = max(*need, failedNeed), false
		p.failed.Add(a.Proposer)
	case Skipped:
		*need = 0
		p.failed.Remove(a.Proposer)
	}
	needs := p.needs
	slices.Sort(needs[:p.n])
	p.usual = max(LeastWait, needs[(p.n-1)/2])
}
