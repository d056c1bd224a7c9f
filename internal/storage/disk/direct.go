package disk

import (
	"errors"
	"fmt"
	"io"
	"syscall"
	"unsafe"
)

const (
	// A read that bypasses the page cache gets no read-ahead, so a DirectReader reads
	// whole windows. It keeps several, as a refilled node's columns lie far from its blocks.
	windowSize = 256 << 10
	windows    = 8
	// sectorSize is the alignment that such a read needs, in the file and in memory.
	sectorSize = 4096
)

// A DirectReader reads files from the device, and neither uses nor fills the page cache.
// Where the system cannot do that, it reads as usual. It is for files whose bytes never
// change once written, and is not safe for concurrent use.
type DirectReader struct {
	FS FS
	// Pace is called after each read from the device, with its size. It may wait, and its
	// error fails the read.
	Pace func(bytes int) error

	windows [windows]window
	oldest  int
}

type window struct {
	path   string
	offset int64
	data   []byte
}

// Open returns a reader of one file. There is nothing to close.
func (r *DirectReader) Open(path string) io.ReaderAt { return directFile{r, path} }

// Forget makes the next reads go to the device again.
func (r *DirectReader) Forget() {
	for i := range r.windows {
		r.windows[i].path = ""
	}
}

type directFile struct {
	reader *DirectReader
	path   string
}

func (f directFile) ReadAt(p []byte, offset int64) (n int, err error) {
	for n < len(p) {
		data, err := f.reader.from(f.path, offset+int64(n))
		if err != nil {
			return n, err
		}
		n += copy(p[n:], data)
	}
	return n, nil
}

// from returns at least one byte of a file, from an offset on.
func (r *DirectReader) from(path string, offset int64) ([]byte, error) {
	within := offset % windowSize
	for _, w := range r.windows {
		if w.path == path && w.offset == offset-within && within < int64(len(w.data)) {
			return w.data[within:], nil
		}
	}
	w := &r.windows[r.oldest]
	r.oldest = (r.oldest + 1) % windows
	if w.data == nil {
		w.data = aligned(windowSize)
	}
	w.path = ""
	n, err := readUncached(r.FS, path, w.data[:windowSize], offset-within)
	if stop := r.Pace(n); stop != nil {
		return nil, stop
	}
	if err != nil && err != io.EOF {
		return nil, err
	}
	*w = window{path, offset - within, w.data[:n]}
	if within >= int64(n) {
		return nil, io.EOF
	}
	return w.data[within:], nil
}

func readUncached(fsys FS, path string, p []byte, offset int64) (int, error) {
	f, err := fsys.Open(path)
	if err != nil {
		return 0, err
	}
	defer f.Close()
	n, supported, err := readDirect(f, p, offset)
	if !supported {
		n, err = f.ReadAt(p, offset)
	}
	// Only the page cache turns every failure of the device into EIO. Without it, a bad sector is ENODATA.
	if err != nil && err != io.EOF && !errors.Is(err, syscall.EIO) {
		err = fmt.Errorf("%w: %w", syscall.EIO, err)
	}
	return n, err
}

func aligned(size int) []byte {
	buf := make([]byte, size+sectorSize)
	skip := int(-uintptr(unsafe.Pointer(&buf[0])) % sectorSize)
	return buf[skip : skip+size]
}
