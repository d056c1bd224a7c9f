// Package segment is an append-only log of checksummed records in numbered files.
//
// No byte is written twice. Each run of a process starts a new segment, so a
// torn tail is left behind and never built upon. A reader that meets bytes it
// cannot verify skips to the next record that it can, so damage costs only the
// records that it touches. It follows that records must make sense one by one:
// after a loss of power, any subset of the unsynced ones may remain. A record may
// also appear twice, because [Open] copies those that no sync is known to cover.
package segment

import (
	"errors"
	"fmt"
	"io/fs"
	"math"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"sync"

	"tidewater.example/sealed/internal/storage/disk"
)

// A Log is safe for concurrent use. Once a write or a sync has failed, every
// later one fails: the kernel may have dropped the pages, and would not say so twice.
// The same holds once the open segment has lost its name, or its end.
type Log struct {
	fs     disk.FS
	dir    string
	marker Marker
	limit  uint32
	writer Writer
	folder disk.File // dir, held open since some file systems would otherwise renumber it

	mu      sync.Mutex
	idle    sync.Cond // signalled when syncing ends
	syncing bool
	file    disk.File // nil until something is appended to a new segment
	next    Place     // where the next byte goes
	end     Place     // just past the last of the user's records
	found   Place     // where the log ended before Open added to it
	synced  Place
	evicted Place // how far Evict has got
	label   Label
	doomed  bool // its user is about to remove it
	err     error

	endWriter Writer // of the segment that end is in
}

// Open opens or creates the log in dir, and makes all that it holds durable. A
// segment is closed once it reaches limit bytes.
func Open(fsys disk.FS, dir string, marker Marker, limit uint32) (*Log, error) {
	l := &Log{fs: fsys, dir: dir, marker: marker, limit: limit, writer: Writer(rand.Uint64() | 1)}
	l.idle.L = &l.mu
	if err := l.recover(); err != nil {
		l.releaseFolder()
		return nil, fmt.Errorf("opening the log in %s: %w", dir, err)
	}
	return l, nil
}

func (l *Log) path(segment uint32) string {
	return l.fs.PathJoin(l.dir, fmt.Sprintf("%08d.seg", segment))
}

// Length returns the size of a segment's file.
func (l *Log) Length(segment uint32) (int64, error) {
	info, err := l.fs.Stat(l.path(segment))
	if err != nil {
		return 0, err
	}
	return info.Size(), nil
}

// Segments returns the numbers of the log's files, in order.
func (l *Log) Segments() ([]uint32, error) {
	names, err := l.fs.List(l.dir)
	var segments []uint32
	for _, name := range names {
		digits, ok := strings.CutSuffix(name, ".seg")
		if n, err := strconv.ParseUint(digits, 10, 31); ok && err == nil {
			segments = append(segments, uint32(n))
		}
	}
	slices.Sort(segments)
	return segments, err
}

// Last returns the number of the latest segment, or 0 if there is none.
func (l *Log) Last() uint32 {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.next.Segment()
}

// Remove durably deletes segments before the last. Scan then counts them as damage, and ScanStretch does not.
func (l *Log) Remove(segments ...uint32) error {
	for _, segment := range segments {
		if err := l.fs.Remove(l.path(segment)); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
	}
	return disk.SyncDir(l.fs, l.dir)
}

func sizeOf(f disk.File) (int64, error) {
	info, err := f.Stat()
	if err != nil {
		return 0, err
	}
	return min(info.Size(), math.MaxUint32), nil
}

// Append writes a record, which is readable at once and durable after Sync. The
// payload is record[HeaderSize:]; Append fills in the bytes before it.
func (l *Log) Append(kind Kind, record []byte) (Place, error) {
	one := []Extent{{Kind: kind, Size: len(record)}}
	err := l.AppendAll(record, one)
	return one[0].Place, err
}

// An Extent describes one of several records that lie end to end in a buffer.
type Extent struct {
	Kind  Kind
	Size  int   // with the header
	Place Place // set by AppendAll
}

