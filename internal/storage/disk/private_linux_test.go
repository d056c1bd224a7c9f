package disk_test

import (
	"errors"
	"io"
	"os"
	"path/filepath"
	"testing"

	"golang.org/x/sys/unix"

	"tidewater.example/sealed/internal/storage/disk"
	"tidewater.example/sealed/internal/storage/plain"
)

// Another user who opens a file before its chmod keeps the descriptor, and reads whatever is
// written later. A file that is private now, and whose mode has never changed, had no such moment.
func TestFilesArePrivateFromTheirFirstMoment(t *testing.T) {
	defer unix.Umask(unix.Umask(0))
	closing := func(f io.Closer, err error) error {
		if err != nil {
			return err
		}
		return f.Close()
	}
	for name, create := range map[string]func(path string) error{
		"Create":        func(path string) error { return closing(disk.OS.Create(path, disk.Category)) },
		"OpenReadWrite": func(path string) error { return closing(disk.OS.OpenReadWrite(path, disk.Category)) },
		"Lock":          func(path string) error { return closing(disk.OS.Lock(path)) },
		"Replace":       func(path string) error { return disk.Replace(disk.OS, path, []byte("a vault share")) },
		"ReplaceRaw":    func(path string) error { return disk.ReplaceRaw(disk.OS, path, []byte("a node's key")) },
		"CreatePlain":   func(path string) error { return plain.Create(path, []byte("a member's key")) },
		"ReplacePlain":  func(path string) error { return plain.Replace(path, []byte("a draft")) },
		"Create, over a file that others can read": func(path string) error {
			return errors.Join(os.WriteFile(path, nil, 0o666), closing(disk.OS.Create(path, disk.Category)))
		},
	} {
		dir := t.TempDir()
		watch, err := unix.InotifyInit1(unix.IN_NONBLOCK | unix.IN_CLOEXEC)
		must(t, err)
		_, err = unix.InotifyAddWatch(watch, dir, unix.IN_ATTRIB)
		must(t, err)
		path := filepath.Join(dir, "secret")
		must(t, create(path))
		if n, _ := unix.Read(watch, make([]byte, 4096)); n > 0 {
			t.Errorf("%s made the file private only after it existed", name)
		}
		must(t, unix.Close(watch))
		info, err := os.Stat(path)
		must(t, err)
		if info.Mode().Perm() != 0o600 {
			t.Errorf("%s left a file of mode %v", name, info.Mode())
		}
	}
}
