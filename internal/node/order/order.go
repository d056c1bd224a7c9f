// Package order makes a committee agree on one block at each height.
//
// The protocol is Tendermint (Buchman, Kwon and Milosevic, 2018), and its voting
// rules are CometBFT's own, run by package machine. This package supplies what
// is around them. Each dealer sends its proposals and votes straight to all the
// others, and asks a few of them for what it lacks only when it is stalled. When
// a round fails, the locks are relayed through the next proposer (relay.go). The
// timeouts follow from the last block's header (timeouts.go and package turn). A
// dealer checks signatures a quorum at a time, and does nothing while there is no work.
//
// Safety needs fewer than a third of the seats to be faulty, and nothing of
// clocks or the network. docs/spec/ordering.md argues for safety and for liveness.
package order

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"tidewater.example/sealed/internal/base/code"
	"tidewater.example/sealed/internal/base/quorum"
	"tidewater.example/sealed/internal/base/random"
	"tidewater.example/sealed/internal/crypto/digest"
	"tidewater.example/sealed/internal/crypto/sign"
	"tidewater.example/sealed/internal/node/order/machine"
	"tidewater.example/sealed/internal/protocol/seal"
	"tidewater.example/sealed/internal/protocol/turn"
	"tidewater.example/sealed/internal/storage/disk"
	"tidewater.example/sealed/internal/storage/evidence"
)

// An App is the ledger that blocks are ordered for. Propose, Check and Commit
// are called one at a time. Turn, HasWork and Behind are called at any time and
// must not block. No method may call Stop.
type App interface {
	// Propose returns the block to follow height-1, which may be empty if the
	// work is at other dealers. Its header must hold t. An error gives up the turn.
	Propose(ctx context.Context, height uint64, t turn.Turn) (header, body []byte, err error)
	// Turn returns the turn that a header holds. It may return anything for a malformed
	// header, which Check must then refuse.
	Turn(header []byte) turn.Turn
	// Check judges the block that a seat has proposed. It may block until ctx ends,
	// which is when the height is decided or a later round needs the App.
	Check(ctx context.Context, height uint64, proposer int, header, body []byte) error
	// Commit stores a decided block, durably once it returns. The block may not
	// have been through Check, and the ledger may have it already. An error is fatal.
	// The proposer is that of the round which sealed the block.
	Commit(block Decided, proposer int) error
	// HasWork reports whether there is reason to make a block.
	HasWork() bool
	// Behind says that seat claims to be at a later height. It may be lying.
	Behind(seat int)
}

// A Network reaches the other seats, and must tell Receive truly who sent what.
type Network interface {
	// Send never blocks and may drop. The message is shared and must not change.
	Send(seat int, msg []byte)
	// Up reports whether there is a link. It must not block or call the engine.
	Up(seat int) bool
}

// A SyncObserver is a disk.FS that wants to simulate loss of power. CometBFT
// writes its log past any FS, so the engine tells how much of it is durable.
type SyncObserver interface {
	Synced(path string, size int64)
}

// A Mirror keeps a second copy of the signing record and of the locked block, in a place that
// does not go back in time with the engine's directory.
type Mirror interface {
	// Record returns the copy for an epoch, which is empty if nothing has been signed there.
	// It is not known if the copy is lost.
	Record(epoch uint64) (record []byte, known bool)
	// SetRecord durably replaces the copy. signed is the last height at which it shows a signature.
	SetRecord(epoch, signed uint64, record []byte) error
	// Spare returns what one of two slots holds, or nil if that is lost.
	Spare(slot int) []byte
	// SetSpare durably fills a slot. A crash may lose what that slot held, but not the other.
	SetSpare(epoch uint64, slot int, spare []byte) error
}

// Decided is a block and the proof that it was chosen.
type Decided struct {
	Height       uint64
	Header, Body []byte
	Seal         seal.Seal
}

