package store

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io/fs"
	"iter"
	"slices"
	"sync"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/bloom"
	"github.com/cockroachdb/pebble/v2/objstorage/objstorageprovider"
	"github.com/cockroachdb/pebble/v2/sstable"

	"tidewater.example/sealed/internal/crypto/share"
	"tidewater.example/sealed/internal/storage/disk"
	"tidewater.example/sealed/internal/storage/overlay"
	"tidewater.example/sealed/internal/storage/store/segment"
)

// errBadIndex means that the index must be rebuilt from the log. It does not
// wrap ErrCorrupt: no record is lost.
var errBadIndex = errors.New("the index is damaged, and will be rebuilt at the next start")

// An index is Pebble with no write-ahead log. A crash takes it back to some
// earlier moment, and never to one that names a record which the log has lost.
type index struct {
	db      *pebble.DB
	options *pebble.Options
	fs      disk.FS
	dir     string
	fault   *fault
	closing chan struct{}

	tableBytes int64 // of a full table
	merging    sync.WaitGroup
	widenCache func() // adds searchCacheBytes, once
}

const (
	// cacheBytes is the size of Pebble's cache. The memtables are charged to it.
	cacheBytes = 6 << 20
	// maxOpenTables covers 2.5 billion IDs, and is half of the open files that a node keeps from its connections.
	maxOpenTables = 512
)

// condemned is the name of the file that marks the index in dir for rebuilding.
func condemned(dir string) string { return dir + ".damaged" }

// doubted is the name of the file whose time is that of the index's first I/O error.
func doubted(dir string) string { return dir + ".unreadable" }

const (
	// passingError is how long I/O errors may last before they count as damage to the index.
	passingError = 10 * time.Minute
	// unrelatedError is the time after which another I/O error counts as a first one.
	unrelatedError = 24 * time.Hour
)

func openIndex(fsys disk.FS, dir string, tableBytes int64, log *segment.Log, fault *fault) (*index, error) {
	x := &index{fs: fsys, dir: dir, fault: fault, closing: make(chan struct{}), tableBytes: tableBytes}
	if err := x.discardIfCondemned(); err != nil {
		return nil, err
	}
	cache := pebble.NewCache(cacheBytes + searchCacheBytes)
	defer cache.Unref()
	x.widenCache = sync.OnceFunc(cache.Reserve(searchCacheBytes))
	x.options = &pebble.Options{
		FS:                 indexFS{fsys, log, fault, x.closing},
		FormatMajorVersion: pebble.FormatTableFormatV6,
		DisableWAL:         true,
		DisableTableStats:  true,
		Cache:              cache,
		MemTableSize:       1 << 20,
		MaxOpenFiles:       maxOpenTables,
		// Open reads the whole manifest, and each checkpoint adds to it.
		MaxManifestFileSize: 32 << 10,
		// A stalled write waits for a flush, which on a failed disk never comes.
		// So stall late: the fault stops our writes long before.
		MemTableStopWritesThreshold: 64,
		L0StopWritesThreshold:       1000,
		Logger:                      fatalOnly{fault},
		EventListener: &pebble.EventListener{
			BackgroundError: func(err error) { x.check(err) },
			DataCorruption:  func(info pebble.DataCorruptionInfo) { x.condemn(info.Details) },
		},
	}
	// Merged tables are too large for an overlay, which keeps them in memory.
	_, x.options.DisableAutomaticCompactions = fsys.(*overlay.FS)
	x.options.Experimental.FileCacheShards = 1
	x.options.Experimental.ReadSamplingMultiplier = -1
	// The usual scheduler wakes ten times a second to see if its limit has risen.
	// Ours never does, and an idle node should sleep.
	x.options.Experimental.CompactionScheduler = untilFault{pebble.NewConcurrencyLimitSchedulerWithNoPeriodicGrantingForTest(), fault}
	x.options.Levels[0].FilterPolicy = bloom.FilterPolicy(10)
	// Pebble keeps a record of each table in memory, so merged tables are large. They have no
	// filter, which would outgrow the cache and be read whole for each lookup.
	for level := 1; level < len(x.options.Levels); level++ {
		x.options.TargetFileSizes[level] = tableBytes
		x.options.Levels[level].FilterPolicy = pebble.NoFilterPolicy
	}
	x.options.Experimental.SpanPolicyFunc = idsApart
	x.options.ApplyCompressionSettings(func() pebble.DBCompressionSettings { return pebble.DBCompressionNone })
	x.options.EnsureDefaults()

	var err error
	x.db, err = pebble.Open(dir, x.options)
	if err == nil {
		err = x.checkSequence()
		if err == nil {
			return x, nil
		}
		x.close() // its error adds nothing
	}
	// Pebble words damage in many ways. Whatever the system did not refuse is damage.
	if _, refused := errors.AsType[syscall.Errno](err); refused {
		return nil, x.check(err)
	}
	return nil, x.condemn(err)
}

