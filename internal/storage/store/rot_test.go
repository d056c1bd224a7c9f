package store

import (
	"errors"
	"fmt"
	"io"
	"math"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"tidewater.example/sealed/internal/base/testkit/knownbug"
	"tidewater.example/sealed/internal/protocol/batch"
	"tidewater.example/sealed/internal/storage/disk"
	"tidewater.example/sealed/internal/storage/disk/disktest"
	"tidewater.example/sealed/internal/storage/store/segment"
)

// After a failed fsync Linux keeps the pages readable and marks them clean, so the
// next process's fsync succeeds and writes nothing. They are gone once evicted.
func TestRotAFailedSyncIsForgottenByARestart(t *testing.T) {
	dir, id, cols := t.TempDir(), batch.ID{1}, []batch.Column{{Pieces: make([]byte, 9000)}}
	failingSyncs := func(suffix string) disk.FS {
		return disktest.Intercept(disk.OS, func(op, path string, do func() error) error {
			if op == "sync" && strings.HasSuffix(path, suffix) {
				return syscall.EIO
			}
			return do()
		})
	}
	s, err := Open(failingSyncs(".seg"), dir)
	must(t, err)
	if err := errors.Join(s.PutColumns(id, cols), s.Sync()); !errors.Is(err, syscall.EIO) {
		t.Fatal(err)
	}
	s.Close()

	// A start whose copy fails too must leave the next one to make it.
	if s, err := Open(failingSyncs(".seg"+disk.DraftSuffix), dir); err == nil {
		s.Close()
		t.Error("the store opened without writing the unsynced column again")
	}

	// The service restarts, and the batch comes again.
	s, err = Open(disk.OS, dir)
	must(t, err)
	must(t, errors.Join(s.PutColumns(id, cols), s.Sync(), s.Close()))

	must(t, os.Truncate(dir+"/log/00000001.seg", 0)) // what never reached the disk
	s, err = Open(disk.OS, dir)
	must(t, err)
	defer s.Close()
	if _, err := s.Columns(id); err != nil {
		t.Errorf("a column that was reported durable: %v; the loss counted is %+v", err, s.Loss())
	}
}

// failingLog returns mem with every read of the log failing while the flag is set.
func failingLog(mem disk.FS) (disk.FS, *atomic.Bool) {
	failing := new(atomic.Bool)
	return disktest.FailReads(mem, func(path string, _ int64, _ int) error {
		if failing.Load() && strings.HasSuffix(path, ".seg") {
			return syscall.EIO
		}
		return nil
	}), failing
}

// heals demands that retrying alone makes a store whole, with nothing put again.
func (h *history) heals(t *testing.T, s *Store) {
	t.Helper()
	failing, err := s.Retry()
	must(t, errors.Join(err, s.Resume(math.MaxInt)))
	reached, certain := s.Reached()
	if failing > 0 || s.Loss().Damaged > 0 || reached != uint64(len(h.blocks)) || !certain {
		t.Errorf("%d reads still fail, the loss is %+v, and block %d was reached (certain: %v)", failing, s.Loss(), reached, certain)
	}
	must(t, h.check(s, len(h.steps)))
}

func TestAPassingReadErrorCostsNothing(t *testing.T) {
	for _, restart := range []bool{false, true} {
		h := newHistory(12, 40)
		fsys, failing := failingLog(filled(t, h))
		s := openTiny(t, fsys)
		gaps := len(s.Missing(1000))
		failing.Store(true)
		lost, err := h.lost(s)
		must(t, err)
		if len(lost) == 0 || s.Suspects() == 0 || len(s.SuspectBlocks(1)) == 0 || len(s.Missing(1000)) <= gaps {
			t.Errorf("%d reads failed, but %d records are suspect and the gaps went from %d to %d", len(lost), s.Suspects(), gaps, len(s.Missing(1000)))
		}
		failing.Store(false)
		if restart {
			must(t, errors.Join(s.index.flush(), s.Close()))
			s = openTiny(t, fsys)
		}
		h.heals(t, s)
		must(t, s.Close())
	}
}