// Config describes one seat in one epoch.
type Config struct {
	Chain seal.Chain
	First uint64 // the epoch's first height
	Seat  int
	Key   *sign.PrivateKey
	Turns []int    // every seat once, in proposing order
	Tip   *Decided // the ledger's last block, or nil if this epoch has none

	// Dir is the engine's own, for all epochs. It is made in FS, for the record of
	// what was signed, and in the real file system, for CometBFT's log. The
	// record must have been begun by [CreateRecord].
	Dir string
	FS  disk.FS
	// Mirror may be nil, but the dealer may then sign twice if Dir is replaced by an older copy.
	Mirror Mirror

	Interval time.Duration // the least time from one proposal to the next height's
	App      App
	Network  Network
	Log      *slog.Logger
	Random   rand.Source // chooses which peers to ask; nil for a fresh one

	// DoubleVote, if not nil, is given the first proof against each seat that signs
	// twice at one position. It must not block.
	DoubleVote func(*evidence.DoubleVote)

	// Precommitting, if not nil, is given each block before the dealer precommits it. An error is fatal.
	Precommitting func(height uint64, body []byte) error
}

func (c *Config) check() error {
	n := c.Chain.Size()
	switch {
	case !n.Valid():
		return code.BadConfig.Errorf("a committee cannot have %d seats", n)
	case c.Seat < 0 || c.Seat >= int(n) || c.Key == nil || c.Key.Public() != c.Chain.Keys[c.Seat]:
		return code.BadConfig.Errorf("the key is not that of seat %d", c.Seat)
	case !slices.Equal(slices.Sorted(slices.Values(c.Turns)), slices.Collect(n.All().Each())):
		return code.BadConfig.Errorf("the turns do not name each seat once")
	case c.First == 0 || c.Tip != nil && c.Tip.Height < c.First:
		return code.BadConfig.Errorf("the epoch cannot begin at height %d", c.First)
	}
	return nil
}

// An Engine is one dealer's part in ordering one epoch. Its methods may be
// called from any goroutine, and do nothing once it has stopped or failed.
type Engine struct {
	cfg    Config
	size   quorum.Size
	rules  *machine.Rules
	files  files
	signer *signer
	log    machine.Log
	spare  spareFiles
	// freeInMirror is the mirror's slot that the lock does not need.
	freeInMirror int
	// forgotten copies that field of the record, so that reading it waits for no sync.
	forgotten uint64

	ctx    context.Context
	cancel context.CancelCauseFunc
	kicked chan struct{}
	done   chan struct{}
	failed chan error

	// mu is never held over a disk write, a send or a call to the App.
	mu      sync.Mutex
	tip     *Decided
	current *height
	driver  *driver // of the current height, unless that has only just begun
	next    *height // collects what arrives early
	pacer   pacer
	peers   []limits
	random  *rand.Rand
	accused quorum.Seats // proven to have signed twice

	heldAtTip [quorum.MaxSeats]digest.Hash // what height.holds was at the tip's height
}

// ErrMovedOn is an App's answer when its ledger has passed the height in question, as
// when the block has come from a peer. It says nothing against the proposer.
var ErrMovedOn = errors.New("the ledger is not at that height")

// ErrAhead is wrapped in an App's refusal of a block that is dated ahead of its clock, or otherwise at odds
// with it. That clock may be the wrong one, so the dealer votes for the block after all once most seats
// have. The block must have passed every other check.
var ErrAhead = errors.New("this dealer's clock may be wrong")

var errStopped = errors.New("stopped")

