// Package segment is an append-only log of checksummed records in numbered files.
//
// No byte is written twice. Each run of a process starts a new segment, so a
// torn tail is left behind and never built upon. A reader that meets bytes it
// cannot verify skips to the next record that it can, so damage costs only the
// records that it touches. It follows that records must make sense one by one:
// after a loss of power, any subset of the unsynced ones may remain.
package segment

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io/fs"
	"math"
	"slices"
	"strconv"
	"strings"
	"sync"

	"tidewater.example/sealed/internal/disk"
)

// A Log is safe for concurrent use. Once a write or a sync has failed, every
// later one fails: the kernel may have dropped the pages, and would not say so twice.
type Log struct {
	fs     disk.FS
	dir    string
	marker Marker
	limit  uint32

	mu      sync.Mutex
	idle    sync.Cond // signalled when syncing ends
	syncing bool
	file    disk.File // nil until something is appended to a new segment
	next    Place     // where the next byte goes
	end     Place     // just past the last of the user's records
	synced  Place
	err     error
}

// Open opens or creates the log in dir, and makes all that it holds durable. A
// segment is closed once it reaches limit bytes.
func Open(fsys disk.FS, dir string, marker Marker, limit uint32) (*Log, error) {
	l := &Log{fs: fsys, dir: dir, marker: marker, limit: limit}
	l.idle.L = &l.mu
	if err := l.recover(); err != nil {
		return nil, fmt.Errorf("opening the log in %s: %w", dir, err)
	}
	return l, nil
}

func (l *Log) recover() error {
	if err := disk.MakeDir(l.fs, l.dir); err != nil {
		return err
	}
	segments, err := l.segments()
	if err != nil || len(segments) == 0 {
		return err
	}
	// A process that was killed leaves its last writes readable but not durable.
	last := segments[len(segments)-1]
	f, err := l.fs.OpenReadWrite(l.path(last), disk.Category)
	if err != nil {
		return err
	}
	size, err := sizeOf(f)
	if err := errors.Join(err, f.Sync(), f.Close()); err != nil {
		return err
	}
	l.end = At(last, uint32(size))
	l.next, l.synced = l.end, l.end
	return disk.SyncDir(l.fs, l.dir)
}

func (l *Log) path(segment uint32) string {
	return l.fs.PathJoin(l.dir, fmt.Sprintf("%08d.seg", segment))
}

func (l *Log) segments() ([]uint32, error) {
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
	if len(record)-HeaderSize > MaxPayload {
		return 0, fmt.Errorf("a record of %d bytes is over the limit of %d", len(record)-HeaderSize, MaxPayload)
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	for l.syncing && l.next.Offset() >= l.limit {
		l.idle.Wait()
	}
	if l.next.Offset() >= l.limit {
		l.finish()
	}
	if l.file == nil {
		l.begin()
	}
	p := l.next
	if l.write(kind, record); l.err != nil {
		return 0, l.err
	}
	l.end = l.next
	return p, nil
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

func (l *Log) begin() {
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
	l.do("writing", func() error {
		l.marker.frame(record, kind, l.next)
		_, err := l.file.WriteAt(record, int64(l.next.Offset())) // Write may change its argument
		l.next += Place(len(record))
		return err
	})
}

// attest notes that the log is durable up to p.
func (l *Log) attest(p Place) {
	if l.err == nil && p > l.synced {
		l.synced = p
		l.write(witness, binary.BigEndian.AppendUint32(make([]byte, HeaderSize, HeaderSize+4), p.Offset()))
	}
}

// finish makes the open segment durable and closes it. No sync is under way.
func (l *Log) finish() {
	if l.file == nil {
		return
	}
	l.do("syncing", l.file.SyncData)
	l.attest(l.end)
	l.do("syncing", l.file.SyncData)
	err := l.file.Close()
	l.do("closing", func() error { return err })
	l.file = nil
}

// Sync returns once every record appended before the call is durable. Callers
// that arrive during one fsync share the next, and appending goes on meanwhile.
func (l *Log) Sync() error {
	l.mu.Lock()
	defer l.mu.Unlock()
	for want := l.end; l.err == nil && l.synced < want; {
		if l.syncing {
			l.idle.Wait()
			continue
		}
		file, end := l.file, l.end
		l.syncing = true
		l.mu.Unlock()
		err := file.SyncData()
		l.mu.Lock()
		l.syncing = false
		l.idle.Broadcast()
		l.do("syncing", func() error { return err })
		l.attest(end)
	}
	return l.err
}

// End returns a place from which Scan finds just the records appended later.
func (l *Log) End() Place {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.end
}

// Read returns the record at p, or an error that wraps disk.ErrCorrupt if it is
// not there as written.
func (l *Log) Read(p Place) (Kind, []byte, error) {
	// Opening costs microseconds, and spares us a cache of open files.
	f, err := l.fs.Open(l.path(p.Segment()))
	if err != nil {
		return 0, nil, readError(p, err)
	}
	defer f.Close()
	record, err := l.marker.read(f, math.MaxUint32, p, nil)
	if err != nil {
		return 0, nil, err
	}
	return Kind(record[kindAt]), record[HeaderSize:], nil
}

// Scan visits, in order, the intact records at and after from, which is zero or
// came from End. Nothing may be appended meanwhile.
func (l *Log) Scan(from Place, visit Visitor) (Loss, error) {
	var loss Loss
	segments, err := l.segments()
	if err != nil {
		return loss, err
	}
	previous := from.Segment()
	for _, segment := range segments {
		if segment < from.Segment() {
			continue
		}
		if segment > previous+1 {
			loss.Damaged++ // whole files are gone
		}
		previous = segment
		if err := l.scan(max(from, At(segment, 0)), &loss, visit); err != nil {
			return loss, err
		}
	}
	return loss, nil
}

func (l *Log) scan(from Place, loss *Loss, visit Visitor) error {
	f, err := l.fs.Open(l.path(from.Segment()))
	if err != nil {
		return err
	}
	defer f.Close()
	size, err := sizeOf(f)
	if err != nil {
		return err
	}
	return l.marker.scan(f, size, from, loss, visit)
}

// Close makes the log durable. Reads still work afterwards.
func (l *Log) Close() error {
	l.mu.Lock()
	defer l.mu.Unlock()
	for l.syncing {
		l.idle.Wait()
	}
	l.finish()
	err := l.err
	if err == nil {
		l.err = fs.ErrClosed
	}
	return err
}
