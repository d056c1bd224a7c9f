package agent

import (
	"fmt"
	"os"
	"syscall"

	"golang.org/x/sys/unix"
)

// identityOf returns what no program can give to another file, and what a rename or a change of owner keeps. That is the inode's
// number and, since numbers are used again, its time of birth, or else its generation if the file system has that.
func identityOf(path string) (string, error) {
	var x unix.Statx_t
	err := unix.Statx(unix.AT_FDCWD, path, 0, unix.STATX_INO|unix.STATX_BTIME, &x)
	if err == nil && x.Mask&unix.STATX_BTIME != 0 {
		return fmt.Sprint(x.Ino, x.Btime.Sec, x.Btime.Nsec), nil
	}
	f, err := os.Open(path)
	if err != nil {
		return "", err
	}
	defer f.Close()
	var s unix.Stat_t
	err = unix.Fstat(int(f.Fd()), &s)
	const getVersion = unix.FS_IOC_GETFLAGS&^0xff00 | 'v'<<8 // FS_IOC_GETVERSION, which differs from that one only in its type
	generation, _ := unix.IoctlGetInt(int(f.Fd()), getVersion)
	return fmt.Sprint(s.Ino, generation), err
}

// changeStampOf returns a file's inode and the time of its last change.
func changeStampOf(path string) (string, error) {
	var s syscall.Stat_t
	err := syscall.Stat(path, &s)
	return fmt.Sprint(s.Ino, s.Ctim.Nano()), err
}
