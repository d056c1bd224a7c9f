package store

import (
	"errors"
	"fmt"
	"io/fs"
	"slices"

	"tidewater.example/sealed/internal/storage/disk"
	"tidewater.example/sealed/internal/storage/volume"
)

// Two empty files follow a store that begins at a snapshot.
const (
	// adoptingFile says that the base and the index are not whole yet. An Open that finds it discards them.
	adoptingFile = "adopting"
	// owingFile says that the node has yet to find the adopted volumes in its archive.
	owingFile = "owing"
)

// Adopt makes a closed store that has no block begin at a base, with the catalogue up to there. It calls recall for
// each volume in turn. After a crash or an error, the next Open finds the store either adopted in full, or empty.
func Adopt(fsys disk.FS, dir string, base *Base, records []volume.Record, recall Recall) error {
	s, err := Open(fsys, dir) // which undoes an earlier attempt
	if err != nil {
		return err
	}
	empty := s.Empty()
	if err := s.Close(); err != nil || !empty {
		return errors.Join(err, fmt.Errorf("the store in %s is not empty", dir))
	}
	if err := markFile(fsys, dir, adoptingFile); err != nil {
		return err
	}
	if err := errors.Join(removeFiles(fsys, dir, volume.CatalogueFiles[:]...), markFile(fsys, dir, owingFile)); err != nil {
		return err
	}
	if err := volume.ReadCatalogue(fsys, dir).Append(records...); err != nil {
		return err
	}
	if err := WriteBase(fsys, dir, base); err != nil {
		return err
	}
	l := defaultLimits
	l.recall, l.adopting = recall, true
	s = newStore(l)
	if err := s.load(fsys, dir); err != nil {
		return err
	}
	if err := s.Close(); err != nil {
		return err
	}
	return removeFiles(fsys, dir, adoptingFile)
}

// Empty reports whether the store has never held a block.
func (s *Store) Empty() bool {
	reached, certain := s.Reached()
	return reached == 0 && certain
}

// undoAdoption empties a store whose adoption was cut short.
func (s *Store) undoAdoption(fsys disk.FS) error {
	if found, err := exists(fsys, s.dir, adoptingFile); !found || err != nil || s.limits.adopting {
		return err
	}
	if err := OrderRebuild(fsys, s.dir); err != nil {
		return err
	}
	if err := removeFiles(fsys, s.dir, slices.Concat(BaseFiles[:], volume.CatalogueFiles[:], []string{owingFile})...); err != nil {
		return err
	}
	return removeFiles(fsys, s.dir, adoptingFile)
}

// OwesVolumes reports whether the store began at a snapshot, and SettleVolumes has not been called since.
func (s *Store) OwesVolumes() bool { return s.owing.Load() }

// OweVolumes makes OwesVolumes true until the store is closed, or SettleVolumes is called.
func (s *Store) OweVolumes() { s.owing.Store(true) }

// SettleVolumes notes that the node's archive has all the volumes up to the base.
func (s *Store) SettleVolumes() error {
	if err := s.fault.set(removeFiles(s.index.fs, s.dir, owingFile)); err != nil {
		return err
	}
	s.owing.Store(false)
	return nil
}

func exists(fsys disk.FS, dir, name string) (bool, error) {
	_, err := fsys.Stat(fsys.PathJoin(dir, name))
	if errors.Is(err, fs.ErrNotExist) {
		return false, nil
	}
	return err == nil, err
}

// markFile durably creates an empty file.
func markFile(fsys disk.FS, dir, name string) error {
	f, err := fsys.Create(fsys.PathJoin(dir, name), disk.Category)
	if err != nil {
		return err
	}
	return errors.Join(f.Close(), disk.SyncDir(fsys, dir))
}

func removeFiles(fsys disk.FS, dir string, names ...string) error {
	for _, name := range names {
		if err := fsys.Remove(fsys.PathJoin(dir, name)); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
	}
	return disk.SyncDir(fsys, dir)
}
