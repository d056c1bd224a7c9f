package archiver

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"io"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"tidewater.example/sealed/internal/base/pacer"
	"tidewater.example/sealed/internal/base/wire"
	"tidewater.example/sealed/internal/crypto/sign"
	"tidewater.example/sealed/internal/net/remote"
	"tidewater.example/sealed/internal/protocol/batch"
	"tidewater.example/sealed/internal/protocol/ledger"
	"tidewater.example/sealed/internal/protocol/ledger/ledgertest"
	"tidewater.example/sealed/internal/storage/archive"
	"tidewater.example/sealed/internal/storage/cold"
	"tidewater.example/sealed/internal/storage/disk"
	"tidewater.example/sealed/internal/storage/disk/disktest"
	"tidewater.example/sealed/internal/storage/store"
	"tidewater.example/sealed/internal/storage/volume"
	"tidewater.example/sealed/internal/storage/watermark"
)

const volumeTrades = 6

func ok(t testing.TB, err error) {
	if t.Helper(); err != nil {
		t.Fatal(err)
	}
}

// A rig is a real ledger of four seats, all of whose nodes have one operator.
type rig struct {
	*ledgertest.Ledger
	t          *testing.T
	state      *ledger.State
	resealed   map[uint64]*ledger.Block // with another quorum's seal, as the second node of each pool has them
	peersAway  atomic.Bool
	blackout   atomic.Bool              // no node has caught up
	withheld   atomic.Pointer[batch.ID] // no other node has it
	alsoLost   sync.Map                 // more such batches
	absent     atomic.Bool              // some node is
	following  atomic.Bool              // that node answers, and has every block
	searches   atomic.Int64             // for blocks and columns
	inVain     atomic.Int64             // those for a batch that is withheld
	searchTime atomic.Int64             // that each takes
}

// newRig calls each prelude before the first of its own blocks.
func newRig(t *testing.T, preludes ...func(*rig)) *rig {
	r := &rig{Ledger: ledgertest.New(t, 4), t: t, resealed: make(map[uint64]*ledger.Block)}
	for _, prelude := range preludes {
		prelude(r)
	}
	for range 4 {
		for range 4 {
			offer := r.Offer(nil, r.Draft(), r.Draft())
			b := wire.Clone(r.Add(ledger.Proposal{Offers: []ledger.Offer{offer, r.Offer(nil, r.Draft())}}))
			signers := r.Signers()
			signers[0] = nil
			r.Seal(b, signers)
			r.resealed[b.Header.Height] = b
			r.Add(ledger.Proposal{Offers: []ledger.Offer{offer}})
		}
		r.Handover()
	}
	r.state = wire.Clone(r.Ledger.State)
	for _, pool := range r.state.Registry.Pools {
		for i := range pool {
			pool[i].Operator = "one"
		}
	}
	return r
}

// A member is a node's history and its archiver.
type member struct {
	*Archiver
	rig    *rig
	fsys   disk.FS
	number int
	seat   int
	stop   func()
	mark   atomic.Pointer[watermark.Verified]
}

// fill gives a new store the whole history, as node i has it.
func (r *rig) fill(fsys disk.FS, i int) {
	s, err := store.OpenSized(fsys, "/history", 16<<10)
	ok(r.t, err)
	state := ledger.NewState(r.Genesis)
	for _, b := range r.Blocks {
		if other := r.resealed[b.Header.Height]; other != nil && i >= 4 {
			b = other
		}
		for _, e := range b.Body.Entries {
			id := e.Certificate.Batch
			ok(r.t, errors.Join(s.PutManifest(id, r.Manifests[id]), s.PutColumns(id, []batch.Column{r.Column(id, i%4)})))
		}
		state, err = state.Apply(b)
		ok(r.t, errors.Join(err, s.Append(b)))
		if b.Header.Closes() {
			ok(r.t, s.PutSnapshot(b.Header.Height, wire.Marshal(state)))
		}
	}
	ok(r.t, s.Close())
}

func (r *rig) open(fsys disk.FS, i int, archives ...archive.Archive) *member {
	return r.openMarked(fsys, i, watermark.Verified{}, archives...)
}

// restart stops a node, and starts it on its disk and its mark.
func (m *member) restart(archives ...archive.Archive) *member {
	m.stop()
	next := m.rig.openMarked(m.fsys, m.number, m.Verified(), archives...)
	DoubtVolumes(next.Store, next.Reader, next.Verified(), next.seat)
	return next.run()
}

