package handover

import (
	"testing"

	"tidewater.example/sealed/internal/wire"
)

func TestTheVersionRisesOnlyByDecreeAndQuorum(t *testing.T) {
	// Offers are counts by version. Among 64, a quorum is 43.
	type offers map[uint32]int
	for name, c := range map[string]struct {
		sitting, allowed uint32
		offers           offers
		want             uint32
	}{
		"all offer it, with no decree":    {1, 1, offers{2: 64}, 1},
		"a decree, and one offer too few": {1, 2, offers{2: 42, 1: 22}, 1},
		"a decree and a quorum":           {1, 2, offers{2: 43, 1: 21}, 2},
		"late winners do not count":       {1, 2, offers{2: 42, 1: 1}, 1},
		"liars claim a far higher one":    {1, 9, offers{9: 21, 1: 43}, 1},
		"no further than the decree":      {1, 2, offers{3: 64}, 2},
		"no further than the quorum":      {1, 4, offers{4: 30, 3: 13, 1: 21}, 3},
		"older offers do not lower it":    {2, 2, offers{0: 64}, 2},
		"nor does a withdrawn decree":     {2, 1, offers{2: 64}, 2},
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
		if got := wire.Clone(s).nextVersion(); got != c.want {
			t.Errorf("%s: got version %d, want %d", name, got, c.want)
		}
	}
}
