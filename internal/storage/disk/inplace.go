package disk

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
)

// KeepsOldBytes names the kind of the real file system at a path if that is known not to overwrite files in place,
// so that [Shred] would leave their bytes on the device. Otherwise it returns "". A path that does not exist yet
// is judged by the nearest folder above it. What lies beneath an overlay, a network mount or a device is not seen.
func KeepsOldBytes(path string) (kind string) { return keepsOldBytes(nearest(path)) }

// InMemory names the kind of the real file system at a path if that is known to lose its files when the machine
// restarts. Otherwise it returns "". It sees as much as [KeepsOldBytes] does.
func InMemory(path string) (kind string) { return inMemory(nearest(path)) }

// nearest returns a path, or else the closest folder above it that exists.
func nearest(path string) string {
	for path != filepath.Dir(path) {
		if _, err := os.Stat(path); !errors.Is(err, fs.ErrNotExist) {
			break
		}
		path = filepath.Dir(path)
	}
	return path
}
