package plain

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"syscall"
)

// Resolve returns the absolute path to which a path leads on the real file system, with no symbolic link in it.
// Unlike filepath.EvalSymlinks, it takes a path or a link whose end is yet to be made.
func Resolve(path string) (string, error) {
	path, err := follow(path)
	if err != nil || filepath.IsAbs(path) {
		return path, err
	}
	here, err := syscall.Getwd() // os.Getwd may give a name with links in it
	return filepath.Join(here, path), err
}

// follow is Resolve, but may leave a relative path relative.
func follow(path string) (string, error) {
	// The system goes first, so that a loop is refused, and so is a link that it would not follow for this user.
	_, err := os.Stat(path)
	if err == nil {
		return filepath.EvalSymlinks(path)
	}
	dir, name := filepath.Split(strings.TrimRight(filepath.FromSlash(path), string(filepath.Separator)))
	if !errors.Is(err, fs.ErrNotExist) || name == "" {
		return "", err
	}
	if dir != "" {
		dir, err = follow(dir)
		if err != nil {
			return "", err
		}
	}
	path = filepath.Join(dir, name)
	target, err := os.Readlink(path)
	if err != nil {
		return path, nil // it is no link
	}
	if dir != "" && !filepath.IsAbs(target) {
		target = dir + string(filepath.Separator) + target // Join would cancel a link against a ".." after it
	}
	return follow(target)
}

// Target returns the name to rename over, in order to replace the file at path. That is path
// itself unless it is a symbolic link, which a rename would destroy, leaving its target as it was.
func Target(path string) (string, error) {
	if info, err := os.Lstat(path); err != nil || info.Mode()&fs.ModeSymlink == 0 {
		return path, nil
	}
	return Resolve(path)
}

// SyncName makes the name of a new file on the real file system durable, by syncing the folder that holds it.
func SyncName(path string) error {
	path, err := Resolve(path)
	if err != nil {
		return err
	}
	return SyncDir(filepath.Dir(path))
}
