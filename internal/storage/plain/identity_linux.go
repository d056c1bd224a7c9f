package plain

import (
	"os"

	"golang.org/x/sys/unix"
)

// Identity returns a number that a file keeps through any change of owner, name or content, and that a copy of it
// does not get. That is its birth time, which no program can set. On a file system that records none it is
// the inode number, which a copy gets only by chance, once the original is gone.
func Identity(f *os.File) uint64 {
	var stat unix.Statx_t
	err := unix.Statx(int(f.Fd()), "", unix.AT_EMPTY_PATH, unix.STATX_BTIME|unix.STATX_INO, &stat)
	if err != nil || stat.Mask&unix.STATX_BTIME == 0 {
		return stat.Ino // which is 0 after an error
	}
	return uint64(stat.Btime.Sec)*1e9 + uint64(stat.Btime.Nsec)
}
