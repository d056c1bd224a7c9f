package custody

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/time/rate"

	"tidewater.example/sealed/internal/base/code"
	"tidewater.example/sealed/internal/crypto/group"
	"tidewater.example/sealed/internal/crypto/vault"
	"tidewater.example/sealed/internal/net/follow"
	"tidewater.example/sealed/internal/net/remote"
	"tidewater.example/sealed/internal/protocol/committee"
	"tidewater.example/sealed/internal/protocol/ledger"
)

const (
	// askEvery is the pause between the nodes that a Sentry asks, however slowly they answer.
	askEvery = 500 * time.Millisecond
	// askFor is how long one has to answer, and maxAsked how many can be keeping the Sentry waiting.
	askFor   = 10 * time.Second
	maxAsked = 12
)

// A holding is what is public of the secrets that a node has for an epoch.
type holding struct {
	epoch      uint64
	seat       int
	chainShare group.Encoded // times the generator; zero if it has only keys

	offer bid // for this epoch or a later one; zero if there is none
}

func (h holding) hasShare() bool { return h.chainShare != group.Encoded{} }

// madeBeside reports whether a verified certificate was made with shares of the same sharing as h's.
// A thief of another epoch's shares has the chain key, but cannot pass this without h's share.
func (h holding) madeBeside(c *committee.Certificate) bool {
	shares := make([]group.Point, len(c.Vouches))
	for i, v := range c.Vouches {
		shares[i], _ = v.Share.Decode()
	}
	return c.Summary.Epoch == h.epoch && new(group.MultiMul(vault.Weights(c.Seats, h.seat), shares)).Encode() == h.chainShare
}

// An inquiry seeks proof that the committee after a holding's has sealed a block. Its signers
// then have the closing block on their disks, and with it their shares.
type inquiry struct {
	holding
	sentry *Sentry
	ward   *Ward // nil while the node starts
	ctx    context.Context
	cancel context.CancelFunc
	calls  errgroup.Group
	queue  []remote.Node
	spared sync.Map // the addresses that are being asked, or have lied
	proven sync.Once

	returning bool     // the node has not caught up since its start
	witnesses sync.Map // by address: true if it has proven a committee beyond the next, and false if it knows of none

	voiding sync.Mutex
	polls   *rate.Limiter
	walker  *ledger.Verifier                       // stands in for the share, if the holding has none
	next    atomic.Pointer[ledger.ProvenCommittee] // nil until it is proven
}

func (s *Sentry) inquire(ctx context.Context, h holding, w *Ward, returning bool) *inquiry {
	q := &inquiry{holding: h, sentry: s, ward: w, returning: returning, walker: ledger.NewVerifier(s.c.Genesis)}
	if w != nil { // a walk from genesis would believe the keys of any past committee, or of a past authority
		seen := w.State()
		q.walker.PinTo(new(seen.Committee.Summary()))
		q.walker.Heed(seen.Succession)
	}
	q.ctx, q.cancel = context.WithCancel(ctx)
	q.polls = rate.NewLimiter(rate.Every(pollEvery), 1)
	q.calls.SetLimit(maxAsked)
	return q
}

func (q *inquiry) end() {
	if q != nil {
		q.cancel()
		q.calls.Wait()
	}
}

// askOne turns to the next node: of the dealers, of the seeds, and then of genesis.
func (q *inquiry) askOne(dealers []committee.Node) {
	c := &q.sentry.c
	others := func(nodes []committee.Node) (others []remote.Node) {
		for _, n := range nodes {
			if n.Key != c.ID {
				others = append(others, remote.At(c.Network, n))
			}
		}
		const enough = 8 // so that no list whose nodes have all gone keeps it from the others for long
		return follow.Shuffled(others)[:min(len(others), enough)]
	}
	if len(q.queue) == 0 {
		q.queue = slices.Concat(others(dealers), remote.Seeds(c.Network, q.sentry.seeds), others(slices.Concat(c.Genesis.Pools...)))
	}
	for len(q.queue) > 0 {
		from := q.queue[0]
		q.queue = q.queue[1:]
		if _, spared := q.spared.Load(from.Addr); spared {
			continue
		}
		q.calls.TryGo(func() error {
			q.spared.Store(from.Addr, true)
			err := q.ask(from)
			if err == nil {
				q.proven.Do(func() { q.sentry.succeeded(q.epoch + 1) })
			}
			if refusal := code.Of(err); refusal != code.BadCommittee && refusal != code.BadBlock && refusal != code.Malformed {
				q.spared.Delete(from.Addr)
			}
			return nil
		})
		return
	}
}

