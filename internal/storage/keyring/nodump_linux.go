package keyring

import "golang.org/x/sys/unix"

// noDump is FS_NODUMP_FL, which `chattr +d` sets. New files have it if their folder does.
const noDump = 0x40

// markNoDump does nothing where the file system has no such flag.
func markNoDump(path string) {
	fd, err := unix.Open(path, unix.O_RDONLY|unix.O_CLOEXEC|unix.O_NONBLOCK, 0)
	if err != nil {
		return
	}
	defer unix.Close(fd)
	if flags, err := unix.IoctlGetUint32(fd, unix.FS_IOC_GETFLAGS); err == nil && flags&noDump == 0 {
		_ = unix.IoctlSetPointerInt(fd, unix.FS_IOC_SETFLAGS, int(flags|noDump))
	}
}
