package segment

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"slices"
	"syscall"

	"tidewater.example/sealed/internal/disk"
)

// A record is a header and a payload. The header is
//
//	marker (8) | version (1) | kind (1) | payload length (4) | checksum (4)
//
// and the checksum covers the record's place too, so that a record which the
// disk wrote to the wrong spot is damage.
const (
	versionAt  = len(Marker{})
	kindAt     = versionAt + 1
	lengthAt   = kindAt + 1
	checksumAt = lengthAt + 4

	// HeaderSize is the room that a record needs before its payload.
	HeaderSize = checksumAt + 4
	// MaxPayload bounds a record, and so what a damaged length can make us allocate.
	MaxPayload = 64 << 20

	version = 1
)

// A Marker starts every record of one log, and is how the next record is found
// after damage. It must be random and private: payloads come from strangers,
// who could otherwise plant a record inside one.
type Marker [8]byte

// A Kind tells a log's user what a payload is. Zero is the log's own.
type Kind uint8

// witness is written after each sync, and holds the offset that was synced.
// Unreadable bytes below that offset are damage and not a torn write.
const witness Kind = 0

// A Place is where a record starts. Later records have greater places.
type Place uint64

// At returns the place at an offset in a segment.
func At(segment, offset uint32) Place { return Place(segment)<<32 | Place(offset) }

// Segment returns the number of the file that p is in.
func (p Place) Segment() uint32 { return uint32(p >> 32) }

// Offset returns the position of p in its file.
func (p Place) Offset() uint32 { return uint32(p) }

func (p Place) String() string { return fmt.Sprintf("segment %d, byte %d", p.Segment(), p.Offset()) }

// frame fills in the first HeaderSize bytes of record.
func (m Marker) frame(record []byte, kind Kind, p Place) {
	copy(record, m[:])
	record[versionAt], record[kindAt] = version, byte(kind)
	binary.BigEndian.PutUint32(record[lengthAt:], uint32(len(record)-HeaderSize))
	binary.BigEndian.PutUint32(record[checksumAt:], checksum(record, p))
}

func checksum(record []byte, p Place) uint32 {
	sum := disk.Checksum(0, binary.BigEndian.AppendUint64(nil, uint64(p)))
	return disk.Checksum(disk.Checksum(sum, record[:checksumAt]), record[HeaderSize:])
}

// read returns the whole record at p in a file of the given size, in buf if it fits.
func (m Marker) read(f io.ReaderAt, size int64, p Place, buf []byte) ([]byte, error) {
	at := int64(p.Offset())
	buf = slices.Grow(buf[:0], HeaderSize)[:HeaderSize]
	if n, err := f.ReadAt(buf, at); n < HeaderSize {
		return nil, readError(p, err)
	}
	length := int64(binary.BigEndian.Uint32(buf[lengthAt:]))
	if Marker(buf) != m || length > min(MaxPayload, size-at-int64(HeaderSize)) {
		return nil, fmt.Errorf("%v: %w", p, disk.ErrCorrupt)
	}
	buf = slices.Grow(buf, int(length))[:HeaderSize+int(length)]
	if n, err := f.ReadAt(buf[HeaderSize:], at+int64(HeaderSize)); n < int(length) {
		return nil, readError(p, err)
	}
	if binary.BigEndian.Uint32(buf[checksumAt:]) != checksum(buf, p) {
		return nil, fmt.Errorf("%v: %w", p, disk.ErrCorrupt)
	}
	if buf[versionAt] != version {
		return nil, fmt.Errorf("%v: format version %d, but this build reads version %d", p, buf[versionAt], version)
	}
	return buf, nil
}

// Lost reports whether a read failed because the bytes are gone, and not for a
// passing reason such as too many open files.
func Lost(err error) bool {
	return errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF) ||
		errors.Is(err, fs.ErrNotExist) || errors.Is(err, syscall.EIO)
}

func readError(p Place, err error) error {
	if Lost(err) {
		return fmt.Errorf("%v: %w: %v", p, disk.ErrCorrupt, err)
	}
	return fmt.Errorf("%v: %w", p, err)
}

// next returns the offset of the first marker at or after from, or else size.
func (m Marker) next(f io.ReaderAt, size, from int64) (int64, error) {
	buf := make([]byte, 4096)
	for ; from < size; from += int64(len(buf) - len(m) + 1) {
		n, err := f.ReadAt(buf, from)
		if err != nil && !Lost(err) {
			return 0, err
		}
		if i := bytes.Index(buf[:n], m[:]); i >= 0 {
			return from + int64(i), nil
		}
	}
	return size, nil
}

// A Loss counts the stretches of a log that could not be read.
type Loss struct {
	Damaged int // had been synced: the disk lost them
	Torn    int // not known to have been synced, as after a loss of power
}

// A Visitor is given each record in turn. The payload is valid until it returns.
type Visitor func(p Place, kind Kind, payload []byte) error

// scan visits every intact record of one file, from p on.
func (m Marker) scan(f io.ReaderAt, size int64, p Place, loss *Loss, visit Visitor) error {
	var buf []byte
	var holes []int64 // where the stretches start that no witness has covered yet
	inHole := false
	for at := int64(p.Offset()); at < size; {
		p = At(p.Segment(), uint32(at))
		record, err := m.read(f, size, p, buf)
		if errors.Is(err, disk.ErrCorrupt) {
			if !inHole {
				holes, inHole = append(holes, at), true
			}
			if at, err = m.next(f, size, at+1); err == nil {
				continue
			}
		}
		if err != nil {
			return err
		}
		buf, inHole = record, false
		at += int64(len(record))

		if kind, payload := Kind(record[kindAt]), record[HeaderSize:]; kind != witness {
			if err := visit(p, kind, payload); err != nil {
				return err
			}
		} else if len(payload) == 4 {
			synced, _ := slices.BinarySearch(holes, int64(binary.BigEndian.Uint32(payload)))
			loss.Damaged += synced
			holes = holes[synced:]
		}
	}
	loss.Torn += len(holes)
	return nil
}
