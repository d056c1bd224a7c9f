package ibft

import (
	"cmp"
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
	Work     Time // what this dealer last took to write its record, and to store a block

	RoundTrip Time // to most seats, if a turn has lately timed out

	Absent   quorum.Seats // had no link, or were silent, as the round began
	Returned quorum.Seats // have spoken in it after a long silence

	Unproposed bool // the proposal has not come
	Bystander  bool // the proposer has signed none of the last few seals, which at most n-q seats can be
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
const LeastWait = 210 * time.Millisecond

const (
	failedNeed   = time.Second // what a turn that timed out is taken to need, at least
	longWait     = 2 * time.Second
	longEvery    = 8               // turns
	curbGap      = 2 * longEvery   // turns with no curb, after which a seat's return is believed again
	wastedTurns  = 2               // of bystanders, after which theirs are cut short
	trustingWait = 3 * time.Second // the most that absent seats can justify
	curbedWait   = 6 * time.Second // the most that a long turn gets when a seat has returned, and that a round trip can justify
)

// patience has seven rules:
//
//  1. The usual wait is twice what more seats needed in their last turns than liars can account for.
//  2. A dealer whose own work is slow expects the same of the others.
//  3. Each absent seat leaves room for one liar fewer. With no room for any, a timeout doubles the wait.
//  4. While more turns time out than liars can account for, every eighth is long, and long turns grow without bound.
//     A wait that a block has needed goes on to the next turn.
//  5. A proposal must come within half of the usual wait.
//  6. While the turns of bystanders time out, seven in eight get the least wait.
//  7. The least wait grows with the round trip to most seats.
//
// Rules 5 and 6 only shorten a turn, and never an eighth one. They keep a faulty turn from growing with the blocks that it delays.
type patience struct {
	n        quorum.Size
	needs    Needs
	ranked   []int        // the seats, by falling need
	failed   quorum.Seats // their last turns timed out
	indulged quorum.Seats // their last turns took more than rules 1 and 2 allow
	doubled  Time         // twice the last turn, if that timed out with no room for a liar
	wasted   int          // bystanders' turns that have timed out since one made a block

	troubledFor Time
	carried     Time         // from the last turn, if its block took more than the usual wait
	returned    quorum.Seats // since the trouble began
	curbed      bool         // one of them has returned since the last long turn
	uncurbed    int          // turns since the last that was curbed
}

func newPatience(n quorum.Size) *patience {
	return &patience{n: n, ranked: slices.Collect(n.All().Each())}
}

// Needs is what each seat's last turn needed. The zero value is that of a quick committee.
type Needs [quorum.MaxSeats]Time

// bequeath returns the needs for the next epoch to start from. It leaves out
// what liars can account for, or that epoch's liars could add theirs to it.
func (p *patience) bequeath() (needs Needs) {
	usual := p.needed(0)
	for seat, need := range p.needs {
		needs[seat] = min(need, usual)
	}
	return needs
}

func (p *patience) inherit(needs Needs) {
	p.needs = needs
	p.rank()
}

func (p *patience) rank() {
	slices.SortFunc(p.ranked, func(a, b int) int { return cmp.Compare(p.needs[b], p.needs[a]) })
}

// discounted returns how many slow seats show nothing. Each liar is allowed half an honest seat, whose turn it may spoil.
func (p *patience) discounted(dead quorum.Seats) int {
	liars := max(0, p.n.Faulty()-dead.Len())
	return liars + (liars+1)/2
}

// needed returns the longest need that liars cannot account for, if some seats are dead.
func (p *patience) needed(dead quorum.Seats) Time {
	left := p.discounted(dead)
	for _, seat := range p.ranked {
		switch {
		case dead.Has(seat):
		case left == 0:
			return p.needs[seat]
		default:
			left--
		}
	}
	return 0
}

// least is what every turn gets. A later round takes two round trips to a quorum. Liars are under half
// of the seats, so they cannot make the round trip look longer than it is to some honest dealer.
func least(roundTrip Time) Time { return max(LeastWait, min(4*roundTrip, curbedWait)) }

// wary is the wait of rules 1 and 2. Past work has a bound, or one stall of one disk would give the next liar several times as long.
func (p *patience) wary(a Attempt) Time {
	return max(least(a.RoundTrip), p.needed(0), 2*a.Syncing, min(4*a.Work, longWait))
}

// usual adds rule 3. That has a bound, because in a partition the absent are honest.
func (p *patience) usual(a Attempt) Time {
	needed := p.needed(p.dead(a))
	if p.discounted(p.dead(a)) == 0 {
		needed = max(needed, p.doubled)
	}
	return max(p.wary(a), min(needed, trustingWait))
}

// dead leaves out the absent seats that have been indulged, or liars could come back one at a time and each be indulged.
func (p *patience) dead(a Attempt) quorum.Seats { return a.Absent &^ p.indulged }

// troubled holds after f+1 turns in a row that made no block. Liars can prevent
// that with blocks of their own, so it also holds while too many seats have timed out.
func (p *patience) troubled(a Attempt) bool {
	return a.Round > p.n.Faulty() || p.failed.Len() > p.discounted(0)
}

func (p *patience) isLong(a Attempt) bool { return p.troubled(a) && a.Turn%longEvery == 0 }

// isCurbed holds when the trouble may have been a partition that has just ended, so that only a liar would use a long
// turn up. A liar can feign that, so a seat is believed again only after two whole long turns. Liars seldom have both.
func (p *patience) isCurbed(a Attempt) bool {
	believed := a.Returned&^p.returned != 0 || a.Returned != 0 && p.uncurbed >= curbGap
	return p.troubled(a) && (p.curbed || believed)
}

func (p *patience) Wait(a Attempt) Time {
	switch {
	case a.Turn%longEvery == 0 || p.discounted(p.dead(a)) == 0:
	case a.Bystander && p.wasted >= wastedTurns:
		return least(a.RoundTrip)
	case a.Unproposed && !p.troubled(a) && p.carried == 0:
		return max(least(a.RoundTrip), p.usual(a)/2, 2*a.Syncing)
	}
	return p.whole(a)
}

// whole is the wait of rules 1 to 4.
func (p *patience) whole(a Attempt) Time {
	longer := p.carried
	if p.isLong(a) {
		// This grows slowly, because a liar may have a long turn just as the trouble ends.
		seconds := math.Sqrt(longWait.Seconds()*longWait.Seconds() + 0.75*p.troubledFor.Seconds())
		longer = max(longer, Time(seconds*float64(time.Second)))
	}
	if p.isCurbed(a) {
		longer = min(longer, curbedWait)
	}
	return max(p.usual(a), longer)
}

func (p *patience) Ended(a Attempt, outcome Outcome) {
	wait := p.whole(a)
	took := min(a.Lasted, wait)
	switch {
	case outcome == Skipped:
	case outcome == TimedOut && p.discounted(p.dead(a)) == 0:
		p.carried, p.doubled = 0, 2*took
	case outcome == TimedOut || took <= p.usual(a):
		p.carried, p.doubled = 0, 0
	case p.isCurbed(a):
		p.carried, p.doubled = longWait, 0
	default:
		p.carried, p.doubled = max(longWait, min(2*took, wait)), 0
	}
	if p.troubled(a) {
		curbed := p.isCurbed(a)
		p.curbed = curbed && !p.isLong(a)
		p.uncurbed++
		if curbed {
			p.uncurbed = 0
		}
		p.troubledFor += took
		p.returned |= a.Returned
	} else {
		p.curbed, p.troubledFor, p.returned = false, 0, 0
	}
	switch {
	case a.Bystander && outcome == TimedOut:
		p.wasted++
	case a.Bystander && outcome == Sealed:
		p.wasted = 0
	}
	p.noteTurn(a.Proposer, outcome, took, took > p.wary(a))
}

func (p *patience) noteTurn(seat int, outcome Outcome, took Time, indulged bool) {
	p.indulged.Remove(seat)
	if indulged {
		p.indulged.Add(seat)
	}
	switch outcome {
	case Sealed:
		p.needs[seat] = 2 * took
		p.failed.Remove(seat)
	case Resealed: // liars may have voted only because the block was theirs, so this does not show what the proposer needs
	case TimedOut:
		p.needs[seat] = max(p.needs[seat], failedNeed)
		p.failed.Add(seat)
	case Skipped:
		p.needs[seat] = 0
		p.failed.Remove(seat)
	}
	p.rank()
}
