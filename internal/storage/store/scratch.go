package store

import (
	"github.com/cockroachdb/pebble/v2"

	"tidewater.example/sealed/internal/storage/disk"
)

// A Scratch is a Pebble database for a tool's temporary data. It has the guards of a
// node's index, so a failing disk gives one error, and neither a hang nor an exit.
type Scratch struct {
	*pebble.DB
	fault   *fault
	closing chan struct{}
}

// OpenScratch makes a database in an empty folder. It adds the guards to the options.
func OpenScratch(fsys disk.FS, dir string, options *pebble.Options) (*Scratch, error) {
	s := &Scratch{fault: newFault(), closing: make(chan struct{})}
	indexFS{fsys, noLog{}, s.fault, s.closing}.guard(options)
	options.EventListener = &pebble.EventListener{BackgroundError: func(err error) { s.fault.set(err) }}
	var err error
	s.DB, err = pebble.Open(dir, options)
	if err != nil {
		return nil, err
	}
	return s, nil
}

// Err returns the disk's first failure. Writes reach the disk in the background, and
// pile up in memory after a failure, so the caller must check Err between them.
func (s *Scratch) Err() error { return s.fault.Err() }

// Close returns even if the disk has failed, and leaves the folder to the caller.
func (s *Scratch) Close() error {
	close(s.closing)
	return s.DB.Close()
}

// noLog stands for the log of a database that names no records.
type noLog struct{}

func (noLog) Sync() error { return nil }
