package audit

import (
	"errors"
	"os"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/bloom"

	"tidewater.example/sealed/internal/base/code"
	"tidewater.example/sealed/internal/crypto/share"
)

// ids is the set of trades that have a position. It is kept plain, and apart from
// the nodes' own index, so that a fault in that one cannot hide from an audit.
type ids struct {
	dir string
	db  *pebble.DB
}

func openIDs(scratch string) (*ids, error) {
	dir, err := os.MkdirTemp(scratch, "sealed-audit-")
	if err != nil {
		return nil, code.BadConfig.Errorf("scratch: %v; choose a folder that you may write to", err)
	}
	options := &pebble.Options{DisableWAL: true, MemTableSize: 16 << 20, CacheSize: 64 << 20, Logger: quiet{pebble.DefaultLogger}}
	options.Levels[0].FilterPolicy = bloom.FilterPolicy(10)
	db, err := pebble.Open(dir, options)
	if err != nil {
		return nil, errors.Join(err, os.RemoveAll(dir))
	}
	return &ids{dir, db}, nil
}

type quiet struct{ pebble.Logger }

func (quiet) Infof(string, ...any) {}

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
