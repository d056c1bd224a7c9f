package disk_test

import (
	"bytes"
	"errors"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"testing"

	"tidewater.example/sealed/internal/storage/disk"
	"tidewater.example/sealed/internal/storage/disk/disktest"
)

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func TestReplaceSurvivesACrashAtEveryStep(t *testing.T) {
	mem := disktest.NewMem()
	must(t, disk.MakeDir(mem, "/a/b"))
	must(t, disk.Replace(mem, "/a/b/f", []byte("old")))
	var crashes []*disktest.Mem
	fsys := disktest.Intercept(mem, func(_, _ string, do func() error) error {
		for seed := range uint64(8) {
			crashes = append(crashes, mem.Tear(int(seed)*14, seed))
		}
		return do()
	})
	must(t, disk.Replace(fsys, "/a/b/f", []byte("new")))
	for i, crashed := range crashes {
		if got, err := disk.Load(crashed, "/a/b/f"); err != nil || string(got) != "old" && string(got) != "new" {
			t.Errorf("crash %d left %q, %v", i, got, err)
		}
	}
	if got, err := disk.Load(mem.Crash(), "/a/b/f"); string(got) != "new" {
		t.Errorf("after Replace returned, a crash left %q, %v", got, err)
	}
}

func TestOldBytesAreOverwritten(t *testing.T) {
	for name, erase := range map[string]func(string) error{
		"Replace": func(path string) error { return disk.Replace(disk.OS, path, []byte("next")) },
		"Shred":   func(path string) error { return disk.Shred(disk.OS, path) },
	} {
		path := filepath.Join(t.TempDir(), "f")
		must(t, disk.Replace(disk.OS, path, []byte("secret")))
		old, err := os.Open(path)
		must(t, err)
		must(t, erase(path))
		if left, _ := io.ReadAll(old); !bytes.Equal(left, make([]byte, 10)) {
			t.Errorf("%s left %q", name, left)
		}
		old.Close()
	}
}

func TestLoadFindsEveryFlippedBit(t *testing.T) {
	mem := disktest.NewMem()
	if _, err := disk.Load(mem, "/f"); !errors.Is(err, fs.ErrNotExist) {
		t.Errorf("no file: %v", err)
	}
	for at := range int64(9) {
		must(t, disk.Replace(mem, "/f", []byte("hello")))
		must(t, disktest.Flip(mem, "/f", at))
		if _, err := disk.Load(mem, "/f"); !errors.Is(err, disk.ErrCorrupt) {
			t.Errorf("byte %d: %v", at, err)
		}
	}
}

// An operator may hand a node a directory that others can enter, such as a volume.
func TestFilesArePrivateInAnOpenDirectory(t *testing.T) {
	path := filepath.Join(t.TempDir(), "secrets")
	if err := disk.Replace(disk.OS, path, []byte("a vault share")); err != nil {
		t.Fatal(err)
	}
	if info, err := os.Stat(path); err != nil || info.Mode().Perm() != 0o600 {
		t.Fatalf("got %v, %v", info.Mode(), err)
	}
}

func TestFoldersThatWereMadeAcrossAKillSurviveALossOfPower(t *testing.T) {
	for changes, more := 0, true; more; changes++ {
		mem := disktest.NewMem()
		doomed, killed := disktest.KillAfter(mem, changes)
		_ = disk.MakeHome(doomed, "/a/b/c")
		more = killed()
		must(t, disk.MakeHome(mem, "/a/b/c"))
		if _, err := mem.Crash().Stat("/a/b/c"); err != nil {
			t.Errorf("after a kill at step %d and a loss of power, the folder is lost: %v", changes, err)
		}
	}
}

func TestOldBytesAreOverwrittenOnASectorThatCannotBeRead(t *testing.T) {
	for name, erase := range map[string]func(disk.FS, string) error{
		"Replace": func(fsys disk.FS, path string) error { return disk.Replace(fsys, path, []byte("next")) },
		"Shred":   disk.Shred,
		"Blank":   disk.Blank,
	} {
		mem := disktest.NewMem()
		must(t, disk.Replace(mem, "/f", []byte("secret")))
		old, err := mem.Open("/f")
		must(t, err)
		must(t, erase(disktest.BadSector(mem, "/f", true), "/f"))
		if left, _ := io.ReadAll(old); len(bytes.Trim(left, "\x00")) > 0 {
			t.Errorf("%s left %q", name, left)
		}
		must(t, old.Close())
	}
}
