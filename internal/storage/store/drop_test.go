package store

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"testing"

	"tidewater.example/sealed/internal/base/wire"
	"tidewater.example/sealed/internal/protocol/batch"
	"tidewater.example/sealed/internal/protocol/ledger"
	"tidewater.example/sealed/internal/storage/disk"
	"tidewater.example/sealed/internal/storage/disk/disktest"
	"tidewater.example/sealed/internal/storage/volume"
)

// An archived is a history with its volumes' common files.
type archived struct {
	*history
	records []*volume.Record
	files   [][]byte
}

func (h *archived) Block(height uint64) (*ledger.Block, error) { return h.blocks[height-1], nil }

func (h *archived) Manifest(_ uint64, id batch.ID) (*batch.Manifest, error) {
	return h.steps[slices.IndexFunc(h.steps, func(st step) bool { return st.batch == id && st.manifest != nil })].manifest, nil
}

func (h *archived) Columns(uint64, batch.ID) ([]batch.Column, error) { return nil, volume.ErrWaived }

func (h *archived) FirstOrdered(id batch.ID) (uint64, error) {
	return uint64(1 + slices.IndexFunc(h.blocks, func(b *ledger.Block) bool {
		return slices.ContainsFunc(b.Body.Entries, func(e ledger.Entry) bool { return e.Certificate.Batch == id })
	})), nil
}

// newArchived packs all but the last two epochs, in volumes of 40 trades.
func newArchived(t *testing.T, seed uint64, heights int) *archived {
	h := &archived{history: newHistory(seed, heights)}
	var previous *volume.Record
	for {
		var file bytes.Buffer
		p := volume.NewPacker(previous, &file)
		for !p.Full(40) && p.Next() < uint64(heights) {
			must(t, p.Add(h))
		}
		r, err := p.Finish()
		must(t, err)
		if !p.Full(40) || r.LastEpoch+2 > h.blocks[heights-1].Header.Epoch {
			break
		}
		h.records, h.files, previous = append(h.records, r), append(h.files, file.Bytes()), r
	}
	if len(h.records) < 4 {
		t.Fatalf("the history has only %d volumes to drop", len(h.records))
	}
	return h
}

func (h *archived) base(volumes int) *Base {
	last := h.records[volumes-1].LastHeight
	return &Base{uint64(volumes), h.blocks[last-1], stateAt(last)}
}

func (h *archived) recall(number uint64) (x *volume.Index, closings []*ledger.Block, err error) {
	data := h.files[number]
	file, err := volume.Open(context.Background(), func(_ context.Context, buf []byte, at int64) error {
		copy(buf, data[at:])
		return nil
	}, int64(len(data)))
	if err == nil {
		x, err = volume.ReadIndex(context.Background(), h.records[number], file)
	}
	for i := 0; err == nil && i < len(x.Closings); i++ {
		closings = append(closings, h.blocks[x.Closings[i]-1])
	}
	return x, closings, err
}

func (h *archived) open(fsys disk.FS) (*Store, error) {
	l := tiny
	l.recall = h.recall
	return open(fsys, "/store", l)
}

// checkDropped demands that s has the whole history after its base, and of the rest exactly what voting needs.
func (h *archived) checkDropped(s *Store) error {
	base := s.Base()
	if s.height() != uint64(len(h.blocks)) || s.Loss().Damaged > 0 || s.Suspects() > 0 {
		return fmt.Errorf("the tip is %d, with %+v and %d suspects", s.height(), s.Loss(), s.Suspects())
	}
	for _, b := range h.blocks {
		if err := h.checkBlock(s, b); err != nil {
			return fmt.Errorf("block %d, with the base at %d: %w", b.Header.Height, base.Height(), err)
		}
	}
	for _, st := range h.steps {
		first, _ := h.FirstOrdered(st.batch)
		if _, err := s.Columns(st.batch); st.columns != nil && first > base.Height() && err != nil {
			return fmt.Errorf("the columns of block %d: %w", first, err)
		}
	}
	for _, gap := range s.Missing(1000) {
		if base.Archived(gap.Height) {
			return fmt.Errorf("block %d is dropped, and has a gap", gap.Height)
		}
	}
	if height, state, err := s.SnapshotUpTo(base.Height()); base.Volumes > 0 && (err != nil || height != base.Height() || !bytes.Equal(state, stateAt(height))) {
		return fmt.Errorf("the snapshot at the base is of block %d: %v", height, err)
	}
	return h.checkTrades(s)
}

