//go:build unix

package disk

import (
	"io/fs"
	"syscall"
)

// differ stands in for os.SameFile, which does not see through Pebble's FileInfo.
func differ(a, b fs.FileInfo) bool {
	x, _ := a.Sys().(*syscall.Stat_t)
	y, _ := b.Sys().(*syscall.Stat_t)
	return x != nil && y != nil && (x.Dev != y.Dev || x.Ino != y.Ino)
}
