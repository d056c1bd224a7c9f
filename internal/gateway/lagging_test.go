package gateway

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"tidewater.example/sealed/internal/base/testkit/knownbug"
	"tidewater.example/sealed/internal/base/wire"
	"tidewater.example/sealed/internal/gateway/admission"
	"tidewater.example/sealed/internal/net/peer"
	"tidewater.example/sealed/internal/net/remote"
	"tidewater.example/sealed/internal/protocol/batch"
)

// A slowSeat is dealers of whom one checks so many trades a second, one batch after another.
type slowSeat struct {
	*fakeDealers
	seat, perSecond int
	turn            chan struct{}
}

func (n slowSeat) Call(ctx context.Context, to peer.Addr, m peer.Method, request []byte) ([]byte, error) {
	var d batch.Delivery
	if m == remote.Deliver && to.Key == n.Signing[n.seat] && wire.Unmarshal(request, &d) == nil {
		select {
		case n.turn <- struct{}{}:
		case <-ctx.Done():
			return nil, ctx.Err()
		}
		time.Sleep(time.Duration(d.Manifest.Count) * time.Second / time.Duration(n.perSecond))
		<-n.turn
	}
	return n.fakeDealers.Call(ctx, to, m, request)
}

// overloadOneDealer has members with full credit offer so many trades a second, each charged so many
// places. A liar refuses every share, so each trade needs the dealer that can check only so many.
func overloadOneDealer(t *testing.T, members, offered, places, capacity int) {
	inOrder := func(d *fakeDealers) peer.Network { return slowSeat{d, 3, capacity, make(chan struct{}, 1)} }
	overloadBy(t, inOrder, members, offered, places, capacity)
}

func overloadBy(t *testing.T, dealers func(*fakeDealers) peer.Network, members, offered, places, capacity int) {
	const onset, measured = 30 * time.Second, 25 * time.Second
	simulate(t, 4, func(t *testing.T, r *rig) {
		r.startGatewayOn(dealers(r.fakeDealers))
		for member, keys := range r.members[:members] {
			r.must(r.submitter(member, 1)(r.ctx, r.split(r.draft(member)))) // which opens its account
			r.gateway.Load().members.account(keys.Signer().Public()).earn(admission.MaxWindow)
		}
		r.set(refusing, 0)
		load, stop := context.WithCancel(r.ctx)
		var calls sync.WaitGroup
		var saved atomic.Int64
		sent := 0
		offer := func(lasts time.Duration) {
			for began := time.Now(); time.Since(began) < lasts; time.Sleep(time.Second / time.Duration(offered)) {
				submit, split := r.submitter(sent%members, places), r.split(r.draft(sent%members))
				sent++
				calls.Go(func() {
					if submit(load, split) == nil {
						saved.Add(1)
					}
				})
			}
		}
		offer(onset)
		saved.Store(0)
		offer(measured)
		stop()
		calls.Wait()
		could := int64(capacity) * int64(measured/time.Second)
		report := t.Logf
		if saved.Load() < could*4/5 {
			report = t.Errorf
		}
		report("%d trades were saved, where the slowest dealer could check %d", saved.Load(), could)
	})
}

func TestTradesThatNeedAnOverloadedDealerArePaced(t *testing.T) {
	t.Parallel()
	t.Run("few members", func(t *testing.T) { overloadOneDealer(t, 8, 30, 64, 10) })
	// One trade of each member is twenty seconds of that dealer's work.
	t.Run("many members", func(t *testing.T) { overloadOneDealer(t, rigMembers, 30, 256, 2) })
}

// A jumbledSeat is like a slowSeat, but takes its newest batch first at every third turn.
type jumbledSeat struct {
	*fakeDealers
	seat, perSecond int

	mu    sync.Mutex
	turns int
	busy  bool
	queue []chan struct{}
}

// pass gives the turn to a batch that waits, if any does. The caller holds n.mu.
func (n *jumbledSeat) pass() {
	n.busy = len(n.queue) > 0
	if !n.busy {
		return
	}
	n.turns++
	next := 0
	if n.turns%3 == 0 {
		next = len(n.queue) - 1
	}
	close(n.queue[next])
	n.queue = slices.Delete(n.queue, next, next+1)
}

// take returns once a batch has been checked, or its call has ended.
func (n *jumbledSeat) take(ctx context.Context, trades int) error {
	turn := make(chan struct{})
	n.mu.Lock()
	n.queue = append(n.queue, turn)
	if !n.busy {
		n.pass()
	}
	n.mu.Unlock()
	var err error
	select {
	case <-turn:
		time.Sleep(time.Duration(trades) * time.Second / time.Duration(n.perSecond))
	case <-ctx.Done():
		err = ctx.Err()
	}
	n.mu.Lock()
	defer n.mu.Unlock()
	if i := slices.Index(n.queue, turn); i >= 0 {
		n.queue = slices.Delete(n.queue, i, i+1)
	} else {
		n.pass()
	}
	return err
}

