package overlay

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"tidewater.example/sealed/internal/storage/disk"
	"tidewater.example/sealed/internal/storage/disk/disktest"
)

// describe returns the names and contents at and under a path.
func describe(fsys disk.FS, path string) string {
	if info, err := fsys.Stat(path); err != nil || !info.IsDir() {
		data, err := disk.Read(fsys, path)
		return fmt.Sprintf("%s=%q %t\n", path, data, err == nil)
	}
	names, _ := fsys.List(path)
	slices.Sort(names)
	text := path + "/\n"
	for _, name := range names {
		text += describe(fsys, fsys.PathJoin(path, name))
	}
	return text
}

// randomChange returns one of the steps by which a node changes its files.
func randomChange(r *rand.Rand) func(disk.FS) error {
	dir := []string{"/n/a", "/n/a/b", "/n/c"}[r.IntN(3)]
	path, other, data := fmt.Sprint(dir, "/", r.IntN(2)), fmt.Sprint(dir, "/", 2), fmt.Append(nil, r.Int())
	changes := []func(disk.FS) error{
		func(fsys disk.FS) error { return errors.Join(disk.MakeDir(fsys, dir), disk.Replace(fsys, path, data)) },
		func(fsys disk.FS) error { return disk.Replace(fsys, other, data) },
		func(fsys disk.FS) error { return disk.Blank(fsys, path) },
		func(fsys disk.FS) error { return disk.Shred(fsys, path) },
		func(fsys disk.FS) error { return fsys.Rename(other, path) },
		func(fsys disk.FS) error { return fsys.Remove(dir) },
		func(fsys disk.FS) error { return fsys.RemoveAll(dir) },
	}
	return changes[max(0, r.IntN(len(changes)+3)-3)]
}

func TestAnOverlayActsLikeACopyAndLeavesTheDiskAlone(t *testing.T) {
	for seed := range uint64(100) {
		r, lower, twin := rand.New(rand.NewPCG(seed, 0)), disktest.NewMem(), disktest.NewMem()
		for range 20 {
			change := randomChange(r)
			_, _ = change(lower), change(twin) // some name what is not there
		}
		before, o := describe(lower, "/n"), New(lower, 1<<20)
		for step := range 30 {
			change := randomChange(r)
			got, want := change(o), change(twin)
			if (got == nil) != (want == nil) || describe(o, "/n") != describe(twin, "/n") {
				t.Fatalf("seed %d, step %d: got %v and\n%swant %v and\n%s", seed, step, got, describe(o, "/n"), want, describe(twin, "/n"))
			}
		}
		if describe(lower, "/n") != before {
			t.Fatalf("seed %d: the disk has changed", seed)
		}
	}
}

func TestAnOverlayTakesBoundedMemory(t *testing.T) {
	lower := disktest.NewMem()
	if err := disk.Replace(lower, "/large", make([]byte, maxCopy)); err != nil {
		t.Fatal(err)
	}
	o := New(lower, 100)
	if err := disk.Blank(o, "/large"); !disk.NoRoom(err) || o.Written() > 0 {
		t.Errorf("changing a large file took %d bytes, and ended with %v", o.Written(), err)
	}
	if err := disk.Replace(o, "/new", make([]byte, 100)); !disk.NoRoom(err) {
		t.Errorf("a write past the limit ended with %v", err)
	}
}
