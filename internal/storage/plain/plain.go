// Package plain durably writes files that hold only the bytes given, on the real file system. People and
// other programs read these. A node's own files go through package disk, which the SDK must not import, since it links Pebble.
package plain

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"syscall"
)

// Create durably makes a private file that appears whole or not at all, and fails
// with fs.ErrExist rather than replace one. It writes through a symbolic link.
func Create(path string, data []byte) error {
	return place(path, data, nil, func(from, to string) error { return moveToNewName(from, to, os.Link) })
}

// Replace durably sets the content of a file. Other processes, which may be replacing it too,
// see one whole version or another. It writes through a symbolic link. A new file is private, and
// one that was there keeps its owner and mode, so that whoever read the old content can read the new.
func Replace(path string, data []byte) error {
	old, err := os.Stat(path)
	if err == nil && !old.Mode().IsRegular() {
		return fmt.Errorf("%s is not a regular file", path)
	}
	return place(path, data, old, os.Rename)
}

// place writes a temporary file, with the access of old unless that is nil, and moves it to where path leads.
func place(path string, data []byte, old fs.FileInfo, move func(from, to string) error) error {
	path, err := Resolve(path)
	if err != nil {
		return err
	}
	f, err := os.CreateTemp(filepath.Dir(path), filepath.Base(path)+".*")
	if err != nil {
		return err
	}
	if old != nil {
		CopyAccess(f, old)
	}
	_, err = f.Write(data)
	err = errors.Join(err, f.Sync(), f.Close())
	if err == nil {
		err = move(f.Name(), path)
	}
	os.Remove(f.Name())
	if err != nil {
		return err
	}
	return SyncDir(filepath.Dir(path))
}

// moveToNewName gives a file a name that must not exist. No one call does that
// everywhere: FAT has no hard links, and NFS has no rename that refuses to replace.
func moveToNewName(from, to string, link func(from, to string) error) error {
	err := link(from, to)
	if !errors.Is(err, syscall.EPERM) && !errors.Is(err, errors.ErrUnsupported) {
		return err
	}
	err = renameNoReplace(from, to)
	if errors.Is(err, syscall.EINVAL) || errors.Is(err, errors.ErrUnsupported) {
		return fmt.Errorf("the file system of %s has neither hard links nor an exclusive rename (%w); use a folder on another", filepath.Dir(to), err)
	}
	return err
}

// AsFolderOwner is AsOwnerOf for a write to one file of a member's profile.
func AsFolderOwner(path string, write func() error) error {
	return AsOwnerOf([]string{filepath.Dir(path)}, write)
}
