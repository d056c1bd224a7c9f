package disk

import (
	"errors"
	"os"
	"path/filepath"
)

// A plain file holds only the bytes given, on the real file system. People and
// other programs read these; a node's own go through Replace.

// CreatePlain makes a private file that appears whole or not at all, and fails
// with fs.ErrExist rather than replace one. It is durable once its folder is synced.
func CreatePlain(path string, data []byte) error { return place(path, data, os.Link) }

// ReplacePlain sets the content of a private file. Other processes, which may be
// replacing it too, see one whole version or another.
func ReplacePlain(path string, data []byte) error { return place(path, data, os.Rename) }

func place(path string, data []byte, move func(from, to string) error) error {
	f, err := os.CreateTemp(filepath.Dir(path), filepath.Base(path)+".*")
	if err != nil {
		return err
	}
	defer os.Remove(f.Name())
	_, err = f.Write(data)
	if err := errors.Join(err, f.Sync(), f.Close()); err != nil {
		return err
	}
	return move(f.Name(), path)
}
