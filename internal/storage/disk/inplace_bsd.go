//go:build darwin || freebsd

package disk

import (
	"slices"

	"golang.org/x/sys/unix"
)

func keepsOldBytes(path string) string { return kindAmong(path, "apfs", "zfs") }

func inMemory(path string) string { return kindAmong(path, "tmpfs") }

// kindAmong returns the name of the file system at a path if it is one of kinds, and otherwise "".
func kindAmong(path string, kinds ...string) string {
	var s unix.Statfs_t
	if unix.Statfs(path, &s) != nil {
		return ""
	}
	if name := unix.ByteSliceToString(s.Fstypename[:]); slices.Contains(kinds, name) {
		return name
	}
	return ""
}