// AppendAll is Append for records that lie end to end. It makes one write for each segment that they reach.
// The kernel caches a large write in large pages, which halves its work. See journal/standby-cpu.md.
func (l *Log) AppendAll(records []byte, extents []Extent) error {
	for _, e := range extents {
		if e.Size-HeaderSize > MaxPayload {
			return fmt.Errorf("a record of %d bytes is over the limit of %d", e.Size-HeaderSize, MaxPayload)
		}
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	for len(extents) > 0 {
		l.ensureSegment()
		size := 0
		for ; len(extents) > 0 && (size == 0 || int64(l.next.Offset())+int64(size) < int64(l.limit)); extents = extents[1:] {
			e := &extents[0]
			e.Place = l.next + Place(size)
			l.marker.frame(records[size:][:e.Size], e.Kind, e.Place)
			size += e.Size
		}
		l.writeFramed(records[:size])
		if l.err != nil {
			return l.err
		}
		l.end, l.endWriter, records = l.next, l.writer, records[size:]
	}
	return nil
}

// Begin makes a segment, unless one is open, so that the next record need not wait for that. A failure is reported by Append.
func (l *Log) Begin() {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.ensureSegment()
}

// ensureSegment leaves a segment open that has yet to reach the limit.
func (l *Log) ensureSegment() {
	for l.syncing && l.next.Offset() >= l.limit {
		l.idle.Wait()
	}
	if l.next.Offset() >= l.limit {
		l.finish()
	}
	if l.file == nil {
		l.begin()
	}
}

// do takes one step towards the disk, unless an earlier one has failed.
func (l *Log) do(what string, step func() error) {
	if l.err != nil {
		return
	}
	if err := step(); err != nil {
		l.err = fmt.Errorf("%s %s: %w", what, l.path(l.next.Segment()), err)
	}
}

// checkName fails the log if a later run would not find the open segment, or the folder if none is open.
func (l *Log) checkName() {
	switch {
	case l.err != nil || l.doomed:
	case l.file != nil:
		l.err = disk.Named(l.fs, l.path(l.next.Segment()), l.file)
		l.do("checking", l.checkLength)
	default:
		l.err = disk.Named(l.fs, l.dir, l.folder)
	}
}

// checkLength fails if the open segment was cut short. A write would give it its length again, and hide the cut from a start.
func (l *Log) checkLength() error {
	size, err := sizeOf(l.file)
	if err == nil && size < int64(l.next.Offset()) {
		return fmt.Errorf("it was cut from %d bytes to %d while in use", l.next.Offset(), size)
	}
	return err
}

// Check fails, as the next Sync would, if the open segment has lost its name. It waits for no sync.
func (l *Log) Check() error {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.checkName()
	return l.err
}

// Doom says that the log's files are about to be removed on purpose, so that this fails no call.
func (l *Log) Doom() {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.doomed = true
}

func (l *Log) begin() {
	l.checkName()
	l.do("creating", func() (err error) {
		l.next = At(l.next.Segment()+1, 0)
		if l.file, err = l.fs.Create(l.path(l.next.Segment()), disk.Category); err != nil {
			l.file = nil
			return err
		}
		return disk.SyncDir(l.fs, l.dir)
	})
}

func (l *Log) write(kind Kind, record []byte) {
	l.marker.frame(record, kind, l.next)
	l.writeFramed(record)
}

func (l *Log) writeFramed(records []byte) {
	l.do("writing", l.checkLength)
	l.do("writing", func() error {
		_, err := l.file.WriteAt(records, int64(l.next.Offset())) // Write may change its argument
		l.next += Place(len(records))
		return err
	})
}

// Label returns the label that the next witness will carry.
func (l *Log) Label() Label {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.label
}

// Reach raises the label. The number must describe only what has been appended.
func (l *Log) Reach(reached uint64) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.label.Reached = max(l.label.Reached, reached)
}

// SetUnsure changes that part of the label.
func (l *Log) SetUnsure(unsure bool) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.label.Unsure = unsure
}

// SaveLabel makes the label durable now, in a new segment. Otherwise it waits for the
// next record that is synced.
func (l *Log) SaveLabel() error {
	l.mu.Lock()
	defer l.mu.Unlock()
	for l.syncing {
		l.idle.Wait()
	}
	l.finish()
	l.begin()
	l.write(witnessKind, witness{writer: l.writer, label: &l.label}.record())
	l.do("syncing", func() error { return l.file.SyncData() })
	l.checkName()
	return l.err
}

