package node

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"tidewater.example/sealed/internal/code"
	"tidewater.example/sealed/internal/committee"
	"tidewater.example/sealed/internal/node/catchup"
	"tidewater.example/sealed/internal/quorum"
	"tidewater.example/sealed/internal/random"
	"tidewater.example/sealed/internal/remote"
	"tidewater.example/sealed/internal/sign"
)

const reportEvery = 5 * time.Second

// A plan shares the node's catchup.Planner among its goroutines.
type plan struct {
	mu      sync.Mutex
	planner *catchup.Planner
	news    chan struct{} // the planner has heard something since its last step
}

func newPlan(self sign.PublicKey) *plan {
	return &plan{planner: catchup.New(self, random.New(), time.Now()), news: make(chan struct{}, 1)}
}

func (p *plan) with(f func(*catchup.Planner, time.Time)) {
	p.mu.Lock()
	defer p.mu.Unlock()
	f(p.planner, time.Now())
}

// tell is with, for something that calls for a step.
func (p *plan) tell(f func(*catchup.Planner, time.Time)) {
	p.with(f)
	select {
	case p.news <- struct{}{}:
	default:
	}
}

func (n *node) planView(v *view) catchup.View {
	behind, unsure := n.behind(v)
	return catchup.View{
		Height: v.Tip.Height, Committee: v.Committee, Pools: v.Registry.Pools, Seat: v.seat, Dealer: v.dealer,
		Voting: n.voting(), Behind: behind, Unsure: unsure,
	}
}

// catchUp drives the planner until the node stops, or is too old for the next block.
func (n *node) catchUp() {
	began, reported := time.Now(), time.Now()
	next := time.NewTimer(0)
	defer next.Stop()
	for {
		changed := n.changed.next()
		v := n.now()
		if v.tooOld() {
			return
		}
		var out catchup.Output
		var progress catchup.Progress
		n.plan.with(func(p *catchup.Planner, now time.Time) { out, progress = p.Step(now, n.planView(v)), p.Progress() })
		for _, pull := range out.Pulls {
			n.running.Go(func() { n.carryOut(pull) })
		}
		for _, q := range out.Questions {
			n.running.Go(func() { n.askHeight(q) })
		}
		if out.MayAnswer && !n.answering.Swap(true) {
			n.changed.raise()
		}
		if out.MayVote && !n.caughtUp.Swap(true) {
			n.store.Confirm()
			n.changed.raise()
			n.Log.Info("caught up", "height", v.Tip.Height, "took_ms", time.Since(began).Milliseconds())
			if _, _, listed := v.Registry.Node(n.self); !listed {
				n.Log.Error("key: the ledger lists no node with this key, so it will never be drawn; check the key file, or have the authority apply replace-node", "key", n.self)
			}
		}
		if !out.MayVote && time.Since(reported) > reportEvery {
			n.Log.Info("catching up", "height", v.Tip.Height, "highest_claimed", progress.Highest, "dealers_level", progress.Level, "dealers_needed", v.Committee.Size().Quorum())
			if name := n.foreigner.Swap(nil); name != nil {
				n.Log.Warn("genesis: a dealer keeps another ledger; compare IDs with `sealed genesis check`", "dealer", *name)
			}
			reported = time.Now()
		}
		next.Reset(time.Until(out.Next))
		select {
		case <-n.ctx.Done():
			return
		case <-changed:
		case <-n.plan.news:
		case <-next.C:
		}
	}
}

func (n *node) carryOut(pull catchup.Pull) {
	outcome, took := n.pull(n.ctx, pull)
	n.plan.tell(func(p *catchup.Planner, now time.Time) { p.Pulled(now, pull, outcome, took, n.now().Tip.Height) })
}

