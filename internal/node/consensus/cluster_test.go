package consensus

import (
	"bytes"
	"context"
	"errors"
	"sync"
	"testing"
	"time"

	"tidewater.example/sealed/internal/base/testkit/bubble"
	"tidewater.example/sealed/internal/base/wire"
	"tidewater.example/sealed/internal/crypto/digest"
	"tidewater.example/sealed/internal/crypto/sign"
	"tidewater.example/sealed/internal/protocol/ibft"
	"tidewater.example/sealed/internal/protocol/seal"
	"tidewater.example/sealed/internal/protocol/turn"
	"tidewater.example/sealed/internal/storage/disk/disktest"
	"tidewater.example/sealed/internal/storage/evidence"
	"tidewater.example/sealed/internal/storage/signing"
	"tidewater.example/sealed/internal/storage/watermark"
)

const keyFile = "/key"

// A cluster runs in simulated time, with real signatures, records and watermarks on disks in memory.
type cluster struct {
	t       testing.TB
	chain   seal.Chain
	dealers []*dealer

	votesToAll bool

	mu     sync.Mutex // also guards the dealers
	goal   int        // there is work up to this height
	blocks []Decided
	passes func(from, to int, message []byte) bool
	proofs []*evidence.DoubleVote
}

type dealer struct {
	*cluster
	seat  int
	key   *sign.PrivateKey
	dir   string
	disk  *disktest.Mem
	fault disktest.Step
	inbox chan func()

	engine *Engine
	height int
	told   []uint64 // by Locking
	judge  error
}

