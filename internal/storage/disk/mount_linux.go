package disk

import "golang.org/x/sys/unix"

// isMountRoot also sees a bind mount from the parent's own device, on Linux 5.8 or later.
func isMountRoot(path string) bool {
	var s unix.Statx_t
	err := unix.Statx(unix.AT_FDCWD, path, 0, 0, &s)
	return err == nil && s.Attributes&unix.STATX_ATTR_MOUNT_ROOT != 0
}