func (n *node) askHeight(q catchup.Question) {
	ctx, cancel := context.WithTimeout(n.ctx, catchup.QuestionTimeout)
	defer cancel()
	var claimed uint64
	dealer := remote.Dealer(n.Network, committee.Seat{Node: q.To, Signing: q.Voting})
	s, err := dealer.VotersStatus(ctx)
	proven := !errors.Is(err, code.Unauthenticated)
	if !proven {
		s, err = dealer.Status(ctx, remote.StatusRequest{})
	}
	ok := false
	switch v := n.now(); {
	case err != nil:
	case s.Ledger != v.Ledger:
		n.foreigner.Store(&q.To.Name)
	case proven:
		claimed, ok = s.Height, !s.Behind // a dealer that has lost blocks is asked again later
	case s.Height > v.Tip.Height:
		n.hint(q.To)
	}
	n.plan.tell(func(p *catchup.Planner, now time.Time) { p.Answered(now, q, claimed, ok) })
}

// hint says that a node seems to be further along.
func (n *node) hint(ahead committee.Node) {
	n.plan.tell(func(p *catchup.Planner, now time.Time) { p.Hint(now, ahead) })
}

func (n *node) shun(key sign.PublicKey) {
	n.plan.with(func(p *catchup.Planner, now time.Time) { p.Shun(now, key) })
}

func (n *node) mute(key sign.PublicKey) {
	n.plan.with(func(p *catchup.Planner, now time.Time) { p.Mute(now, key) })
}

func (n *node) served(key sign.PublicKey, took time.Duration) {
	n.plan.with(func(p *catchup.Planner, now time.Time) { p.Served(now, key, took) })
}

// lag returns how long an honest dealer has lately taken to send a column.
func (n *node) lag(v *view) (lag time.Duration) {
	n.plan.with(func(p *catchup.Planner, now time.Time) { lag = p.Lag(now, n.planView(v)) })
	return lag
}

// avoided reports whether a node lately failed this one, or kept it waiting.
func (n *node) avoided(key sign.PublicKey) (avoided bool) {
	n.plan.with(func(p *catchup.Planner, now time.Time) { avoided = p.Avoids(now, key) })
	return avoided
}

// sources returns every other node, in the order in which to ask them.
func (n *node) sources(v *view, likely quorum.Seats) []remote.Node {
	var nodes []committee.Node
	n.plan.with(func(p *catchup.Planner, now time.Time) { nodes = p.Sources(now, n.planView(v), likely) })
	return n.remotes(nodes)
}

// othersOnce removes this node from a list, in place, and all but the first mention of any other.
func (n *node) othersOnce(nodes []remote.Node) []remote.Node {
	seen := map[sign.PublicKey]bool{n.self: true}
	return slices.DeleteFunc(nodes, func(r remote.Node) bool {
		repeated := seen[r.Addr.Key]
		seen[r.Addr.Key] = true
		return repeated
	})
}

// columnSources is sources for a column. Until a new committee has sealed a block, only
// the outgoing dealers are sure to hold the last batches, so they are asked first.
func (n *node) columnSources(v *view, shuffled bool) []remote.Node {
	var nodes []committee.Node
	asked := n.columnView(v)
	asked.Shuffled = shuffled
	n.plan.with(func(p *catchup.Planner, now time.Time) { nodes = p.Sources(now, asked, 0) })
	return n.remotes(nodes)
}

// pool returns the other nodes of this node's seat, its dealer first.
func (n *node) pool(v *view) []remote.Node {
	var nodes []committee.Node
	asked := n.columnView(v)
	n.plan.with(func(p *catchup.Planner, _ time.Time) { nodes = p.Pool(asked, v.seat) })
	return n.remotes(nodes)
}

func (n *node) columnView(v *view) catchup.View {
	asked := n.planView(v)
	asked.Outgoing = n.outgoing(v)
	return asked
}

// outgoing returns the last committee until the sitting one has sealed a block, and
// otherwise nil. It also returns nil while the block that names that committee is damaged.
func (n *node) outgoing(v *view) *committee.Committee {
	if v.committeeHasSigned() || v.Tip.Epoch == 0 { // the founders order no batches
		return nil
	}
	last, err := n.committeeOf(v.Tip.Epoch)
	if err != nil {
		return nil
	}
	return last
}

func (n *node) remotes(nodes []committee.Node) []remote.Node {
	remotes := make([]remote.Node, len(nodes))
	for i, node := range nodes {
		remotes[i] = remote.At(n.Network, node)
	}
	return remotes
}
