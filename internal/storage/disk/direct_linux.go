package disk

import (
	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"
)

// readDirect reads with O_DIRECT. If the file system refuses that, it leaves f as it was.
func readDirect(f File, p []byte, offset int64) (n int, supported bool, err error) {
	fd := f.Fd()
	if fd == vfs.InvalidFd {
		return 0, false, nil
	}
	if _, err := unix.FcntlInt(fd, unix.F_SETFL, unix.O_DIRECT); err != nil {
		return 0, false, nil
	}
	defer unix.FcntlInt(fd, unix.F_SETFL, 0)
	for err = unix.EINTR; err == unix.EINTR; {
		n, err = unix.Pread(int(fd), p, offset)
	}
	return max(n, 0), err != unix.EINVAL, err
}
