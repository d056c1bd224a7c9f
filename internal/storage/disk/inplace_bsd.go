//go:build darwin || freebsd

package disk

import "golang.org/x/sys/unix"

func keepsOldBytes(path string) string {
	var s unix.Statfs_t
	if unix.Statfs(path, &s) != nil {
		return ""
	}
	if name := unix.ByteSliceToString(s.Fstypename[:]); name == "apfs" || name == "zfs" {
		return name
	}
	return ""
}
