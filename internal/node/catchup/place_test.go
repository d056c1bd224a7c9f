package catchup

import (
	"math/rand/v2"
	"testing"
	"time"

	"tidewater.example/sealed/internal/crypto/sign"
	"tidewater.example/sealed/internal/protocol/committee"
)

func TestASurveyBoundsOnlyTheEpochOfTheCommitteeThatItAsked(t *testing.T) {
	committeeOf := func(epoch byte) *committee.Committee {
		c := &committee.Committee{Epoch: uint64(epoch)}
		for seat := range byte(4) {
			c.Seats = append(c.Seats, committee.Seat{Node: committee.Node{Key: sign.PublicKey{2: seat, 3: epoch}}})
		}
		return c
	}
	type step struct {
		epoch        byte
		height, told uint64 // of the node, and of every dealer
		mayClose     bool
		bounds       bool
	}
	for name, steps := range map[string][]step{
		"no handover is near":           {{1, 9, 9, false, true}},
		"the next block does not close": {{1, 9, 9, true, false}, {1, 10, 10, true, true}},
		"the next block closes":         {{1, 9, 9, true, false}, {2, 10, 50, false, false}, {2, 49, 50, false, false}, {2, 50, 50, false, true}},
	} {
		now := time.Unix(0, 0)
		p := New(sign.PublicKey{1}, rand.New(rand.NewPCG(1, 2)), now)
		for i, s := range steps {
			v := View{Committee: committeeOf(s.epoch), Height: s.height, Fetched: s.height, MayClose: s.mayClose, Seat: -1, Unsure: true}
			var out Output
			for range 100 {
				now = now.Add(surveyPause)
				out = p.Step(now, v)
				for _, q := range out.Questions {
					p.Answered(now, q, s.told, true)
				}
			}
			if !out.MayVote || out.Level.Bounds(v.Place()) != s.bounds {
				t.Errorf("%s, step %d: may vote is %v, and the last quorum was at %+v", name, i, out.MayVote, out.Level)
			}
		}
	}
}
