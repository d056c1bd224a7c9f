package store

import (
	"errors"

	"tidewater.example/sealed/internal/storage/disk"
)

// IndexIsDamaged reports whether a store has stopped because its index must be rebuilt.
func IndexIsDamaged(err error) bool { return errors.Is(err, errBadIndex) }

// OrderRebuild has the next Open of a store rebuild its index. A store that finds damage does so itself,
// so this is only for one whose file system has not kept that order.
func OrderRebuild(fsys disk.FS, dir string) error { return markFile(fsys, dir, condemned("index")) }
