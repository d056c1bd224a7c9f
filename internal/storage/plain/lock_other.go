//go:build !unix

package plain

import (
	"context"
	"os"
	"path/filepath"

	"github.com/rogpeppe/go-internal/lockedfile"
)

// Lock locks the file's whole folder on these systems, where a file that is
// open cannot be replaced. It fails with fs.ErrNotExist if there is no file,
// and with the context's error if that ends first.
func Lock(ctx context.Context, path string) (unlock func(), err error) {
	type outcome struct {
		unlock func()
		err    error
	}
	taken := make(chan outcome)
	go func() {
		unlock, err := lockFolder(path)
		select {
		case taken <- outcome{unlock, err}:
		case <-ctx.Done():
			if err == nil {
				unlock()
			}
		}
	}()
	select {
	case o := <-taken:
		return o.unlock, o.err
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}

func lockFolder(path string) (unlock func(), err error) {
	unlock, err = lockedfile.MutexAt(filepath.Join(filepath.Dir(path), "lock")).Lock()
	if err != nil {
		return nil, err
	}
	if _, err := os.Stat(path); err != nil {
		unlock()
		return nil, err
	}
	return unlock, nil
}

// TryLock is not supported on these systems.
func TryLock(*os.File) error { return ErrNoLocks }

// Unlock does nothing here.
func Unlock(*os.File) {}
