package store

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"sync"
	"sync/atomic"

	"tidewater.example/sealed/internal/protocol/batch"
	"tidewater.example/sealed/internal/protocol/ledger"
	"tidewater.example/sealed/internal/storage/disk"
	"tidewater.example/sealed/internal/storage/store/segment"
)

var (
	// ErrNotFound means that the store does not hold what was asked for.
	ErrNotFound = errors.New("not in the store")
	// ErrCorrupt from a read means that the record failed its check. It is then a
	// suspect, and can be put again. From Open it means that no record of the log
	// can be recognised.
	ErrCorrupt = disk.ErrCorrupt
	// ErrUnreadable means that the disk failed the read, perhaps only this once.
	// The record is a suspect, as after ErrCorrupt.
	ErrUnreadable = segment.ErrUnreadable
)

// limits bound the store's memory and the work of starting it.
type limits struct {
	segmentBytes uint32
	cacheBytes   int // at least: see traffic
	pendingBytes int // of one gateway's batches that no block has ordered
	// tableBytes is the size up to which the index's tables are merged. A merge of a dozen must fit in a node's reserve of room.
	tableBytes int64
	// A checkpoint is due after this many bytes of log, or this much work on
	// blocks, counted in trades.
	checkpointBytes, checkpointWork int

	volumeBytes uint32 // if not 0, it caps the history's segments
	recall      Recall
	admit       func(*Base) error
	adopting    bool // Adopt is the caller
}

// At the grid's peak a checkpoint comes every 10 to 16 s, which is longer than the 8 s
// in which the IDs of one birth arrive.
var defaultLimits = limits{segmentBytes: 256 << 20, cacheBytes: 6 << 20, pendingBytes: 1 << 30, tableBytes: 128 << 20, checkpointBytes: 128 << 20, checkpointWork: 1 << 18}

// OpenSized is [Open] with log segments of the given size, or of the default size
// for 0. The checkpoint interval and the cache keep their proportion to a segment.
// The size may differ from one start to the next.
func OpenSized(fsys disk.FS, dir string, segmentBytes uint32) (*Store, error) {
	return OpenWith(fsys, dir, Options{SegmentBytes: segmentBytes})
}

// Options are for [OpenWith]. Each may be left out.
type Options struct {
	SegmentBytes uint32 // as for OpenSized
	// VolumeBytes is about the size of a volume. No segment of the history is larger, since room is freed by whole segments.
	VolumeBytes uint32
	// Recall is called if the store has dropped volumes, and its index must be rebuilt.
	Recall Recall
	// Admit is shown the base before anything is built on it. Its error ends the opening.
	Admit func(*Base) error
}

// OpenWith is [Open] with options.
func OpenWith(fsys disk.FS, dir string, o Options) (*Store, error) {
	l, segmentBytes := defaultLimits.staggered(), o.SegmentBytes
	l.volumeBytes, l.recall, l.admit = o.VolumeBytes, o.Recall, o.Admit
	if segmentBytes != 0 {
		scaled := func(n int) int { return int(int64(n) * int64(segmentBytes) / int64(defaultLimits.segmentBytes)) }
		l.segmentBytes, l.checkpointBytes, l.cacheBytes = segmentBytes, scaled(l.checkpointBytes), scaled(l.cacheBytes)
	}
	return open(fsys, dir, l)
}

// A Store is safe for concurrent use. What is put can be read at once, and is
// durable after Sync. Values that it returns are shared: do not change them.
//
// After a failed write or sync, or damage to the index, Failed is closed and
// every call fails. Opening the directory again recovers all that was synced.
type Store struct {
	limits  limits
	dir     string
	lock    io.Closer
	log     *segment.Log
	pending *pending
	index   *index
	ids     *ids
	cache   cache
	guides  *guides
	listed  *listed
	fault   *fault
	run     [8]byte // drawn at each start

	format    format
	unindexed bool // the index lacks the dropped volumes

	base          atomic.Pointer[Base]
	owing         atomic.Bool   // see OwesVolumes
	firstSegment  atomic.Uint32 // those before it were dropped
	tip           atomic.Pointer[ledger.Block]
	damaged, torn atomic.Int64
	mended        atomic.Int64
	newDamage     atomic.Bool   // since the index was last flushed for that
	oldEnds       atomic.Uint32 // the segments up to this one have not had their last record read
	lengths       lengths
	suspects      atomic.Int64        // the number of keys in the table of that name
	seat          atomic.Pointer[int] // nil until ClaimSeat

	open   sync.RWMutex // read-held by each call, so that Close can wait for them
	closed bool

	noting sync.Mutex // held while a file that notes damage is created or removed

	mu          sync.Mutex // keeps the log and the index in the same order
	gapFloor    uint64     // no gap is at a lower height
	checkpoints checkpoints
	traffic     traffic
}

