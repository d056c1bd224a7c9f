package spares

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"math"
	"slices"
	"sync"
	"sync/atomic"

	"tidewater.example/sealed/internal/base/quorum"
	"tidewater.example/sealed/internal/base/wire"
	"tidewater.example/sealed/internal/crypto/sign"
	"tidewater.example/sealed/internal/protocol/batch"
	"tidewater.example/sealed/internal/storage/disk"
	"tidewater.example/sealed/internal/storage/store/segment"
)

const (
	// DefaultBytes holds a round at the grid's peak with a third of the seats silent.
	DefaultBytes = 64 << 30
	// Spares take at most one part in freeParts of the space that they would otherwise leave free. They give way as that shrinks.
	freeParts = 2
	// maxSpareBatches bounds the memory that says where spares are, to about 100 MB.
	maxSpareBatches = 1 << 20

	// Spares are dropped a log at a time, so a log is small beside the cap.
	logsInCap   = 16
	maxSpareLog = 64 << 20
	// leastAlone is the smallest column with a record to itself, so that it can be read alone.
	leastAlone = 4 << 10
	// recentSpares is how much of a current log stays in the page cache: about 2 s of one gateway's at the worst.
	// Older spares are seldom read, and would push out the history that readers want.
	recentSpares = 16 << 20

	spareKind    segment.Kind = 1
	spareLogName              = "%010d-round-%d-%x"
)

// A Store keeps the columns that a dealer holds for other seats. They are public ciphertext and
// no part of history, so losing them loses no trade. Liars decide how many there are. So they
// have a cap, and no failure here needs to stop a node. At the cap the gateway that has the
// most loses its oldest, so that one cannot push out the others' by sending spares that nobody needs.
// It is safe for concurrent use.
type Store struct {
	// Reserve, if set before any call, returns the bytes of a disk of some size that do not count as free.
	Reserve func(total uint64) uint64

	fs       disk.FS
	dir      string
	maxBytes int64

	bytes, dropped atomic.Int64

	// An append holds its gateway's turn throughout, and lets go of mu while it closes or opens a log. That takes
	// three syncs, and a new round brings it upon all gateways at once.
	turns     sync.Map     // a *sync.Mutex for each gateway
	appending sync.RWMutex // which Close locks

	mu      sync.Mutex
	logs    []*spareLog                  // oldest first
	current map[sign.PublicKey]*spareLog // by gateway, the one that is written to
	listed  bool                         // logs includes those of earlier runs
	made    bool                         // dir is known to be durable
	next    uint64                       // the number of the next log
	room    int64                        // the cap, as of the last look at the disk
	records []byte                       // the last that were written, for their memory
	closed  bool
}

// A spareLog holds some of the spares of one round and one gateway.
type spareLog struct {
	number, round uint64
	gateway       sign.PublicKey
	bytes         int64
	log           *segment.Log // nil until it is loaded
	records       map[batch.ID][]spareRecord
	failed        bool // a write or a sync did, so its records may not be durable
}

type spareRecord struct {
	place segment.Place
	seats quorum.Seats
}

// New returns the spares under dir, with a cap of maxBytes, or of the default for 0.
// It does not touch the disk. Those of earlier runs can be read after Load.
func New(fsys disk.FS, dir string, maxBytes int64) *Store {
	return &Store{fs: fsys, dir: dir, maxBytes: cmp.Or(maxBytes, DefaultBytes), current: make(map[sign.PublicKey]*spareLog)}
}

func (s *Store) path(l *spareLog) string {
	return s.fs.PathJoin(s.dir, fmt.Sprintf(spareLogName, l.number, l.round, l.gateway[:]))
}

// list finds the logs of earlier runs, unless it has. Nothing is written before that, or they
// would not count toward the cap. s.mu is held.
func (s *Store) list() error {
	if s.closed {
		return fmt.Errorf("spare columns: %w", fs.ErrClosed)
	}
	if s.listed {
		return nil
	}
	names, err := s.fs.List(s.dir)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	slices.Sort(names)
	for _, name := range names {
		l := new(spareLog)
		var gateway []byte
		if _, err := fmt.Sscanf(name, spareLogName, &l.number, &l.round, &gateway); err == nil && len(gateway) == len(l.gateway) {
			l.gateway = sign.PublicKey(gateway)
			l.bytes = s.measure(l)
			s.bytes.Add(l.bytes)
			s.logs, s.next = append(s.logs, l), l.number+1
		}
	}
	s.listed = true
	return nil
}

// measure returns the size of a log's files. One that it cannot see is taken to be full.
func (s *Store) measure(l *spareLog) (bytes int64) {
	names, err := s.fs.List(s.path(l))
	if err != nil {
		return maxSpareLog
	}
	for _, name := range names {
		info, err := s.fs.Stat(s.fs.PathJoin(s.path(l), name))
		if err != nil {
			return maxSpareLog
		}
		bytes += info.Size()
	}
	return bytes
}

