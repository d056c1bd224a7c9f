package catchup_test

import (
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"tidewater.example/sealed/internal/base/wire"
	"tidewater.example/sealed/internal/crypto/sign"
	"tidewater.example/sealed/internal/net/remote"
	"tidewater.example/sealed/internal/node/catchup"
	"tidewater.example/sealed/internal/protocol/committee"
	ledgers "tidewater.example/sealed/internal/protocol/ledger"
	"tidewater.example/sealed/internal/protocol/ledger/ledgertest"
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

// ask is a step in which all who are asked claim a later epoch. It returns who must prove one, and the most that all may send.
func (b *lookoutBench) ask(callers []committee.Node) (prover committee.Node, bytes int) {
	asked := b.step(callers).Nodes
	prover, found := b.Prover(1, b.nodes)
	if found {
		bytes = catchup.MaxProof
	}
	for _, n := range asked {
		b.Claimed(n.Key, 2)
	}
	return prover, bytes + len(asked)*catchup.MaxStatus
}

// The liars have piled up their claims when the honest dealers begin to call.
func TestALookoutGetsAnHonestProofAmongFalseClaims(t *testing.T) {
	for name, c := range map[string]struct {
		callers     int
		drip        bool
		mean, worst time.Duration // until an honest dealer is asked for its proof
	}{
		"the dealers call":        {42, false, 3 * time.Second, 5 * time.Second},
		"all 557 liars call too":  {599, false, 20 * time.Second, 2 * time.Minute},
		"they call too, and drip": {599, true, 20 * time.Second, 2 * time.Minute},
	} {
		t.Run(name, func(t *testing.T) {
			const seeds = 100
			var total, worst time.Duration
			for seed := range uint64(seeds) {
				b := newLookoutBench(seed)
				for _, liar := range b.nodes[43:] {
					b.Claimed(liar.Key, 2)
				}
				began := b.now
				for b.now.Sub(began) <= c.worst {
					if c.drip {
						b.height++
					}
					if prover, _ := b.ask(b.nodes[1:][:c.callers]); slices.Contains(b.nodes[1:43], prover) {
						break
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

func TestALookoutAsksForNoProofThatItHas(t *testing.T) {
	b := newLookoutBench(0)
	b.Claimed(b.nodes[1].Key, 2)
	if _, found := b.Prover(2, b.nodes); found {
		t.Error("it asks for the proof of an epoch that it knows")
	}
}

func TestTheLargestHonestStatusReachesALookout(t *testing.T) {
	if size := len(wire.Marshal(&remote.StatusReply{Handover: strings.Repeat("x", 4<<10)})); size > catchup.MaxStatus {
		t.Errorf("a status may take %d bytes", size)
	}
}

// junkRate is how many bytes a second liars may send, if they pad each status and send junk for each proof.
func junkRate(blocksComeIn bool) (rate int) {
	const seconds = 60
	b := newLookoutBench(0)
	for range seconds {
		if blocksComeIn {
			b.height++
		}
		_, bytes := b.ask(b.nodes[43:])
		rate += bytes
	}
	return rate / seconds
}

func TestLyingCallersCannotFloodANarrowLink(t *testing.T) {
	const linkRate = 250_000
	if rate := junkRate(false); rate > linkRate {
		t.Errorf("liars may send %d bytes a second to a node whose link carries %d", rate, linkRate)
	}
}

// A node that is catching up fills its window by itself, so F1 leaves no room for another beside it.
func TestLyingCallersAddLittleToTheWindow(t *testing.T) {
	t.Parallel()
	if rate := junkRate(true); rate > 64<<10 {
		t.Errorf("liars may send %d bytes a second beside the window, which is more than a whole window in silence", rate)
	}
}

func TestAProverWithTruePiecesGetsOneMoreStep(t *testing.T) {
	b := newLookoutBench(0)
	for _, want := range []bool{true, false} {
		b.Unfinished(b.nodes[1])
		if prover, found := b.Prover(1, b.nodes); found != want || found && prover != b.nodes[1] {
			t.Errorf("it is asked again: %v, want %v", found, want)
		}
	}
}

func TestAnHonestProofFitsWhatALookoutTakesWhileBlocksComeIn(t *testing.T) {
	l := ledgertest.New(t, 64)
	for range 3 {
		l.Handover()
	}
	whole := l.Verifier().LatestProven().Encode()
	for held := range catchup.ProofPieces {
		if piece, _ := ledgers.CommitteePiece(whole, held); len(piece) > ledgers.MaxCommitteePiece {
			t.Errorf("piece %d takes %d bytes", held, len(piece))
		}
	}
	if _, err := ledgers.CommitteePiece(whole, catchup.ProofPieces); err == nil {
		t.Errorf("a proof of %d bytes takes more than one step", len(whole))
	}
}