// idsApart ends a table where the IDs begin. One that went on to the newest IDs would
// overlap all the older ones, and have them rewritten whenever it is merged.
// It does the same where the undated IDs begin, so that merging a run of dated ones never rewrites those.
func idsApart(first []byte) (pebble.SpanPolicy, []byte, error) {
	for _, end := range [][]byte{trades.start(), binary.BigEndian.AppendUint32(trades.start(), share.Undated)} {
		if bytes.Compare(first, end) < 0 {
			return pebble.SpanPolicy{}, end, nil
		}
	}
	return pebble.SpanPolicy{}, nil, nil
}

// checkSequence fails if Pebble is about to give out sequence numbers that its tables have used. It
// does so if the second record of its manifest is damaged, and then hides those tables' keys.
func (x *index) checkSequence() error {
	levels, err := x.db.SSTables()
	if err != nil {
		return err
	}
	probe := x.db.NewBatch() // it changes nothing, but is given the next number
	defer probe.Close()
	if err := errors.Join(probe.LogData(nil, nil), probe.Commit(pebble.NoSync)); err != nil {
		return err
	}
	for _, table := range slices.Concat(levels...) {
		if table.LargestSeqNum >= probe.SeqNum() {
			return fmt.Errorf("table %v is newer than the manifest's last record", table.FileNum)
		}
	}
	return nil
}

func (x *index) discardIfCondemned() error {
	if _, err := x.fs.Stat(condemned(x.dir)); errors.Is(err, fs.ErrNotExist) {
		return disk.MakeDir(x.fs, x.dir)
	} else if err != nil {
		return err
	}
	// The folder itself stays, since it may be a volume of its own.
	if err := disk.MakeDir(x.fs, x.dir); err != nil {
		return err
	}
	names, err := x.fs.List(x.dir)
	for _, name := range names {
		if err == nil && name != "lost+found" {
			err = x.fs.RemoveAll(x.fs.PathJoin(x.dir, name))
		}
	}
	if err != nil {
		return err
	}
	if err := disk.SyncDir(x.fs, x.dir); err != nil {
		return err
	}
	if err := disk.Shred(x.fs, doubted(x.dir)); err != nil {
		return err
	}
	return disk.Shred(x.fs, condemned(x.dir))
}

// condemn stops the store, and has the next Open rebuild the index.
func (x *index) condemn(cause error) error {
	if err := x.fault.Err(); err != nil {
		return err
	}
	if err := x.mark(condemned(x.dir)); err != nil {
		return x.fault.set(err)
	}
	return x.fault.set(fmt.Errorf("%s: %w: %v", x.dir, errBadIndex, cause))
}

// doubt stops the store after an I/O error. A rebuild reads the whole history, which
// is too much for an error that passes. But a bad sector must not stop the node at
// every start, so an error that comes well after the first condemns the index.
func (x *index) doubt(cause error) error {
	first, err := x.fs.Stat(doubted(x.dir))
	switch {
	case errors.Is(err, fs.ErrNotExist), err == nil && time.Since(first.ModTime()) > unrelatedError:
		cause = errors.Join(cause, x.mark(doubted(x.dir)))
	case err == nil && time.Since(first.ModTime()) > passingError:
		return x.condemn(cause)
	}
	return x.fault.set(fmt.Errorf("%s: %w", x.dir, cause))
}

// mark durably creates an empty file beside the index.
func (x *index) mark(path string) error {
	return markFile(x.fs, x.fs.PathDir(path), x.fs.PathBase(path))
}

// check turns any error of Pebble's into a fault. An index that cannot answer
// must not be taken to have said no.
func (x *index) check(err error) error {
	switch {
	case err == nil:
		return nil
	case segment.Unreadable(err):
		return x.doubt(err)
	case pebble.IsCorruptionError(err) || segment.Lost(err):
		return x.condemn(err)
	}
	return x.fault.set(err)
}