func (h *archived) checkBlock(s *Store, want *ledger.Block) error {
	height := want.Header.Height
	dropped := s.Base().Archived(height)
	expect := func(what string, err error, right bool) error {
		if dropped && errors.Is(err, ErrArchived) || !dropped && err == nil && right {
			return nil
		}
		return fmt.Errorf("its %s: right %v, error %v", what, right, err)
	}
	var failures error
	b, err := s.Block(height)
	if closing, _ := s.Closing(want.Header.Epoch); !want.Header.Closes() {
		failures = expect("record", err, err == nil && same(b, want))
	} else if err != nil || !same(b, want) || closing != height {
		failures = fmt.Errorf("it closes an epoch, and is gone: %v", err)
	}
	if want.Header.Trades > 0 {
		got, err := s.HeightOf(want.Header.First)
		failures = errors.Join(failures, expect("position", err, got == height))
	}
	for i, entry := range want.Allotments() {
		a, err := s.Allotment(height, i)
		failures = errors.Join(failures, expect("allotment", err, err == nil && same(a, &entry)))
		if first, _ := h.FirstOrdered(entry.Batch); s.FirstOrdered(entry.Batch) != first {
			failures = errors.Join(failures, fmt.Errorf("its batch was first ordered at %d, want %d", s.FirstOrdered(entry.Batch), first))
		}
		if _, err := s.Manifest(entry.Batch); !dropped && err != nil {
			failures = errors.Join(failures, fmt.Errorf("its manifest: %w", err))
		}
	}
	return failures
}

func segmentsOn(t *testing.T, fsys disk.FS) int {
	names, err := fsys.List("/store/log")
	must(t, err)
	return len(names)
}

func TestPowerIsLostAtEveryWriteOfADrop(t *testing.T) {
	t.Parallel()
	type crash struct {
		before string
		disk   *disktest.Mem
	}
	var (
		h, mem   = newArchived(t, 3, 50), disktest.NewMem()
		mu       sync.Mutex
		dropping bool
		crashes  []crash
	)
	s, err := h.open(disktest.Intercept(mem, func(op, path string, do func() error) error {
		mu.Lock()
		defer mu.Unlock()
		if dropping {
			crashes = append(crashes, crash{op + " " + path, mem.Crash()}, crash{op + " " + path, mem.Tear(50+50*(len(crashes)/2%2), uint64(len(crashes)))})
		}
		return do()
	}))
	must(t, err)
	h.play(t, s)
	mu.Lock()
	dropping = true
	mu.Unlock()
	before, all := segmentsOn(t, mem), len(h.records)
	must(t, errors.Join(s.Drop(h.base(all/2)), h.checkDropped(s), s.Drop(h.base(all)), h.checkDropped(s), s.Close()))
	if after := segmentsOn(t, mem); after >= before || !slices.ContainsFunc(crashes, func(c crash) bool { return strings.HasPrefix(c.before, "remove /store/log") }) {
		t.Fatalf("%d of %d segments are left", after, before)
	}
	sweep(t, len(crashes), func(i int) error {
		if err := h.finishesDropping(crashes[i].disk, i%4 >= 2); err != nil {
			return fmt.Errorf("crash %d of %d, before %s: %w", i, len(crashes), crashes[i].before, err)
		}
		return nil
	})
}

func (h *archived) finishesDropping(fsys disk.FS, withoutIndex bool) error {
	if withoutIndex {
		if err := fsys.RemoveAll("/store/index"); err != nil {
			return err
		}
	}
	s, err := h.open(fsys)
	if err != nil {
		return err
	}
	defer s.Close()
	err = errors.Join(h.checkDropped(s), s.Sweep())
	if err == nil && s.Base().Volumes < uint64(len(h.records)) {
		err = s.Drop(h.base(len(h.records)))
	}
	failing, retried := s.Retry()
	if failing > 0 {
		return fmt.Errorf("%d records fail", failing)
	}
	return errors.Join(err, retried, h.checkDropped(s))
}

// dropped returns a disk on which all of a history's volumes are dropped.
func (h *archived) dropped(t *testing.T) *disktest.Mem {
	mem := disktest.NewMem()
	s, err := h.open(mem)
	must(t, err)
	h.play(t, s)
	must(t, errors.Join(s.Drop(h.base(len(h.records))), s.Close()))
	return mem
}

func TestEachWriteOfADropFails(t *testing.T) {
	t.Parallel()
	h, whole := newArchived(t, 3, 50), disktest.NewMem()
	s, err := h.open(whole)
	must(t, err)
	h.play(t, s)
	must(t, s.Close())
	for changes, killed := 0, true; killed; changes += 3 {
		mem := whole.Crash()
		fsys, wasKilled := disktest.KillAfter(mem, changes)
		if s, err := h.open(fsys); err == nil {
			s.Drop(h.base(len(h.records)))
			s.Close()
		}
		killed = wasKilled()
		if err := h.finishesDropping(mem, false); err != nil {
			t.Fatalf("after %d changes: %v", changes, err)
		}
	}
}

func TestAStoreWithoutItsOldIDsDeniesNoTrade(t *testing.T) {
	t.Parallel()
	h := newArchived(t, 3, 50)
	mem := h.dropped(t)
	must(t, mem.RemoveAll("/store/index"))
	s := openTiny(t, mem) // as a tool would, with no archive
	if _, _, err := s.Position(h.ids[0]); !errors.Is(err, ErrArchived) || !errors.Is(s.Saved(h.ids[:1], make([]bool, 1)), ErrArchived) {
		t.Errorf("it answered about a trade, with the error %v", err)
	}
	must(t, s.Close())

	l, away := tiny, errors.New("the archive is away")
	l.recall = func(number uint64) (*volume.Index, []*ledger.Block, error) {
		if number == 2 {
			return nil, nil, away
		}
		return h.recall(number)
	}
	if _, err := open(mem, "/store", l); !errors.Is(err, away) {
		t.Fatalf("it opened with the error %v", err)
	}
	must(t, h.finishesDropping(mem, false))
}

