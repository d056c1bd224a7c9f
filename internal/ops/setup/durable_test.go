package setup

import (
	"io/fs"
	"os"
	"path/filepath"
	"testing"

	"tidewater.example/sealed/internal/storage/disk"
	"tidewater.example/sealed/internal/storage/plain"
)

// syncedNames notes which file each name led to, when its folder was last opened for a sync.
type syncedNames struct {
	disk.FS
	files map[string]fs.FileInfo
}

func (s *syncedNames) note(dir string) {
	entries, _ := os.ReadDir(dir)
	for _, e := range entries {
		s.files[filepath.Join(dir, e.Name())], _ = e.Info()
	}
}

func (s *syncedNames) OpenDir(dir string) (disk.File, error) {
	s.note(dir)
	return s.FS.OpenDir(dir)
}

func (s *syncedNames) openPlainDir(dir string) (*os.File, error) {
	s.note(dir)
	return os.Open(dir)
}

func TestEveryStepOfSetupIsDurableWhenItReturns(t *testing.T) {
	terms, descriptors := founders(t)
	root, err := plain.Resolve(t.TempDir())
	check(t, err)
	synced := &syncedNames{disk.OS, make(map[string]fs.FileInfo)}
	disk.OS, plain.OpenDir = synced, synced.openPlainDir
	defer func() { disk.OS, plain.OpenDir = synced.FS, os.Open }()
	durable := func(step string, err error) {
		check(t, err)
		check(t, filepath.Walk(root, func(path string, info fs.FileInfo, err error) error {
			if path != root && !os.SameFile(info, synced.files[path]) {
				t.Errorf("after %s, a loss of power could undo %s", step, path[len(root):])
			}
			return err
		}))
	}

	f := Folder(filepath.Join(root, "secrets", "e"))
	_, err = f.Init("e")
	durable("init", err)
	for _, role := range []Role{Node, Gateway} {
		_, err = f.Add(role, Settings{Name: string(role), Address: string(role) + ":1"})
		durable("add-"+string(role), err)
	}
	own, err := LoadDescriptor(f.DescriptorPath())
	check(t, err)
	g, err := Assemble(terms, append(descriptors, own))
	check(t, err)
	_, err = f.Reveal(g)
	durable("reveal", err)
	durable("recommit", f.Recommit())
}
