package ibft

// This file moves the dealers from round to round together. A dealer that has had enough of a round only says so, and
// goes on voting in it. It leaves when a quorum wishes to, or when f+1 seats have left. Safety needs none of this.

import (
	"cmp"
	"slices"
	"time"

	"tidewater.example/sealed/internal/base/quorum"
)

const (
	// nudgeAfter is when a dealer tells a proposer that it is waiting. The proposer may be idle, or lack the last seal.
	nudgeAfter = 40 * time.Millisecond
	// While a round drags, a dealer repeats its last vote every repeatEvery, and its status to the proposer and to at most repeatTo
	// other seats. That is less than it sends while blocks are made.
	repeatEvery = 500 * time.Millisecond
	repeatTo    = 16
	// idleEvery is how often an idle dealer sends its status to one seat, which may know of a later block.
	idleEvery = time.Second
	// longSilence is when a seat is taken to have been cut off. While turns time out, every seat speaks to all in each.
	longSilence = time.Minute
	// fickleSilence is when a seat that has gone and come back before is taken to be absent. It is about a lap.
	fickleSilence = 10 * time.Second
)

// pace is what a dealer knows of everyone's rounds at one height.
type pace struct {
	active         bool
	rounds, wishes [quorum.MaxSeats]int
	news           bool   // in those two
	told           Status // to all
}

// A clock times one round.
type clock struct {
	running       bool
	start         Time
	wait, syncing Time
	absent        quorum.Seats // when it started
	joinedAt      Time         // when this dealer came to the round, or its proposer last showed that it was a block behind
	again         bool         // the turn began at an earlier height
	againAt       Time         // when it came round again
	outcome       Outcome
	nudged        bool
}

// A schedule is what the timing of rounds carries from one height to the next.
type schedule struct {
	// begun is one more than the latest turn whose clock has run, and begunAt is when it started.
	// When an old block is sealed, the turns since its own come round again, but get no more time.
	begun   uint64
	begunAt Time
	open    uint64       // the first turn that the dealer has not given up
	next    Time         // no new turn starts before this
	silent  quorum.Seats // have missed a proposal, and sent nothing since
	// lackedAt is when the dealer got the last seal, if it lacked that block. The next turn counts from then, or liars could
	// lengthen their turns by keeping a dealer behind. At most f honest dealers lack a sealed block, too few to end a round.
	lackedAt Time
	// overrun is how long after its round's end the last seal came, up to a fifth of a wait. The next turn is so much shorter.
	overrun Time

	heardAt  [quorum.MaxSeats]Time
	returned quorum.Seats // from a long silence, since the last attempt
	gone     quorum.Seats // had spoken, and then had no link as a round began
	fickle   quorum.Seats // have spoken again since

	unsigned [4]quorum.Seats // the seats that each of the last seals lacks

	writing, storing stopwatch // the dealer's record; a block
	sounding         sounding

	spokeAt  Time
	lastTold int
}

// bystanders returns the seats that have signed none of the last seals. They are slow, or do not vote.
func (s *schedule) bystanders() quorum.Seats {
	seats := s.unsigned[0]
	for _, unsigned := range s.unsigned {
		seats &= unsigned
	}
	return seats
}

// A stopwatch times a job of the driver's.
type stopwatch struct{ began, took Time }

func (s *stopwatch) stop(now Time) { s.took = now - s.began }

// startClock makes the height active, and starts the round no later than at a given time.
func (m *Machine) startClock(at Time) {
	s, turn := &m.schedule, m.turn(m.r)
	m.active = true
	if !m.running {
		m.running, m.start, m.joinedAt, m.again, s.spokeAt = true, at, m.now, turn < s.begun, at
		m.noteAbsent()
		if m.again {
			m.start, m.againAt = s.begunAt, m.now
		}
	}
	if !m.again {
		m.start = min(m.start, at)
		s.open, s.begun, s.begunAt = turn, turn+1, m.start
	}
}

// noteAbsent believes each seat's absence at once, but only once. Liars could otherwise
// pass for dead whenever a round begins, and still make honest turns look slow.
func (m *Machine) noteAbsent() {
	s := &m.schedule
	for seat := range int(m.n) {
		if m.present(seat) || s.fickle.Has(seat) && m.now-s.heardAt[seat] < fickleSilence {
			continue
		}
		m.absent.Add(seat)
		if s.heardAt[seat] > 0 && !m.cfg.Env.Up(seat) {
			s.gone.Add(seat)
		}
	}
}

