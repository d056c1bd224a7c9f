package store

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"tidewater.example/sealed/internal/base/testkit/knownbug"
	"tidewater.example/sealed/internal/protocol/batch"
	"tidewater.example/sealed/internal/storage/disk"
	"tidewater.example/sealed/internal/storage/disk/disktest"
)

// oneFileARun has the checkpoints of tiny, and begins a file only at a start.
var oneFileARun = func() limits {
	l := tiny
	l.segmentBytes = defaultLimits.segmentBytes
	return l
}()

// columnsAlone returns a history of columns of one size. It has no block, which a start would read and so meet the damage.
func columnsAlone(count int) *history {
	h := new(history)
	for i := range count {
		h.steps = append(h.steps, step{batch: batchNumber(i), columns: []batch.Column{{Pieces: make([]byte, 1000)}}})
	}
	return h
}

func logFile(n int) string { return fmt.Sprintf("/store/log/%08d.seg", n) }

func startOn(t *testing.T, fsys disk.FS) *Store {
	t.Helper()
	s, err := open(fsys, "/store", oneFileARun)
	must(t, err)
	return s
}

// runOn makes one run of a store for each list of steps.
func runOn(t *testing.T, fsys disk.FS, runs ...[]step) {
	t.Helper()
	for _, steps := range runs {
		s := startOn(t, fsys)
		(&history{steps: steps}).play(t, s)
		s.checkpoints.running.Wait()
		must(t, errors.Join(s.index.flush(), s.Close()))
	}
}

func retried(t *testing.T, s *Store) *Store {
	t.Helper()
	_, err := s.Retry()
	must(t, err)
	return s
}

// The reader may never come again.
func TestDamageThatAReaderMetOutlastsAnyStop(t *testing.T) {
	t.Parallel()
	h, whole := columnsAlone(60), disktest.NewMem()
	runOn(t, whole, h.steps[:30], h.steps[30:])
	alter(t, whole, logFile(1), func(data []byte) []byte { clear(data[5_000:20_000]); return data })
	must(t, disk.SyncDir(whole, "/store/log"))
	for _, stop := range []string{"a loss of power", "a full disk"} {
		mem, full := whole.Crash(), new(atomic.Bool)
		s := startOn(t, disktest.Intercept(mem, func(op, _ string, do func() error) error {
			if op == "write" && full.Load() {
				return syscall.ENOSPC
			}
			return do()
		}))
		full.Store(stop == "a full disk")
		if _, err := s.Columns(h.steps[10].batch); !errors.Is(err, ErrCorrupt) || s.Suspects() != 1 {
			t.Fatalf("the reader got %v, and %d records are suspects", err, s.Suspects())
		}
		if full.Load() {
			if _, err := s.Retry(); !errors.Is(err, syscall.ENOSPC) {
				t.Fatalf("a retry on the full disk: %v", err)
			}
		}
		mem = mem.Crash()
		s.Close()
		for range 2 {
			h.claimsNothingLost(t, startOn(t, mem), "after "+stop)
		}
		if names, err := mem.List("/store"); err != nil || slices.ContainsFunc(names, func(name string) bool { return strings.HasPrefix(name, "unchecked") }) {
			t.Errorf("after %s and two runs, the store keeps %v (%v)", stop, names, err)
		}
	}
}

// A real disk refuses to create a file that another is creating.
func TestReadersThatMeetDamageAtOnceLeaveOneNote(t *testing.T) {
	t.Parallel()
	h, mem := columnsAlone(60), disktest.NewMem()
	runOn(t, mem, h.steps[:30], h.steps[30:])
	alter(t, mem, logFile(1), func(data []byte) []byte { clear(data[:20_000]); return data })
	var notes atomic.Int64
	s := startOn(t, disktest.Intercept(mem, func(op, path string, do func() error) error {
		if op == "create" && strings.Contains(path, notePrefix) {
			notes.Add(1)
			time.Sleep(50 * time.Millisecond) // lets the others catch up
		}
		return do()
	}))
	defer s.Close()
	var readers sync.WaitGroup
	for _, st := range h.steps[:10] {
		readers.Go(func() { s.Columns(st.batch) })
	}
	readers.Wait()
	if notes.Load() != 1 {
		t.Errorf("the note was created %d times", notes.Load())
	}
}