func (r *rig) openMarked(fsys disk.FS, i int, mark watermark.Verified, archives ...archive.Archive) *member {
	reader := cold.NewReader(r.Genesis, volume.ReadCatalogue(fsys, "/history"), archives...).KeepPins(fsys, "/history")
	reader.KeepIn(fsys, "/kept", func(uint64) uint64 { return 0 })
	s, err := store.OpenWith(fsys, "/history", store.Options{SegmentBytes: 16 << 10, Recall: func(number uint64) (*volume.Index, []*ledger.Block, error) {
		return reader.Recall(r.t.Context(), number)
	}})
	ok(r.t, err)
	m := &member{rig: r, fsys: fsys, number: i, seat: i % 4}
	m.mark.Store(&mark)
	m.Archiver = New(Config{
		Options: Options{Archives: archives, VolumeTrades: volumeTrades, HotVolumes: 1},
		Genesis: r.Genesis, Self: r.Genesis.Pools[i%4][i/4].Key, Store: s, Reader: reader, Host: m, Marks: m, Pacer: pacer.New(), Log: slog.New(slog.DiscardHandler),
		ScrubEvery: 24 * time.Hour, FS: fsys, RiskFile: "/at-risk",
	})
	m.stop = func() { s.Close() }
	r.t.Cleanup(func() { m.stop() })
	return m
}

func (m *member) run() *member {
	ctx, cancel := context.WithCancel(context.Background())
	var running sync.WaitGroup
	running.Go(func() { m.Run(ctx) })
	m.stop = sync.OnceFunc(func() {
		cancel()
		running.Wait()
		m.Store.Close()
	})
	return m
}

func (r *rig) start(i int, archives ...archive.Archive) *member {
	mem := disktest.NewMem()
	r.fill(mem, i)
	return r.open(mem, i, archives...).run()
}

var errPeersAway = errors.New("no other node answers")

func (r *rig) search() error {
	r.searches.Add(1)
	time.Sleep(time.Duration(r.searchTime.Load()))
	if r.peersAway.Load() {
		return errPeersAway
	}
	return nil
}

func (r *rig) withholds(id batch.ID) bool {
	_, lost := r.alsoLost.Load(id)
	withheld := r.withheld.Load()
	return lost || withheld != nil && *withheld == id
}

func (m *member) Absent() (ids []sign.PublicKey) {
	if m.rig.absent.Load() {
		ids = append(ids, m.rig.Genesis.Pools[3][1].Key)
	}
	return ids
}

func (m *member) HasReached(context.Context, sign.PublicKey, uint64) bool {
	return m.rig.following.Load()
}

func (m *member) Stocked() {}

func (m *member) Deals() bool { return true }

func (m *member) CaughtUp() bool { return !m.rig.blackout.Load() }

func (m *member) Verified() watermark.Verified {
	return *cmp.Or(m.mark.Load(), new(watermark.Verified))
}

func (m *member) SetVerified(v watermark.Verified) error {
	m.mark.Store(&v)
	return nil
}

func (m *member) State() *ledger.State { return m.rig.state }

func (m *member) FetchBlocks(_ context.Context, first uint64, count int, _ bool, check func([]ledger.Block) error) (*remote.BlocksReply, error) {
	if err := m.rig.search(); err != nil {
		return nil, err
	}
	run := new(remote.BlocksReply)
	for i := range uint64(count) {
		run.Blocks = append(run.Blocks, *m.rig.Block(first + i))
	}
	return run, check(run.Blocks)
}

func (m *member) FetchManifest(_ context.Context, _ uint64, c *batch.Certificate) (*batch.Manifest, error) {
	return m.rig.Manifests[c.Batch], nil
}

func (m *member) FetchColumns(_ context.Context, id batch.ID, _ *batch.Manifest) ([]batch.Column, error) {
	if err := m.rig.search(); err != nil {
		return nil, err
	}
	if m.rig.withholds(id) {
		m.rig.inVain.Add(1)
		return nil, GoneError{}
	}
	return []batch.Column{m.rig.Column(id, m.seat)}, nil
}

// FetchBundles leaves the first batch to be asked for singly.
func (m *member) FetchBundles(_ context.Context, ids []batch.ID, _ []*batch.Manifest) map[batch.ID][]batch.Column {
	if m.rig.search() != nil {
		return nil
	}
	columns := make(map[batch.ID][]batch.Column)
	for _, id := range ids[1:] {
		if !m.rig.withholds(id) {
			columns[id] = []batch.Column{m.rig.Column(id, m.seat)}
		}
	}
	return columns
}

func (m *member) CountHolders(context.Context, batch.ID, *batch.Manifest) (int, bool) { return 3, true }

// droppable is how many volumes end before the previous epoch. Each of those epochs has two, and the last handover's blocks are in the next.
const droppable = 6

func (m *member) wantDropped(volumes uint64) {
	m.rig.t.Helper()
	if got := m.Store.Base().Volumes; got != volumes {
		m.rig.t.Fatalf("seat %d has dropped %d volumes, want %d", m.seat, got, volumes)
	}
}

