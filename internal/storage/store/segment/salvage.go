package segment

import (
	"crypto/rand"
	"encoding/binary"
	"io"

	"tidewater.example/sealed/internal/storage/disk"
)

// Salvage reads the segments in dir and changes nothing. It visits each intact record, and hands over
// each stretch between them, with zeros for the pages that the disk will not read.
func Salvage(fsys disk.FS, dir string, visit Visitor, damaged func([]byte) error) error {
	l := &Log{fs: fsys, dir: dir}
	rand.Read(l.marker[:]) // until a segment shows its marker, all is damage
	segments, err := l.Segments()
	for _, segment := range segments {
		if err == nil {
			err = l.salvage(segment, visit, damaged)
		}
	}
	return err
}

func (l *Log) salvage(segment uint32, visit Visitor, damaged func([]byte) error) error {
	marker, known, size, err := l.markerOf(segment)
	if err != nil {
		return err
	}
	if known {
		l.marker = marker
	}
	f, err := l.fs.Open(l.path(segment))
	if err != nil {
		return err
	}
	defer f.Close()
	var record []byte
	for at := int64(0); at < size && err == nil; {
		var start int64
		record, start, _, err = l.marker.seek(f, size, At(segment, uint32(at)), record)
		if err == nil && start > at {
			err = damaged(readPages(f, at, start))
		}
		if err == nil && record != nil && Kind(record[kindAt]) != witnessKind {
			err = visit(At(segment, uint32(start)), Kind(record[kindAt]), record[HeaderSize:])
		}
		at = start + int64(len(record))
	}
	return err
}

// readPages reads a page at a time, because a disk fails the whole of a read that covers a bad sector.
func readPages(f io.ReaderAt, from, to int64) []byte {
	const page = 4096
	data := make([]byte, to-from)
	for at := from; at < to; {
		end := min(to, at+page-at%page)
		_, _ = f.ReadAt(data[at-from:end-from], at) // what is not read stays zero
		at = end
	}
	return data
}

// Claims returns the kind and the payload's length that a record's header states, unchecked.
func Claims(header []byte) (kind Kind, length uint32) {
	return Kind(header[kindAt]), binary.BigEndian.Uint32(header[lengthAt:])
}