func TestReadErrorsAtAStartCostNothing(t *testing.T) {
	for _, rebuild := range []bool{false, true} {
		h := newHistory(13, 40)
		mem := filled(t, h)
		if rebuild {
			must(t, mem.RemoveAll("/store/index"))
		}
		fsys, failing := failingLog(mem)
		failing.Store(true)
		s := openTiny(t, fsys)
		if _, certain := s.Reached(); certain || s.height() == uint64(len(h.blocks)) {
			t.Errorf("with the log unreadable, the tip is %d and certain is %v", s.height(), certain)
		}
		// Checkpoints move past what was not read, so the next start does not scan it.
		for i := range 40 {
			must(t, s.PutColumns(batch.ID{byte(i)}, []batch.Column{{Pieces: make([]byte, 2000)}}))
		}
		must(t, s.Close())
		failing.Store(false)
		s = openTiny(t, fsys)
		h.heals(t, s)
		must(t, s.Close())
	}
}

// badInode is a disk on which one file is listed, but cannot be looked up.
type badInode struct {
	disk.FS
	path string
}

func (b badInode) Stat(path string) (vfs.FileInfo, error) {
	if path == b.path {
		return nil, syscall.EIO
	}
	return b.FS.Stat(path)
}

func (b badInode) Open(path string, opts ...vfs.OpenOption) (disk.File, error) {
	if path == b.path {
		return nil, syscall.EIO
	}
	return b.FS.Open(path, opts...)
}

func (b badInode) OpenReadWrite(path string, c vfs.DiskWriteCategory, opts ...vfs.OpenOption) (disk.File, error) {
	if path == b.path {
		return nil, syscall.EIO
	}
	return b.FS.OpenReadWrite(path, c, opts...)
}

func TestAStoreOpensThoughItsLastFilesInodeIsUnreadable(t *testing.T) {
	knownbug.Fails(t, 148, `the store does not open: .*input/output error`, func(t *testing.T) {
		mem := filled(t, newHistory(13, 40))
		names, err := mem.List("/store/log")
		must(t, err)
		names = slices.DeleteFunc(names, func(name string) bool { return !strings.HasSuffix(name, ".seg") })
		s, err := open(badInode{mem, "/store/log/" + slices.Max(names)}, "/store", tiny)
		if err != nil {
			t.Fatalf("the store does not open: %v", err)
		}
		must(t, s.Close())
	})
}

func TestOnlyALastingReadErrorRebuildsTheIndex(t *testing.T) {
	h, dir := newHistory(16, 40), t.TempDir()
	s, err := open(disk.OS, dir, tiny)
	must(t, err)
	h.play(t, s)
	must(t, s.Close())
	tables, err := filepath.Glob(dir + "/index/*.sst")
	must(t, err)
	var replaced atomic.Bool
	watched := disktest.Intercept(disk.OS, func(op, path string, do func() error) error {
		if op == "create" && path == condemned(dir+"/index") {
			replaced.Store(true)
		}
		return do()
	})
	badSectors := disktest.FailReads(watched, func(path string, _ int64, _ int) error {
		if slices.Contains(tables, path) && !replaced.Load() {
			return syscall.EIO
		}
		return nil
	})
	failsAndKeepsTheIndex := func() {
		t.Helper()
		if _, err := open(badSectors, dir, tiny); !errors.Is(err, syscall.EIO) || replaced.Load() {
			t.Fatalf("Open: %v; the index was condemned: %v", err, replaced.Load())
		}
	}
	failsAndKeepsTheIndex()
	failsAndKeepsTheIndex()
	// Two errors that pass, a year apart, are not one that lasts.
	lastYear := time.Now().AddDate(-1, 0, 0)
	must(t, os.Chtimes(doubted(dir+"/index"), lastYear, lastYear))
	failsAndKeepsTheIndex()
	failsAndKeepsTheIndex()
	longAgo := time.Now().Add(-2 * passingError)
	must(t, os.Chtimes(doubted(dir+"/index"), longAgo, longAgo))
	s, err = open(badSectors, dir, tiny)
	must(t, err)
	must(t, errors.Join(h.check(s, len(h.steps)), s.Close()))
	if _, err := os.Stat(doubted(dir + "/index")); err == nil || !replaced.Load() {
		t.Error("the index is still in doubt")
	}
}

