package catchup

import (
	"math/rand/v2"
	"testing"
	"time"

	"tidewater.example/sealed/internal/committee"
	"tidewater.example/sealed/internal/sign"
)

func TestANodeThatKnowsOfItsLossDoesNotCountItself(t *testing.T) {
	four := new(committee.Committee)
	for seat := range byte(4) {
		four.Seats = append(four.Seats, committee.Seat{Node: committee.Node{Key: sign.PublicKey{2: seat}}})
	}
	for _, c := range []struct {
		name          string
		view          View
		level         int // other dealers that answer, at the node's own height
		answer, votes bool
	}{
		{"sound", View{}, 2, true, true},
		{"behind", View{Behind: true}, 3, false, false},
		{"unsure, and alone with one other", View{Unsure: true}, 1, false, false},
		{"unsure, and a quorum only with itself", View{Unsure: true}, 2, true, false},
		{"unsure, beside a quorum", View{Unsure: true}, 3, true, true},
	} {
		now := time.Unix(0, 0)
		p := New(four.Seats[0].Key, rand.New(rand.NewPCG(1, 2)), now)
		c.view.Committee, c.view.Seat, c.view.Dealer, c.view.Voting = four, -1, true, true
		var out Output
		for range 100 {
			now = now.Add(surveyPause)
			out = p.Step(now, c.view)
			for _, q := range out.Questions {
				p.Answered(now, q, 0, int(q.To.Key[2]) <= c.level)
			}
		}
		if out.MayAnswer != c.answer || out.MayVote != c.votes {
			t.Errorf("%s: may answer is %v, and may vote is %v", c.name, out.MayAnswer, out.MayVote)
		}
	}
}