// Start resumes ordering after the tip. Since its process began, the caller must have
// seen a quorum of dealers be no further along than that.
func Start(cfg Config) (*Engine, error) {
	if err := cfg.check(); err != nil {
		return nil, err
	}
	if cfg.Log == nil {
		cfg.Log = slog.New(slog.DiscardHandler)
	}
	e := &Engine{
		cfg:    cfg,
		size:   cfg.Chain.Size(),
		files:  files{cfg.FS, cfg.Dir, cfg.Chain.Epoch},
		kicked: make(chan struct{}, 1),
		done:   make(chan struct{}),
		failed: make(chan error, 1),
		tip:    cfg.Tip,
		peers:  make([]limits, len(cfg.Chain.Keys)),
	}
	e.log.Path, e.spare.files = e.files.log(), e.files
	e.random = random.New()
	if cfg.Random != nil {
		e.random = rand.New(cfg.Random)
	}
	number := cfg.First
	if cfg.Tip != nil {
		number = cfg.Tip.Height + 1
	}
	var err error
	if e.rules, err = machine.NewRules(cfg.Chain); err != nil {
		return nil, err
	}
	if err := e.files.prepare(); err != nil {
		return nil, fmt.Errorf("preparing %s: %w", cfg.Dir, err)
	}
	signed, err := recoverRecord(&e.cfg, e.files, number)
	if err != nil {
		return nil, err
	}
	e.forgotten = signed.forgotten
	e.signer, err = openSigner(e.files.recordFile(), cfg.Mirror, signed, cfg.Chain, cfg.Key)
	if err != nil {
		return nil, err
	}
	e.current, e.next = newHeight(cfg.Chain, number), newHeight(cfg.Chain, number+1)
	e.schedule()
	e.current.askAt = time.Now() // we may have missed blocks while we were down
	e.ctx, e.cancel = context.WithCancelCause(context.Background())
	go e.run()
	return e, nil
}

// Wake says that the App may have work.
func (e *Engine) Wake() {
	select {
	case e.kicked <- struct{}{}:
	default:
	}
}

// Locked returns the last height at which this dealer may have precommitted a block,
// before or since it started. Up to there, a seal may exist that it has not heard of.
func (e *Engine) Locked() uint64 {
	r := e.signer.remembered()
	return max(r.lock.height, r.forgotten)
}

// Advance says that the ledger got this block of the epoch elsewhere, and has
// verified it. It does nothing unless the block is news.
func (e *Engine) Advance(d Decided) {
	e.mu.Lock()
	defer e.mu.Unlock()
	if d.Height >= e.current.number {
		e.moveOn(&d, time.Now())
		e.Wake()
	}
}

// moveOn makes d the tip.
func (e *Engine) moveOn(d *Decided, now time.Time) {
	e.heldAtTip = e.current.holds
	if e.next.number != d.Height+1 {
		e.next = newHeight(e.cfg.Chain, d.Height+1)
	}
	e.tip, e.current, e.next = d, e.next, newHeight(e.cfg.Chain, d.Height+2)
	e.schedule()
	e.current.askAt = now.Add(idleAsk)
}

// Stop ends the engine and closes its files. It cancels a call to the App that
// is under way, but does not wait for it: Commit has no context to cancel.
func (e *Engine) Stop() {
	e.cancel(errStopped)
	<-e.done
}

// Failed yields the error, if one ever does, that made the engine stop by itself.
// Its disk is then in doubt, and the node must stop too.
func (e *Engine) Failed() <-chan error { return e.failed }

func (e *Engine) run() {
	defer close(e.done)
	for e.ctx.Err() == nil {
		e.mu.Lock()
		d := newDriver(e, e.current)
		e.driver = d
		e.mu.Unlock()
		if err := d.run(); err != nil {
			d.Fail(err)
		}
	}
	e.signer.close()
	e.spare.close()
	if err := context.Cause(e.ctx); err != errStopped {
		e.failed <- err
	}
}

// schedule derives the current height's turns from the tip.
func (e *Engine) schedule() {
	h := e.current
	if e.tip != nil {
		h.firstTurn = e.cfg.App.Turn(e.tip.Header).AfterBlock(e.size)
	}
	place := h.firstTurn.Place(e.size)
	h.proposers = slices.Concat(e.cfg.Turns[place:], e.cfg.Turns[:place])
}

// timeouts returns those of the current round.
func (e *Engine) timeouts() timeouts { return e.pacer.timeouts(e.current.turn(e.current.round)) }

// others returns every seat but ours.
func (e *Engine) others() quorum.Seats {
	seats := e.size.All()
	seats.Remove(e.cfg.Seat)
	return seats
}

func (e *Engine) send(to quorum.Seats, height uint64, p payload) {
	if to == 0 {
		return
	}
	msg := encode(e.cfg.Chain.Epoch, height, p)
	for seat := range to.Each() {
		e.cfg.Network.Send(seat, msg)
	}
}

func only(seat int) quorum.Seats { return 1 << seat }
