package disk

import (
	"errors"
	"fmt"
	"io/fs"
)

// ErrDisplaced means that a file in use has lost its name. Writes and syncs of it
// still succeed, but no later run would find what they wrote.
var ErrDisplaced = errors.New("it was removed, moved or replaced while in use")

// Named returns nil if path still names the open file or folder f.
// On a file system that has no inodes it notices only that the name is gone.
func Named[Info fs.FileInfo](fsys FS, path string, f interface{ Stat() (Info, error) }) error {
	was, err := f.Stat()
	if err != nil {
		return err
	}
	now, err := fsys.Stat(path)
	if errors.Is(err, fs.ErrNotExist) || err == nil && differ(was, now) {
		return fmt.Errorf("%s: %w", path, ErrDisplaced)
	}
	return err
}
