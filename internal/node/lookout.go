package node

import (
	"context"
	"sync"
	"time"

	"tidewater.example/sealed/internal/base/random"
	"tidewater.example/sealed/internal/base/wire"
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
func (n *node) admit(p peer.Party) peer.Standing {
	v := n.now()
	standing := v.standing(p)
	if _, listed := v.outsiders[p.ID]; listed && standing == peer.Stranger {
		n.lookout.mu.Lock()
		defer n.lookout.mu.Unlock()
		n.lookout.Called(p.ID)
	}
	return standing
}

// lookOut learns who sits now: from the seeds until the node has caught up, and from whom the lookout names whenever
// its tip is stale. The committees that the node meets on its way may be gone, so it fetches from the latest.
// That one is proven from genesis, and one honest node outweighs any number that prove an older one.
// The chain key is proof enough here, because the node checks every block that it fetches from them.
func (n *node) lookOut() {
	seeds, proven := remote.Seeds(n.Network, n.Seeds), ledger.NewHintVerifier(n.Genesis)
	for {
		v := n.now()
		n.lookout.mu.Lock()
		look := n.lookout.Step(time.Now(), v.Tip.Height, time.UnixMilli(int64(v.Tip.TimeMs)), v.nodes)
		prover, claimed := n.lookout.Prover(max(v.Committee.Epoch, proven.Latest().Epoch), v.nodes)
		asking := n.ctx
		if claimed {
			asking = peer.WithMaxReply(asking, n.lookout.MaxProof(len(wire.Marshal(v.Committee))))
		}
		n.lookout.mu.Unlock()
		caughtUp := n.caughtUp.Load()
		if caughtUp && !look.Stale && n.ahead.Swap(nil) != nil { // what was proven on the way is of no more use
			proven = ledger.NewHintVerifier(n.Genesis)
		}
		verifier := proven
		if look.Seeds || !caughtUp {
			for _, seed := range seeds {
				n.running.Go(func() { n.learnLatest(n.ctx, seed, verifier) })
			}
		}
		for _, other := range look.Nodes {
			n.running.Go(func() { n.askIfAhead(other) })
		}
		if claimed {
			n.running.Go(func() { n.learnLatest(asking, remote.At(n.Network, prover), verifier) })
		}
		n.turnToLatest(verifier)
		if !follow.Sleep(n.ctx, catchup.LookEvery) {
			return
		}
	}
}

// askIfAhead asks a node for its status, which is small, and tells the lookout what epoch it claims.
func (n *node) askIfAhead(other committee.Node) {
	ctx, cancel := context.WithTimeout(n.ctx, callTimeout)
	defer cancel()
	s, err := remote.At(n.Network, other).Status(peer.WithMaxReply(ctx, catchup.MaxStatus), remote.StatusRequest{Brief: true})
	v := n.now()
	if err != nil || s.Ledger != v.Ledger || s.Height <= v.Tip.Height {
		return
	}
	n.hint(other)
	n.lookout.mu.Lock()
	defer n.lookout.mu.Unlock()
	n.lookout.Claimed(other.Key, s.Epoch)
}

// learnLatest has one node prove who sits now.
func (n *node) learnLatest(ctx context.Context, from remote.Node, proven *ledger.Verifier) {
	if _, err := follow.Latest(ctx, from, proven); err != nil {
		n.Log.Debug("a node proves no later committee", "node", from.Name, "error", err)
	}
	n.turnToLatest(proven)
}

// turnToLatest has the node fetch from the dealers of the latest proven committee, if that is later than its own.
func (n *node) turnToLatest(proven *ledger.Verifier) {
	latest := proven.Latest()
	if latest.Epoch <= n.now().Committee.Epoch {
		return
	}
	n.ahead.Store(latest)
	for _, dealer := range latest.Nodes() {
		if !n.is(dealer) {
			n.hint(dealer)
		}
	}
}

// latestDealers returns whom to fetch history from, by seat: the dealers of v, or later ones that have been proven.
func (n *node) latestDealers(v *view) []committee.Node {
	if ahead := n.ahead.Load(); ahead != nil && ahead.Epoch > v.Committee.Epoch {
		return ahead.Nodes()
	}
	return v.dealers
}
