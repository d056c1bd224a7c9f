package signing

import (
	"errors"
	"fmt"
	"io/fs"

	"tidewater.example/sealed/internal/base/wire"
	"tidewater.example/sealed/internal/crypto/sign"
	"tidewater.example/sealed/internal/storage/disk"
)

const (
	recordName = "record-%d"
	// An operator makes this file to have a dealer vote although its record is lost. It names
	// one height, so a file that is left behind permits nothing later.
	consentName = "vote-anyway-at-%d"
)

// files are those of one epoch, in the engine's directory.
type files struct {
	fs    disk.FS
	dir   string
	epoch uint64
}

func (f files) path(name string) string { return f.fs.PathJoin(f.dir, fmt.Sprintf(name, f.epoch)) }

func (f files) consent(height uint64) string {
	return f.fs.PathJoin(f.dir, fmt.Sprintf(consentName, height))
}

// read merges the directory's record with the CometBFT engine's. One may be missing, but neither may be damaged.
func (f files) read() (summary, error) {
	own, err := f.readSummary(f.path(recordName))
	old, oldErr := f.readSummary(f.path(cometRecordName))
	switch {
	case errors.Is(oldErr, fs.ErrNotExist):
		return own, err
	case errors.Is(err, fs.ErrNotExist), oldErr != nil && !isLost(oldErr):
		return old, oldErr
	case err != nil:
		return summary{}, err
	case oldErr != nil || old.key != own.key:
		return summary{}, fmt.Errorf("%s is damaged or another dealer's: %w", f.path(cometRecordName), disk.ErrCorrupt)
	}
	return summary{key: own.key, Record: own.Join(old.Record)}, nil
}

// replace durably puts a new file in place of the record, and touches no sector of the old one.
func (f files) replace(content []byte) error {
	path := f.path(recordName)
	_, err := f.fs.Stat(path)
	if err != nil { // or else the directory was durable before that record was written
		err = disk.MakeDir(f.fs, f.dir)
	}
	if err != nil {
		return err
	}
	draft, err := f.fs.Create(path+disk.DraftSuffix, disk.Category)
	if err != nil {
		return err
	}
	_, err = draft.Write(content)
	if err := errors.Join(err, draft.Sync(), draft.Close()); err != nil {
		return err
	}
	if err := f.fs.Rename(path+disk.DraftSuffix, path); err != nil {
		return err
	}
	return disk.SyncDir(f.fs, f.dir)
}

func epochOf(name string, formats ...string) (epoch uint64, ok bool) {
	for _, format := range formats {
		if _, err := fmt.Sscanf(name, format, &epoch); err == nil {
			return epoch, true
		}
	}
	return 0, false
}

// removeOld removes the CometBFT engine's files, so that it would abstain, and the records of
// past epochs. It spares that of the previous epoch, whose engine may not have stopped yet.
// Only the first kind needs a sync, since a past epoch's record does no harm if it comes back.
func (f files) removeOld() error {
	names, err := f.fs.List(f.dir)
	if err != nil {
		return err
	}
	imported := false
	for _, name := range names {
		own, isOwn := epochOf(name, recordName)
		old, isOld := epochOf(name, cometRecordName, cometSpareName, cometLogName)
		if isOwn && own+1 < f.epoch || isOld && old <= f.epoch {
			if err := f.fs.Remove(f.fs.PathJoin(f.dir, name)); err != nil {
				return err
			}
			imported = imported || isOld
		}
	}
	if !imported {
		return nil
	}
	return disk.SyncDir(f.fs, f.dir)
}

// Create durably begins the record of what a key signs in an epoch, unless there is one. [Open] takes a missing
// record for a lost one. So the caller must know that the key has signed nothing in the epoch, and
// must durably note that it has called Create before it opens the record.
func Create(fsys disk.FS, dir string, epoch uint64, key sign.PublicKey) error {
	f := files{fsys, dir, epoch}
	for _, name := range []string{recordName, cometRecordName} {
		_, err := fsys.Stat(f.path(name))
		if err == nil {
			return disk.SyncDir(fsys, dir) // whoever made it may have been killed before this step
		}
		if !errors.Is(err, fs.ErrNotExist) {
			return err
		}
	}
	return f.replace(f.fill(wire.Marshal(&summary{key: key}), proofsAt))
}

// SignedHeight returns the last height of any readable record in a directory, or 0. The dealer had stored every block before that.
func SignedHeight(fsys disk.FS, dir string) (height uint64) {
	names, _ := fsys.List(dir)
	for _, name := range names {
		if epoch, ok := epochOf(name, recordName, cometRecordName); ok {
			s, _ := files{fsys, dir, epoch}.readSummary(fsys.PathJoin(dir, name))
			height = max(height, s.Height)
		}
	}
	return height
}

// HasConsent reports whether a directory has the operator's order to vote at a height, although the record is lost.
func HasConsent(fsys disk.FS, dir string, height uint64) bool {
	_, err := fsys.Stat(files{fs: fsys, dir: dir}.consent(height))
	return err == nil
}
