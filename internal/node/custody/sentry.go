package custody

import (
	"context"
	"errors"
	"math"
	"sync"
	"sync/atomic"
	"time"

	"tidewater.example/sealed/internal/base/retry"
	"tidewater.example/sealed/internal/base/wipe"
	"tidewater.example/sealed/internal/base/wire"
	"tidewater.example/sealed/internal/crypto/group"
	"tidewater.example/sealed/internal/protocol/committee"
	"tidewater.example/sealed/internal/protocol/handover"
	"tidewater.example/sealed/internal/protocol/ledger"
	"tidewater.example/sealed/internal/storage/keyring"
)

const (
	// firstLook lets an ordinary start catch up before the Sentry asks anybody.
	firstLook = time.Second
	// longLag is more than a busy moment makes a node lag.
	longLag = 15 * time.Second
	// lastLook is how long a node that cannot start stays up for its Sentry.
	lastLook = 3 * time.Second
)

// A Sentry erases the secrets of epochs whose closing blocks the node is far from having: while it opens its
// history, waits for an archive or a snapshot, or replays. It needs only the files of secrets and the network.
type Sentry struct {
	// DestroyKeyShares, if set, follows each erasure that is made while no Keeper runs. Set it before any call.
	DestroyKeyShares func(sitting uint64) error

	c      Config // has the real file systems
	seeds  []string
	ward   atomic.Pointer[Ward]
	first  atomic.Uint64 // the epochs before it are proven to be over
	voided atomic.Uint64 // the last attempt that is proven to have lapsed

	pulses  [2]pulse // of the place's sides
	erasing sync.WaitGroup

	turn   chan struct{} // held while a Keeper opens, and while secrets are erased
	keeper *Keeper       // the one that is open, or nil
	runs   bool          // it has been started, and so erases from memory by itself
}

// A Ward is a running node, as its Sentry sees it. No function may wait.
type Ward struct {
	// Lagging returns whom to ask first, such as the latest dealers that the node knows of, or nil if it is near the ledger's tip.
	Lagging func() []committee.Node
	// State returns the ledger as far as the node has verified it.
	State func() *ledger.State
	// Hung reports whether a write has long been under way.
	Hung func() bool
	// Succeeded is told that the committee of an epoch has sealed a block.
	Succeeded func(epoch uint64)
}

// NewSentry returns the Sentry of a node's files. Seeds are addresses to ask, besides the nodes of genesis.
func NewSentry(c Config, seeds []string) *Sentry {
	return &Sentry{c: c, seeds: seeds, turn: make(chan struct{}, 1), pulses: [2]pulse{make(pulse, 1), make(pulse, 1)}}
}

func (s *Sentry) lock() (unlock func()) {
	s.turn <- struct{}{}
	return func() { <-s.turn }
}

// Serve has the Sentry work for a running node, until ctx ends. With none it takes the node to be lagging.
func (s *Sentry) Serve(ctx context.Context, w Ward) {
	s.ward.Store(&w)
	defer s.ward.Store(nil)
	w.Succeeded(s.first.Load())
	<-ctx.Done()
}

// Run watches until ctx ends.
func (s *Sentry) Run(ctx context.Context) {
	defer s.erasing.Wait()
	var asking *inquiry
	defer func() { asking.end() }()
	var caughtUp bool
	var level time.Time // when the node was last near the tip
	for pause := firstLook; retry.Sleep(ctx, pause); {
		var dealers []committee.Node
		far := time.Since(level) >= longLag
		w := s.ward.Load()
		if w != nil {
			if dealers = w.Lagging(); dealers == nil {
				asking.end()
				asking, caughtUp, level, pause = nil, true, time.Now(), firstLook
				continue
			}
			far = far || w.Hung()
		}
		pause = askEvery
		held, ok := s.oldest()
		// A moment's lag in a handover is not worth a walk by seals.
		if !far {
			held.offer = bid{}
		}
		if !ok || !far && !held.hasShare() {
			continue
		}
		if asking == nil || asking.holding != held || asking.ward != w {
			asking.end()
			asking = s.inquire(ctx, held, w, !caughtUp)
		}
		asking.askOne(dealers)
	}
}