func TestABadSectorCostsOnlyTheRecordsThatTouchIt(t *testing.T) {
	mem := disktest.NewMem()
	s, err := Open(mem, "/store")
	must(t, err)
	const records, size, page = 40, 1000, 4096
	for i := range records {
		must(t, s.PutColumns(batch.ID{byte(i)}, []batch.Column{{Pieces: make([]byte, size)}}))
	}
	must(t, s.Close())
	s, err = Open(disktest.FailReads(mem, func(path string, at int64, n int) error {
		if strings.HasSuffix(path, "1.seg") && at < 3*page && at+int64(n) > 2*page {
			return syscall.EIO
		}
		return nil
	}), "/store")
	must(t, err)
	defer s.Close()
	lost := 0
	for i := range records {
		if _, err := s.Columns(batch.ID{byte(i)}); err != nil {
			lost++
		}
	}
	failing, err := s.Retry()
	if _, certain := s.Reached(); lost == 0 || lost > page/size+1 || failing != 1 || err != nil || !certain {
		t.Errorf("%d records are lost and %d stretches fail (%v); certain is %v", lost, failing, err, certain)
	}
}

// rot flips a bit in a record of a closed store.
func rot(t *testing.T, mem *disktest.Mem, key []byte) {
	s := openTiny(t, mem)
	value, err := s.index.get(key)
	must(t, errors.Join(err, s.Close()))
	place := placeIn(value)
	path := fmt.Sprintf("/store/log/%08d.seg", place.Segment())
	must(t, disktest.Flip(mem, path, int64(place.Offset())+int64(segment.HeaderSize)))
}

func TestAHoleHidesNeitherTheLaterBlocksNorHowFarTheLogGoes(t *testing.T) {
	t.Parallel()
	h := newHistory(14, 20)
	last := uint64(len(h.blocks))
	for hole := uint64(1); hole <= last; hole++ {
		mem := filled(t, h)
		rot(t, mem, blocks.at(hole))
		must(t, mem.RemoveAll("/store/index"))
		s := openTiny(t, mem)
		if reached, certain := s.Reached(); s.height() != hole-1 || reached != last || !certain {
			t.Errorf("with block %d damaged, the tip is %d, and block %d was reached", hole, s.height(), reached)
		}
		for height := hole + 1; height <= last; height++ {
			if b, err := s.HeldBlock(height); err != nil || !same(b, h.blocks[height-1]) {
				t.Errorf("with block %d damaged, block %d: %v", hole, height, err)
			}
		}
		must(t, errors.Join(s.Append(h.blocks[hole-1]), s.Resume(math.MaxInt)))
		must(t, errors.Join(h.check(s, len(h.steps)), s.Close()))
	}
}

func TestALostLastSegmentIsNotForgotten(t *testing.T) {
	h := newHistory(10, 40)
	mem := filled(t, h)
	names, err := mem.List("/store/log")
	must(t, err)
	slices.Sort(names)
	for _, name := range names[2:] {
		must(t, mem.Remove("/store/log/"+name))
	}
	for start := range 3 {
		s := openTiny(t, mem)
		if reached, _ := s.Reached(); reached <= s.height() {
			t.Errorf("at start %d, the store believes that its log ends at its tip, block %d", start, s.height())
		}
		mem = mem.Crash()
		must(t, s.Close())
	}
}

