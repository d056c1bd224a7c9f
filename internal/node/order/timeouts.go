package order

// How long a round waits. No choice made here bears on safety, and docs/spec/ordering.md
// argues for each that it keeps ordering live.

import (
	"slices"
	"time"

	"tidewater.example/sealed/internal/base/quorum"
	"tidewater.example/sealed/internal/protocol/turn"
)

// The two bounds from which the timeouts start. Every dealer must have the same. A faulty
// proposer can use up 6×delayBound + 2×workBound, and four in a row must fit in two seconds.
const (
	// delayBound is the time of a vote between honest dealers, with its sync and its check.
	// It covers sites that are 40 ms of round trip apart.
	delayBound = 30 * time.Millisecond
	// workBound is the time to compose a block, and the time to check one.
	workBound = 80 * time.Millisecond
)

const (
	// recentRounds is how many rounds in a row must be slow before a dealer stretches its
	// timeouts. In 99% of draws, no row of faulty turns is longer.
	recentRounds = 6
	// slowMargin is how many times the fastest of those rounds it then waits for a proposal.
	slowMargin = 3
	// maxStretch bounds that. From level 2 on, the level alone therefore sets the timeouts.
	maxStretch = 4

	// silentAfter is the number of rounds without a vote that make a seat silent.
	silentAfter = 3

	// stuckAfter is the number of statuses in one round after which the driver no longer
	// leaves it to the machine to begin the wait for prevotes.
	stuckAfter = 4
	// overdueAfter is how many waits for a proposal a round lasts before it is overdue. If the timeouts
	// cover the delays, every honest dealer has precommitted after two.
	overdueAfter = 3

	idleAsk = time.Second
	maxAsk  = 400 * time.Millisecond
)

// timeouts are the lengths of one round's waits.
type timeouts struct {
	// proposal runs from when the proposal is due until it has to be here and checked.
	proposal time.Duration
	// votes runs from a quorum of votes that decides nothing.
	votes time.Duration
}

// status is how long a round may last before the dealer asks for what it may have missed.
// It leaves an idle proposer, which the question wakes, half of its time.
func (t timeouts) status() time.Duration { return min(t.proposal/2, maxAsk) }

// straggler is the wait for a message that others are known to have had.
func (t timeouts) straggler() time.Duration { return t.status() / 3 }

// A pacer is what a dealer carries from one height to the next to time its rounds.
type pacer struct {
	// proposeAt is the earliest time for this dealer's next proposal. Every honest proposer's
	// has come by dueAt, from which the wait for a proposal runs.
	proposeAt, dueAt time.Time
	// reached is the number of the turn in which the last height ended, and waited is how
	// long that turn had lasted.
	reached uint64
	waited  time.Duration

	// witnessed counts the missed turns as the headers do, but does not go back when an old block is
	// decided. Otherwise faulty seats could have the same turns missed again and again, and the
	// timeouts would grow only by the few that each header adds. furthest is the latest turn begun.
	witnessed turn.Turn
	furthest  uint64

	// recent holds the lengths of the last rounds that decided or ran out of time, oldest first.
	recent [recentRounds]time.Duration

	// Silence is measured in rounds that this dealer took part in, and not in seconds, so
	// that an idle or overloaded committee makes nobody look dead.
	rounds int
	heard  [quorum.MaxSeats]int // by seat, the value of rounds at its last timely message
	// aliveUntil holds, by seat, the value of rounds from which it can count as gone.
	aliveUntil [quorum.MaxSeats]int
}

// timeouts returns the waits of a turn. Its level sets the least that any dealer waits. They also
// stretch with this dealer's recent rounds, so that a busy committee need not fail half a lap to
// get more time. The fastest of those counts, so one honest turn among them keeps faulty
// proposers from stretching anything.
func (p *pacer) timeouts(t turn.Turn) timeouts {
	const proposal, votes = 2*delayBound + 2*workBound, 2 * delayBound
	stretch := min(slowMargin*slices.Min(p.recent[:]).Seconds()/proposal.Seconds(), maxStretch)
	factor := max(stretch, float64(int(1)<<min(p.level(t), turn.MaxLevel)))
	return timeouts{time.Duration(factor * float64(proposal)), time.Duration(factor * float64(votes))}
}

// level returns how many times a turn's timeouts are doubled.
func (p *pacer) level(t turn.Turn) uint8 { return max(t.Level, p.witnessed.Level) }

// begin notes that a round has begun. Unless a height begins by repeating turns, its header's count stands.
func (p *pacer) begin(round int, t turn.Turn) {
	if round == 0 && t.Number >= p.furthest {
		p.witnessed = t
	}
	p.furthest = max(p.furthest, t.Number)
}

// witness counts the end of a turn, which is [turn.Turn.AfterBlock] or [turn.Turn.AfterMiss].
func (p *pacer) witness(t turn.Turn, end func(turn.Turn, quorum.Size) turn.Turn, n quorum.Size) {
	p.witnessed.Number = t.Number
	p.witnessed = end(p.witnessed, n)
}

func (p *pacer) observe(length time.Duration) {
	copy(p.recent[:], p.recent[1:])
	p.recent[recentRounds-1] = length
}

func (p *pacer) hear(seat int) { p.heard[seat] = p.rounds }

func (p *pacer) silent(seat int) bool { return p.rounds-p.heard[seat] >= silentAfter }

// pause spaces the next proposal from the one that arrived at proposed. The height began at
// began and was decided at decided. A height that took over an interval has had part of its pause.
func (p *pacer) pause(interval time.Duration, began, proposed, decided time.Time) {
	latest := began.Add(interval)
	p.proposeAt, p.dueAt = earlier(proposed, latest).Add(interval), earlier(decided, latest).Add(interval)
}

func earlier(a, b time.Time) time.Time {
	if a.Before(b) {
		return a
	}
	return b
}

func later(a, b time.Time) time.Time {
	if a.After(b) {
		return a
	}
	return b
}
