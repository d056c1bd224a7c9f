package store

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"tidewater.example/sealed/internal/storage/disk"
)

// On a failing disk Pebble exits, panics or tries again for ever, depending on
// which write failed. The types here turn each of those into the store's fault.

// indexFS is the disk as Pebble sees it.
type indexFS struct {
	disk.FS
	log   interface{ Sync() error }
	fault *fault

	closing <-chan struct{}
}

// guard sets the options by which Pebble uses this disk and outlives its failure.
func (i indexFS) guard(o *pebble.Options) {
	o.FS, o.DisableWAL, o.Logger = i, true, fatalOnly{i.fault}
	// A stalled write waits for a flush, which on a failed disk never comes.
	// So stall late: the fault stops our writes long before.
	o.MemTableStopWritesThreshold, o.L0StopWritesThreshold = 64, 1000
	// The usual scheduler wakes ten times a second to see if its limit has risen.
	// Ours never does, and an idle node should sleep.
	o.Experimental.CompactionScheduler = untilFault{pebble.NewConcurrencyLimitSchedulerWithNoPeriodicGrantingForTest(), i.fault}
}

// flushCategory is how Pebble marks the table that a flush writes.
const flushCategory vfs.DiskWriteCategory = "pebble-memtable-flush"

// Create syncs the log first. Whatever goes into a table was fixed before the
// table was created, so the records that it names are durable.
func (i indexFS) Create(name string, category vfs.DiskWriteCategory) (disk.File, error) {
	// Pebble would try a failed flush again at once, for as long as the node takes to stop.
	if category == flushCategory && i.fault.Err() != nil {
		<-i.closing
	}
	var f disk.File
	err := cmp.Or(i.fault.Err(), i.fault.set(i.log.Sync()))
	if err == nil {
		f, err = i.FS.Create(name, category)
	}
	if base := i.PathBase(name); !strings.HasPrefix(base, "MANIFEST") && !strings.HasPrefix(base, "marker") {
		return f, err
	}
	if i.fault.set(err) != nil {
		f = vfs.NewMemFile(nil)
	}
	return catalog{f, i.FS, name, i.fault}, nil
}

// Remove refuses after a fault: what was to replace the file may not be durable.
func (i indexFS) Remove(name string) error {
	if err := i.fault.Err(); err != nil {
		return err
	}
	return i.FS.Remove(name)
}

// List removes and hides the empty write-ahead logs that Pebble creates even when
// told to keep none. Finding one, Open would flush, and on a full disk never return.
func (i indexFS) List(dir string) ([]string, error) {
	names, err := i.FS.List(dir)
	return slices.DeleteFunc(names, func(name string) bool {
		if !strings.HasSuffix(name, ".log") {
			return false
		}
		i.Remove(i.PathJoin(dir, name)) // if this fails, the next start tries again
		return true
	}), err
}

func (i indexFS) OpenDir(name string) (disk.File, error) {
	f, err := i.FS.OpenDir(name)
	if err != nil {
		return nil, err
	}
	return catalog{f, i.FS, name, i.fault}, nil
}

// A catalog is one of the files that say which tables are live: a manifest, a
// marker or the directory. Pebble cannot survive an error from these, so it is
// told of none. The error goes to the fault, and from then on the catalog on
// disk stays as a crash at that moment would have left it.
type catalog struct {
	disk.File
	fs    disk.FS
	path  string
	fault *fault
}

func (c catalog) Write(p []byte) (int, error) {
	if c.fault.Err() == nil {
		_, err := c.File.Write(p)
		c.fault.set(err)
	}
	return len(p), nil
}

func (c catalog) Sync() error {
	if c.fault.Err() == nil {
		c.fault.set(c.File.Sync())
		c.fault.set(disk.Named(c.fs, c.path, c.File))
	}
	return nil
}

func (c catalog) Close() error {
	c.fault.set(c.File.Close())
	return nil
}

// untilFault begins no compaction after a fault, since Pebble would try each again at once.
type untilFault struct {
	pebble.CompactionScheduler
	fault *fault
}

func (u untilFault) Register(goroutines int, db pebble.DBForCompaction) {
	u.CompactionScheduler.Register(goroutines, faultable{db, u.fault})
}

// A faultable is the database as its scheduler sees it.
type faultable struct {
	pebble.DBForCompaction
	fault *fault
}

func (f faultable) GetAllowedWithoutPermission() int {
	if f.fault.Err() != nil {
		return 0
	}
	return f.DBForCompaction.GetAllowedWithoutPermission()
}

// fatalOnly is Pebble's logger. It keeps Pebble from ending the process, so that
// the node can stop in good order.
type fatalOnly struct{ fault *fault }

func (fatalOnly) Infof(string, ...any)  {}
func (fatalOnly) Errorf(string, ...any) {}
func (l fatalOnly) Fatalf(format string, args ...any) {
	l.fault.set(fmt.Errorf("index: "+format, args...))
}
