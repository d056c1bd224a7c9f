package store

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"

	"tidewater.example/sealed/internal/disk"
	"tidewater.example/sealed/internal/segment"
)

// On a failing disk Pebble exits, panics or tries again for ever, depending on
// which write failed. The types here turn each of those into the store's fault.

// indexFS is the disk as Pebble sees it.
type indexFS struct {
	disk.FS
	log   *segment.Log
	fault *fault
}

// Create syncs the log first. Whatever goes into a table was fixed before the
// table was created, so the records that it names are durable.
func (i indexFS) Create(name string, category vfs.DiskWriteCategory) (disk.File, error) {
	if err := cmp.Or(i.fault.Err(), i.fault.set(i.log.Sync())); err != nil {
		return nil, err
	}
	return i.FS.Create(name, category)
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
	return indexDir{f, i.fault}, nil
}

// An indexDir takes a failed sync to the fault. Pebble would panic.
type indexDir struct {
	disk.File
	fault *fault
}

func (d indexDir) Sync() error {
	d.fault.set(d.File.Sync())
	return nil
}

// fatalOnly is Pebble's logger. Pebble returns the error that it calls fatal,
// so the node can stop in good order.
type fatalOnly struct{ fault *fault }

func (fatalOnly) Infof(string, ...any)  {}
func (fatalOnly) Errorf(string, ...any) {}
func (l fatalOnly) Fatalf(format string, args ...any) {
	l.fault.set(fmt.Errorf("index: "+format, args...))
}
