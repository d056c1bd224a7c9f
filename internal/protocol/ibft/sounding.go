package ibft

// This file finds out whether a turn has timed out because everything is slow. The turns themselves show that only once more
// have failed than liars can account for, which is 22 of them at 64 seats. A round trip to most seats shows it at once.

import "time"

const (
	// SoundFor is how long a dealer times those round trips. It begins no other meanwhile, however many turns fail.
	SoundFor = 2 * time.Second
	// soundingGap is how many round trips pass before a timeout starts another, so that slower links are sent less.
	soundingGap = 20
	// A result that lengthens the waits is renewed after renewAfter, if a block is wanted then. Otherwise it lapses.
	renewAfter = 10 * time.Second
	lapseAfter = renewAfter + 2*SoundFor
)

// A sounding is the last that a dealer has asked for.
type sounding struct {
	next      Time // no other is asked for before this
	roundTrip Time
	ended     Time
}

func (m *Machine) sound() {
	if s := &m.schedule.sounding; m.now >= s.next {
		s.next = m.now + SoundFor
		m.do(Sound{})
	}
}

// renewSounding spares a slow committee the lost turn that would follow each lapse.
func (m *Machine) renewSounding() {
	if s := &m.schedule.sounding; least(s.at(m.now)) > LeastWait && m.now >= s.ended+renewAfter {
		m.sound()
	}
}

func (s *sounding) take(e Sounded, now Time) {
	s.roundTrip, s.ended, s.next = e.RoundTrip, now, max(s.next, now+min(soundingGap*e.RoundTrip, renewAfter))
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
