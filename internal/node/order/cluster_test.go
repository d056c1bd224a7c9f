package order

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"tidewater.example/sealed/internal/base/wire"
	"tidewater.example/sealed/internal/crypto/digest"
	"tidewater.example/sealed/internal/crypto/sign"
	"tidewater.example/sealed/internal/protocol/seal"
	"tidewater.example/sealed/internal/protocol/turn"
	"tidewater.example/sealed/internal/storage/disk"
	"tidewater.example/sealed/internal/storage/disk/disktest"
	"tidewater.example/sealed/internal/storage/evidence"
)

const firstHeight = 100

// A route says what becomes of a message: how late it is, and whether it arrives.
type route func(from, to *dealer, m *message) (delay time.Duration, ok bool)

// A cluster is real engines on a fake network. Throughout, it checks that all
// commit the same chain under good seals, that the App is called as promised,
// and that no honest dealer signs two things at one position or is accused of that.
type cluster struct {
	t        testing.TB
	chain    seal.Chain
	keys     []*sign.PrivateKey
	turns    []int
	dealers  []*dealer // one for each seat, then any twins
	interval time.Duration
	bodySize int
	log      *slog.Logger
	measured bool // real disks, and no checks that would count as the engines' work

	goal  atomic.Uint64 // there is work up to this height
	route atomic.Pointer[route]
	sent  atomic.Int64

	mu      sync.Mutex
	blocks  []Decided
	times   []time.Time
	signed  map[signedAt]seal.BlockID
	proofs  []*evidence.DoubleVote
	inboxes sync.WaitGroup
}

type signedAt struct {
	seat int
	position
}

// A dealer is a seat's ledger and disk, which outlive its engines.
type dealer struct {
	c      *cluster
	seat   int
	liar   bool
	dir    string
	mem    *disktest.Mem
	wrap   func(disk.FS) disk.FS
	inbox  chan func()
	engine atomic.Pointer[Engine]
	behind chan int
	calls  atomic.Int32
	mirror Mirror // or nil
	seated bool   // its record has been begun

	// Hooks, set before start.
	noCatchUp bool
	network   Network
	hasWork   func() bool
	propose   func(context.Context) error
	check     func(context.Context) error
	commit    func() error

	mu     sync.Mutex
	ledger []Decided
	synced map[string]int64
}

func newCluster(t testing.TB, n int) *cluster {
	c := &cluster{t: t, chain: seal.Chain{Ledger: digest.Hash{1}, Epoch: 3}, bodySize: 200, signed: make(map[signedAt]seal.BlockID)}
	c.turns = rand.New(rand.NewPCG(1, 2)).Perm(n)
	for seat := range n {
		c.keys = append(c.keys, sign.KeyFromSeed([32]byte{byte(seat)}))
		c.chain.Keys = append(c.chain.Keys, c.keys[seat].Public())
		c.add(seat)
	}
	t.Cleanup(c.close)
	return c
}

func (c *cluster) add(seat int) *dealer {
	d := &dealer{c: c, seat: seat, dir: c.t.TempDir(), mem: disktest.NewMem(), synced: make(map[string]int64),
		inbox: make(chan func(), 4096), behind: make(chan int, 1)}
	c.dealers = append(c.dealers, d)
	quit := c.t.Context().Done()
	c.inboxes.Go(func() {
		for {
			select {
			case deliver := <-d.inbox:
				deliver()
			case seat := <-d.behind:
				d.catchUp(c.dealers[seat])
			case <-quit:
				return
			}
		}
	})
	c.t.Cleanup(d.stop)
	return d
}

func (c *cluster) close() {
	for _, d := range c.dealers {
		if e := d.engine.Load(); e != nil && len(e.Failed()) > 0 {
			c.t.Errorf("seat %d failed: %v", d.seat, <-e.Failed())
		}
		d.stop()
	}
	c.inboxes.Wait()
}

func (c *cluster) start() {
	for _, d := range c.dealers {
		d.start()
	}
}

func (c *cluster) setRoute(r route) { c.route.Store(&r) }

// work gives every dealer work for so many more blocks.
func (c *cluster) work(blocks int) (goal uint64) {
	goal = c.height() + uint64(blocks)
	c.goal.Store(goal)
	for _, d := range c.dealers {
		if e := d.engine.Load(); e != nil {
			e.Wake()
		}
	}
	return goal
}

// grow makes so many more blocks, and waits until all running honest dealers have them.
func (c *cluster) grow(blocks int) {
	c.t.Helper()
	c.reach(c.work(blocks), c.dealers...)
}