// Load reads the logs of earlier runs, the newest first. That can take a minute, in which the other
// methods work. It passes over a log that it cannot read, and tries that again at the next call.
func (s *Store) Load(ctx context.Context) error {
	s.mu.Lock()
	failures := s.list()
	unloaded := slices.DeleteFunc(slices.Clone(s.logs), func(l *spareLog) bool { return l.log != nil })
	s.mu.Unlock()
	for _, l := range slices.Backward(unloaded) {
		if ctx.Err() != nil {
			break
		}
		log, records, err := s.scan(l)
		s.mu.Lock()
		if slices.Contains(s.logs, l) {
			bytes := s.measure(l) // opening a log can repeat its last records
			s.bytes.Add(bytes - l.bytes)
			l.log, l.records, l.bytes = log, records, bytes
		} else {
			err = s.fs.RemoveAll(s.path(l)) // it was dropped meanwhile, and opening may have made it again
		}
		s.mu.Unlock()
		failures = cmp.Or(failures, err)
	}
	return failures
}

func (s *Store) scan(l *spareLog) (*segment.Log, map[batch.ID][]spareRecord, error) {
	var marker segment.Marker
	markers, _, err := segment.FindMarkers(s.fs, s.path(l), marker)
	if err != nil {
		return nil, nil, err
	}
	if len(markers) > 0 {
		marker = markers[0]
	} else {
		rand.Read(marker[:]) // it has no record that can be found
	}
	log, err := segment.Open(s.fs, s.path(l), marker, math.MaxUint32)
	if err != nil {
		return nil, nil, err
	}
	defer log.Close() // it is only read from here on
	records := make(map[batch.ID][]spareRecord)
	found, err := log.Scan(0, func(place segment.Place, _ segment.Kind, payload []byte) error {
		var g spareGroup
		if wire.Unmarshal(payload, &g) == nil {
			records[g.id] = append(records[g.id], spareRecord{place, g.seats()})
		}
		return nil
	})
	if err != nil {
		return nil, nil, err
	}
	if found.Damaged > 0 || len(found.Unreadable) > 0 {
		err = fmt.Errorf("%s: %w", s.path(l), disk.ErrCorrupt)
	}
	return log, records, err
}

// A spareGroup is the payload of a record.
type spareGroup struct {
	id      batch.ID
	columns []batch.Column
}

func (g *spareGroup) Code(c *wire.Codec) {
	g.id.Code(c)
	wire.List(c, &g.columns, quorum.MaxSeats)
}

func (g *spareGroup) seats() (seats quorum.Seats) {
	for _, col := range g.columns {
		seats.Add(col.Seat)
	}
	return seats
}

// appendRecord appends room for a header, and then the group.
func (g *spareGroup) appendRecord(buffer []byte) []byte {
	return wire.Append(append(buffer, make([]byte, segment.HeaderSize)...), g)
}

