package yield

import (
	"testing"
	"time"

	"tidewater.example/sealed/internal/crypto/sign"
	"tidewater.example/sealed/internal/protocol/committee"
)

var start = time.Unix(1e9, 0)

func TestOnlyAHeavyBacklogBeginsAFeedAndSeldom(t *testing.T) {
	var f Feeding
	if f.Begins(start, heavyBacklog-1) || !f.Begins(start, heavyBacklog) {
		t.Error("it should begin at the heavy backlog")
	}
	if f.Begins(start.Add(feedEvery-1), 1<<60) || !f.Begins(start.Add(feedEvery), heavyBacklog) {
		t.Error("no claim should begin another before its time")
	}
}

func TestAPoolIsFedAsATreeFromItsDealer(t *testing.T) {
	var pool []committee.Node
	for i := range byte(10) {
		pool = append(pool, committee.Node{Key: sign.PublicKey{i + 1}})
	}
	for _, dealer := range append(pool, committee.Node{Key: sign.PublicKey{99}}) { // the last was replaced, and still sits
		fed := make(map[sign.PublicKey]int)
		for _, n := range pool {
			feeders := Feeders(pool, dealer, n.Key)
			if n == dealer && len(feeders) == 0 {
				continue
			}
			if n == dealer || len(feeders) == 0 || len(feeders) > 3 || feeders[len(feeders)-1] != dealer {
				t.Fatalf("under dealer %d, node %d has %d feeders", dealer.Key[0], n.Key[0], len(feeders))
			}
			if fed[feeders[0].Key]++; fed[feeders[0].Key] > 2 {
				t.Fatalf("node %d feeds more than two", feeders[0].Key[0])
			}
		}
	}
}

func TestADealerIsStrainedOnlyWhileSavingSuffers(t *testing.T) {
	var s Strain
	sign := func(times int, took time.Duration, behind bool) bool {
		for range times {
			s.Signed(start, took, behind)
		}
		return s.Holds(start)
	}
	if sign(100, slowSigning/5, false) || sign(1, 3*slowSigning, false) {
		t.Error("one slow signature strains it")
	}
	if !sign(20, 2*slowSigning, false) || s.Holds(start.Add(strainLife)) {
		t.Error("slow signatures should strain it, and not for good")
	}
	if s = (Strain{}); !sign(1, 0, true) {
		t.Error("being behind does not strain it")
	}
}

func TestADealerThatAlwaysClaimsStrainCannotStopRepair(t *testing.T) {
	const step = 10 * time.Millisecond
	for _, piece := range []int{64 << 10, 2 * Floor} {
		b, now := NewBudget(), start
		run := func(span time.Duration, strained bool) (perSecond int) { // it asks for 100 times the floor
			bytes := 0
			for end := now.Add(span); now.Before(end); now = now.Add(step) {
				for asked := 0; asked < Floor && b.Allows(now, piece, func() bool { return strained }); asked += piece {
					bytes += piece
				}
			}
			return bytes / int(span.Seconds())
		}
		for range 2 {
			if got := run(time.Second, false); got < 100*Floor {
				t.Errorf("with no strain it got %d bytes a second", got)
			}
			if got := run(SlowFor, true); got < Floor*19/20 || got > max(Floor, piece)*21/20 {
				t.Errorf("under strain it got %d bytes a second in pieces of %d", got, piece)
			}
			if got := run(slowEvery-SlowFor-time.Second, true); got < 100*Floor {
				t.Errorf("after its spell it got %d bytes a second", got)
			}
		}
	}
}