func TestEitherCopyOfTheBaseWillDo(t *testing.T) {
	t.Parallel()
	h := newArchived(t, 3, 50)
	mem := h.dropped(t)
	for _, name := range BaseFiles {
		must(t, disktest.Flip(mem, "/store/"+name, 20))
		s, err := h.open(mem)
		must(t, err)
		if s.Base().Volumes != uint64(len(h.records)) || s.Loss().Damaged != 1 {
			t.Errorf("with %s damaged, the base is at volume %d, and the loss %+v", name, s.Base().Volumes, s.Loss())
		}
		must(t, s.Close())
	}
	must(t, errors.Join(mem.Remove("/store/base"), mem.Remove("/store/base.copy")))
	if _, err := h.open(mem); !errors.Is(err, ErrCorrupt) {
		t.Errorf("with no base it opened with the error %v", err)
	}
}

func TestBuildsThatKnowOfNoBaseRefuseAStoreOnlyOnceItHasOne(t *testing.T) {
	t.Parallel()
	h, fresh := newArchived(t, 3, 50), disktest.NewMem()
	must(t, openTiny(t, fresh).Close())
	for mem, opens := range map[*disktest.Mem]bool{fresh: true, h.dropped(t): false} {
		data, err := disk.Read(mem, "/store/format")
		must(t, err)
		err = wire.Unmarshal(data, wire.Func(func(c *wire.Codec) {
			c.Version(3)
			c.Fixed(make([]byte, 8))
		}))
		if (err == nil) != opens {
			t.Errorf("an old build gets the error %v", err)
		}
	}
}

func TestNoDropTakesABatchThatMayStillBeOrdered(t *testing.T) {
	t.Parallel()
	h := newArchived(t, 3, 50)
	s, err := h.open(disktest.NewMem())
	must(t, err)
	defer s.Close()
	early := newRandom(1).manifest(4, 1, 0, func() uint32 { return 1 })
	early.Epoch = 1000
	must(t, errors.Join(s.PutManifest(batch.ID{1}, early), s.PutColumns(batch.ID{1}, []batch.Column{{Pieces: []byte{1}}})))
	h.play(t, s)
	must(t, s.Drop(h.base(len(h.records))))
	if manifest, columns := s.Has(batch.ID{1}); !manifest || !columns {
		t.Error("a batch of an epoch to come is gone")
	}
	if tip := s.Tip(); !tip.Header.Closes() && s.Drop(&Base{Volumes: 99, Last: tip}) == nil {
		t.Error("it dropped the sitting epoch")
	}
}

func TestPowerIsLostAtEveryWriteOfAnAdoption(t *testing.T) {
	t.Parallel()
	h, mem := newArchived(t, 3, 50), disktest.NewMem()
	base := h.base(len(h.records))
	adopt := func(fsys disk.FS) error {
		var records []volume.Record
		for _, r := range h.records {
			records = append(records, *r)
		}
		return Adopt(fsys, "/store", base, records, h.recall)
	}
	var mu sync.Mutex
	var crashes []*disktest.Mem
	must(t, adopt(disktest.Intercept(mem, func(_, _ string, do func() error) error {
		mu.Lock()
		defer mu.Unlock()
		crashes = append(crashes, mem.Tear(50*(len(crashes)%3), uint64(len(crashes))))
		return do()
	})))
	crashes = append(crashes, mem.Crash())
	sweep(t, len(crashes), func(i int) error {
		if err := h.finishesAdopting(crashes[i], adopt); err != nil {
			return fmt.Errorf("crash %d of %d: %w", i, len(crashes), err)
		}
		return nil
	})
}

// finishesAdopting opens a store with no archive to fall back on, and gives it the rest of the history.
func (h *archived) finishesAdopting(fsys disk.FS, adopt func(disk.FS) error) error {
	s, err := open(fsys, "/store", tiny)
	if err == nil && s.Empty() {
		if saved := make([]bool, len(h.ids)); s.OwesVolumes() || s.Saved(h.ids, saved) != nil || slices.Contains(saved, true) {
			return errors.New("an empty store keeps a part of the snapshot")
		}
		if err := errors.Join(s.Close(), adopt(fsys)); err != nil {
			return err
		}
		s, err = open(fsys, "/store", tiny)
	}
	if err != nil {
		return err
	}
	defer s.Close()
	if !s.OwesVolumes() || volume.ReadCatalogue(fsys, "/store").Len() != s.Base().Volumes {
		return errors.New("it owes nothing, or lacks its catalogue")
	}
	for _, st := range h.steps {
		if err := st.do(s); err != nil {
			return err
		}
	}
	return h.checkDropped(s)
}
