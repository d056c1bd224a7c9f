package segment

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"slices"
	"syscall"

	"tidewater.example/sealed/internal/storage/disk"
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

// witnessKind is that of the record which follows each sync.
const witnessKind Kind = 0

// A Label is what a log's user knew about its own progress. Witnesses repeat it, so
// that a scan can tell how far the user had come even if the last records are damaged.
type Label struct {
	Reached uint64 // never falls
	Unsure  bool   // the user may have come further, in records that it could not read
}

// A Writer tells one opening of a log from every other, and is zero if unknown. Each segment has one.
// After a rollback the segments get their old numbers again, but not their old writers.
type Writer uint64

// A witness says what a sync made durable.
type witness struct {
	offset uint32 // bytes below it that fail their check are damage, and not a torn write
	writer Writer
	label  *Label // nil after the copy that Open makes, when the user has yet to give one
}

const (
	offsetSize = 4
	bareSize   = offsetSize + 8 // of a witness without a label
	labelSize  = 8 + 1
)

// record lays the witness out, with room for the header.
func (w witness) record() []byte {
	record := binary.BigEndian.AppendUint32(make([]byte, HeaderSize, HeaderSize+bareSize+labelSize), w.offset)
	record = binary.BigEndian.AppendUint64(record, uint64(w.writer))
	if w.label == nil {
		return record
	}
	var unsure byte
	if w.label.Unsure {
		unsure = 1
	}
	return append(binary.BigEndian.AppendUint64(record, w.label.Reached), unsure)
}

func parseWitness(payload []byte) (w witness, ok bool) {
	if len(payload) == bareSize+labelSize {
		w.label = &Label{Reached: binary.BigEndian.Uint64(payload[bareSize:]), Unsure: payload[len(payload)-1] != 0}
	} else if len(payload) != bareSize {
		return w, false
	}
	w.offset, w.writer = binary.BigEndian.Uint32(payload), Writer(binary.BigEndian.Uint64(payload[offsetSize:]))
	return w, true
}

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

// ErrUnreadable means that the device refused a read. It says nothing about the
// bytes, which the next read may return intact.
var ErrUnreadable = errors.New("the disk failed a read")

// Lost reports whether a read failed because the file is gone or too short.
func Lost(err error) bool {
	return errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF) || errors.Is(err, fs.ErrNotExist)
}

// Unreadable reports whether a read failed in the device or in the file system's
// own checks, and not for want of a resource such as open files.
func Unreadable(err error) bool {
	const structureNeedsCleaning = syscall.Errno(117) // EUCLEAN, which only Linux names
	return errors.Is(err, syscall.EIO) || errors.Is(err, syscall.EBADMSG) || errors.Is(err, structureNeedsCleaning)
}

func readError(p Place, err error) error {
	switch {
	case Lost(err):
		return fmt.Errorf("%v: %w: %v", p, disk.ErrCorrupt, err)
	case Unreadable(err):
		return fmt.Errorf("%v: %w: %v", p, ErrUnreadable, err)
	}
	return fmt.Errorf("%v: %w", p, err)
}
