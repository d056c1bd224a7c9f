package order

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"tidewater.example/sealed/internal/storage/disk"
)

// files names what the engine keeps: for each epoch a signing record, and a log and two
// files for spare copies of locked blocks, which later heights write over.
type files struct {
	fs    disk.FS
	dir   string
	epoch uint64
}

const (
	recordName = "signed-%d"
	lockedName = "locked-%d"
	// An operator makes this file to have a dealer vote although its record is lost.
	consentName = "vote-anyway-at-%d"
	// The epoch has a fixed width because CometBFT finds a log's files by prefix.
	logName = "wal-%020d"
)

func (f files) record() string { return f.fs.PathJoin(f.dir, fmt.Sprintf(recordName, f.epoch)) }

func (f files) recordFile() recordFile { return recordFile{f.fs, f.record(), f.epoch} }

func (f files) locked(i int) string {
	return f.fs.PathJoin(f.dir, fmt.Sprintf(lockedName+"-%d", f.epoch, i))
}

func (f files) consent(height uint64) string {
	return f.fs.PathJoin(f.dir, fmt.Sprintf(consentName, height))
}

func (f files) log() string { return filepath.Join(f.dir, fmt.Sprintf(logName, f.epoch)) }

// prepare makes the directory and clears out the past. It spares the previous
// epoch's files, whose engine may not have stopped yet.
func (f files) prepare() error {
	if err := errors.Join(disk.MakeDir(f.fs, f.dir), disk.MakeDir(disk.OS, f.dir)); err != nil {
		return err
	}
	names, err := f.fs.List(f.dir)
	if err != nil {
		return err
	}
	for _, name := range names {
		for _, format := range []string{recordName, lockedName} {
			var epoch uint64
			if _, err := fmt.Sscanf(name, format, &epoch); err != nil || epoch+1 >= f.epoch {
				continue
			}
			if err := f.fs.Remove(f.fs.PathJoin(f.dir, name)); err != nil {
				return err
			}
		}
	}
	return f.dropLogs()
}

// dropLogs removes the logs of the epochs before the previous one.
func (f files) dropLogs() error {
	entries, err := os.ReadDir(f.dir)
	if err != nil {
		return err
	}
	for _, entry := range entries {
		var epoch uint64
		if _, err := fmt.Sscanf(entry.Name(), logName, &epoch); err != nil || epoch+1 >= f.epoch {
			continue
		}
		if err := os.Remove(filepath.Join(f.dir, entry.Name())); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
	}
	return nil
}

// synced tells a SyncObserver that the whole of the log is durable.
func (f files) synced() {
	if observer, ok := f.fs.(SyncObserver); ok {
		if info, err := os.Stat(f.log()); err == nil {
			observer.Synced(f.log(), info.Size())
		}
	}
}
