package handover

import (
	"testing"

	"tidewater.example/sealed/internal/base/wire"
)

func TestTheVersionRisesOnlyByDecreeAndEveryOffer(t *testing.T) {
	// Offers are counts by version, among 64 winners.
	type offers map[uint32]int
	for name, c := range map[string]struct {
		sitting, allowed uint32
		offers           offers
		want             uint32
	}{
		"all offer it, with no decree":     {2, 2, offers{4: 64}, 2},
		"a decree, and one offer too few":  {2, 4, offers{4: 63, 2: 1}, 2},
		"a decree and a quorum":            {2, 4, offers{4: 43, 2: 21}, 2},
		"a decree and every offer":         {2, 4, offers{4: 64}, 4},
		"one winner is late":               {2, 4, offers{4: 63}, 2},
		"late winners do not count":        {2, 4, offers{4: 42, 2: 1}, 2},
		"liars claim a far higher one":     {2, 9, offers{9: 21, 2: 43}, 2},
		"no further than the decree":       {2, 4, offers{5: 64}, 4},
		"no further than the lowest offer": {1, 5, offers{5: 63, 4: 1}, 4},
		"no committee is of version 3":     {2, 3, offers{4: 64}, 2},
		"older offers do not lower it":     {2, 2, offers{0: 64}, 2},
		"nor does a withdrawn decree":      {2, 1, offers{2: 64}, 2},
		"version 2 needs its decree":       {1, 1, offers{2: 64}, 1},
		"liars do not hold back version 2": {1, 2, offers{2: 43, 1: 21}, 2},
		"nor do late winners":              {1, 4, offers{4: 43}, 2},
	} {
		s := newSim(t, 1, 64, 1, 0).head()
		s.sitting.Version = c.sitting
		s.Allow(c.allowed)
		for version, count := range c.offers {
			for range count {
				seat := s.offered.Len()
				s.offers[seat] = &Offer{Version: version}
				s.offered.Add(seat)
			}
		}
		if got := wire.Clone(s).nextVersion(Env{}); got != c.want {
			t.Errorf("%s: got version %d, want %d", name, got, c.want)
		}
	}
}

// Liars offer version 4 and will then fall silent. The version may rise only if the honest
// winners that support it are a quorum by themselves, or else the next committee seals nothing.
func TestLiarsCannotRaiseTheVersionBeyondTheHonest(t *testing.T) {
	const liars, quorum = 21, 43
	for _, lagging := range []int{0, 1, 21} {
		s := newSim(t, 1, 64, 1, 0).head()
		s.Allow(4)
		for seat := range 64 {
			s.offers[seat] = &Offer{Version: 4}
			if seat < lagging {
				s.offers[seat].Version = 2
			}
			s.offered.Add(seat)
		}
		voters, version := 64-liars-lagging, s.nextVersion(Env{})
		if (version == 4) != (voters >= quorum) {
			t.Errorf("with %d honest winners on the old build, the version becomes %d, in which %d honest dealers can vote", lagging, version, voters)
		}
	}
}
