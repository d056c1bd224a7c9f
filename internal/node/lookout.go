package node

import (
	"context"
	"sync"
	"time"

	"tidewater.example/sealed/internal/base/random"
	"tidewater.example/sealed/internal/base/retry"
	"tidewater.example/sealed/internal/crypto/sign"
	"tidewater.example/sealed/internal/net/follow"
	"tidewater.example/sealed/internal/net/peer"
	"tidewater.example/sealed/internal/net/remote"
	"tidewater.example/sealed/internal/node/catchup"
	"tidewater.example/sealed/internal/protocol/committee"
	"tidewater.example/sealed/internal/protocol/ledger"
)

// A lookout shares the node's catchup.Lookout among its goroutines.
type lookout struct {
	mu sync.Mutex
	*catchup.Lookout
}

func newLookout(self sign.PublicKey) *lookout {
	return &lookout{Lookout: catchup.NewLookout(self, random.New(), time.Now())}
}

// admit says how a party stands. A stranger that states a node's ID may hold a key which this node has yet to learn.
func (so *sources) admit(p peer.Party) peer.Standing {
	v := so.now()
	standing := v.standing(p)
	if _, listed := v.outsiders[p.ID]; listed && standing == peer.Stranger {
		so.lookout.mu.Lock()
		defer so.lookout.mu.Unlock()
		so.lookout.Called(p.ID)
	}
	return standing
}

// lookOut learns who sits now: from the seeds until the node has caught up, and from whom the lookout names whenever
// its tip is stale. The committees that the node meets on its way may be gone, so it fetches from the latest.
// That one is proven from genesis, and one honest node outweighs any number that prove an older one.
// The chain key is proof enough here, because the node checks every block that it fetches from them.
func (so *sources) lookOut() {
	seeds, proven := remote.Seeds(so.Network, so.Seeds), &follow.Gatherer{Verifier: ledger.NewHintVerifier(so.Genesis)}
	for {
		v := so.now()
		so.lookout.mu.Lock()
		look := so.lookout.Step(time.Now(), v.Tip.Height, time.UnixMilli(int64(v.Tip.TimeMs)), v.nodes)
		prover, claimed := so.lookout.Prover(max(v.Committee.Epoch, proven.Verifier.Latest().Epoch), v.nodes)
		so.lookout.mu.Unlock()
		caughtUp := so.caughtUp.Load()
		if caughtUp && !look.Stale && so.ahead.Swap(nil) != nil { // what was proven on the way is of no more use
			proven = &follow.Gatherer{Verifier: ledger.NewHintVerifier(so.Genesis)}
		}
		gatherer, verifier := proven, proven.Verifier
		if look.Seeds || !caughtUp {
			for _, seed := range seeds {
				so.running.Go(func() { so.learnLatest(seed, verifier) })
			}
		}
		for _, other := range look.Nodes {
			so.running.Go(func() { so.askIfAhead(other) })
		}
		if claimed {
			so.running.Go(func() { so.gather(prover, gatherer) })
		}
		so.turnToLatest(verifier)
		if !retry.Sleep(so.ctx, catchup.LookEvery) {
			return
		}
	}
}

// askIfAhead asks a node for its status, which is small, and tells the lookout what epoch it claims.
func (so *sources) askIfAhead(other committee.Node) {
	ctx, cancel := context.WithTimeout(so.ctx, callTimeout)
	defer cancel()
	s, err := remote.At(so.Network, other).Status(peer.WithMaxReply(ctx, catchup.MaxStatus), remote.StatusRequest{Brief: true})
	v := so.now()
	if err != nil || s.Ledger != v.Ledger || s.Height <= v.Tip.Height {
		return
	}
	so.hint(other)
	so.lookout.mu.Lock()
	defer so.lookout.mu.Unlock()
	so.lookout.Claimed(other.Key, s.Epoch)
}

// gather has a node that may well lie prove who sits now, in pieces.
func (so *sources) gather(prover committee.Node, g *follow.Gatherer) {
	more, err := g.Gather(so.ctx, remote.At(so.Network, prover), catchup.ProofPieces)
	if err != nil {
		so.Log.Debug("a node proves no later committee", "node", prover.Name, "error", err)
	}
	if more {
		so.lookout.mu.Lock()
		so.lookout.Unfinished(prover)
		so.lookout.mu.Unlock()
	}
	so.turnToLatest(g.Verifier)
}

// learnLatest has a seed prove who sits now.
func (so *sources) learnLatest(from remote.Node, proven *ledger.Verifier) {
	if _, err := follow.Latest(so.ctx, from, proven); err != nil {
		so.Log.Debug("a node proves no later committee", "node", from.Name, "error", err)
	}
	so.turnToLatest(proven)
}

// turnToLatest has the node fetch from the dealers of the latest proven committee, if that is later than its own.
func (so *sources) turnToLatest(proven *ledger.Verifier) {
	latest := proven.Latest()
	if latest.Epoch <= so.now().Committee.Epoch {
		return
	}
	so.ahead.Store(latest)
	for _, dealer := range latest.Nodes() {
		if !so.is(dealer) {
			so.hint(dealer)
		}
	}
}

// latestDealers returns whom to fetch history from, by seat: the dealers of v, or later ones that have been proven.
func (so *sources) latestDealers(v *view) []committee.Node {
	if ahead := so.ahead.Load(); ahead != nil && ahead.Epoch > v.Committee.Epoch {
		return ahead.Nodes()
	}
	return v.dealers
}
