package handover

import "slices"

// Allow records the highest version of the protocol that the authority lets a handover
// bring in. A later call may lower it again, but the version in force never falls.
func (s *State) Allow(version uint32) {
	s.allowed = version
	s.progress++
}

// nextVersion returns the version of the protocol for the incoming committee: the highest that
// the authority allows and a quorum of the winners support, or else the one in force.
//
// Both conditions are needed. Without the quorum, too few dealers could vote in the next epoch.
// Without the decree, f liars could complete a quorum, shut out f honest dealers and then fall
// silent, and upgrading the nodes would stop members, who make no offers.
func (s *State) nextVersion() uint32 {
	var offered []uint32
	for seat := range s.offered.Each() {
		offered = append(offered, s.offers[seat].Version)
	}
	slices.Sort(offered)
	supported := offered[len(offered)-s.size().Quorum()] // a quorum has offered, or Dealing would not have begun
	return max(s.sitting.Version, min(s.allowed, supported))
}