func (m *Machine) attempt() Attempt {
	return Attempt{
		Round: m.r, Turn: m.turn(m.r), Proposer: m.proposer(m.r),
		Lasted: max(0, m.now-max(m.start, m.joinedAt)), Syncing: m.syncing, Work: m.schedule.writing.took + m.schedule.storing.took,
		RoundTrip: m.schedule.sounding.at(m.now), Absent: m.absent, Returned: m.schedule.returned,
		Unproposed: m.proposal == nil, Bystander: m.schedule.bystanders().Has(m.proposer(m.r)),
	}
}

// wholeWait returns what the round would get if nothing spoke against its proposer.
func (m *Machine) wholeWait() Time {
	a := m.attempt()
	a.Unproposed, a.Bystander = false, false
	return m.cfg.Patience.Wait(a)
}

// endAttempt tells the rules for waiting how the round has ended.
func (m *Machine) endAttempt(outcome Outcome) {
	m.cfg.Patience.Ended(m.attempt(), outcome)
	m.schedule.returned = 0
}

func (m *Machine) hearFrom(seat int) {
	s := &m.schedule
	if m.now-s.heardAt[seat] > longSilence {
		s.returned.Add(seat)
	}
	s.heardAt[seat] = m.now
	s.fickle |= s.gone & only(seat)
	s.silent.Remove(seat)
}

func (m *Machine) present(seat int) bool {
	return seat == m.cfg.Seat || !m.schedule.silent.Has(seat) && m.cfg.Env.Up(seat)
}

// worthWaiting returns the first round from r on whose proposer is present, and has not had that turn already.
func (m *Machine) worthWaiting(r int) int {
	if m.turn(r) < m.schedule.open {
		r = int(m.schedule.open - m.firstTurn)
	}
	for !m.present(m.proposer(r)) {
		r++
	}
	return r
}

// wish returns the first round that the dealer is content to be in.
func (m *Machine) wish() int {
	from := cmp.Or(m.schedule.lackedAt, m.now) - m.schedule.overrun
	m.schedule.lackedAt, m.schedule.overrun = 0, 0
	if !m.running && (m.active || m.cfg.Env.HasWork()) {
		m.startClock(max(from, m.schedule.next))
	}
	if m.running && m.leads() && (m.abstaining() || m.spent()) {
		m.passed = true
	}
	if !m.running || m.outcome != undecided {
		return m.r
	}
	m.renewSounding()
	m.wait = m.cfg.Patience.Wait(m.attempt())
	switch {
	case m.passed || m.judged == Bad || m.worthWaiting(m.r) > m.r:
		m.outcome = Skipped
	case m.due(m.start + m.wait):
		m.outcome = TimedOut
		m.sound()
		if m.proposal == nil && !m.again {
			m.schedule.silent.Add(m.proposer(m.r))
			m.schedule.open = m.turn(m.pastTheLate())
		}
	case m.rounds[m.proposer(m.r)] > m.r:
		m.outcome = TimedOut // for the proposer, which has left
	default:
		return m.r
	}
	m.schedule.open = max(m.schedule.open, m.turn(m.r+1))
	return m.worthWaiting(m.r + 1)
}

// pastTheLate returns the next round that is worth waiting for, after one that had no proposal. Seats that never came to
// that one have shared its wait, so a row of silent seats costs two waits. In a slow committee they may be honest.
func (m *Machine) pastTheLate() int {
	r := m.worthWaiting(m.r + 1)
	for m.wholeWait() < failedNeed && m.proposer(r) != m.cfg.Seat && m.wishes[m.proposer(r)] < m.r {
		r = m.worthWaiting(r + 1)
	}
	return r
}

// holdsBack delays a prepare in a turn that has had its time already, or liars could seal one block after another in
// such turns. The prepare does come in the end, since dealers that have restarted wait for the turn as for any other.
func (m *Machine) holdsBack() bool {
	return m.again && m.outcome != undecided && !m.due(m.againAt+m.wait/2)
}

func (m *Machine) keepPace() {
	for own := m.cfg.Seat; ; {
		wish := m.wish()
		if wish > m.wishes[own] || m.r > m.rounds[own] {
			m.note(own, m.r, wish)
		}
		if !m.news {
			return
		}
		m.news = false
		m.enter(max(m.reachedBy(m.n.Quorum(), &m.wishes), m.reachedBy(m.n.Threshold(), &m.rounds)))
	}
}

func (m *Machine) note(seat, round, wish int) {
	m.rounds[seat], m.wishes[seat], m.news = max(m.rounds[seat], round), max(m.wishes[seat], wish), m.news || wish > m.r
}

// contentBefore returns the seats that have not wished for a round, or any later one.
func (m *Machine) contentBefore(round int) (seats quorum.Seats) {
	for seat, wish := range m.wishes[:m.n] {
		if wish < round {
			seats.Add(seat)
		}
	}
	return seats
}

