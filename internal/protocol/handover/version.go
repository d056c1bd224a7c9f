package handover

// Allow records the highest version of the protocol that the authority lets a handover
// bring in. A later call may lower it again, but the version in force never falls.
func (s *State) Allow(version uint32) {
	s.allowed = version
	s.progress++
}

// nextVersion returns the version of the protocol for the incoming committee: the highest that
// the authority allows and every winner has offered to support, or else the one in force.
//
// No smaller number of offers will do: f of them may be by liars who then fall silent, and the
// rest must be a quorum. The decree is needed because gateways and members make no offers.
func (s *State) nextVersion() uint32 {
	if s.offered != s.size().All() {
		return s.sitting.Version
	}
	version := s.allowed
	for seat := range s.offered.Each() {
		version = min(version, s.offers[seat].Version)
	}
	return max(s.sitting.Version, version)
}
