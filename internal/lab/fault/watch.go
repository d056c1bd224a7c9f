package fault

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"time"

	"tidewater.example/sealed/internal/base/retry"
	"tidewater.example/sealed/internal/net/remote"
	"tidewater.example/sealed/internal/ops/devnet"
	"tidewater.example/sealed/internal/protocol/committee"
	"tidewater.example/sealed/internal/protocol/ibft"
	"tidewater.example/sealed/internal/protocol/ledger"
)

const (
	blockWait = 500 * time.Millisecond
	glance    = 5 * time.Millisecond
	maxRecent = 64
)

// A watcher replays the ledger, so that no liar has a say in who the victims are.
type watcher struct{ latest atomic.Pointer[sight] }

// A sight is the ledger as of one block.
type sight struct {
	*ledger.State
	current bool // it has once been as far as a node that had caught up
	idle    bool // the last node to answer had no block to add
	recent  []turn
	draws   []drawing
}

// A turn is when a block was proposed, and who is to propose the next.
type turn struct {
	at      time.Time
	sitting *committee.Committee
	next    int // in the committee's turns
}

// A drawing is a handover whose winners are known.
type drawing struct {
	at                 time.Time
	outgoing, incoming []committee.Node
}

func watch(ctx context.Context, c *devnet.Cluster, avoid func(devnet.Process) bool) *watcher {
	w, nodes := new(watcher), c.Nodes()
	w.latest.Store(&sight{State: ledger.NewState(c.Genesis)})
	go func() {
		for retry.Sleep(ctx, 10*glance) {
			from := nodes[rand.IntN(len(nodes))]
			// When all are faulty, any will do.
			for !(avoid(from) && slices.ContainsFunc(nodes, func(p devnet.Process) bool { return !avoid(p) })) && w.pull(ctx, c.Remote(from)) {
			}
		}
	}()
	return w
}

// pull reports whether the node brought a block.
func (w *watcher) pull(ctx context.Context, from remote.Node) bool {
	ctx, cancel := context.WithTimeout(ctx, 3*blockWait)
	defer cancel()
	s := *w.sight()
	reply, err := from.Blocks(ctx, remote.BlocksRequest{Height: s.Tip.Height + 1, WaitMs: int(blockWait.Milliseconds())})
	if err != nil {
		return false
	}
	for i := range reply.Blocks {
		if s.Check(&reply.Blocks[i]) != nil || s.add(&reply.Blocks[i]) != nil {
			return false
		}
	}
	s.current = s.current || reply.CaughtUp && s.Tip.Height >= reply.Tip
	s.idle = len(reply.Blocks) == 0
	w.latest.Store(&s)
	return !s.idle
}

func (s *sight) add(b *ledger.Block) error {
	after, err := s.Apply(b)
	if err != nil {
		return err
	}
	at, sitting := time.UnixMilli(int64(b.Header.TimeMs)), after.Committee
	if winners := after.Handover.Incoming(); len(winners) > 0 && len(s.Handover.Incoming()) == 0 && !after.Handover.Status().Renewal {
		s.draws = append(slices.Clip(s.draws), drawing{at, dealers(sitting), winners})
	}
	next := 0
	if !b.Header.Closes() {
		next = int(b.Header.Turn.Number + 1)
	}
	s.recent = append(slices.Clip(s.recent[max(0, len(s.recent)-maxRecent):]), turn{at, sitting, next})
	s.State = after
	return nil
}

func dealers(c *committee.Committee) (nodes []committee.Node) {
	for _, seat := range c.Seats {
		nodes = append(nodes, seat.Node)
	}
	return nodes
}

// drawSince returns the first draw from t on, or nil.
func (s *sight) drawSince(t time.Time) *drawing {
	if i := slices.IndexFunc(s.draws, func(d drawing) bool { return !d.at.Before(t) }); i >= 0 {
		return &s.draws[i]
	}
	return nil
}

// proposersAfter returns the dealers in the order of their turns after the first
// block from t on, or else after the last.
func (s *sight) proposersAfter(t time.Time) (nodes []committee.Node) {
	i := slices.IndexFunc(s.recent, func(b turn) bool { return !b.at.Before(t) })
	if i < 0 {
		i = len(s.recent) - 1
	}
	b := s.recent[i]
	turns := ibft.Turns{Seats: b.sitting.Size(), Seed: b.sitting.Seed}
	for _, seat := range turns.Queue(uint64(b.next)) {
		nodes = append(nodes, b.sitting.Seats[seat].Node)
	}
	return nodes
}

func (w *watcher) sight() *sight { return w.latest.Load() }

// awaitBlockAfter returns once it has seen a block later than t, or that none is coming.
// It waits longer while it is only behind, since every machine must see the same block.
func (w *watcher) awaitBlockAfter(ctx context.Context, t time.Time) {
	seen := func(s *sight) bool { return s.Tip.TimeMs > uint64(t.UnixMilli()) }
	if w.await(ctx, 2*blockWait, "a block", seen) != nil {
		_ = w.await(ctx, 10*blockWait, "a block", func(s *sight) bool { return seen(s) || s.idle })
	}
}

func (w *watcher) await(ctx context.Context, patience time.Duration, what string, done func(*sight) bool) error {
	return until(ctx, patience, what, func() bool { return done(w.sight()) })
}

func until(ctx context.Context, patience time.Duration, what string, done func() bool) error {
	for began := time.Now(); !done(); {
		if time.Since(began) > patience || !retry.Sleep(ctx, glance) {
			return fmt.Errorf("waited %v in vain for %s", time.Since(began).Round(time.Second), what)
		}
	}
	return nil
}