func TestAnOldFileThatWasCutShortIsNoticedWithNoReader(t *testing.T) {
	t.Parallel()
	h, mem := columnsAlone(120), disktest.NewMem()
	s := openTiny(t, mem)
	h.play(t, s)
	must(t, s.Close())
	cutShort(t, mem, logFile(2), 4)
	s = openTiny(t, mem)
	if s.Suspects() > 0 {
		t.Fatal("the file is among those that a start reads")
	}
	h.claimsNothingLost(t, retried(t, s), "an old file was cut short")
}

// Only a reader or the scrub finds this, and until then other nodes count on the columns.
func TestDamageInTheMiddleOfAFileIsNoticedWithNoReader(t *testing.T) {
	t.Parallel()
	knownbug.Fails(t, 96, `the store claims a column that it has lost`, func(t *testing.T) {
		h, mem := columnsAlone(60), disktest.NewMem()
		runOn(t, mem, h.steps[:30], h.steps[30:])
		alter(t, mem, logFile(1), func(data []byte) []byte { clear(data[5_000:20_000]); return data })
		h.claimsNothingLost(t, retried(t, startOn(t, mem)), "the middle of an old file is zeros")
	})
}

// A column that is written off stays a suspect for good.
func TestASuspectAtTheEndOfAFileHidesNoLaterCut(t *testing.T) {
	t.Parallel()
	h, mem := columnsAlone(60), disktest.NewMem()
	runOn(t, mem, h.steps[:30], h.steps[30:])
	cutShort(t, mem, logFile(1), 7)
	runOn(t, mem, nil)
	cutShort(t, mem, logFile(1), 4)
	h.claimsNothingLost(t, startOn(t, mem), "the file was cut twice")
}

// After a rollback the log's files have their old names again, and may have the same records at some places.
func TestAnIndexFromBeforeARollbackIsNotTrusted(t *testing.T) {
	t.Parallel()
	h, before := columnsAlone(61), disktest.NewMem()
	runOn(t, before, h.steps[:30])
	after := before.Crash()
	runOn(t, before, h.steps[30:60])
	again := slices.Clone(h.steps[30:60])
	again[1] = h.steps[60]
	runOn(t, after, again)

	must(t, errors.Join(after.RemoveAll("/store/index"), disk.MakeDir(after, "/store/index")))
	names, err := before.List("/store/index")
	must(t, err)
	for _, name := range names {
		path := "/store/index/" + name
		must(t, vfs.CopyAcrossFS(before, path, after, path))
	}
	s := retried(t, startOn(t, after))
	if _, has := s.Has(h.steps[60].batch); !has {
		t.Error("the store denies a column that its log holds")
	}
	h.claimsNothingLost(t, s, "the index is from before the rollback")
}

func TestAStretchThatTheDiskRefusesIsFollowedIntoTheNextFile(t *testing.T) {
	t.Parallel()
	h, mem := columnsAlone(90), disktest.NewMem()
	runOn(t, mem, h.steps[:30], h.steps[30:60], h.steps[60:])
	var failing atomic.Bool
	s := startOn(t, disktest.FailReads(mem, func(path string, at int64, _ int) error {
		if failing.Load() && (path == logFile(1) && at > 20_000 || path == logFile(2) && at < 10_000) {
			return syscall.EIO
		}
		return nil
	}))
	retried(t, s)
	failing.Store(true)
	if _, err := s.Columns(h.steps[25].batch); !errors.Is(err, ErrUnreadable) {
		t.Fatalf("the reader got %v", err)
	}
	h.claimsNothingLost(t, retried(t, s), "bad sectors span two files")
}

