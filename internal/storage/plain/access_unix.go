//go:build unix

package plain

import (
	"io/fs"
	"os"
	"syscall"
)

// CopyAccess gives f the owner, group and mode of old, as far as this user and the file system allow.
// If the group cannot be kept, its rights do not pass to another.
func CopyAccess(f *os.File, old fs.FileInfo) {
	mode, owner := old.Mode().Perm(), old.Sys().(*syscall.Stat_t)
	err := f.Chown(-1, int(owner.Gid))
	if err != nil {
		mode &^= 0o070
	}
	_ = f.Chmod(mode)
	_ = f.Chown(int(owner.Uid), -1)
}