// Pebble flushes between checkpoints too, so the index can name records that lie past its checkpoint. Nothing
// reads a column until a trade is wanted, so one that the log has lost must be noticed by the start itself.
func TestALogThatLostItsEndClaimsNoRecordThatIsGone(t *testing.T) {
	t.Parallel()
	h := newHistory(16, 40)
	for name, limits := range map[string]limits{"no checkpoint": defaultLimits, "small files": tiny, "large files": oneFileARun} {
		whole := disktest.NewMem()
		for _, steps := range [][]step{h.steps[:len(h.steps)/2], h.steps[len(h.steps)/2:]} {
			s, err := open(whole, "/store", limits)
			must(t, err)
			(&history{steps: steps}).play(t, s)
			must(t, errors.Join(s.Sync(), s.index.flush(), s.Close()))
		}
		files, err := whole.List("/store/log")
		must(t, err)
		slices.Sort(files)
		for eighths := range 8 {
			for lost := range 2 { // whole files, after the one that is cut short
				mem := whole.Crash()
				if lost > 0 {
					must(t, mem.Remove("/store/log/"+files[len(files)-1]))
				}
				cutShort(t, mem, "/store/log/"+files[len(files)-1-lost], eighths)
				for range 2 {
					s, err := open(mem, "/store", limits)
					must(t, err)
					for i, st := range h.steps {
						if _, has := s.Has(st.batch); st.columns != nil && has {
							if _, err := s.Columns(st.batch); err != nil {
								t.Errorf("%s, %d files and all but %d eighths of the next lost: the store claims the column of step %d: %v", name, lost, eighths, i, err)
								break
							}
						}
					}
					must(t, s.Close())
				}
				s, err := open(mem, "/store", limits)
				must(t, err)
				h.play(t, s)
				must(t, errors.Join(h.check(s, len(h.steps)), s.Close()))
			}
		}
	}
}

// Damage comes in stretches. A store that has any sign of it must find the rest, which no reader may ever come to.
func TestASignOfDamageLeadsToAllThatIsLostBesideIt(t *testing.T) {
	t.Parallel()
	h := newHistory(17, 120)
	whole := filled(t, h)
	names, err := whole.List("/store/log")
	must(t, err)
	slices.Sort(names)
	zeroFrom := func(mem *disktest.Mem, name string, eighths int) {
		alter(t, mem, "/store/log/"+name, func(data []byte) []byte { clear(data[len(data)*eighths/8:]); return data })
	}
	for i, name := range names {
		mem := whole.Crash()
		must(t, mem.Remove("/store/log/"+name))
		for range 2 {
			h.claimsNothingLost(t, openTiny(t, mem), name+" is gone")
		}

		mem = whole.Crash()
		zeroFrom(mem, name, 4)
		for _, later := range names[i+1:] {
			zeroFrom(mem, later, 0)
		}
		if i > 0 { // or no record might be left to give the marker
			h.claimsNothingLost(t, openTiny(t, mem), "all is zeros from the middle of "+name)
		}

		if i+2 >= len(names) {
			continue
		}
		// Only a reader meets this damage, and the store is restarted before it has mended any.
		mem = whole.Crash()
		zeroFrom(mem, name, 4)
		zeroFrom(mem, names[i+1], 0)
		s := openTiny(t, mem)
		for height := s.height(); height > 0 && s.Suspects() == 0; height-- {
			s.Block(height)
		}
		met := s.Suspects() > 0
		if i%2 == 0 {
			must(t, s.Close())
		} else { // it loses power once it has begun to mend
			_, err := s.Retry()
			mem = mem.Crash()
			must(t, errors.Join(err, s.Close()))
		}
		if met {
			h.claimsNothingLost(t, openTiny(t, mem), "a reader met zeros after "+name)
		}
	}
}

// claimsNothingLost demands that a store can read each column that it says it has, and closes it.
func (h *history) claimsNothingLost(t *testing.T, s *Store, what string) {
	t.Helper()
	var claimed []batch.ID // all are listed first, since a failed read is another sign
	for _, st := range h.steps {
		if _, has := s.Has(st.batch); st.columns != nil && has {
			claimed = append(claimed, st.batch)
		}
	}
	for _, id := range claimed {
		if _, err := s.Columns(id); err != nil {
			t.Errorf("%s: the store claims a column that it has lost: %v", what, err)
			break
		}
	}
	must(t, s.Close())
}

