package cold

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"

	"tidewater.example/sealed/internal/storage/archive"
	"tidewater.example/sealed/internal/storage/disk"
	"tidewater.example/sealed/internal/storage/volume"
)

// A bad sibling can bury a file under more versions than any listing reaches, and nobody may delete them. So a node
// notes the version of each file that it has found good, and asks for that by name. A pin is only a hint: what it leads
// to is checked like any copy. It is not synced, since the survey at the next start would find the copy again.
//
//	pin = u32(checksum of the file's name and the rest) ‖ u64(size) ‖ u8(length) ‖ version ‖ zeros

const (
	pinBytes  = 128
	pinHeader = 4 + 8 + 1
)

// KeepPins has the Reader keep its pins in a folder. It comes before any other call.
// A folder archive needs none, since whoever can write there can delete.
func (r *Reader) KeepPins(fsys disk.FS, dir string) *Reader {
	for _, s := range r.Sites {
		if !s.IsFolder() {
			s.fs, s.pins = fsys, fsys.PathJoin(dir, fmt.Sprintf("pins-%08x", disk.Checksum(1, []byte(s.String()))))
		}
	}
	return r
}

func pinOffset(r *volume.Record, k volume.Kind) int64 {
	const kinds = 3
	return (int64(r.Number)*kinds + int64(min(k-volume.Common, kinds-1))) * pinBytes
}

func encodePin(c archive.Copy) []byte {
	pin := make([]byte, pinBytes)
	binary.BigEndian.PutUint64(pin[4:], uint64(c.Size))
	pin[pinHeader-1] = byte(copy(pin[pinHeader:], c.Version))
	binary.BigEndian.PutUint32(pin, disk.Checksum(disk.Checksum(1, []byte(c.Name)), pin[4:]))
	return pin
}

// Pinned returns the copy of a file that was last found good, if that is known.
func (s *Site) Pinned(r *volume.Record, k volume.Kind) (c archive.Copy, known bool) {
	if s.fs == nil {
		return c, false
	}
	f, err := s.fs.Open(s.pins)
	if err != nil {
		return c, false
	}
	defer f.Close()
	pin := make([]byte, pinBytes)
	n, _ := f.ReadAt(pin, pinOffset(r, k))
	version := pin[pinHeader:min(pinHeader+int(pin[pinHeader-1]), pinBytes)]
	c = archive.Copy{Name: r.Name(s.ledger, k), Version: string(version), Size: int64(binary.BigEndian.Uint64(pin[4:]))}
	return c, n == pinBytes && bytes.Equal(pin, encodePin(c))
}

// Pin notes a good copy.
func (s *Site) Pin(r *volume.Record, k volume.Kind, c archive.Copy) error {
	if old, known := s.Pinned(r, k); s.fs == nil || known && old == c {
		return nil
	}
	if len(c.Version) > pinBytes-pinHeader {
		return fmt.Errorf("%v gives its versions names of over %d bytes", s, pinBytes-pinHeader)
	}
	s.pinning.Lock()
	defer s.pinning.Unlock()
	f, err := s.fs.OpenReadWrite(s.pins, disk.Category)
	if err != nil {
		return err
	}
	_, err = f.WriteAt(encodePin(c), pinOffset(r, k))
	return errors.Join(err, f.Close())
}