func (n *jumbledSeat) Call(ctx context.Context, to peer.Addr, m peer.Method, request []byte) ([]byte, error) {
	var d batch.Delivery
	if m == remote.Deliver && to.Key == n.Signing[n.seat] && wire.Unmarshal(request, &d) == nil {
		if err := n.take(ctx, d.Manifest.Count); err != nil {
			return nil, err
		}
	}
	return n.fakeDealers.Call(ctx, to, m, request)
}

func TestTradesThatNeedAnOverloadedDealerOutOfOrderArePaced(t *testing.T) {
	jumbled := func(d *fakeDealers) peer.Network { return &jumbledSeat{fakeDealers: d, seat: 3, perSecond: 2} }
	overloadBy(t, jumbled, rigMembers, 30, 256, 2)
}

// Every member sends one trade at the same moment, so that they share a batch. A liar refuses them all.
func TestABatchThatNeedsASlowDealerIsSaved(t *testing.T) {
	t.Parallel()
	burst := func(t *testing.T, capacity int) {
		simulate(t, 4, func(t *testing.T, r *rig) {
			r.startGatewayOn(slowSeat{r.fakeDealers, 3, capacity, make(chan struct{}, 1)})
			r.set(refusing, 0)
			var calls sync.WaitGroup
			var failed atomic.Int64
			for member := range rigMembers {
				submit, split := r.submitter(member, 1), r.split(r.draft(member))
				calls.Go(func() {
					if submit(r.ctx, split) != nil {
						failed.Add(1)
					}
				})
			}
			calls.Wait()
			time.Sleep(20 * time.Second) // for the dealer to finish
			if failed.Load() > 0 {
				t.Errorf("%d of %d trades were given up while the dealer checked them", failed.Load(), rigMembers)
			}
		})
	}
	t.Run("in eight seconds", func(t *testing.T) { burst(t, 5) })
	t.Run("in twenty seconds", func(t *testing.T) {
		knownbug.Fails(t, 100, `were given up while the dealer checked them`, func(t *testing.T) { burst(t, 2) })
	})
}

// A liar refuses every share, and the dealer that is needed instead stops once, for three seconds.
func TestOneLateBatchLeavesABusyMemberHalfOfItsPace(t *testing.T) {
	const trades, places = 40, 128
	simulate(t, 4, func(t *testing.T, r *rig) {
		submit := r.submitter(0, places)
		burst := func(n int) (refused int64) {
			var calls sync.WaitGroup
			var failed atomic.Int64
			for range n {
				split := r.split(r.draft(0))
				calls.Go(func() {
					if submit(r.ctx, split) != nil {
						failed.Add(1)
					}
				})
			}
			calls.Wait()
			return failed.Load()
		}
		burst(trades) // which earns its credit
		r.set(refusing, 0)
		r.set(paused, 3)
		var late sync.WaitGroup
		late.Go(func() { burst(trades) })
		time.Sleep(3 * time.Second)
		credit := r.gateway.Load().members.account(r.members[0].Signer().Public()).credit.Load()
		r.set(honest, 3)
		late.Wait()
		if credit != trades*places/2 {
			t.Errorf("a member with %d places in flight is left a credit of %d", trades*places, credit)
		}
	})
}

// A distantSeat is dealers of whom one answers each batch after a delay, but never the first.
type distantSeat struct {
	*fakeDealers
	seat       int
	delay      time.Duration
	deliveries *atomic.Int64
}

func (n distantSeat) Call(ctx context.Context, to peer.Addr, m peer.Method, request []byte) ([]byte, error) {
	if m == remote.Deliver && to.Key == n.Signing[n.seat] {
		answered := time.After(n.delay)
		if n.deliveries.Add(1) == 1 {
			answered = nil
		}
		select {
		case <-answered:
		case <-ctx.Done():
			return nil, ctx.Err()
		}
	}
	return n.fakeDealers.Call(ctx, to, m, request)
}

// A liar refuses every share. The dealer that is needed instead is late, but keeps up.
func TestADealerThatMissesOneBatchIsNotSparedTheRest(t *testing.T) {
	simulate(t, 4, func(t *testing.T, r *rig) {
		r.startGatewayOn(distantSeat{r.fakeDealers, 3, 8 * time.Second, new(atomic.Int64)})
		r.set(refusing, 0)
		var calls sync.WaitGroup
		var failed atomic.Int64
		for member := range rigMembers {
			submit, split := r.submitter(member, 1), r.split(r.draft(member))
			calls.Go(func() {
				if submit(r.ctx, split) != nil {
					failed.Add(1)
				}
			})
			time.Sleep(time.Second / 2)
		}
		calls.Wait()
		if failed.Load() > 1 {
			t.Errorf("%d trades were given up, where the dealer missed one", failed.Load())
		}
	})
}
