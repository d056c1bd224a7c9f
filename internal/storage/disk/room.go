package disk

import (
	"crypto/rand"
	"errors"
	"syscall"
)

// NoRoom reports whether an error says that the disk is full, or that the user's quota is used up.
func NoRoom(err error) bool { return errors.Is(err, syscall.ENOSPC) || errors.Is(err, syscall.EDQUOT) }

// Probe writes and syncs a file of so many bytes, and removes it again.
func Probe(fsys FS, path string, size int) error {
	f, err := fsys.Create(path, Category)
	if err != nil {
		return err
	}
	data := make([]byte, size)
	rand.Read(data) // a file system that compresses would find room for zeros
	_, err = f.Write(data)
	return errors.Join(err, f.Sync(), f.Close(), fsys.Remove(path))
}
