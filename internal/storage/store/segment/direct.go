package segment

import (
	"fmt"
	"math"

	"tidewater.example/sealed/internal/storage/disk"
)

// ReadDirect is Read by way of r, and so from the device and not from the page cache.
func (l *Log) ReadDirect(r *disk.DirectReader, p Place) (Kind, []byte, error) {
	path := l.path(p.Segment())
	record, err := l.marker.read(r.Open(path), math.MaxUint32, p, nil)
	if err != nil {
		return 0, nil, fmt.Errorf("%s: %w", path, err)
	}
	return Kind(record[kindAt]), record[HeaderSize:], nil
}
