//go:build unix

package plain

import (
	"context"
	"os"
	"syscall"
	"time"
)

// lockRetry is the pause between tries for a lock. The system's own wait cannot be cancelled.
const lockRetry = 5 * time.Millisecond

// Lock waits for the lock on a plain file, which other processes honour too.
// If all who replace or remove the file take it, the file stays as it is for the
// holder. It fails with fs.ErrNotExist if there is no file, and with the
// context's error if that ends while another holds the lock.
func Lock(ctx context.Context, path string) (unlock func(), err error) {
	for {
		f, err := os.OpenFile(path, os.O_RDWR, 0)
		if err != nil {
			return nil, err
		}
		current, err := lockIfCurrent(f)
		if current {
			return func() { f.Close() }, nil
		}
		f.Close()
		if err == ErrLocked {
			select {
			case <-time.After(lockRetry):
			case <-ctx.Done():
				return nil, ctx.Err()
			}
		} else if err != nil {
			return nil, err
		}
	}
}

// TryLock locks f until it is closed. It fails with ErrLocked only if another holder has the lock.
func TryLock(f *os.File) error {
	err := syscall.Flock(int(f.Fd()), syscall.LOCK_EX|syscall.LOCK_NB)
	if err == syscall.EWOULDBLOCK {
		return ErrLocked
	}
	return ExplainLock(f.Name(), err)
}

// lockIfCurrent locks f, and reports whether its path still names it. An earlier
// holder may have put another file there.
func lockIfCurrent(f *os.File) (bool, error) {
	if err := TryLock(f); err != nil {
		return false, err
	}
	locked, err := f.Stat()
	if err != nil {
		return false, err
	}
	named, err := os.Stat(f.Name())
	return err == nil && os.SameFile(locked, named), err
}

// Unlock undoes TryLock. Closing f does not while a child that is being started has a copy of it.
func Unlock(f *os.File) { _ = syscall.Flock(int(f.Fd()), syscall.LOCK_UN) }