// The log has columns alone here, so that no block that a start reads can give the damage away.
func TestAStartFollowsUpEachSignOfALoss(t *testing.T) {
	t.Parallel()
	const first = "/store/log/00000001.seg"
	h, r, limits := new(history), newRandom(19), tiny
	limits.segmentBytes = defaultLimits.segmentBytes
	for i := range 80 {
		h.steps = append(h.steps, step{batch: batch.ID{byte(i)}, columns: []batch.Column{{Pieces: r.bytes(1000)}}})
	}
	start := func(mem *disktest.Mem) *Store {
		s, err := open(mem, "/store", limits)
		must(t, err)
		return s
	}
	run := func(mem *disktest.Mem, steps []step) {
		s := start(mem)
		(&history{steps: steps}).play(t, s)
		s.checkpoints.running.Wait()
		must(t, errors.Join(s.index.flush(), s.Close()))
	}

	mem := disktest.NewMem()
	run(mem, h.steps)
	alter(t, mem, first, func(data []byte) []byte {
		clear(data[10_000:30_000])
		data[len(data)-500]++
		return data
	})
	h.claimsNothingLost(t, start(mem), "the scan found other damage in the file")

	mem = disktest.NewMem()
	s := start(mem)
	(&history{steps: h.steps[:39]}).play(t, s)
	must(t, errors.Join(s.Sync(), h.steps[39].do(s), s.Close()))
	alter(t, mem, first, func(data []byte) []byte { return data[:len(data)-1] }) // as if killed before the last witness
	run(mem, h.steps[40:])
	cutShort(t, mem, first, 4)
	h.claimsNothingLost(t, start(mem), "the file's last record had been copied")

	mem = disktest.NewMem()
	run(mem, h.steps[:40])
	run(mem, h.steps[40:])
	must(t, mem.Rename(first, "/store/aside"))
	run(mem, nil)
	must(t, mem.Rename("/store/aside", first))
	s = start(mem)
	_, err := s.Retry()
	must(t, errors.Join(err, s.index.flush(), s.Close(), mem.Remove(first)))
	h.claimsNothingLost(t, start(mem), "the file had been away once before")
}

// An operator may give the index a volume of its own, whose folder cannot be removed.
func TestTheIndexIsRebuiltInItsOwnFolder(t *testing.T) {
	h, dir, flash := newHistory(18, 20), t.TempDir(), t.TempDir()
	must(t, errors.Join(os.Symlink(flash, filepath.Join(dir, "index")), os.Mkdir(filepath.Join(flash, "lost+found"), 0o700)))
	s, err := open(disk.OS, dir, tiny)
	must(t, err)
	h.play(t, s)
	must(t, errors.Join(s.Sync(), s.index.mark(condemned(s.index.dir)), s.Close()))
	s, err = open(disk.OS, dir, tiny)
	must(t, err)
	must(t, errors.Join(h.check(s, len(h.steps)), s.Close()))
	if _, err := os.Stat(filepath.Join(dir, "index", "lost+found")); err != nil {
		t.Errorf("the index has left its volume: %v", err)
	}
}

func cutShort(t *testing.T, mem *disktest.Mem, path string, eighths int) {
	alter(t, mem, path, func(data []byte) []byte { return data[:len(data)*eighths/8] })
}

func alter(t *testing.T, mem *disktest.Mem, path string, change func([]byte) []byte) {
	f, err := mem.Open(path)
	must(t, err)
	data, err := io.ReadAll(f)
	must(t, errors.Join(err, f.Close()))
	f, err = mem.Create(path, disk.Category)
	must(t, err)
	_, err = f.Write(change(data))
	must(t, errors.Join(err, f.Sync(), f.Close()))
}

