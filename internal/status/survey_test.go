package status

import (
	"testing"

	"tidewater.example/sealed/internal/committee"
	"tidewater.example/sealed/internal/genesis"
	"tidewater.example/sealed/internal/remote"
)

func TestLiarsCannotSetTheRegistry(t *testing.T) {
	claim := func(decrees, mark uint64) *remote.StatusReply {
		return &remote.StatusReply{Decrees: decrees, Registry: &genesis.Registry{Grants: []genesis.Grant{{From: mark}}}}
	}
	before, after, lie := claim(1, 1), claim(2, 2), claim(2, 9)
	for name, c := range map[string]struct {
		replies []*remote.StatusReply
		want    *remote.StatusReply
		agreed  int
	}{
		"two liars run ahead":         {[]*remote.StatusReply{lie, lie, before, before, before, before, nil}, before, 4},
		"two liars join a true count": {[]*remote.StatusReply{after, lie, lie, before, before, before, {}}, before, 3},
		"most are behind":             {[]*remote.StatusReply{after, after, after, before, before, before, before}, after, 3},
		"too few agree":               {[]*remote.StatusReply{lie, lie, after, after, before, nil, nil}, &remote.StatusReply{}, 0},
	} {
		s := Survey{Committee: &committee.Committee{Seats: make([]committee.Seat, 7)}}
		if s.tally(c.replies); s.Registry != c.want.Registry || s.Decrees != c.want.Decrees || s.Agreed != c.agreed {
			t.Errorf("%s: %+v", name, s)
		}
	}
}