// attest notes that the log is durable up to p, where it had this label.
func (l *Log) attest(p Place, label Label) {
	if l.err == nil && p > l.synced {
		l.synced = p
		l.write(witnessKind, witness{p.Offset(), l.writer, &label}.record())
	}
}

// finish makes the open segment durable and closes it. No sync is under way.
func (l *Log) finish() {
	if l.file == nil {
		return
	}
	if l.synced < l.end {
		l.do("syncing", l.file.SyncData)
		l.attest(l.end, l.label)
	}
	l.do("syncing", l.file.SyncData)
	l.checkName()
	err := l.file.Close()
	l.do("closing", func() error { return err })
	l.file = nil
}

// Sync returns once every record appended before the call is durable. Callers
// that arrive during one fsync share the next, and appending goes on meanwhile.
func (l *Log) Sync() error { return l.SyncRecord(l.End()) }

// SyncRecord is Sync for the records up to the one at p. It starts no sync for later ones.
func (l *Log) SyncRecord(p Place) error {
	l.mu.Lock()
	defer l.mu.Unlock()
	for want := min(p+1, l.end); l.err == nil && l.synced < want; {
		if l.syncing {
			l.idle.Wait()
			continue
		}
		file, end, label := l.file, l.end, l.label
		l.syncing = true
		l.mu.Unlock()
		err := file.SyncData()
		l.mu.Lock()
		l.syncing = false
		l.idle.Broadcast()
		l.do("syncing", func() error { return err })
		l.attest(end, label)
	}
	l.checkName()
	return l.err
}

// End returns a place from which Scan finds just the records appended later.
func (l *Log) End() Place {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.end
}

// EndWriter returns the writer of the segment that End is in.
func (l *Log) EndWriter() Writer {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.endWriter
}

// Spans reports whether the log that Open found still came as far as p, which an earlier run had from End,
// and writer from EndWriter. It does not if p's file has since been removed, cut short or written by another.
func (l *Log) Spans(p Place, writer Writer) (bool, error) {
	if p == 0 || p > l.found {
		return p == 0, nil
	}
	info, err := l.fs.Stat(l.path(p.Segment()))
	if errors.Is(err, fs.ErrNotExist) {
		return false, nil
	}
	if err != nil || info.Size() < int64(p.Offset()) {
		return false, err
	}
	w, err := l.lastWitness(At(p.Segment(), uint32(min(info.Size(), math.MaxUint32))))
	return w.writer == writer || w.writer == 0 || writer == 0, err
}

// Read returns the record at p. The error wraps disk.ErrCorrupt if the record is
// not there as written, and ErrUnreadable if the disk would not say. It names the file.
func (l *Log) Read(p Place) (Kind, []byte, error) { return l.ReadInto(p, nil) }

// ReadInto is Read. Unless buffer is nil, the record is read into it, and it grows as needed.
func (l *Log) ReadInto(p Place, buffer *[]byte) (Kind, []byte, error) {
	if buffer == nil {
		buffer = new([]byte)
	}
	// Opening costs microseconds, and spares us a cache of open files.
	f, err := l.fs.Open(l.path(p.Segment()))
	if err != nil {
		return 0, nil, readError(p, err)
	}
	defer f.Close()
	record, err := l.marker.read(f, math.MaxUint32, p, *buffer)
	if err != nil {
		return 0, nil, fmt.Errorf("%s: %w", l.path(p.Segment()), err)
	}
	*buffer = record
	return Kind(record[kindAt]), record[HeaderSize:], nil
}

func (l *Log) releaseFolder() {
	if l.folder != nil {
		l.folder.Close() // nothing was written through it
		l.folder = nil
	}
}

// Close makes the log durable. Reads still work afterwards.
func (l *Log) Close() error {
	l.mu.Lock()
	defer l.mu.Unlock()
	for l.syncing {
		l.idle.Wait()
	}
	l.finish()
	l.releaseFolder()
	err := l.err
	if err == nil {
		l.err = fs.ErrClosed
	}
	return err
}
