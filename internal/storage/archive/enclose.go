package archive

import (
	"context"
	"os"
	"path/filepath"
	"slices"

	"tidewater.example/sealed/internal/storage/disk"
)

// Contains implements Encloser.
func (f *Folder) Contains(other Archive) bool {
	inner, isFolder := other.(*Folder)
	if !isFolder {
		return false
	}
	rest, err := filepath.Rel(f.dir, inner.dir)
	return err == nil && rest != "." && filepath.IsLocal(rest)
}

// Encloses implements Encloser. It follows links, and knows a folder that is mounted twice.
// A hard link is a copy of its own, since it outlasts the other name.
func (f *Folder) Encloses(ctx context.Context, other Archive, c Copy) (bool, error) {
	inner, isFolder := other.(*Folder)
	if !isFolder || f.fs != disk.OS { // no other file system has links or mounts
		return false, nil
	}
	return await(ctx, f, func() (bool, error) {
		theirs, err := filepath.EvalSymlinks(filepath.Join(inner.path(c.Name), c.Version))
		if err != nil {
			return false, nil // the check of the copy itself reports that
		}
		own := f.ownFolders(c)
		for path := theirs; path != filepath.Dir(path); path = filepath.Dir(path) {
			above, _ := os.Stat(filepath.Dir(path))
			if slices.ContainsFunc(own, func(folder os.FileInfo) bool { return os.SameFile(folder, above) }) {
				return true, nil
			}
		}
		return false, nil
	})
}

// ownFolders returns the folders that go when this archive is cleared out, and beneath which another's copy could lie: the
// archive itself, what is directly in it, each folder on the way to its own copy, and the one to which that copy leads.
func (f *Folder) ownFolders(c Copy) (folders []os.FileInfo) {
	paths := []string{f.dir}
	names, _ := f.fs.List(f.dir)
	for _, name := range names {
		paths = append(paths, f.path(name))
	}
	for name := filepath.FromSlash(c.Name); name != "."; name = filepath.Dir(name) {
		paths = append(paths, filepath.Join(f.dir, name))
	}
	if target, err := filepath.EvalSymlinks(filepath.Join(f.path(c.Name), c.Version)); err == nil {
		paths = append(paths, filepath.Dir(target))
	}
	for _, path := range paths {
		if info, err := os.Stat(path); err == nil && info.IsDir() {
			folders = append(folders, info)
		}
	}
	return folders
}