// Linger is for a node that has failed to start, and may do so for good. If it holds secrets, Run gets time for one look.
func (s *Sentry) Linger(ctx context.Context) {
	if _, ok := s.oldest(); ok {
		retry.Sleep(ctx, lastLook)
	}
}

// oldest describes the earliest epoch's secrets in the node's files, and any offer.
func (s *Sentry) oldest() (held holding, ok bool) {
	held.epoch = math.MaxUint64
	place := s.readablePlace()
	wipe.Stack[wipe.Medium](func() {
		data := keyring.New(place).PeekUnmixed(s.first.Load())
		defer clear(data)
		var saved handover.Saved
		ours := wire.Unmarshal(data, &saved) == nil && saved.Ledger == s.c.Genesis.ID() && saved.Identity == s.c.ID
		var offered bid
		for _, k := range saved.Secrets {
			// The epoch's files are dropped whole, so they must hold nothing else.
			if ours && !k.Seated && k.Attempt != s.voided.Load() && saved.IsAlone(k) {
				offered = bidOf(k)
			}
		}
		defer func() { held.offer = offered }()
		for _, k := range saved.Secrets {
			if ours && k.Epoch >= s.first.Load() && k.Epoch < held.epoch {
				held, ok = holding{epoch: k.Epoch, seat: k.Seat}, true
				if k.Shares != nil {
					held.chainShare = new(group.Point).BaseMul(&k.Shares.Draw).Encode()
				}
			}
			k.Erase()
		}
	})
	return held, ok
}

// succeeded acts on the proof that the committee of an epoch has sealed a block. It waits for no disk, so that later epochs are still watched.
func (s *Sentry) succeeded(epoch uint64) {
	s.c.Log.Info("the next committee has sealed a block, so an epoch's secrets go before this node has caught up", "epoch", epoch-1)
	s.first.Store(epoch)
	if w := s.ward.Load(); w != nil {
		w.Succeeded(epoch)
	} else { // a start that hangs on one volume holds the lock
		s.erasing.Go(func() { _ = keyring.New(s.c.place()).Blank(epoch) }) // Erase meets any failure again
	}
	s.erasing.Go(func() { s.report(s.Erase(epoch)) })
}

func (s *Sentry) report(err error) {
	if err != nil {
		s.c.Log.Error("could not erase every file of old secrets; change the disk that fails, and destroy it", "error", err)
	}
}

// Erase durably erases the secrets of the epochs before sitting, which is at least 1, from the real disks.
func (s *Sentry) Erase(sitting uint64) error {
	defer s.lock()()
	defer wipe.HeapSoon()
	k := s.keeper
	switch {
	case k != nil && !s.runs:
		k.inMemory(func() { k.participant.Forget(sitting) })
		k.show()
		wipe.HeapSoon()
	case k != nil && !k.Volatile && s.ward.Load() != nil:
		return nil // the Keeper has been told. To wait for a disk that hangs would leave later epochs unwatched.
	}
	var err error
	if k != nil {
		err = k.ring.Retire(sitting)
	}
	if k == nil || k.Volatile {
		beneath := newKeeper(s.c)
		err = errors.Join(err, beneath.ring.Retire(sitting), wiping(beneath.destroyFoundingKey))
	}
	if !s.runs && s.DestroyKeyShares != nil {
		err = errors.Join(err, s.DestroyKeyShares(sitting))
	}
	return err
}

// drop erases from the real disks what a volatile Keeper found there for an attempt.
func (s *Sentry) drop(epoch, attempt uint64) error {
	defer s.lock()()
	return newKeeper(s.c).ring.Drop(epoch, func(k *handover.Secrets) bool { return !k.Seated && k.Attempt <= attempt })
}

// watch notes which Keeper is open, and whether it runs.
func (s *Sentry) watch(k *Keeper, runs bool) {
	defer s.lock()()
	s.keeper, s.runs = k, runs
}
