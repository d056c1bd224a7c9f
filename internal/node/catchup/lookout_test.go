package catchup_test

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"tidewater.example/sealed/internal/committee"
	"tidewater.example/sealed/internal/knownbug"
	"tidewater.example/sealed/internal/node/catchup"
	"tidewater.example/sealed/internal/remote"
	"tidewater.example/sealed/internal/sign"
)

// A lookoutBench is the first of 600 nodes. The next 42 are the honest dealers of a committee that it has missed.
type lookoutBench struct {
	*catchup.Lookout
	nodes  []committee.Node
	now    time.Time
	height uint64
	dated  time.Time
}

func newLookoutBench(seed uint64) *lookoutBench {
	b := &lookoutBench{now: time.Unix(1e6, 0), dated: time.Unix(1, 0)}
	for i := range 600 {
		b.nodes = append(b.nodes, committee.Node{Key: sign.PublicKey{byte(i), byte(i >> 8), 1}})
	}
	b.Lookout = catchup.NewLookout(b.nodes[0].Key, rand.New(rand.NewPCG(seed, 0)), b.now)
	return b
}

func (b *lookoutBench) step(callers []committee.Node) catchup.Look {
	for _, caller := range callers {
		b.Called(caller.Key)
	}
	b.now = b.now.Add(catchup.LookEvery)
	return b.Step(b.now, b.height, b.dated, b.nodes)
}

func TestALookoutFindsAnHonestDealerAmongFaultyNodes(t *testing.T) {
	for name, c := range map[string]struct {
		callers     int           // how many nodes' names strangers call in, the honest dealers' first
		blockEvery  int           // steps between the old blocks that liars hand out, or zero
		mean, worst time.Duration // until an honest dealer is asked
	}{
		"the dealers call":                    {42, 0, time.Second, time.Second},
		"the dealers call, and liars drip":    {42, 1, time.Second, time.Second},
		"all 557 liars call too":              {599, 0, 3 * time.Second, 15 * time.Second},
		"they call too, and drip a few":       {599, 7, 3 * time.Second, 15 * time.Second},
		"they call too, and drip continually": {599, 1, 20 * time.Second, 2 * time.Minute},
		"nobody calls":                        {0, 0, 5 * time.Minute, time.Hour},
	} {
		t.Run(name, func(t *testing.T) {
			const seeds = 100
			var total, worst time.Duration
			for seed := range uint64(seeds) {
				b := newLookoutBench(seed)
				began, honest := b.now, func(n committee.Node) bool { return slices.Contains(b.nodes[1:43], n) }
				for step := 1; !slices.ContainsFunc(b.step(b.nodes[1:][:c.callers]).Nodes, honest) && b.now.Sub(began) <= c.worst; step++ {
					if c.blockEvery > 0 && step%c.blockEvery == 0 {
						b.height++
					}
				}
				total, worst = total+b.now.Sub(began), max(worst, b.now.Sub(began))
			}
			t.Logf("it took %v on average, and at worst %v", total/seeds, worst)
			if total/seeds > c.mean || worst > c.worst {
				t.Errorf("want at most %v and %v", c.mean, c.worst)
			}
		})
	}
}

func TestALookoutAsksLittle(t *testing.T) {
	for name, c := range map[string]struct {
		busy               bool
		skew               time.Duration // how far the node's clock is behind
		callers            int
		least, most, seeds int // questions to nodes and rounds of seeds, in five minutes
	}{
		"a busy ledger, with strangers in every name": {true, 0, 600, 0, 0, 0},
		"an idle ledger":                     {false, 0, 0, 20, 20, 20},
		"an idle ledger, and a slow clock":   {false, time.Hour, 0, 20, 20, 20},
		"an idle ledger, and one stranger":   {false, 0, 2, 20, 40, 20},
		"an idle ledger, and every stranger": {false, 0, 600, 20, 8*300 + 20, 20},
	} {
		t.Run(name, func(t *testing.T) {
			b := newLookoutBench(0)
			b.dated = b.now.Add(c.skew)
			questions, seeds := 0, 0
			for range 300 {
				if c.busy {
					b.height, b.dated = b.height+1, b.now
				}
				look := b.step(b.nodes[:c.callers])
				if slices.Contains(look.Nodes, b.nodes[0]) {
					t.Fatal("the node asks itself")
				}
				questions += len(look.Nodes)
				if look.Seeds {
					seeds++
				}
			}
			if questions < c.least || questions > c.most || seeds != c.seeds {
				t.Errorf("it asked %d nodes, and its seeds %d times", questions, seeds)
			}
		})
	}
}

// A liar that is asked can pad its status, claim a later epoch, and send junk for a proof. None of that counts against the window.
func TestLyingCallersCannotFloodANarrowLink(t *testing.T) {
	t.Parallel()
	knownbug.Fails(t, 104, `liars may send`, func(t *testing.T) {
		const seconds, linkRate = 60, 250_000
		b, asked := newLookoutBench(0), 0
		for range seconds {
			asked += len(b.step(b.nodes[43:]).Nodes)
		}
		if rate := asked * (remote.Status.MaxReply + remote.Committee.MaxReply) / seconds; rate > linkRate {
			t.Errorf("liars may send %d bytes a second to a node whose link carries %d", rate, linkRate)
		}
	})
}