// ask returns nil if one node gives the proof.
func (q *inquiry) ask(from remote.Node) error {
	ctx, cancel := context.WithTimeout(q.ctx, askFor)
	defer cancel()
	g, next := q.sentry.c.Genesis, q.next.Load()
	offered := q.offer != bid{}
	status, err := from.Status(ctx, remote.StatusRequest{Brief: true, Progress: offered})
	if err != nil {
		return err
	}
	if status.Epoch <= q.epoch+1 {
		q.witnesses.Store(from.Addr.Address, false)
	}
	if offered && status.TipEpoch <= q.epoch && q.voids(ctx, from, status) {
		q.sentry.void(q.offer)
	}
	switch {
	case status.TipEpoch <= q.epoch:
		return code.Unavailable.Errorf("%s has no block of a later epoch", from.Name)
	case q.returning && status.Epoch > q.epoch+1 && q.longOver(ctx, from):
		return nil
	}
	if next == nil {
		verifier := q.walker
		if q.hasShare() {
			verifier = ledger.NewHintVerifier(g)
		}
		next, err = follow.Learn(ctx, from, verifier, q.epoch+1)
		// A walk that has passed that committee has checked its last seal, and takes any other on the word of the chain key.
		if !q.hasShare() && q.walker.Pin().Epoch > q.epoch+1 {
			return nil
		}
		if err != nil {
			return err
		}
		if q.hasShare() && (next.Proof.Handover == nil || !q.madeBeside(&next.Proof.Handover.Outgoing)) {
			return code.BadCommittee.Errorf("%s proves a handover by other dealers than this node's peers", from.Name)
		}
		q.next.Store(next)
	}
	if status.Epoch > next.Epoch && q.hasClosed(ctx, from, next.Committee) {
		return nil
	}
	closed := ledger.Chain{Ledger: g.ID(), Committee: next.Committee, Tip: next.Proof.Last().Header}
	first, err := from.Block(ctx, closed.Tip.Height+1)
	if err != nil {
		return err
	}
	return closed.Check(first)
}

// hasClosed reports whether a node shows the seal with which a proven committee closed its epoch. Every node keeps
// that block on its disk, while the epoch's first may be in archives that are away.
func (q *inquiry) hasClosed(ctx context.Context, from remote.Node, c *committee.Committee) bool {
	steps, err := from.Steps(ctx, ledger.Stretch{From: c.Epoch, To: c.Epoch + 1})
	if err != nil || len(*steps) == 0 {
		return false
	}
	closing := &(*steps)[0]
	return closing.Header.Verify(q.sentry.c.Genesis.ID(), c, &closing.Seal) == nil
}

// longOver needs no proof of the next committee, which a node with no share has only after a long walk. It reports whether a
// threshold of nodes, and most of those that have answered, have now proven a committee beyond the next. That rests on the
// chain key alone, so its thief must also outnumber the honest nodes that are in reach.
func (q *inquiry) longOver(ctx context.Context, from remote.Node) bool {
	g := q.sentry.c.Genesis
	if proved, _ := q.witnesses.Load(from.Addr.Address); proved == true || !q.isListed(from.Addr.Address) {
		return false
	}
	latest, err := follow.Latest(ctx, from, ledger.NewHintVerifier(g))
	if err != nil || latest.Epoch <= q.epoch+1 {
		return false
	}
	q.witnesses.Store(from.Addr.Address, true)
	count := make(map[any]int)
	for _, proved := range q.witnesses.Range {
		count[proved]++
	}
	return count[true] >= g.Size().Threshold() && count[true] > count[false]
}

// isListed reports whether an address is known other than by the chain key, whose thief can name any number of dealers.
func (q *inquiry) isListed(address string) bool {
	nodes := slices.Concat(q.sentry.c.Genesis.Pools...)
	if q.ward != nil {
		nodes = append(nodes, slices.Concat(q.ward.State().Registry.Pools...)...)
	}
	return slices.Contains(q.sentry.seeds, address) || slices.ContainsFunc(nodes, func(n committee.Node) bool { return n.Address == address })
}