// readAll reads all that the node has dropped, past every cache. It returns how many reads failed, and stops the test at a wrong result.
func (m *member) readAll() (failed int) {
	t, r := m.rig.t, m.rig
	t.Helper()
	reader, ctx := cold.NewReader(r.Genesis, m.catalogue, m.Archives...), t.Context()
	check := func(err error, right func() bool) {
		t.Helper()
		if err != nil {
			failed++
		} else if !right() {
			t.Fatal("a read gave a wrong result")
		}
	}
	verifier := ledger.NewChain(r.Genesis)
	for _, want := range r.Blocks[:m.Store.Base().Height()] {
		height := want.Header.Height
		b, err := reader.Block(ctx, height)
		check(err, func() bool { return b.Header == want.Header && verifier.Check(b) == nil })
		verifier = verifier.After(want)
		for position := want.Header.First; position < want.Header.End(); position++ {
			got, err := reader.HeightOf(ctx, position)
			check(err, func() bool { return got == height })
		}
		for _, e := range want.Body.Entries {
			id := e.Certificate.Batch
			first := m.Store.FirstOrdered(id)
			manifest, err := reader.Manifest(ctx, first, id)
			check(err, func() bool { return slices.Equal(wire.Marshal(manifest), wire.Marshal(r.Manifests[id])) })
			columns, err := reader.Columns(ctx, first, id, m.seat)
			check(err, func() bool { return len(columns) == 1 && slices.Equal(columns[0].Pieces, r.Column(id, m.seat).Pieces) })
		}
	}
	return failed
}

func (m *member) wantWhole() {
	m.rig.t.Helper()
	m.wantDropped(droppable)
	if failed := m.readAll(); failed > 0 {
		m.rig.t.Fatalf("%d reads failed at seat %d", failed, m.seat)
	}
}

// A bucket is an archive with versions, in memory, that misbehaves on demand.
type bucket struct {
	mu     sync.Mutex
	copies map[string][][]byte
	fault  string
	puts   int
}

// The faults of a bucket.
const (
	down      = "down"
	slow      = "slow"
	full      = "full"
	forgetful = "forgetful" // it takes puts, and keeps nothing
	lying     = "lying"     // it changes a bit in the middle of whatever is read
)

func newBucket() *bucket { return &bucket{copies: make(map[string][][]byte)} }

func (b *bucket) with(do func()) {
	b.mu.Lock()
	defer b.mu.Unlock()
	do()
}

func (b *bucket) set(fault string) { b.with(func() { b.fault = fault }) }

func (b *bucket) serve(ctx context.Context, do func() error) (err error) {
	var fault string
	b.with(func() { fault = b.fault })
	switch fault {
	case down:
		return errors.New("connection refused")
	case slow:
		select {
		case <-ctx.Done():
			return ctx.Err()
		case <-time.After(time.Hour):
		}
	}
	b.with(func() { err = do() })
	return err
}

func (b *bucket) String() string                  { return "bucket" }
func (b *bucket) Check(ctx context.Context) error { return b.serve(ctx, func() error { return nil }) }

func (b *bucket) Put(ctx context.Context, name string, from io.Reader, sum archive.Sum) (c archive.Copy, _ error) {
	size := sum.Size
	data, err := io.ReadAll(from)
	if err != nil || int64(len(data)) != size {
		return c, errors.New("the body is cut short")
	}
	return c, b.serve(ctx, func() error {
		b.puts++
		c = archive.Copy{Name: name, Version: string(rune(len(b.copies[name]))), Size: size}
		if b.fault == full {
			return errors.New("no room")
		} else if b.fault != forgetful {
			b.copies[name] = append(b.copies[name], data)
		}
		return nil
	})
}

func (b *bucket) List(ctx context.Context, name string) (copies []archive.Copy, err error) {
	err = b.serve(ctx, func() error {
		for i, data := range b.copies[name] {
			copies = append(copies, archive.Copy{Name: name, Version: string(rune(i)), Size: int64(len(data))})
		}
		return nil
	})
	return copies, err
}

func (b *bucket) Read(ctx context.Context, c archive.Copy, buf []byte, offset int64) error {
	return b.serve(ctx, func() error {
		version := int([]rune(c.Version)[0])
		if version >= len(b.copies[c.Name]) {
			return errors.New("no such version")
		}
		copy(buf, b.copies[c.Name][version][offset:])
		if b.fault == lying {
			buf[len(buf)/2] ^= 1
		}
		return nil
	})
}

func (b *bucket) Bytes(context.Context, string) (int64, error) { return 0, errors.ErrUnsupported }

// forge returns a file in which change has had its way with each value, and whose table is right for the result.
func forge(t *testing.T, data []byte, change func(key, value []byte) []byte) []byte {
	file, err := volume.Open(t.Context(), func(_ context.Context, buf []byte, at int64) error {
		copy(buf, data[at:])
		return nil
	}, int64(len(data)))
	ok(t, err)
	pages, err := file.Read(t.Context(), 0, len(data))
	ok(t, err)
	var out bytes.Buffer
	w := volume.NewWriter(&out)
	for _, page := range pages {
		for key, value := range page.All() {
			if value = change(key, slices.Clone(value)); value != nil {
				ok(t, w.Put(key, value))
			}
		}
	}
	_, _, err = w.Close()
	ok(t, err)
	return out.Bytes()
}

// flipLast changes the end of a value: a reader's tag in a manifest, a signature in a seal, a piece in a column.
func flipLast(_, value []byte) []byte {
	value[len(value)-2] ^= 1
	return value
}
