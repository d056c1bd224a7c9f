package segment

import "tidewater.example/sealed/internal/storage/disk"

// A Range is some bytes of one segment, which need not be a whole record.
type Range struct {
	At   Place
	Into []byte
}

// ReadUnchecked fills each range. The caller must have a checksum of its own for each.
func (l *Log) ReadUnchecked(ranges ...Range) error {
	var f disk.File
	for i, r := range ranges {
		if i == 0 || r.At.Segment() != ranges[i-1].At.Segment() {
			opened, err := l.fs.Open(l.path(r.At.Segment()))
			if err != nil {
				return readError(r.At, err)
			}
			defer opened.Close()
			f = opened
		}
		if n, err := f.ReadAt(r.Into, int64(r.At.Offset())); n < len(r.Into) {
			return readError(r.At, err)
		}
	}
	return nil
}