func (c *cluster) reach(height uint64, dealers ...*dealer) {
	c.t.Helper()
	for _, d := range dealers {
		if d.engine.Load() != nil && !d.liar {
			eventually(c.t, fmt.Sprintf("seat %d has block %d", d.seat, height), func() bool { return d.height() >= height })
		}
	}
}

func eventually(t testing.TB, what string, holds func() bool) {
	t.Helper()
	for deadline := time.Now().Add(90 * time.Second); !holds(); time.Sleep(2 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("gave up waiting until %s", what)
		}
	}
}

func (c *cluster) height() uint64 {
	c.mu.Lock()
	defer c.mu.Unlock()
	return firstHeight - 1 + uint64(len(c.blocks))
}

func (c *cluster) block(height uint64) Decided {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.blocks[height-firstHeight]
}

func (c *cluster) record(b Decided) {
	if !c.measured {
		if err := b.Seal.Verify(c.chain, b.Height, b.Header); err != nil || !b.Seal.Covers(b.Body) {
			c.t.Errorf("block %d has a bad seal: %v", b.Height, err)
		}
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	if i := int(b.Height - firstHeight); i == len(c.blocks) {
		c.blocks, c.times = append(c.blocks, b), append(c.times, time.Now())
	} else if first := c.blocks[i]; !bytes.Equal(first.Header, b.Header) || !bytes.Equal(first.Body, b.Body) {
		c.t.Errorf("fork at height %d: %s and %s", b.Height, first.Header, b.Header)
	}
}

// witness looks for double votes among all that is sent, directly or relayed.
func (c *cluster) witness(m *message) {
	v, ok := m.payload.(*votes)
	if !ok {
		return
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	for seat := range v.seats.Each() {
		at := signedAt{seat, position{m.height, v.round, step(v.kind)}}
		if before, ok := c.signed[at]; ok && before != v.block && !c.dealers[seat].liar {
			c.t.Errorf("two votes at %+v", at)
		}
		c.signed[at] = v.block
	}
}

func (c *cluster) accuse(proof *evidence.DoubleVote) {
	if err := proof.Verify(c.chain); err != nil || !c.dealers[proof.Seat].liar {
		c.t.Errorf("an honest dealer is accused, or a proof is bad, at %v: %v", proof.Position, err)
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	c.proofs = append(c.proofs, proof)
}

func (d *dealer) config() Config {
	cfg := Config{Chain: d.c.chain, First: firstHeight, Seat: d.seat, Key: d.c.keys[d.seat], Turns: d.c.turns,
		Dir: d.dir, FS: observed{d.mem, d}, Interval: d.c.interval, App: d, Network: d, DoubleVote: d.c.accuse, Log: d.c.log, Mirror: d.mirror}
	if d.c.measured {
		cfg.FS = disk.OS
	}
	if d.network != nil {
		cfg.Network = d.network
	}
	if d.wrap != nil {
		cfg.FS = d.wrap(cfg.FS)
	}
	if len(d.ledger) > 0 {
		cfg.Tip = &d.ledger[len(d.ledger)-1]
	}
	return cfg
}

func (d *dealer) start() {
	d.mu.Lock()
	defer d.mu.Unlock()
	cfg := d.config()
	if !d.seated {
		d.seated = true
		if err := CreateRecord(cfg.FS, cfg.Dir, cfg.Chain.Epoch, cfg.Key.Public()); err != nil {
			d.c.t.Fatal(err)
		}
	}
	e, err := Start(cfg)
	if err != nil {
		d.c.t.Fatal(err)
	}
	d.engine.Store(e)
}

func (d *dealer) stop() {
	if e := d.engine.Swap(nil); e != nil {
		e.Stop()
		eventually(d.c.t, "calls to the App have ended", func() bool { return d.calls.Load() == 0 })
	}
}

// observed learns how much of the log is durable.
type observed struct {
	disk.FS
	d *dealer
}

func (o observed) Synced(path string, size int64) {
	o.d.mu.Lock()
	defer o.d.mu.Unlock()
	o.d.synced[path] = size
}

func (d *dealer) logs() []string {
	names, _ := filepath.Glob(filepath.Join(d.dir, "wal-*"))
	return names
}

// losePower stops the dealer, and leaves junk in place of what it had not synced.
func (d *dealer) losePower() {
	d.stop()
	d.mem = d.mem.Crash()
	for _, name := range d.logs() {
		data, _ := os.ReadFile(name)
		data = append(data[:min(int(d.synced[name]), len(data))], "torn"...)
		if err := os.WriteFile(name, data, 0o600); err != nil {
			d.c.t.Fatal(err)
		}
	}
}

func (d *dealer) loseLogs() {
	d.stop()
	for _, name := range d.logs() {
		os.Remove(name)
	}
}

func (d *dealer) height() uint64 {
	d.mu.Lock()
	defer d.mu.Unlock()
	return firstHeight - 1 + uint64(len(d.ledger))
}

func (d *dealer) append(b Decided) {
	d.mu.Lock()
	defer d.mu.Unlock()
	switch next := firstHeight + uint64(len(d.ledger)); {
	case b.Height == next:
		d.ledger = append(d.ledger, b)
	case b.Height > next:
		d.c.t.Errorf("seat %d was given block %d before block %d", d.seat, b.Height, next)
	}
}

func (d *dealer) catchUp(from *dealer) {
	for h, to := d.height()+1, from.height(); h <= to; h++ {
		e := d.engine.Load()
		if e == nil {
			return
		}
		d.append(d.c.block(h))
		e.Advance(d.c.block(h))
	}
}

func (d *dealer) called() (done func()) {
	if d.calls.Add(1) > 1 {
		d.c.t.Errorf("seat %d called the App twice at once", d.seat)
	}
	return func() { d.calls.Add(-1) }
}

func (d *dealer) Propose(ctx context.Context, height uint64, t turn.Turn) (header, body []byte, err error) {
	defer d.called()()
	if d.propose != nil {
		err = d.propose(ctx)
	}
	// No two proposals are alike, so that a forgetful dealer forks.
	return headerOf(height, d.seat, t, rand.Uint64()), make([]byte, d.c.bodySize), err
}

func headerOf(height uint64, seat int, t turn.Turn, salt uint64) []byte {
	return fmt.Appendf(nil, "%d by %d in %x: %x", height, seat, wire.Marshal(&t), salt)
}

func (*dealer) Turn(header []byte) (t turn.Turn) {
	var coded []byte
	fmt.Sscanf(string(header), "%d by %d in %x:", new(uint64), new(int), &coded)
	_ = wire.Unmarshal(coded, &t)
	return t
}

func (d *dealer) Check(ctx context.Context, height uint64, _ int, header, _ []byte) error {
	defer d.called()()
	if !bytes.HasPrefix(header, fmt.Appendf(nil, "%d by ", height)) {
		return errors.New("junk")
	}
	if d.check != nil {
		return d.check(ctx)
	}
	return nil
}

func (d *dealer) Commit(b Decided, _ int) error {
	defer d.called()()
	if d.commit != nil {
		if err := d.commit(); err != nil {
			return err
		}
	}
	d.c.record(b)
	d.append(b)
	return nil
}

func (d *dealer) HasWork() bool {
	if d.hasWork != nil {
		return d.hasWork()
	}
	return d.height() < d.c.goal.Load()
}

func (d *dealer) Behind(seat int) {
	if d.noCatchUp {
		return
	}
	select {
	case d.behind <- seat:
	default:
	}
}

func (d *dealer) Up(seat int) bool { return d.c.dealers[seat].engine.Load() != nil }

func (d *dealer) Send(seat int, msg []byte) {
	d.c.sent.Add(1)
	var m message
	if !d.c.measured {
		if err := wire.Unmarshal(msg, &m); err != nil {
			d.c.t.Errorf("seat %d sent a malformed message: %v", d.seat, err)
			return
		}
		d.c.witness(&m)
	}
	for _, to := range d.c.dealers {
		if to.seat != seat {
			continue
		}
		delay, ok := time.Duration(0), true
		if r := d.c.route.Load(); r != nil && *r != nil {
			delay, ok = (*r)(d, to, &m)
		}
		if ok && delay == 0 {
			to.deliver(d.seat, msg)
		} else if ok {
			time.AfterFunc(delay, func() { to.deliver(d.seat, msg) })
		}
	}
}

func (d *dealer) deliver(from int, msg []byte) {
	select {
	case d.inbox <- func() {
		if e := d.engine.Load(); e != nil {
			e.Receive(from, msg)
		}
	}:
	default:
	}
}

func author(b Decided) (seat int) {
	fmt.Sscanf(string(b.Header), "%d by %d", new(uint64), &seat)
	return seat
}

func lossy(percent int, jitter time.Duration) route {
	return func(_, _ *dealer, _ *message) (time.Duration, bool) {
		return rand.N(jitter), rand.IntN(100) >= percent
	}
}