// The disk will not read the last blocks. A restart is the first thing that an operator
// tries, and the node has stored something meanwhile.
func TestARestartDoesNotForgetThatTheLogsEndIsUnreadable(t *testing.T) {
	h, mem := newHistory(17, 6), disktest.NewMem()
	s, err := Open(mem, "/store")
	must(t, err)
	h.play(t, s)
	value, err := s.index.get(blocks.at(4))
	must(t, errors.Join(err, s.Close()))
	start := func() *Store {
		s, err := Open(disktest.FailReads(mem, func(path string, at int64, n int) error {
			if strings.HasSuffix(path, "00000001.seg") && at+int64(n) > int64(placeIn(value).Offset()) {
				return syscall.EIO
			}
			return nil
		}), "/store")
		must(t, err)
		return s
	}
	put := func(s *Store, n int) {
		must(t, errors.Join(s.PutColumns(batchNumber(n), []batch.Column{{Pieces: []byte("piece")}}), s.Sync()))
	}
	for i := range 4 {
		s := start()
		if reached, certain := s.Reached(); certain {
			t.Fatalf("at start %d, the store is certain that block %d of %d is its last", i, reached, len(h.blocks))
		}
		if i%2 == 1 {
			put(s, i)
		}
		mem = mem.Crash()
		must(t, s.Close())
	}

	// A sector that stays bad must not cast doubt on every later start.
	s = start()
	s.Confirm()
	put(s, 4)
	must(t, s.Close())
	s = start()
	defer s.Close()
	if _, certain := s.Reached(); !certain {
		t.Error("the doubt has outlasted its confirmation")
	}
}

func TestTheMarkerIsRecoveredFromTheLog(t *testing.T) {
	h := newHistory(11, 3)
	whole, other := filled(t, h), filled(t, h)
	damages := map[string]func(*disktest.Mem) error{
		"removed": func(mem *disktest.Mem) error { return mem.Remove("/store/format") },
		"blank":   func(mem *disktest.Mem) error { return disk.Blank(mem, "/store/format") },
		"another store's": func(mem *disktest.Mem) error {
			data, err := disk.Load(other, "/store/format")
			return errors.Join(err, disk.Replace(mem, "/store/format", data))
		},
	}
	for at := range int64(13) {
		damages[fmt.Sprint("flipped at ", at)] = func(mem *disktest.Mem) error { return disktest.Flip(mem, "/store/format", at) }
	}
	want, err := disk.Load(whole, "/store/format")
	must(t, err)
	for name, damage := range damages {
		mem := whole.Crash()
		must(t, damage(mem))
		s := openTiny(t, mem)
		must(t, errors.Join(h.check(s, len(h.steps)), s.Close()))
		if got, err := disk.Load(mem, "/store/format"); !slices.Equal(got, want) || s.Loss().Damaged != 1 {
			t.Errorf("%s: the file is now %x (%v), and the loss %+v", name, got, err, s.Loss())
		}
	}
}

func TestTheMarkerIsRecoveredPastADamagedFirstRecord(t *testing.T) {
	whole := disktest.NewMem()
	s := openTiny(t, whole)
	cols := []batch.Column{{Pieces: []byte("piece")}}
	must(t, errors.Join(s.PutColumns(batch.ID{1}, cols), s.PutColumns(batch.ID{2}, cols), s.Close(), whole.Remove("/store/format")))
	must(t, disk.SyncDir(whole, "/store"))
	for at := range int64(segment.HeaderSize + 8) {
		mem := whole.Crash()
		must(t, disktest.Flip(mem, "/store/log/00000001.seg", at))
		s := openTiny(t, mem)
		if _, err := s.Columns(batch.ID{2}); err != nil {
			t.Errorf("with byte %d flipped: %v", at, err)
		}
		must(t, s.Close())
	}
}

func TestALogThatCannotBeRecognisedIsLeftAlone(t *testing.T) {
	h := newHistory(11, 3)
	mem := filled(t, h)
	must(t, mem.Remove("/store/format"))
	fsys, failing := failingLog(mem)
	failing.Store(true)
	if _, err := Open(fsys, "/store"); !errors.Is(err, ErrCorrupt) || !strings.Contains(err.Error(), "/store/format") {
		t.Fatalf("Open: %v", err)
	}
	s := openTiny(t, mem)
	must(t, errors.Join(h.check(s, len(h.steps)), s.Close()))
}

