package handover

import "tidewater.example/sealed/internal/protocol/committee"

// Allow records the highest version of the protocol that the authority lets a handover
// bring in. A later call may lower it again, but the version in force never falls.
func (s *State) Allow(version uint32) {
	s.allowed = version
	s.progress++
}

// escrowVersion is the first version whose committees deal to absent winners too, and have no refreshes.
const escrowVersion = 2

// dealsEverySeat reports whether the sitting committee hands over by the rules of escrowVersion.
func (s *State) dealsEverySeat() bool { return s.sitting.Version >= escrowVersion }

// decreedVersion is the highest version that the authority's decree brings in without the winners' offers.
// Builds of version 1 do not run beside later ones, so every dealer that still votes supports it.
const decreedVersion = 2

// nextVersion returns the version of the protocol for the incoming committee.
func (s *State) nextVersion(env Env) uint32 {
	if env.NeedsEveryOffer {
		return s.offeredVersion()
	}
	return max(s.offeredVersion(), min(s.allowed, decreedVersion))
}

// offeredVersion returns the highest version that the authority allows and
// every winner has offered to support, or else the one in force.
//
// No smaller number of offers will do: f of them may be by liars who then fall silent, and the
// rest must be a quorum. The decree is needed because gateways and members make no offers.
func (s *State) offeredVersion() uint32 {
	if s.offered != s.size().All() {
		return s.sitting.Version
	}
	version := s.allowed
	for seat := range s.offered.Each() {
		version = min(version, s.offers[seat].Version)
	}
	if version == committee.UrgentVersion { // no committee bears it
		version--
	}
	return max(s.sitting.Version, version)
}
