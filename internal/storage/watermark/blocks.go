package watermark

// The watermark binds a dealer to its last lock, and to the height after its last block. Liars can
// see to it that no other honest dealer has the votes behind either. So those lie beside the
// watermark, each with its block, where an old data folder cannot take them away.

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"strings"
	"sync"
	"syscall"

	"tidewater.example/sealed/internal/storage/disk"
)

// A blockFile holds a checksum, a length, so many bytes, and then whatever is left of longer contents.
type blockFile struct {
	fs   disk.FS
	path string
	mu   sync.Mutex // held over each write

	checkFolder func() error
}

func (f *File) blockFile(name string) *blockFile {
	return &blockFile{fs: f.fs, path: strings.TrimSuffix(f.path, Suffix) + "." + name + Suffix, checkFolder: f.checkFolder}
}

// write makes data durable if it is still wanted. A crash leaves the old content, the new one, or none.
func (b *blockFile) write(data []byte, wanted func() bool) error {
	b.mu.Lock()
	defer b.mu.Unlock()
	if !wanted() {
		return nil
	}
	_, err := b.fs.Stat(b.path)
	isNew := errors.Is(err, fs.ErrNotExist)
	file, err := b.fs.OpenReadWrite(b.path, disk.Category)
	if err != nil {
		return fmt.Errorf("opening %s: %w", b.path, err)
	}
	if err := b.checkFolder(); err != nil { // after the file is open, so that no mount can come between
		return errors.Join(err, file.Close())
	}
	if _, err = file.WriteAt(frame(data), 0); err == nil {
		err = file.SyncData()
	}
	switch err = errors.Join(err, file.Close()); {
	case errors.Is(err, syscall.EIO): // a bad sector would fail every later write in place too
		err = disk.WriteAnew(b.fs, b.path, frame(data))
	case err == nil && isNew:
		err = disk.SyncDir(b.fs, b.fs.PathDir(b.path))
	}
	if err != nil {
		return fmt.Errorf("writing %s: %w", b.path, err)
	}
	return nil
}

func frame(data []byte) []byte {
	content := make([]byte, 8, 8+len(data))
	binary.BigEndian.PutUint32(content[4:], uint32(len(data)))
	content = append(content, data...)
	binary.BigEndian.PutUint32(content, disk.Checksum(1, content[4:]))
	return content
}

// read returns nil if the file is missing or damaged.
func (b *blockFile) read() []byte {
	file, err := b.fs.Open(b.path)
	if err != nil {
		return nil
	}
	defer file.Close()
	content, _ := io.ReadAll(file) // the checksum shows whether enough was read
	if len(content) < 8 {
		return nil
	}
	end := 8 + uint64(binary.BigEndian.Uint32(content[4:]))
	if end > uint64(len(content)) || binary.BigEndian.Uint32(content) != disk.Checksum(1, content[4:end]) {
		return nil
	}
	return content[8:end]
}

// Spare implements signing.Mirror.
func (f *File) Spare(slot int) []byte { return f.spares[slot].read() }

// SetSpare implements signing.Mirror. Like SetRecord, it ignores the engine of an epoch that has closed.
func (f *File) SetSpare(epoch uint64, slot int, spare []byte) error {
	return f.spares[slot].write(spare, func() bool { return epoch+1 >= f.Mark().Epochs })
}

// Tip returns the block that was last given to SetTip, or nil if that is lost.
func (f *File) Tip() []byte { return f.tip.read() }

// SetTip keeps a sealed block, unless the node has held one as late. It must come before Hold.
// One file is enough: if a crash tears it, the new block's voters have the old one.
func (f *File) SetTip(height uint64, block []byte) error {
	return f.tip.write(block, func() bool { return height > f.Mark().Height })
}
