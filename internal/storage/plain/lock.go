package plain

import (
	"errors"
	"fmt"
	"syscall"
)

var (
	// ErrLocked means that another holder has the lock.
	ErrLocked = errors.New("another process has locked it")
	// ErrNoLocks means that nobody can have the lock, as on NFS with no lock service.
	ErrNoLocks = errors.New("its file system gives no locks")
)

// ExplainLock turns the system's refusal of all locks on path into ErrNoLocks, and leaves any other error alone.
func ExplainLock(path string, err error) error {
	if errors.Is(err, syscall.ENOLCK) || errors.Is(err, errors.ErrUnsupported) {
		return fmt.Errorf("cannot lock %s: %w (%w); use a local disk, or start the lock service", path, ErrNoLocks, err)
	}
	return err
}
