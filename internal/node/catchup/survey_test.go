package catchup

import (
	"math/rand/v2"
	"testing"
	"time"

	"tidewater.example/sealed/internal/crypto/sign"
	"tidewater.example/sealed/internal/protocol/committee"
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

// A node with an empty disk knows only the founders as dealers. It used to ask nobody
// else, and so never caught up while they were down, however many others were up.
func TestANodeWhoseKnownDealersAreAllDownAsksOtherNodes(t *testing.T) {
	view := View{Committee: new(committee.Committee), Seat: 0, Dealer: true}
	for seat := range byte(4) {
		founder, standby := committee.Node{Key: sign.PublicKey{2: seat}}, committee.Node{Key: sign.PublicKey{2: seat, 3: 1}}
		view.Committee.Seats = append(view.Committee.Seats, committee.Seat{Node: founder})
		view.Pools = append(view.Pools, []committee.Node{founder, standby})
	}
	alive, began := view.Pools[3][1], time.Unix(0, 0)
	p := New(view.Pools[0][0].Key, rand.New(rand.NewPCG(1, 2)), began)
	for now := began; now.Sub(began) < time.Minute; now = now.Add(retryPause) {
		out := p.Step(now, view)
		for _, q := range out.Questions {
			p.Answered(now, q, 0, false)
		}
		for _, pull := range out.Pulls {
			if pull.Sources[0][0].Key == alive.Key {
				return
			}
			p.Ended(now, pull, false)
		}
	}
	t.Error("the only node that is up was not asked within a minute")
}

// Of four dealers, the node and one other are level. The other two say that they are ahead, and
// send no block. While both say so, one is honest. Once one is lost, readers must be served.
func TestDealersThatAreAheadHoldANodeBackWhileTheySaySo(t *testing.T) {
	for _, c := range []struct {
		name    string
		proven  bool          // whether they speak under their voting keys
		lost    time.Duration // when one of them is
		answers bool
	}{
		{"both stay", true, time.Hour, false},
		{"both stay, and their epoch has closed", false, time.Hour, false},
		{"one is lost before it tells", true, 0, true},
		{"one is lost after it has told", true, time.Second, true},
		{"one is lost while the node waits for it", true, 10 * time.Second, true},
		{"one is lost after its epoch has closed", false, time.Second, true},
	} {
		view := View{Committee: new(committee.Committee), Height: 10, Fetched: 10, Dealer: true}
		for seat := range byte(4) {
			dealer := committee.Node{Key: sign.PublicKey{2: seat}}
			view.Committee.Seats = append(view.Committee.Seats, committee.Seat{Node: dealer})
			view.Pools = append(view.Pools, []committee.Node{dealer})
		}
		began := time.Unix(0, 0)
		p := New(view.Pools[0][0].Key, rand.New(rand.NewPCG(1, 2)), began)
		var out Output
		for now := began; now.Sub(began) < time.Minute; now = now.Add(retryPause) {
			out = p.Step(now, view)
			for _, q := range out.Questions {
				seat := q.To.Key[2]
				height, up := [...]uint64{10, 10, 11, 1000}[seat], seat != 2 || now.Sub(began) < c.lost
				counts := c.proven || height == view.Height
				if up && !counts {
					p.Ahead(now, q.To, height)
				}
				p.Answered(now, q, height, up && counts)
			}
			for _, pull := range out.Pulls {
				p.Ended(now, pull, false)
			}
		}
		if out.MayAnswer != c.answers {
			t.Errorf("%s: after a minute, may answer is %v", c.name, out.MayAnswer)
		}
	}
}

// surveyOfFour runs a dealer for a minute, or until it may vote. Seat 1 is at height 10 and seat 3 is
// silent, so it needs seat 2. It returns how long that took, and how often seat 2 was asked.
func surveyOfFour(own func(time.Duration) uint64, told func(time.Duration) (height uint64, proven bool)) (took time.Duration, asked int) {
	view := View{Committee: new(committee.Committee), Dealer: true}
	for seat := range byte(4) {
		dealer := committee.Node{Key: sign.PublicKey{2: seat}}
		view.Committee.Seats = append(view.Committee.Seats, committee.Seat{Node: dealer})
		view.Pools = append(view.Pools, []committee.Node{dealer})
	}
	began := time.Unix(0, 0)
	p := New(view.Pools[0][0].Key, rand.New(rand.NewPCG(1, 2)), began)
	for ; took < time.Minute; took += retryPause {
		now := began.Add(took)
		view.Height, view.Fetched = own(took), own(took)
		out := p.Step(now, view)
		if out.MayVote {
			break
		}
		for _, q := range out.Questions {
			height, counts := uint64(10), q.To.Key[2] == 1
			if q.To.Key[2] == 2 {
				asked++
				height, counts = told(took)
			}
			p.Answered(now, q, height, counts)
		}
		for _, pull := range out.Pulls {
			p.Ended(now, pull, false)
		}
	}
	return took, asked
}

func TestAHeightIsWaitedForUntilItsDealerTakesItBack(t *testing.T) {
	const dropped = 20 * time.Second
	for _, c := range []struct {
		name          string
		later         uint64
		proven, votes bool
	}{
		{"it has dropped the block", 10, true, true},
		{"it still has the block", 11, true, false},
		{"it no longer answers under its voting key", 10, false, false},
	} {
		took, asked := surveyOfFour(func(time.Duration) uint64 { return 10 }, func(at time.Duration) (uint64, bool) {
			if at < dropped {
				return 11, true
			}
			return c.later, c.proven
		})
		if c.votes && (took < dropped || took > dropped+4*time.Second) || !c.votes && took < time.Minute {
			t.Errorf("%s: the node waited for %v", c.name, took)
		}
		if c.proven && asked > 1+int(took/loneliness) {
			t.Errorf("%s: it was asked %d times in %v", c.name, asked, took)
		}
	}
}

func TestANodeNeedNotOvertakeABusyLedger(t *testing.T) {
	ahead := func(at time.Duration) (uint64, bool) { return 15 + uint64(at/retryPause), true }
	for _, perBlock := range []time.Duration{2 * time.Second, 5 * time.Second} {
		took, asked := surveyOfFour(func(at time.Duration) uint64 { return 10 + uint64(at/perBlock) }, ahead)
		if took < 5*perBlock || took > 5*perBlock+time.Second || perBlock < loneliness && asked != 1 {
			t.Errorf("five blocks behind, with one in %v, the node asked %d times and waited for %v", perBlock, asked, took)
		}
	}
}