func (x *index) get(key []byte) ([]byte, error) {
	value, closer, err := x.db.Get(key)
	if err == pebble.ErrNotFound {
		return nil, ErrNotFound
	} else if err != nil {
		return nil, x.check(err)
	}
	defer closer.Close()
	return bytes.Clone(value), nil
}

func (x *index) has(key []byte) bool {
	_, err := x.get(key)
	return err == nil
}

// set and delete refuse after a fault, as they may rest on a lookup that failed.
func (x *index) set(key, value []byte) error {
	if err := x.fault.Err(); err != nil {
		return err
	}
	return x.check(x.db.Set(key, value, pebble.NoSync))
}

func (x *index) delete(key []byte) error {
	if err := x.fault.Err(); err != nil {
		return err
	}
	return x.check(x.db.Delete(key, pebble.NoSync))
}

// deleteRange deletes the keys that each would visit. Every read pays for such a deletion
// until it is flushed, so none is made for a range that is empty.
func (x *index) deleteRange(lower, upper []byte) error {
	if _, err := x.last(lower, upper); errors.Is(err, ErrNotFound) {
		return nil
	}
	if err := x.fault.Err(); err != nil {
		return err
	}
	return x.check(x.db.DeleteRange(lower, upper, pebble.NoSync))
}

// A change sets a key that has no value, or deletes it.
type change struct {
	key     []byte
	present bool
}

// apply makes changes of which a crash keeps all or none. It too refuses after a fault.
func (x *index) apply(changes []change) error {
	if err := x.fault.Err(); err != nil || len(changes) == 0 {
		return err
	}
	b := x.db.NewBatch()
	defer b.Close()
	var err error
	for _, c := range changes {
		if c.present {
			err = errors.Join(err, b.Set(c.key, nil, nil))
		} else {
			err = errors.Join(err, b.Delete(c.key, nil))
		}
	}
	if err == nil {
		err = b.Commit(pebble.NoSync)
	}
	return x.check(err)
}

// each visits the keys from lower up to but not including upper, until visit
// returns false.
func (x *index) each(lower, upper []byte, visit func(key, value []byte) bool) error {
	if bytes.Compare(lower, upper) >= 0 {
		return nil
	}
	it, err := x.db.NewIter(&pebble.IterOptions{LowerBound: lower, UpperBound: upper})
	if err != nil {
		return x.check(err)
	}
	for ok := it.First(); ok && visit(it.Key(), it.Value()); ok = it.Next() {
	}
	return x.check(it.Close())
}

// last returns the greatest key that each would visit.
func (x *index) last(lower, upper []byte) (key []byte, err error) {
	if bytes.Compare(lower, upper) >= 0 {
		return nil, ErrNotFound
	}
	it, err := x.db.NewIter(&pebble.IterOptions{LowerBound: lower, UpperBound: upper})
	if err != nil {
		return nil, x.check(err)
	}
	if it.Last() {
		key = bytes.Clone(it.Key())
	}
	if err := x.check(it.Close()); err != nil {
		return nil, err
	}
	if key == nil {
		return nil, ErrNotFound
	}
	return key, nil
}

// ingest durably adds sorted keys as one table, at a fraction of the cost of
// setting them one by one.
func (x *index) ingest(sorted iter.Seq2[[]byte, []byte]) error {
	path := x.fs.PathJoin(x.dir, "incoming"+disk.DraftSuffix)
	f, err := x.options.FS.Create(path, disk.Category)
	if err != nil {
		return x.check(err)
	}
	w := sstable.NewWriter(objstorageprovider.NewFileWritable(f), x.options.MakeWriterOptions(0, x.db.TableFormat()))
	for key, value := range sorted {
		if err = w.Set(key, value); err != nil {
			break
		}
	}
	if err := errors.Join(err, w.Close()); err != nil {
		return x.check(err)
	}
	return x.check(x.db.Ingest(context.Background(), []string{path}))
}

// flush makes all that was set durable.
func (x *index) flush() error {
	done, err := x.db.AsyncFlush()
	if err != nil {
		return x.check(err)
	}
	select {
	case <-done:
	case <-x.fault.done: // the flush would never end
	}
	return x.fault.Err()
}

func (x *index) close() error {
	close(x.closing)
	x.merging.Wait()
	return x.db.Close()
}
