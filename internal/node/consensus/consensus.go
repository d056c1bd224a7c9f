package consensus

import (
	"context"
	"errors"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"tidewater.example/sealed/internal/base/code"
	"tidewater.example/sealed/internal/base/quorum"
	"tidewater.example/sealed/internal/base/random"
	"tidewater.example/sealed/internal/base/wire"
	"tidewater.example/sealed/internal/crypto/digest"
	"tidewater.example/sealed/internal/crypto/sign"
	"tidewater.example/sealed/internal/protocol/ibft"
	"tidewater.example/sealed/internal/protocol/seal"
	"tidewater.example/sealed/internal/storage/disk"
	"tidewater.example/sealed/internal/storage/signing"
)

// Config describes one seat in one epoch.
type Config struct {
	Chain seal.Chain
	First uint64      // the epoch's first height
	Seed  digest.Hash // the committee's, which orders the turns
	Seat  int
	Key   *sign.PrivateKey
	Tip   *Decided // the ledger's last block, or nil if this epoch has none

	// Dir is the engine's own, for all epochs. It holds the signing record, which [signing.Create] must have begun.
	Dir    string
	FS     disk.FS
	Mirror signing.Mirror
	// Writing, if set, is called before each write of the record, and its result after that.
	Writing func() (done func())
	// Ping, if set, makes a round trip to a seat by the way that votes take, and reports whether it came back before ctx ended.
	Ping func(ctx context.Context, seat int) bool

	// VotesToAll is as in [ibft.Config].
	VotesToAll bool

	Interval time.Duration // the least time from a turn that makes a block to the next turn
	Memory   *Memory       // may be nil
	App      App
	Network  Network
	Log      *slog.Logger // may be nil
}

func (c *Config) check() error {
	switch n := c.Chain.Size(); {
	case !n.Valid():
		return code.BadConfig.Errorf("a committee cannot have %d seats", n)
	case c.Seat < 0 || c.Seat >= int(n) || c.Key == nil || c.Key.Public() != c.Chain.Keys[c.Seat]:
		return code.BadConfig.Errorf("the key is not that of seat %d", c.Seat)
	case c.First == 0 || c.Tip != nil && c.Tip.Height < c.First:
		return code.BadConfig.Errorf("the epoch cannot begin at height %d", c.First)
	}
	return nil
}

// An Engine is one dealer's part in ordering one epoch. Its methods may be
// called from any goroutine, and do nothing once it has stopped or failed.
type Engine struct {
	cfg    Config
	record *signing.Store

	ctx     context.Context
	cancel  context.CancelCauseFunc
	running sync.WaitGroup
	failed  chan error

	events chan ibft.Event
	woken  chan struct{}
	saves  chan ibft.Record
	calls  chan func() // to the App

	tip      atomic.Pointer[Decided] // the latest from Advance, until the machine takes it
	locked   atomic.Uint64
	found    uint64 // locked, at the start
	progress atomic.Pointer[ibft.Progress]

	// Only the goroutine of run uses these.
	machine    *ibft.Machine
	cancelCall context.CancelFunc
}

// env implements ibft.Env.
type env struct {
	App
	Network
}

var errStopped = errors.New("stopped")

// Start resumes ordering after the tip. Since its process began, the caller must have seen a quorum of dealers be no
// further along than that. It must also have made sure that no build with the CometBFT engine can run on these files again.
func Start(cfg Config) (*Engine, error) {
	if err := cfg.check(); err != nil {
		return nil, err
	}
	if cfg.Log == nil {
		cfg.Log = slog.New(slog.DiscardHandler)
	}
	if cfg.Memory == nil {
		cfg.Memory = new(Memory)
	}
	next, tip := cfg.First, (*ibft.Stored)(nil)
	if cfg.Tip != nil {
		next, tip = cfg.Tip.Height+1, new(stored(cfg.Tip))
	}
	store, record, err := signing.Open(signing.Config{
		FS: cfg.FS, Dir: cfg.Dir, Mirror: cfg.Mirror, Chain: cfg.Chain, Key: cfg.Key.Public(), Log: cfg.Log,
	}, next)
	if err != nil {
		return nil, err
	}
	e := &Engine{
		cfg: cfg, record: store, failed: make(chan error, 1), cancelCall: func() {},
		events: make(chan ibft.Event, quorum.MaxSeats), woken: make(chan struct{}, 1),
		saves: make(chan ibft.Record, 1), calls: make(chan func(), 1),
	}
	e.machine = ibft.New(ibft.Config{
		Seats: cfg.Chain.Size(), Seat: cfg.Seat, Epoch: cfg.Chain.Epoch, First: cfg.First, Seed: cfg.Seed, Interval: cfg.Interval,
		VotesToAll: cfg.VotesToAll, Env: env{cfg.App, cfg.Network}, Signer: ibft.Keys{Chain: cfg.Chain, Key: cfg.Key},
		Random: random.New(), Needs: cfg.Memory.recall(cfg.Chain.Epoch), Serial: uint64(time.Now().UnixNano()),
	}, tip, record)
	e.progress.Store(new(e.machine.Progress()))
	e.noteLock(record)
	e.found = e.Locked()
	e.ctx, e.cancel = context.WithCancelCause(context.Background())
	e.running.Go(e.run)
	e.running.Go(func() { e.keepSaving(record) })
	go e.keepCalling()
	return e, nil
}