// Put keeps those of a batch's spares that are not kept yet, and returns once all are durable. It drops
// others to make room. After an error they may be lost, and the next Put starts a new log.
func (s *Store) Put(round uint64, gateway sign.PublicKey, id batch.ID, cols []batch.Column) error {
	if len(cols) == 0 {
		return nil
	}
	l, err := s.append(round, gateway, id, cols)
	if l == nil {
		return err
	}
	err = l.log.Sync()
	l.log.Evict(recentSpares)
	if err == nil || errors.Is(err, fs.ErrClosed) { // closing it has made it durable
		return nil
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	return cmp.Or(s.finish(l), err)
}

// append returns the log to sync, if there is one.
func (s *Store) append(round uint64, gateway sign.PublicKey, id batch.ID, cols []batch.Column) (*spareLog, error) {
	turn, _ := s.turns.LoadOrStore(gateway, new(sync.Mutex))
	turn.(*sync.Mutex).Lock()
	defer turn.(*sync.Mutex).Unlock()
	s.appending.RLock()
	defer s.appending.RUnlock()
	s.mu.Lock()
	defer s.mu.Unlock()
	if err := s.list(); err != nil {
		return nil, err
	}
	held := s.held(id)
	cols = slices.DeleteFunc(slices.Clone(cols), func(col batch.Column) bool { return held.Has(col.Seat) })
	if len(cols) == 0 {
		return s.current[gateway], nil
	}
	perRecord := len(cols)
	if len(cols[0].Pieces) >= leastAlone {
		perRecord = 1
	}
	const overhead = 128 // of a record, and of the witness that may follow it
	size := int64(len(cols) * (len(cols[0].Pieces) + overhead))
	if err := s.prepare(round, gateway, size); err != nil {
		return nil, err
	}
	l := s.current[gateway]
	l.bytes += size
	s.bytes.Add(size)
	var extents []segment.Extent
	var seats []quorum.Seats
	s.records = s.records[:0]
	for columns := range slices.Chunk(cols, perRecord) {
		g, start := spareGroup{id, columns}, len(s.records)
		s.records = g.appendRecord(s.records)
		extents, seats = append(extents, segment.Extent{Kind: spareKind, Size: len(s.records) - start}), append(seats, g.seats())
	}
	if err := l.log.AppendAll(s.records, extents); err != nil {
		return nil, cmp.Or(s.finish(l), err)
	}
	for i, e := range extents {
		l.records[id] = append(l.records[id], spareRecord{e.Place, seats[i]})
	}
	return l, nil
}

// held returns the seats whose columns of a batch are durable, or will be once its gateway's current log is synced. s.mu is held.
func (s *Store) held(id batch.ID) (seats quorum.Seats) {
	for _, l := range s.logs {
		for _, r := range l.records[id] {
			if !l.failed {
				seats |= r.seats
			}
		}
	}
	return seats
}

// lookAtDisk sets the cap. A file system that cannot say what is free leaves it at its highest. s.mu is held.
func (s *Store) lookAtDisk() {
	s.room = s.maxBytes
	usage, err := s.fs.GetDiskUsage(s.fs.PathDir(s.dir))
	if err != nil {
		return
	}
	free := usage.AvailBytes + uint64(s.bytes.Load())
	if s.Reserve != nil {
		free -= min(free, s.Reserve(usage.TotalBytes))
	}
	s.room = min(s.room, int64(free/freeParts))
}

// makeRoom drops logs until so many more bytes of a gateway's are within the cap. Each is the oldest
// of the gateway that would have the most. s.mu is held.
func (s *Store) makeRoom(gateway sign.PublicKey, size int64) (err error) {
	stuck := make(map[*spareLog]bool)
	for {
		batches := 0
		for _, l := range s.logs {
			batches += len(l.records)
		}
		overfull := s.bytes.Load()+size > s.room
		if !overfull && batches < maxSpareBatches {
			return nil
		}
		logs := slices.DeleteFunc(slices.Clone(s.logs), func(l *spareLog) bool { return stuck[l] })
		shares := make(map[sign.PublicKey]int64) // of the limit that is reached
		for _, l := range logs {
			if overfull {
				shares[l.gateway] += l.bytes
			} else {
				shares[l.gateway] += int64(len(l.records))
			}
		}
		if overfull {
			shares[gateway] += size
		}
		most := slices.Max(append(slices.Collect(maps.Values(shares)), 0))
		oldest := slices.IndexFunc(logs, func(l *spareLog) bool { return shares[l.gateway] == most })
		if oldest < 0 {
			return cmp.Or(err, errors.New("no other spare columns can make room"))
		}
		l := logs[oldest]
		if failure := s.remove(l); failure != nil {
			stuck[l], err = true, failure
		} else {
			s.dropped.Add(l.bytes)
		}
	}
}

// remove needs no sync, since a log that comes back is counted and removed again. s.mu is held.
func (s *Store) remove(l *spareLog) error {
	if s.current[l.gateway] == l {
		delete(s.current, l.gateway)
		l.failed = l.log.Close() != nil
	}
	if err := s.fs.RemoveAll(s.path(l)); err != nil {
		return err
	}
	s.logs = slices.DeleteFunc(s.logs, func(other *spareLog) bool { return other == l })
	s.bytes.Add(-l.bytes)
	return nil
}

// Trim removes the spares of rounds before first, and others too if the disk has filled up around them.
func (s *Store) Trim(first uint64) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	failures := s.list()
	if failures != nil || len(s.logs) == 0 {
		return failures
	}
	for _, l := range slices.Clone(s.logs) {
		if l.round < first {
			failures = cmp.Or(failures, s.remove(l))
		}
	}
	s.lookAtDisk()
	return cmp.Or(failures, s.makeRoom(sign.PublicKey{}, 0))
}

// Get returns the spares of a batch that can be read, or fewer if a seat's is among them.
func (s *Store) Get(id batch.ID, seat int) (cols []batch.Column) {
	type source struct {
		log *segment.Log
		spareRecord
	}
	var sources []source // those that have the seat's column first
	s.mu.Lock()
	for _, l := range s.logs {
		for _, r := range l.records[id] {
			at := len(sources)
			if r.seats.Has(seat) {
				at = 0
			}
			sources = slices.Insert(sources, at, source{l.log, r})
		}
	}
	s.mu.Unlock()
	var found quorum.Seats
	for _, from := range sources {
		var g spareGroup
		_, payload, err := from.log.Read(from.place)
		if err != nil || wire.Unmarshal(payload, &g) != nil || g.id != id {
			continue
		}
		cols = append(cols, slices.DeleteFunc(g.columns, func(col batch.Column) bool { return found.Has(col.Seat) })...)
		found |= from.seats
		if found.Has(seat) {
			break
		}
	}
	return cols
}

// Has reports whether any spare of a batch is kept, without reading it.
func (s *Store) Has(id batch.ID) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.held(id) != 0
}

// Bytes returns about how much of the disk the spares take.
func (s *Store) Bytes() int64 { return s.bytes.Load() }

// Dropped returns the bytes of the spares that were dropped for want of room, before their time.
func (s *Store) Dropped() int64 { return s.dropped.Load() }

// Close ends all writing.
func (s *Store) Close() (err error) {
	s.appending.Lock()
	defer s.appending.Unlock()
	s.mu.Lock()
	defer s.mu.Unlock()
	s.closed = true
	for _, l := range s.current {
		err = cmp.Or(err, s.finish(l))
	}
	return err
}
