package node

import (
	"context"
	"sync/atomic"
	"testing"
	"time"

	"tidewater.example/sealed/internal/base/code"
	"tidewater.example/sealed/internal/base/testkit/bubble"
	"tidewater.example/sealed/internal/base/wire"
	"tidewater.example/sealed/internal/crypto/sign"
	"tidewater.example/sealed/internal/net/fetch"
	"tidewater.example/sealed/internal/net/peer"
	"tidewater.example/sealed/internal/net/remote"
	"tidewater.example/sealed/internal/node/catchup"
	"tidewater.example/sealed/internal/node/yield"
	"tidewater.example/sealed/internal/protocol/committee"
	"tidewater.example/sealed/internal/protocol/ledger"
	"tidewater.example/sealed/internal/protocol/ledger/ledgertest"
	"tidewater.example/sealed/internal/storage/store"
)

func TestAStandbyFarBehindTakesManifestsFromItsPoolOrSoonDoesWithout(t *testing.T) {
	const own, farAhead, never = 0, 1_000_000, time.Hour
	l := ledgertest.New(t, 4)
	id, manifest := orderBatch(l, 1)
	b := l.Blocks[len(l.Blocks)-1]
	for name, c := range map[string]struct {
		ahead    uint64        // the blocks that the sender claims beyond this one
		level    time.Duration // when the pool's dealer has the block
		down     bool
		fromPool bool
		within   time.Duration
	}{
		"its dealer is catching up too": {ahead: farAhead, level: 3 * time.Second, fromPool: true, within: 3500 * time.Millisecond},
		"its dealer never gets there":   {ahead: farAhead, level: never, within: yield.FeedFor + time.Second},
		"its dealer is down":            {ahead: farAhead, level: never, down: true, within: time.Second},
		"it is not far behind":          {ahead: 100, level: never, within: time.Second},
	} {
		history := emptyHistory(t)
		bubble.Test(t, func(t *testing.T) {
			var outside atomic.Bool
			n, began := bare(l, standbyOf(l, own)), time.Now()
			runBare(t, n, history, scripted{ledger: l, answer: func(_ context.Context, seat int, m peer.Method, _ []byte) (wire.Value, error) {
				level := time.Since(began) >= c.level
				switch {
				case seat != own:
					outside.Store(true)
				case c.down || m != remote.Status && !level:
					return nil, code.Unavailable
				case m == remote.Status && level:
					return &remote.StatusReply{Height: b.Header.Height}, nil
				case m == remote.Status:
					return &remote.StatusReply{Height: b.Header.Height - 1}, nil
				}
				return manifest, nil
			}})
			n.follower.completeQueued(&queuedBlock{Block: b}, l.State.Committee.Seats[1].Node, b.Header.Height+c.ahead)
			if held, _ := history.Has(id); !held || outside.Load() == c.fromPool || time.Since(began) > c.within {
				t.Errorf("if %s, then after %v it holds the manifest: %v, and has asked outside its pool: %v", name, time.Since(began), held, outside.Load())
			}
		})
	}
}

func TestAStandbyThatItsPoolFeedsAsksDealersForBareBlocks(t *testing.T) {
	l, history := ledgertest.New(t, 4), emptyHistory(t)
	bubble.Test(t, func(t *testing.T) {
		var attached atomic.Bool
		n := bare(l, standbyOf(l, 0))
		runBare(t, n, history, scripted{ledger: l, answer: func(_ context.Context, _ int, m peer.Method, request []byte) (wire.Value, error) {
			if r := new(remote.BlocksRequest); m == remote.Blocks && wire.Unmarshal(request, r) == nil {
				attached.Store(r.Manifests)
				return nil, code.Unavailable
			}
			return new(remote.StatusReply), nil
		}})
		asksForManifests := func() bool {
			want := fetch.Want{Priority: fetch.Blocks, Brief: true, Sources: [][]committee.Node{l.State.Committee.Nodes()}}
			n.follower.pull(catchup.Pull{Want: want, Bulk: true})
			return attached.Load()
		}
		before := asksForManifests()
		n.follower.feedFor(1_000_000)
		during := asksForManifests()
		time.Sleep(yield.FeedFor)
		if after := asksForManifests(); !before || during || !after {
			t.Errorf("it asks for manifests before the spell: %v, during it: %v, and after it: %v", before, during, after)
		}
	})
}