func TestARunOfFilesThatTheDiskRefusesIsFollowedToItsEnds(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		first, last int
		awayAtFirst bool
	}{
		"a start meets its end":         {first: 3, last: 16},
		"it is older than a start sees": {first: 2, last: 5},
		"the whole disk is away first":  {first: 3, last: 16, awayAtFirst: true},
	} {
		h, mem := columnsAlone(160), disktest.NewMem()
		s := openTiny(t, mem)
		h.play(t, s)
		must(t, s.Close())
		var away atomic.Bool
		s = openTiny(t, disktest.FailReads(mem, func(path string, _ int64, _ int) error {
			if strings.HasSuffix(path, ".seg") && (away.Load() || path >= logFile(c.first) && path <= logFile(c.last)) {
				return syscall.EIO
			}
			return nil
		}))
		away.Store(c.awayAtFirst)
		retried(t, s)
		away.Store(false)
		h.claimsNothingLost(t, retried(t, s), name)
	}
}

// Otherwise a disk that is away for a moment would have the node fetch its whole history again.
func TestADiskThatRefusesEveryReadMakesSuspectsOfOneFileOnly(t *testing.T) {
	t.Parallel()
	h, mem := columnsAlone(120), disktest.NewMem()
	fsys, failing := failingLog(mem)
	s := openTiny(t, fsys)
	h.play(t, s)
	must(t, s.Close())
	s = openTiny(t, fsys)
	defer s.Close()
	failing.Store(true)
	if _, err := s.Columns(h.steps[20].batch); !errors.Is(err, ErrUnreadable) {
		t.Fatalf("the reader got %v", err)
	}
	const inOneFile = 8
	if got := retried(t, retried(t, s)).Suspects(); got > inOneFile {
		t.Errorf("%d of %d records are suspects", got, len(h.steps))
	}
}

func TestARecordThatStaysUnreadableCostsOneReadForEachRetry(t *testing.T) {
	t.Parallel()
	h, mem := columnsAlone(60), disktest.NewMem()
	runOn(t, mem, h.steps[:30], h.steps[30:])
	counted := &countedReads{FS: disktest.FailReads(mem, func(path string, at int64, n int) error {
		if path == logFile(1) && at <= 10_000 && 10_000 < at+int64(n) {
			return syscall.EIO
		}
		return nil
	})}
	s := startOn(t, counted)
	defer s.Close()
	for _, st := range h.steps {
		s.Columns(st.batch)
	}
	retried(t, retried(t, s))
	reads, flushes := counted.segments.Load(), s.index.db.Metrics().Flush.Count
	for range 5 {
		if failing, err := s.Retry(); failing != 1 || err != nil {
			t.Fatalf("%d records fail (%v)", failing, err)
		}
	}
	reads, flushes = counted.segments.Load()-reads, s.index.db.Metrics().Flush.Count-flushes
	if reads != 5 || flushes > 0 {
		t.Errorf("five retries took %d reads and %d flushes", reads, flushes)
	}
}

// Pebble flushes whenever its memory is full, which the marks themselves bring about here.
func TestNoCrashPartsASuspectFromItsGap(t *testing.T) {
	t.Parallel()
	h, mem := newHistory(3, 6), disktest.NewMem()
	s := openTiny(t, mem)
	defer s.Close()
	h.play(t, s)
	s.checkpoints.running.Wait()
	at := slices.IndexFunc(h.steps, func(st step) bool { return st.columns != nil && s.index.has(ordered.of(st.batch)) })
	id := h.steps[at].batch
	height, err := s.index.get(ordered.of(id))
	must(t, errors.Join(err, s.index.flush()))
	for range 8 {
		s.mu.Lock()
		for flushes := s.index.db.Metrics().Flush.Count; s.index.db.Metrics().Flush.Count == flushes && s.Err() == nil; {
			for i := range 200 {
				_ = s.setSuspect(columns.of(id), i%2 == 0) // an error stops the store
			}
		}
		s.mu.Unlock()
		must(t, s.Err())
		x, err := openIndex(mem.Crash(), "/store/index", tiny.tableBytes, s.log, newFault())
		must(t, err)
		suspect, gap := x.has(suspectKey(columns.of(id))), x.has(gapKey(numberIn(height), id))
		must(t, x.close())
		if suspect != gap {
			t.Fatalf("after a crash the column is a suspect: %v, and has a gap: %v", suspect, gap)
		}
	}
}
