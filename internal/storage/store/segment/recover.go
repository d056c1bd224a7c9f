package segment

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io/fs"
	"slices"

	"tidewater.example/sealed/internal/storage/disk"
)

// recover finds the log's end, and makes all that can be read durable.
//
// Syncing the last segment is not enough. After a failed fsync, Linux keeps the
// pages readable and marks them clean, so a later fsync succeeds without writing
// them, and they vanish when they are evicted. So the records after the last
// witness are written again, to a new segment. Earlier segments need nothing: each
// was synced or copied before the next one got its name.
func (l *Log) recover() (err error) {
	if err := disk.MakeDir(l.fs, l.dir); err != nil {
		return err
	}
	if l.folder, err = l.fs.OpenDir(l.dir); err != nil {
		return err
	}
	segments, err := l.Segments()
	if err != nil || len(segments) == 0 {
		return err
	}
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
	l.found = l.end
	w, err := l.lastWitness(l.end)
	if err != nil {
		return err
	}
	l.endWriter = w.writer
	if err := l.copyToNewSegment(Stretch{At(last, w.offset), l.end}); err != nil {
		return err
	}
	l.next, l.synced = l.end, l.end
	return disk.SyncDir(l.fs, l.dir)
}

// lastWitness returns that of the segment which ends at a place, or a zero one if it has
// none. It looks at the segment's end first, since the last witness is near it.
func (l *Log) lastWitness(end Place) (witness, error) {
	for window := Place(64 << 10); ; window *= 8 {
		var found Findings
		from := end - min(window, Place(end.Offset()))
		err := l.scan(Stretch{from, end}, &found, func(Place, Kind, []byte) error { return nil })
		if err != nil || found.last.offset > 0 || from.Offset() == 0 {
			return found.last, err
		}
	}
}

// copyToNewSegment durably repeats the records of a stretch, if it has any. The
// new segment gets its name only when it is whole, so starts that fail again and
// again leave nothing behind.
func (l *Log) copyToNewSegment(s Stretch) error {
	next := At(s.From.Segment()+1, 0)
	path := l.path(next.Segment())
	var draft disk.File
	write := func(kind Kind, record []byte) (err error) {
		if draft == nil {
			draft, err = l.fs.Create(path+disk.DraftSuffix, disk.Category)
			if err != nil {
				draft = nil
				return err
			}
		}
		l.marker.frame(record, kind, next)
		_, err = draft.WriteAt(record, int64(next.Offset()))
		next += Place(len(record))
		return err
	}
	err := l.scan(s, new(Findings), func(_ Place, kind Kind, payload []byte) error {
		return write(kind, append(make([]byte, HeaderSize, HeaderSize+len(payload)), payload...))
	})
	if draft == nil {
		return err
	}
	if err == nil {
		err = write(witnessKind, witness{offset: next.Offset(), writer: l.writer}.record())
	}
	if err == nil {
		err = draft.Sync()
	}
	if err := errors.Join(err, draft.Close()); err != nil {
		return fmt.Errorf("writing %s: %w", path+disk.DraftSuffix, err)
	}
	l.end, l.endWriter = next, l.writer
	return l.fs.Rename(path+disk.DraftSuffix, path)
}

// FindMarkers returns the markers under which the segments in dir hold an intact
// record, and whether the segments hold any bytes at all. It stops at the expected
// marker, and so reads one record of a healthy log.
func FindMarkers(fsys disk.FS, dir string, expected Marker) (markers []Marker, written bool, err error) {
	l := &Log{fs: fsys, dir: dir}
	segments, err := l.Segments()
	if errors.Is(err, fs.ErrNotExist) {
		return nil, false, nil
	} else if err != nil {
		return nil, false, err
	}
	for _, segment := range segments {
		m, ok, size, err := l.markerOf(segment)
		if err != nil {
			return nil, false, err
		}
		written = written || size > 0
		if ok && !slices.Contains(markers, m) {
			markers = append(markers, m)
		}
		if ok && m == expected {
			break
		}
	}
	return markers, written, nil
}

// markerOf tries the bytes with which a segment's first and second records start.
// It looks nowhere else, because a stranger's payload could imitate a record under
// a marker of the stranger's choosing.
func (l *Log) markerOf(segment uint32) (m Marker, ok bool, size int64, err error) {
	f, err := l.fs.Open(l.path(segment))
	if err != nil {
		return m, false, 0, err
	}
	defer f.Close()
	size, err = sizeOf(f)
	if err != nil {
		return m, false, 0, err
	}
	var header [HeaderSize]byte
	var at int64
	for range 2 {
		if n, _ := f.ReadAt(header[:], at); n < HeaderSize {
			break
		}
		m = Marker(header[:])
		if m != (Marker{}) { // which a page of zeros would match at every byte
			record, _, _, err := m.seek(f, size, At(segment, uint32(at)), nil)
			if record != nil || err != nil {
				return m, err == nil, size, err
			}
		}
		at += int64(HeaderSize) + int64(binary.BigEndian.Uint32(header[lengthAt:]))
	}
	return m, false, size, nil
}