// strainedDealers answers every question about strain as it is told to.
func strainedDealers(l *ledgertest.Ledger, answer func(context.Context) error) scripted {
	return scripted{ledger: l, answer: func(ctx context.Context, _ int, m peer.Method, _ []byte) (wire.Value, error) {
		if m != remote.Strain {
			return nil, code.Unavailable
		}
		return &remote.StrainReply{Strained: true}, answer(ctx)
	}}
}

func TestColumnsAreRationedOnlyWhileTheDealerIsStrainedAndNoDrawWaits(t *testing.T) {
	const pieces = 40 // each is a tenth of a second of the floor
	l := ledgertest.New(t, 4)
	calm := l.State
	l.Handover()
	drawn := calm
	for len(drawn.Handover.Incoming()) == 0 {
		var err error
		if drawn, err = drawn.Apply(l.Blocks[drawn.Tip.Height]); err != nil {
			t.Fatal(err)
		}
	}
	strained := func(context.Context) error { return nil }
	silent := func(ctx context.Context) error { <-ctx.Done(); return ctx.Err() }
	l.State = calm
	standby, dealer, winner := standbyOf(l, 0), calm.Committee.Seats[0].Key, drawn.Handover.Incoming()[0].Key
	for name, c := range map[string]struct {
		self     sign.PublicKey
		state    *ledger.State
		answer   func(context.Context) error
		signing  time.Duration
		rationed bool
	}{
		"a standby of a strained dealer": {standby, calm, strained, 0, true},
		"a standby of a silent dealer":   {standby, calm, silent, 0, false},
		"a dealer that signs late":       {dealer, calm, silent, 5 * time.Second, true},
		"a dealer that signs in time":    {dealer, calm, strained, time.Millisecond, false},
		"a winner":                       {winner, drawn, strained, 5 * time.Second, false},
	} {
		l.State = c.state
		history := emptyHistory(t)
		bubble.Test(t, func(t *testing.T) {
			n, began := bare(l, c.self), time.Now()
			runBare(t, n, history, strainedDealers(l, c.answer))
			n.backfill.strain.signed(began.Add(-c.signing), false)
			r := &ration{budget: yield.NewBudget()}
			for range pieces {
				r.await(n.backfill, yield.Floor/10)
				time.Sleep(10 * time.Millisecond)
			}
			if took := time.Since(began); took > 4*time.Second || took > time.Second != c.rationed {
				t.Errorf("%s took %v", name, took)
			}
		})
	}
}

func TestTheSweepOverGapsKeepsToItsRation(t *testing.T) {
	l := ledgertest.New(t, 4)
	id, m := orderBatch(l, 64)
	history := withoutColumns(t, l)
	bubble.Test(t, func(t *testing.T) {
		n, began := bare(l, l.State.Committee.Seats[0].Key), time.Now()
		runBare(t, n, history, strainedDealers(l, context.Context.Err))
		n.backfill.strain.signed(began, true)
		hand := &gapsInHand{slots: make(chan struct{}, fillPage), reported: began, ration: ration{budget: yield.NewBudget()}}
		hand.ration.await(n.backfill, yield.Floor)
		hand.begin(n.backfill, []store.Gap{{Height: l.State.Tip.Height, Batch: id}})
		if due := time.Duration(m.ColumnSize()) * time.Second / yield.Floor; time.Since(began) < due {
			t.Errorf("it asked after %v, where the floor allows that after %v", time.Since(began), due)
		}
	})
}
