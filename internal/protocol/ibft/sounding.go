package ibft

// This file finds out whether a turn has timed out because everything is slow. The turns themselves show that only once more
// have failed than liars can account for, which is 22 of them at 64 seats. A round trip to most seats shows it at once.

import "time"

const (
	// SoundFor is how long a dealer times those round trips. However many turns fail, it begins at most one sounding
	// in that time, and one more to check the result.
	SoundFor = 2 * time.Second
	// A result that lengthens the waits is renewed after renewAfter, if a block is wanted then. Otherwise it lapses.
	renewAfter = 10 * time.Second
	lapseAfter = renewAfter + 2*SoundFor
)

// A sounding is the last that a dealer has asked for.
type sounding struct {
	next      Time // no other is asked for before this, but for a check
	ended     Time
	roundTrip Time
	checks    bool // the one before it
}

func (m *Machine) sound() {
	if m.now >= m.schedule.sounding.next {
		m.beginSounding(false)
	}
}

func (m *Machine) beginSounding(checks bool) {
	s := &m.schedule.sounding
	s.next, s.checks = m.now+SoundFor, checks
	m.do(Sound{})
}

// renewSounding spares a slow committee the lost turn that would follow each lapse. And a proposal that is two round
// trips late may be a faulty seat's, whose turn must not stay long after the network has recovered.
func (m *Machine) renewSounding() {
	s := &m.schedule.sounding
	if wait := least(s.at(m.now)); wait > LeastWait && (m.now >= s.ended+renewAfter || m.proposal == nil && m.due(max(m.start+wait/2, s.next))) {
		m.sound()
	}
}

// sounded takes a result. A ping that was sent in an outage arrives when that ends, so a result that lengthens the waits by
// half may have timed nothing else. It holds while a second sounding checks it, and the lesser of the two counts.
func (m *Machine) sounded(roundTrip Time) {
	s := &m.schedule.sounding
	doubted := 2*least(roundTrip) > 3*least(s.at(m.now))
	if s.checks {
		roundTrip, doubted = min(roundTrip, s.roundTrip), false
	}
	s.roundTrip, s.ended, s.checks = roundTrip, m.now, false
	if doubted {
		m.beginSounding(true)
	}
}

// noteSeal corrects a round trip that was timed in a stall or a short outage. A turn takes one and a half at least.
func (s *sounding) noteSeal(took Time) { s.roundTrip = min(s.roundTrip, max(0, took)*2/3) }

// at returns the round trip that holds at some time, or 0.
func (s *sounding) at(now Time) Time {
	if now >= s.ended+lapseAfter {
		return 0
	}
	return s.roundTrip
}
