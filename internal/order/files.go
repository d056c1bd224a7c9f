package order

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"tidewater.example/sealed/internal/disk"
)

// files names what the engine keeps: a record for the epoch, and a log and a spare
// copy of the locked block for the height under way.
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
	// The height has a fixed width because CometBFT finds a log's files by prefix.
	logName = "wal-%d-%020d"
)

func (f files) record() string { return f.fs.PathJoin(f.dir, fmt.Sprintf(recordName, f.epoch)) }

func (f files) recordFile() recordFile { return recordFile{f.fs, f.record(), f.epoch} }

func (f files) locked() string { return f.fs.PathJoin(f.dir, fmt.Sprintf(lockedName, f.epoch)) }

func (f files) consent(height uint64) string {
	return f.fs.PathJoin(f.dir, fmt.Sprintf(consentName, height))
}

func (f files) log(height uint64) string {
	return filepath.Join(f.dir, fmt.Sprintf(logName, f.epoch, height))
}

// prepare makes the directory and clears out the past. It spares the previous
// epoch's files, whose engine may not have stopped yet.
func (f files) prepare(height uint64) error {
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
	return f.dropLogs(height)
}

// dropLogs removes the logs of the heights before this one. A later height's log
// stays: the ledger may have lost a block that it had from catching up.
func (f files) dropLogs(before uint64) error {
	entries, err := os.ReadDir(f.dir)
	if err != nil {
		return err
	}
	for _, entry := range entries {
		var epoch, height uint64
		if _, err := fmt.Sscanf(entry.Name(), logName, &epoch, &height); err != nil {
			continue
		}
		if epoch+1 < f.epoch || epoch == f.epoch && height < before {
			if err := os.Remove(filepath.Join(f.dir, entry.Name())); err != nil && !errors.Is(err, fs.ErrNotExist) {
				return err
			}
		}
	}
	return nil
}

// synced tells a SyncObserver that the whole of a height's log is durable.
func (f files) synced(height uint64) {
	if observer, ok := f.fs.(SyncObserver); ok {
		if info, err := os.Stat(f.log(height)); err == nil {
			observer.Synced(f.log(height), info.Size())
		}
	}
}