// reachedBy returns the latest round that so many seats have named, or the current one.
func (m *Machine) reachedBy(seats int, named *[quorum.MaxSeats]int) int {
	later := make([]int, 0, quorum.MaxSeats)
	for _, r := range named[:m.n] {
		if r > m.r {
			later = append(later, r)
		}
	}
	if len(later) < seats {
		return m.r
	}
	slices.Sort(later)
	return later[len(later)-seats]
}

func (m *Machine) enter(r int) {
	if r <= m.r {
		return
	}
	if m.outcome == undecided {
		m.outcome = TimedOut // for the others, who were less patient
	}
	if m.running && !m.again {
		m.endAttempt(m.outcome)
	}
	m.checked = m.lastChecked()
	m.round, m.fetch, m.fresh[Report], m.active = round{r: r}, fetch{}, true, true
}

// endHeight notes that the height has a seal, from this round or from another.
func (m *Machine) endHeight(thisRound bool) {
	if thisRound && m.running && !m.again {
		outcome := Sealed
		if m.proposal != nil && m.proposal.Prepares != nil {
			outcome = Resealed
		}
		m.schedule.sounding.noteSeal(m.now - m.start)
		m.endAttempt(outcome)
	}
	if m.outcome == TimedOut {
		m.schedule.overrun = min(max(0, m.now-m.start-m.wait), m.wait/5)
	}
	m.schedule.next, m.schedule.spokeAt = min(m.schedule.begunAt, m.now)+m.cfg.Interval, m.now
}

func (m *Machine) stage() Stage {
	switch {
	case m.passed:
		return Passed
	case m.proposal == nil:
		return Waiting
	case m.prepares == nil:
		return Proposed
	}
	return Prepared
}

func (m *Machine) status() *Status {
	s := &Status{Round: m.r, Wish: max(m.r, m.wishes[m.cfg.Seat]), Active: m.active}
	if m.leads() {
		s.Stage = m.stage()
	}
	return s
}

// announce sends the dealer's status to those who need it.
func (m *Machine) announce() {
	s := &m.schedule
	switch {
	case m.wishes[m.cfg.Seat] != m.told.Wish || m.passed && m.leads() && m.told.Stage != Passed:
		m.told, s.spokeAt = *m.status(), m.now
		m.send(m.n.All(), m.status())
	case m.r != m.told.Round:
		// Seats that wish for this round need not be told. They follow once all the others have wished for it too.
		m.told, s.spokeAt = *m.status(), m.now
		m.send(m.contentBefore(m.r)|only(m.proposer(m.r)), m.status())
	case !m.running:
		if m.due(s.spokeAt + idleEvery) {
			s.spokeAt = m.now
			m.send(m.nextSeats(1), m.status())
		}
	case m.due(s.spokeAt + repeatEvery):
		s.spokeAt = m.now
		m.repeat()
	}
	if !m.running {
		return
	}
	m.due(s.spokeAt + repeatEvery)
	if m.told.Wish == 0 && m.proposal == nil && !m.nudged && m.due(m.start+nudgeAfter) {
		m.nudged = true
		m.send(only(m.proposer(m.r)), m.status())
	}
}

// repeat makes up for messages that a broken link has lost. It sends no block and no quorum: links keep their order,
// so a dealer can tell from the proposer's status that one was lost and is not merely slow.
func (m *Machine) repeat() {
	proposer := only(m.proposer(m.r))
	if m.leads() {
		m.send(m.n.All(), m.status())
		return
	}
	others := repeatTo
	if m.proposal != nil && m.outcome == undecided {
		others = 1 // the proposer brings stragglers to the round
	}
	m.send(proposer|m.nextSeats(others), m.status())
	if m.lastVote != nil {
		m.send(proposer, m.lastVote)
	}
}

// nextSeats goes round the other seats.
func (m *Machine) nextSeats(count int) (seats quorum.Seats) {
	for s := &m.schedule; seats.Len() < min(count, int(m.n)-1); {
		s.lastTold = (s.lastTold + 1) % int(m.n)
		seats |= only(s.lastTold) &^ only(m.cfg.Seat)
	}
	return seats
}

func (m *Machine) onStatus(from int, s *Status) {
	m.active = m.active || s.Active
	m.note(from, s.Round, s.Wish)
	switch {
	case !m.deciding() || s.Stage == Waiting || s.Round < m.r || s.Round == m.r && from != m.proposer(m.r):
	case s.Stage == Passed:
		m.passed = m.passed || s.Round == m.r
	case m.proposal == nil || s.Round > m.r:
		m.limit(&m.limits[from].status, func() { m.send(only(from), &Request{Item: TheProposal}) })
	case m.prepares == nil && s.Stage == Prepared:
		m.limit(&m.limits[from].status, func() { m.send(only(from), &Request{Item: ThePrepares}) })
	}
}
