package node

// When a site returns, a whole pool catches up at once, while its dealer has live batches to sign for. This file has
// the standbys take their manifests from the pool, and has all fetch columns slowly while that dealer is strained.
// Package yield decides for how long.

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"tidewater.example/sealed/internal/base/retry"
	"tidewater.example/sealed/internal/base/wake"
	"tidewater.example/sealed/internal/base/wire"
	"tidewater.example/sealed/internal/net/fetch"
	"tidewater.example/sealed/internal/net/peer"
	"tidewater.example/sealed/internal/net/remote"
	"tidewater.example/sealed/internal/node/catchup"
	"tidewater.example/sealed/internal/node/yield"
	"tidewater.example/sealed/internal/protocol/committee"
)

const (
	// yieldPause is the time between two looks at a feeder's height, or at the budget.
	yieldPause = 50 * time.Millisecond
	// strainEvery is the time between two questions to the pool's dealer.
	strainEvery = 500 * time.Millisecond
)

// feeds holds a standby's latest spell of taking manifests from its pool.
type feeds struct {
	mu      sync.Mutex
	feeding yield.Feeding
	spell   *feed
}

// A feed is one such spell, which lasts as long as its context.
type feed struct {
	ctx   context.Context
	heard wake.Signal
	last  atomic.Pointer[feeder]
}

type feeder struct {
	committee.Node
	height uint64
}

// hurried reports whether a draw may wait for this node, which then makes way for nobody.
func (fo *follower) hurried() bool { return fo.hasPartInHandover(fo.now()) }

// feedFor returns the spell that is under way, or begins one if a backlog of so many trades calls for it. It may return nil.
func (fo *follower) feedFor(backlog uint64) *feed {
	v, f := fo.now(), &fo.feeds
	if v.seat < 0 || v.dealer || fo.hurried() || fo.sources.fetcher.Far() { // a long link needs many connections
		return nil
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.feeding.Begins(time.Now(), backlog) {
		ctx, cancel := context.WithTimeout(fo.ctx, yield.FeedFor)
		spell := &feed{ctx: ctx}
		f.spell = spell
		fo.running.Go(func() {
			defer cancel()
			fo.watchFeeders(spell, yield.Feeders(v.Registry.Pools[v.seat], v.dealers[v.seat], fo.self))
		})
	}
	if f.spell == nil || f.spell.ctx.Err() != nil {
		return nil
	}
	return f.spell
}

// fed reports whether a spell is under way. Ranges of blocks then come without their manifests.
func (fo *follower) fed() bool { return fo.feedFor(0) != nil }

// watchFeeders follows the height of the nearest feeder that answers, until none does or the spell is over.
func (fo *follower) watchFeeders(spell *feed, feeders []committee.Node) {
	for len(feeders) > 0 && spell.ctx.Err() == nil && !fo.hurried() {
		ctx, cancel := context.WithTimeout(peer.WithMaxReply(spell.ctx, catchup.MaxStatus), catchup.QuestionTimeout)
		s, err := remote.At(fo.Network, feeders[0]).Status(ctx, remote.StatusRequest{Brief: true})
		cancel()
		if err != nil {
			feeders = feeders[1:]
			continue
		}
		spell.last.Store(&feeder{feeders[0], s.Height})
		spell.heard.Raise()
		retry.Sleep(spell.ctx, 2*yieldPause)
	}
}

// takeFromFeeder waits until a spell's feeder has a block, and asks it first for that block's manifests.
// What has not come by the end of the spell is left to the caller.
func (fo *follower) takeFromFeeder(spell *feed, b *queuedBlock) {
	var from *feeder
	if await(spell.ctx, &spell.heard, yield.FeedFor, func() bool { from = spell.last.Load(); return from != nil && from.height >= b.Header.Height }) {
		want := fetch.Want{Priority: fetch.Manifests, Height: b.Header.Height, Preferred: []committee.Node{from.Node}}
		_, _ = fo.manifests(spell.ctx, want, b.Header.Epoch, b.Body.Entries, 0)
	}
}

// strain shares a yield.Strain among a node's goroutines.
type strain struct {
	mu  sync.Mutex
	own yield.Strain
}

// signed notes a signature for a column, on which the dealer began at some time.
func (s *strain) signed(began time.Time, behind bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.own.Signed(time.Now(), time.Since(began), behind)
}

func (s *strain) holds() bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.own.Holds(time.Now())
}

func (bf *backfill) serveStrain(context.Context, peer.Caller, []byte) ([]byte, error) {
	return wire.Marshal(&remote.StrainReply{Strained: bf.strain.holds()}), nil
}

// A ration holds back the sweep over a node's gaps. Only that sweep uses it.
type ration struct {
	budget   *yield.Budget
	asked    time.Time
	asking   atomic.Bool
	strained atomic.Bool // by the dealer's last answer
}

// await returns once the node may ask for so many bytes of columns. A vote or a draw ends the wait at once.
func (r *ration) await(bf *backfill, bytes int) {
	strained := func() bool { return !bf.columnsNeeded(bf.now()) && !bf.follower.hurried() && r.dealerStrained(bf) }
	for !r.budget.Allows(time.Now(), bytes, strained) && retry.Sleep(bf.ctx, yieldPause) {
	}
}

// dealerStrained asks in the background, so that a dealer that is silent costs no time. Silence counts as no strain.
func (r *ration) dealerStrained(bf *backfill) bool {
	v := bf.now()
	if v.dealer || v.seat < 0 {
		return bf.strain.holds()
	}
	if time.Since(r.asked) >= strainEvery && !r.asking.Swap(true) {
		r.asked = time.Now()
		bf.running.Go(func() {
			defer r.asking.Store(false)
			ctx, cancel := context.WithTimeout(bf.ctx, catchup.QuestionTimeout)
			defer cancel()
			reply, err := remote.At(bf.Network, v.dealers[v.seat]).Strain(ctx)
			r.strained.Store(err == nil && reply.Strained)
		})
	}
	return r.strained.Load()
}