func must(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func newCluster(t testing.TB, seats int) *cluster {
	c := &cluster{t: t, chain: seal.Chain{Ledger: digest.Hash{1}, Epoch: 3}}
	for seat := range seats {
		d := &dealer{cluster: c, seat: seat, key: sign.KeyFromSeed([32]byte{byte(seat)}), dir: "/engine", disk: disktest.NewMem(), inbox: make(chan func(), 1<<12)}
		c.dealers, c.chain.Keys = append(c.dealers, d), append(c.chain.Keys, d.key.Public())
		must(t, signing.Create(d.disk, d.dir, c.chain.Epoch, d.key.Public()))
		go func() {
			for deliver := range d.inbox {
				deliver()
			}
		}()
	}
	t.Cleanup(func() {
		for _, d := range c.dealers {
			d.losePower()
		}
		for _, d := range c.dealers {
			close(d.inbox)
		}
		time.Sleep(time.Second)
	})
	return c
}

// eitherWay runs a test in simulated time, once with collected votes and once with votes to all.
func eitherWay(t *testing.T, seats int, test func(*testing.T, *cluster)) {
	for _, toAll := range []bool{false, true} {
		bubble.Test(t, func(t *testing.T) {
			c := newCluster(t, seats)
			c.votesToAll = toAll
			test(t, c)
		})
	}
}

func (c *cluster) locked(f func()) {
	c.mu.Lock()
	defer c.mu.Unlock()
	f()
}

func (d *dealer) config() Config {
	fsys := disktest.Intercept(d.disk, func(op, path string, do func() error) error {
		var fault disktest.Step
		d.locked(func() { fault = d.fault })
		if fault == nil {
			return do()
		}
		return fault(op, path, do)
	})
	mark, err := watermark.Open(fsys, keyFile, d.chain.Ledger, d.key.Public(), watermark.Mark{})
	must(d.t, err)
	must(d.t, mark.Begin(d.chain.Epoch))
	cfg := Config{
		Chain: d.chain, First: 1, Seat: d.seat, Key: d.key, Dir: d.dir, FS: fsys, Mirror: mark,
		Interval: 60 * time.Millisecond, App: d, Network: d, VotesToAll: d.votesToAll,
	}
	d.locked(func() {
		if d.height > 0 {
			cfg.Tip = &d.blocks[d.height-1]
		}
	})
	return cfg
}

func start(dealers ...*dealer) {
	for _, d := range dealers {
		d.startWith(func(*Config) {})
	}
}

func (d *dealer) startWith(change func(*Config)) {
	cfg := d.config()
	change(&cfg)
	e, err := Start(cfg)
	must(d.t, err)
	d.locked(func() { d.engine = e })
}

func (d *dealer) running() (e *Engine) {
	d.locked(func() { e = d.engine })
	return e
}

func (d *dealer) losePower() {
	if e := d.running(); e != nil {
		d.locked(func() { d.engine = nil })
		e.Stop()
	}
	d.disk = d.disk.Tear(50, uint64(time.Now().UnixNano()))
}

func (c *cluster) want(height int) {
	c.locked(func() { c.goal = height })
	for _, d := range c.dealers {
		if e := d.running(); e != nil {
			e.Wake()
		}
	}
}

// reach requires every running dealer to come to a height.
func (c *cluster) reach(height int, limit time.Duration) {
	c.t.Helper()
	c.want(height)
	for began := time.Now(); ; time.Sleep(10 * time.Millisecond) {
		var behind *Engine
		c.locked(func() {
			for _, d := range c.dealers {
				if d.engine != nil && d.height < height {
					behind = d.engine
				}
			}
		})
		if behind == nil {
			return
		}
		if time.Since(began) > limit {
			c.t.Fatalf("no block %d: %+v", height, behind.Waiting())
		}
	}
}

func (d *dealer) Send(seat int, message []byte) {
	var passes func(int, int, []byte) bool
	d.locked(func() { passes = d.passes })
	if passes != nil && !passes(d.seat, seat, message) {
		return
	}
	to, due := d.dealers[seat], time.Now().Add(2*time.Millisecond)
	to.inbox <- func() {
		time.Sleep(time.Until(due))
		if e := to.running(); e != nil {
			e.Receive(d.seat, message)
		}
	}
}

func (d *dealer) Up(seat int) bool { return d.dealers[seat].running() != nil }

func (d *dealer) HasWork() (work bool) {
	d.locked(func() { work = d.height < d.goal })
	return work
}

func (d *dealer) Propose(_ context.Context, height uint64, t turn.Turn) (header, body []byte, err error) {
	return wire.Marshal(&t), bytes.Repeat(digest.U64(uint64(time.Now().UnixNano())), int(height%4*300)), nil
}

func (*dealer) Turn(header []byte) (t turn.Turn) {
	_ = wire.Unmarshal(header, &t)
	return t
}

func (d *dealer) Check(context.Context, uint64, int, []byte, []byte) (err error) {
	d.locked(func() { err = d.judge })
	return err
}

func (*dealer) Closes([]byte) bool { return false }

func (d *dealer) DoubleVote(p *evidence.DoubleVote) {
	d.locked(func() { d.proofs = append(d.proofs, p) })
}

func (d *dealer) Locking(height uint64, _ []byte) error {
	d.locked(func() { d.told = append(d.told, height) })
	return nil
}

// Commit checks the seal as a client would.
func (d *dealer) Commit(b Decided, _ int) error {
	if err := b.Seal.Verify(d.chain, b.Height, b.Header); err != nil || !b.Seal.Covers(b.Body) {
		d.t.Errorf("block %d has no seal: %v", b.Height, err)
	}
	return d.keep(b)
}

func (d *dealer) keep(b Decided) error {
	d.mu.Lock()
	defer d.mu.Unlock()
	if int(b.Height) > len(d.blocks) {
		d.blocks = append(d.blocks, b)
	}
	if first := d.blocks[b.Height-1]; first.Seal.BlockID(first.Header) != b.Seal.BlockID(b.Header) {
		d.t.Errorf("fork at height %d", b.Height)
		return errors.New("fork")
	}
	d.height = max(d.height, int(b.Height))
	return nil
}

func (d *dealer) Behind(seat int) {
	var tip Decided
	d.locked(func() {
		d.height = max(d.height, d.dealers[seat].height)
		tip = d.blocks[d.height-1]
	})
	if e := d.running(); e != nil {
		go e.Advance(tip)
	}
}

// commitIn returns the height of a message that holds a dealer's commit, or 0.
func commitIn(message []byte) uint64 {
	if m := ibft.Parse(message); m.Name() == "commit" {
		return m.Height
	}
	return 0
}
