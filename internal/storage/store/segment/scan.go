package segment

import (
	"bytes"
	"errors"
	"io"
	"slices"

	"tidewater.example/sealed/internal/storage/disk"
)

// A Loss counts the stretches of a log whose bytes failed their check.
type Loss struct {
	Damaged int // had been synced: the disk lost them
	Torn    int // not known to have been synced, as after a loss of power
}

// A Stretch is the bytes of one segment from a place up to, but not including, another.
type Stretch struct{ From, To Place }

// Whole returns the stretch of a whole segment.
func Whole(segment uint32) Stretch { return Stretch{At(segment, 0), At(segment+1, 0) - 1} }

// Findings are what a scan learned beside the records.
type Findings struct {
	Loss
	// Unreadable lists where the disk failed reads. [Log.ScanStretch] tries again.
	Unreadable []Stretch
	// Label has the highest number that a witness held. It is unsure if the last
	// label was, or if an unreadable stretch follows that label.
	Label Label

	last witness
}

// A Visitor is given each record in turn. The payload is valid until it returns.
type Visitor func(p Place, kind Kind, payload []byte) error

// Scan visits, in order, the intact records at and after from, which is zero or
// came from End. Nothing may be appended meanwhile.
func (l *Log) Scan(from Place, visit Visitor) (Findings, error) {
	var found Findings
	segments, err := l.Segments()
	if err != nil {
		return found, err
	}
	previous := from.Segment()
	for _, segment := range segments {
		if segment < from.Segment() {
			continue
		}
		if segment > previous+1 {
			found.Damaged++ // whole files are gone
		}
		previous = segment
		if err := l.scan(Stretch{max(from, At(segment, 0)), At(segment+1, 0) - 1}, &found, visit); err != nil {
			return found, err
		}
	}
	return found, nil
}

// ScanStretch is Scan for a stretch that was unreadable. Appending may go on.
func (l *Log) ScanStretch(s Stretch, visit Visitor) (Findings, error) {
	var found Findings
	err := l.scan(s, &found, visit)
	if Unreadable(err) || Lost(err) {
		return Findings{Unreadable: []Stretch{s}}, nil
	}
	return found, err
}

func (l *Log) scan(s Stretch, found *Findings, visit Visitor) error {
	f, err := l.fs.Open(l.path(s.From.Segment()))
	if err != nil {
		return err
	}
	defer f.Close()
	size, err := sizeOf(f)
	if err != nil {
		return err
	}
	return l.marker.scan(f, min(size, int64(s.To.Offset())), s.From, found, visit)
}

// scan visits every intact record of one file, from p on.
func (m Marker) scan(f io.ReaderAt, size int64, p Place, found *Findings, visit Visitor) error {
	var buf []byte
	var holes []int64 // where the stretches start that no witness has covered yet
	for at := int64(p.Offset()); at < size; {
		record, start, unreadable, err := m.seek(f, size, At(p.Segment(), uint32(at)), buf)
		if err != nil {
			return err
		}
		place := At(p.Segment(), uint32(start))
		if unreadable {
			found.Unreadable = append(found.Unreadable, Stretch{At(p.Segment(), uint32(at)), place})
			found.Label.Unsure = true
		} else if start > at {
			holes = append(holes, at)
		}
		if record == nil {
			break
		}
		buf, at = record, start+int64(len(record))

		kind, payload := Kind(record[kindAt]), record[HeaderSize:]
		if kind != witnessKind {
			if err := visit(place, kind, payload); err != nil {
				return err
			}
		} else if w, ok := parseWitness(payload); ok {
			synced, _ := slices.BinarySearch(holes, int64(w.offset))
			holes = holes[synced:]
			found.Damaged += synced
			found.last = w
			if w.label != nil {
				found.Label = Label{max(found.Label.Reached, w.label.Reached), w.label.Unsure}
			}
		}
	}
	found.Torn += len(holes)
	return nil
}

// seek returns the first intact record at or after p and its offset, or nil and
// size. It reports whether the disk failed a read on the way.
func (m Marker) seek(f io.ReaderAt, size int64, p Place, buf []byte) (record []byte, at int64, unreadable bool, err error) {
	for at = int64(p.Offset()); at < size; {
		record, err = m.read(f, size, At(p.Segment(), uint32(at)), buf)
		if errors.Is(err, ErrUnreadable) {
			unreadable = true
		} else if !errors.Is(err, disk.ErrCorrupt) {
			return record, at, unreadable, err
		}
		var skipped bool
		at, skipped, err = m.next(f, size, at+1)
		if err != nil {
			return nil, 0, false, err
		}
		unreadable = unreadable || skipped
	}
	return nil, size, unreadable, nil
}

// next returns the offset of the first marker at or after from, or else size. It
// reads a page at a time, so that a bad sector hides no marker outside its own page.
func (m Marker) next(f io.ReaderAt, size, from int64) (at int64, unreadable bool, err error) {
	const page = 4096
	buf := make([]byte, 0, len(m)+page)
	for from < size {
		kept, want := len(buf), int(page-from%page) // what is kept may be the start of a marker
		n, err := f.ReadAt(buf[kept:kept+want], from)
		if Unreadable(err) {
			unreadable = true
		} else if err != nil && !Lost(err) {
			return 0, false, err
		}
		buf = buf[:kept+n]
		if i := bytes.Index(buf, m[:]); i >= 0 {
			return min(size, from+int64(i-kept)), unreadable, nil
		}
		if n < want {
			buf = buf[:0]
		}
		buf = append(buf[:0], buf[max(0, len(buf)-len(m)+1):]...)
		from += int64(want)
	}
	return size, unreadable, nil
}
