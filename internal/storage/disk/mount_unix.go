//go:build unix

package disk

import (
	"path/filepath"
	"syscall"
)

// IsMountPoint reports whether a volume is mounted at a path of the real file system.
func IsMountPoint(path string) (bool, error) {
	var own, parent syscall.Stat_t
	if err := syscall.Stat(path, &own); err != nil {
		return false, err
	}
	if err := syscall.Stat(filepath.Dir(path), &parent); err != nil {
		return false, err
	}
	return own.Dev != parent.Dev || isMountRoot(path), nil
}
