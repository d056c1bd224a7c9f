package audit

import (
	"errors"
	"os"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/bloom"

	"tidewater.example/sealed/internal/base/code"
	"tidewater.example/sealed/internal/crypto/share"
	"tidewater.example/sealed/internal/storage/disk"
	"tidewater.example/sealed/internal/storage/store"
)

// ids is the set of trades that have a position. It is kept plain, and apart from
// the nodes' own index, so that a fault in that one cannot hide from an audit.
type ids struct {
	dir string
	db  *store.Scratch
}

func openIDs(fsys disk.FS, scratch string) (*ids, error) {
	dir, err := os.MkdirTemp(scratch, "sealed-audit-")
	if err != nil {
		return nil, badScratch(err)
	}
	options := &pebble.Options{MemTableSize: 16 << 20, CacheSize: 64 << 20}
	options.Levels[0].FilterPolicy = bloom.FilterPolicy(10)
	db, err := store.OpenScratch(fsys, dir, options)
	if err != nil {
		return nil, errors.Join(badScratch(err), os.RemoveAll(dir))
	}
	return &ids{dir, db}, nil
}

func badScratch(err error) error {
	return code.BadConfig.Errorf("scratch: %v; choose a folder that you may write to, and that has room", err)
}

// Saved implements ledger.Index.
func (s *ids) Saved(list []share.ID, saved []bool) error {
	for i := range list {
		_, value, err := s.db.Get(list[i][:])
		if saved[i] = err == nil; saved[i] {
			value.Close()
		} else if !errors.Is(err, pebble.ErrNotFound) {
			return err
		}
	}
	return nil
}

func (s *ids) add(list []share.ID) error {
	if err := s.db.Err(); err != nil {
		return badScratch(err)
	}
	writes := s.db.NewBatch()
	defer writes.Close()
	for i := range list {
		if err := writes.Set(list[i][:], nil, nil); err != nil {
			return err
		}
	}
	return writes.Commit(pebble.NoSync)
}

func (s *ids) close() error { return errors.Join(s.db.Close(), os.RemoveAll(s.dir)) }
