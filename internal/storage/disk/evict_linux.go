package disk

import (
	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"
)

// Evict advises the kernel to drop a file's first bytes from the page cache. Reads still
// work afterwards, and nothing is lost if the advice fails, so there is no error.
func Evict(fsys FS, path string, bytes int64) {
	f, err := fsys.Open(path)
	if err != nil {
		return
	}
	defer f.Close()
	if fd := f.Fd(); fd != vfs.InvalidFd && bytes > 0 {
		_ = unix.Fadvise(int(fd), 0, bytes, unix.FADV_DONTNEED)
	}
}