// Every answer is checked by itself, so that a wrong one is not excused by the
// store's stopping afterwards.
func TestADamagedIndexNeverDeniesASavedTrade(t *testing.T) {
	t.Parallel()
	h := newHistory(15, 60)
	whole := filled(t, h)
	names, err := whole.List("/store/index")
	must(t, err)
	var damages []func(*disktest.Mem) error
	for _, name := range names {
		path := "/store/index/" + name
		f, err := whole.Open(path)
		must(t, err)
		data, err := io.ReadAll(f)
		must(t, errors.Join(err, f.Close()))
		rewrite := func(data []byte) func(*disktest.Mem) error {
			return func(mem *disktest.Mem) error {
				f, err := mem.Create(path, disk.Category)
				if err != nil {
					return err
				}
				_, err = f.Write(slices.Clone(data))
				return errors.Join(err, f.Sync(), f.Close())
			}
		}
		damages = append(damages, func(mem *disktest.Mem) error { return mem.Remove(path) }, rewrite(nil), rewrite(make([]byte, len(data))))
		stride := 397
		if strings.HasPrefix(name, "MANIFEST") {
			stride = 17 // Pebble takes damage to this file for a torn write
		}
		for at := 1; at < len(data); at += stride {
			flip := func(mem *disktest.Mem) error { return disktest.Flip(mem, path, int64(at)) }
			damages = append(damages, flip, rewrite(data[:at]))
		}
	}
	if testing.Short() { // most of these rebuild the index, which is slow under the race detector
		newRandom(15).Shuffle(len(damages), func(i, j int) { damages[i], damages[j] = damages[j], damages[i] })
		damages = damages[:8]
	}
	sweep(t, len(damages), func(i int) error {
		mem := whole.Crash()
		if err := damages[i](mem); err != nil {
			return err
		}
		s, err := open(mem, "/store", tiny)
		if err != nil {
			return fmt.Errorf("damage %d: %w", i, err)
		}
		defer s.Close()
		if s.height() != uint64(len(h.blocks)) {
			return fmt.Errorf("damage %d: the tip is %d", i, s.height())
		}
		for _, id := range h.ids {
			position, saved, err := s.Position(id)
			if err == nil && (position != h.positions[id] || saved != (position > 0)) || err != nil && !errors.Is(err, errBadIndex) {
				return fmt.Errorf("damage %d: trade %d is said to be at %d (%v)", i, h.positions[id], position, err)
			}
		}
		return nil
	})
}

// A start replays eight to sixteen epochs, and so makes a checkpoint at the log's end, past the last witness.
func TestEveryStartKnowsHowFarTheLogWent(t *testing.T) {
	t.Parallel()
	for name, heights := range map[string]int{"young": 20, "past sixteen epochs": 200} {
		t.Run(name, func(t *testing.T) {
			h, mem := newHistory(1, heights), disktest.NewMem()
			s, err := Open(mem, "/store")
			must(t, err)
			for _, st := range h.steps {
				must(t, st.do(s))
				s.checkpoints.running.Wait()
			}
			value, err := s.index.get(blocks.at(uint64(heights)))
			must(t, errors.Join(err, s.Close()))
			place := placeIn(value)
			must(t, disktest.Flip(mem, fmt.Sprintf("/store/log/%08d.seg", place.Segment()), int64(place.Offset())+int64(segment.HeaderSize)))
			for start := 1; start <= 3; start++ {
				s, err := Open(mem, "/store")
				must(t, err)
				if reached, certain := s.Reached(); reached != uint64(heights) {
					t.Errorf("at start %d, the store says that its log went up to block %d of %d (certain: %v)", start, reached, heights, certain)
				}
				must(t, s.Close())
			}
		})
	}
}
