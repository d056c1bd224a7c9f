//go:build !unix

package disk

import (
	"os"
	"path/filepath"

	"github.com/rogpeppe/go-internal/lockedfile"
)

// LockPlain locks the file's whole folder on these systems, where a file that is
// open cannot be replaced. It fails with fs.ErrNotExist if there is no file.
func LockPlain(path string) (unlock func(), err error) {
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
