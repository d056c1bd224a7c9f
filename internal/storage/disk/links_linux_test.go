package disk

import (
	"errors"
	"io"
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"tidewater.example/sealed/internal/storage/plain"
)

func succeed(t *testing.T, errs ...error) {
	t.Helper()
	if err := errors.Join(errs...); err != nil {
		t.Fatal(err)
	}
}

func TestFilesAreReplacedThroughLinks(t *testing.T) {
	for name, replace := range map[string]func(string, []byte) error{
		"ReplacePlain": plain.Replace,
		"ReplaceRaw":   func(path string, data []byte) error { return ReplaceRaw(OS, path, data) },
		"WriteAnew":    func(path string, data []byte) error { return WriteAnew(OS, path, data) },
	} {
		t.Chdir(t.TempDir())
		succeed(t, os.MkdirAll("volume/deep", 0o700), os.Symlink("volume/deep", "folder"),
			os.Symlink("folder/../file", "inner"), os.Symlink("inner", "outer"), os.Symlink("loop", "loop"))
		for _, content := range []string{"while the link leads nowhere", "once it leads to a file"} {
			succeed(t, replace("outer", []byte(content)))
			got, _ := os.ReadFile("volume/file")
			if link, _ := os.Readlink("outer"); link != "inner" || string(got) != content {
				t.Errorf("%s %s: the link is %q, and its target holds %q", name, content, link, got)
			}
		}
		if err := replace("loop", nil); !errors.Is(err, syscall.ELOOP) {
			t.Errorf("%s of a loop: %v", name, err)
		}
	}
}

func TestAReplacedFileKeepsItsReaders(t *testing.T) {
	path := filepath.Join(t.TempDir(), "roster")
	succeed(t, plain.Create(path, nil), os.Chmod(path, 0o640))
	_ = os.Chown(path, 12, 34) // only root may, and another user's test is of the mode alone
	access := func() [3]uint32 {
		var s syscall.Stat_t
		succeed(t, syscall.Stat(path, &s))
		return [3]uint32{s.Mode, s.Uid, s.Gid}
	}
	before := access()
	succeed(t, plain.Replace(path, []byte("new")))
	if after := access(); after != before {
		t.Errorf("mode, owner and group went from %v to %v", before, after)
	}
}

type lockless struct{ FS }

func (lockless) Lock(string) (io.Closer, error) { return nil, syscall.ENOLCK }

func TestOnlyAHeldLockIsBlamedOnAnother(t *testing.T) {
	path := filepath.Join(t.TempDir(), "lock")
	if _, err := (private{lockless{}}).Lock(path); !errors.Is(err, plain.ErrNoLocks) {
		t.Errorf("with no lock service: %v", err)
	}
	first, err := os.Open(path)
	succeed(t, err, plain.TryLock(first))
	defer first.Close()
	second, err := os.Open(path)
	succeed(t, err)
	if err := plain.TryLock(second); err != plain.ErrLocked {
		t.Errorf("while another holds it: %v", err)
	}
	second.Close()
	if err := plain.TryLock(second); !errors.Is(err, syscall.EBADF) {
		t.Errorf("on a closed file: %v", err)
	}
}