// Sync returns once all that was put before the call is durable. Concurrent
// calls share an fsync.
func (s *Store) Sync() error {
	history := make(chan error, 1)
	go func() { history <- s.SyncOrdered() }()
	return cmp.Or(s.fault.set(s.pending.log.Sync()), <-history)
}

// SyncOrdered is Sync for the blocks and all that they have ordered. It does not wait for pending batches.
func (s *Store) SyncOrdered() error {
	if err := s.fault.Err(); err != nil {
		return err
	}
	return s.fault.set(s.log.Sync())
}

// SyncBatch is Sync for the manifest and the columns of one batch. It syncs only
// a log in which they are not durable yet, so it waits for no other writes.
func (s *Store) SyncBatch(id batch.ID) error {
	if err := s.enter(); err != nil {
		return err
	}
	defer s.leave()
	return cmp.Or(s.syncPart(pendingKey{columns, id}), s.syncPart(pendingKey{manifests, id}))
}

// syncPart asks the history last, because a record leaves the second log only once the history has it.
func (s *Store) syncPart(k pendingKey) error {
	if r, ok := s.pending.get(k); ok && !r.suspect {
		return s.fault.set(s.pending.log.SyncRecord(r.place))
	}
	value, err := s.index.get(k.key())
	if err != nil {
		return s.Sync()
	}
	return s.fault.set(s.log.SyncRecord(placeIn(value)))
}

// recentBytes is how much of the log Evict leaves in the page cache: about three seconds at 20,000 trades a second.
const recentBytes = 16 << 20

// Evict drops all but the most recent records from the page cache. It is for a node that nobody reads
// from. Its writes then reuse the same memory, which in a virtual machine costs far less than new memory.
func (s *Store) Evict() { s.log.Evict(recentBytes) }

// Failed is closed when the store has stopped for good. Some of its writes
// happen in the background, so a node should watch this as well as its calls.
func (s *Store) Failed() <-chan struct{} { return s.fault.done }

// Err returns why Failed was closed, or nil.
func (s *Store) Err() error { return s.fault.Err() }

// Loss counts the bytes that failed their check, at Open and since.
func (s *Store) Loss() segment.Loss {
	return segment.Loss{Damaged: int(s.damaged.Load()), Torn: int(s.torn.Load())}
}

// Close syncs the store and releases its directory.
func (s *Store) Close() error {
	s.open.Lock()
	defer s.open.Unlock()
	if s.closed {
		return nil
	}
	s.closed = true
	s.checkpoints.running.Wait()
	err := errors.Join(s.rememberDamage(), s.index.close(), s.log.Close(), s.pending.log.Close(), s.lock.Close())
	if first := s.fault.Err(); first != nil {
		return first
	}
	return err
}

// enter starts a call, which must defer leave if there is no error.
func (s *Store) enter() error {
	s.open.RLock()
	err := s.fault.Err()
	if s.closed {
		err = fmt.Errorf("store: %w", fs.ErrClosed)
	}
	if err != nil {
		s.leave()
	}
	return err
}

func (s *Store) leave() { s.open.RUnlock() }

// A fault is the first error after which the store's state is in doubt.
type fault struct {
	once sync.Once
	done chan struct{}
	err  error
}

func newFault() *fault { return &fault{done: make(chan struct{})} }

// set records err unless it is nil, and then returns the first that was recorded.
func (f *fault) set(err error) error {
	if err == nil {
		return nil
	}
	f.once.Do(func() {
		f.err = fmt.Errorf("the store has stopped: %w", err)
		close(f.done)
	})
	return f.err
}

func (f *fault) Err() error {
	select {
	case <-f.done:
		return f.err
	default:
		return nil
	}
}