func stored(d *Decided) ibft.Stored {
	return ibft.Stored{Height: d.Height, Sealed: ibft.FromSeal(d.Header, d.Body, d.Seal)}
}

// run gives the machine its events. It waits for neither the disk nor the App.
func (e *Engine) run() {
	began, timer := time.Now(), time.NewTimer(0)
	defer timer.Stop()
	for {
		var event ibft.Event
		select {
		case event = <-e.events:
		case <-e.woken:
			if tip := e.tip.Swap(nil); tip != nil {
				event = stored(tip)
			}
		case <-timer.C:
		case <-e.ctx.Done():
		}
		if err := context.Cause(e.ctx); err != nil {
			if err != errStopped {
				e.failed <- err
			}
			return
		}
		actions, wake := e.machine.Step(time.Since(began), event)
		before, now := e.progress.Load(), e.machine.Progress()
		if now.Height > before.Height {
			e.cancelCall()
			e.cfg.Memory.note(e.cfg.Chain.Epoch, e.machine.Needs())
		}
		e.progress.Store(&now)
		for _, a := range actions {
			e.perform(a)
		}
		timer.Reset(wake - time.Since(began))
	}
}

func (e *Engine) post(event ibft.Event) {
	select {
	case e.events <- event:
	case <-e.ctx.Done():
	}
}

// Receive takes a message from a seat, and keeps it. It drops whatever is malformed, forged or of no use.
// It may wait for earlier messages to be handled, but not for the disk or the App.
func (e *Engine) Receive(seat int, data []byte) {
	m := new(ibft.Message)
	if wire.Unmarshal(data, m) == nil {
		e.post(ibft.Received{From: seat, Message: m})
	}
}

// Wake says that the App may have work.
func (e *Engine) Wake() {
	select {
	case e.woken <- struct{}{}:
	default:
	}
}

// Advance says that the ledger got this block of the epoch elsewhere, and has verified it. It does not block.
func (e *Engine) Advance(d Decided) {
	for {
		old := e.tip.Load()
		if old != nil && old.Height >= d.Height || e.tip.CompareAndSwap(old, &d) {
			break
		}
	}
	e.Wake()
}

// ShowSeal sends every other seat the seal of a block that the ledger got elsewhere, and has verified.
func (e *Engine) ShowSeal(d Decided) {
	others := e.cfg.Chain.Size().All()
	others.Remove(e.cfg.Seat)
	e.send(ibft.Send{To: others, Message: &ibft.Message{Epoch: e.cfg.Chain.Epoch, Height: d.Height, Payload: stored(&d).Sealed.Votes}})
}

// Locked returns the last height at which this dealer may have committed a block,
// before or since it started. Up to there, a seal may exist that it has not heard of.
func (e *Engine) Locked() uint64 { return e.locked.Load() }

// LockedBefore is Locked as of the engine's start. Every later lock has been shown to [App.Locking].
func (e *Engine) LockedBefore() uint64 { return e.found }

// Abstaining reports whether the dealer withholds its vote at the current height,
// because it may have signed there what its record does not show.
func (e *Engine) Abstaining() bool { return e.progress.Load().Abstaining }

// Stop ends the engine and closes its files. It cancels a call to the App that
// is under way, but does not wait for it, because Commit has no context to cancel.
func (e *Engine) Stop() {
	e.cancel(errStopped)
	e.running.Wait()
}

// Failed yields the error, if one ever does, that made the engine stop by itself.
// Its disk is then in doubt, and the node must stop too.
func (e *Engine) Failed() <-chan error { return e.failed }
