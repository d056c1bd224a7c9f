package member

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"time"

	"tidewater.example/sealed/internal/crypto/share"
	"tidewater.example/sealed/internal/crypto/sign"
	"tidewater.example/sealed/internal/storage/plain"
)

// OutboxFolder is the name of a profile's own outbox.
const OutboxFolder = "outbox"

const stampFile = "stamp"

// A Stamp is the file by which an outbox knows whether it may have missed some of its member's trades.
type Stamp struct {
	State    OutboxState
	Key      sign.PublicKey // the member's, or zero if that is not recorded yet
	Position uint64         // of its latest receipt or search; a search begins after it

	Tidied bool // set by ReadStamp if nothing vouches for the position
}

// An OutboxState says whether an outbox may have missed trades after its stamp's position.
type OutboxState uint8

const (
	Restored    OutboxState = iota // it is a copy, or stands in for a lost one, so it may have
	Complete                       // nothing suggests that it has
	ProbablyNew                    // it began empty, and nothing says whether there was one before it
)

// A stampRecord is a Stamp as it is stored. It is overwritten in place, which keeps the file's identity. See UseLog for the rest of the file.
type stampRecord struct {
	State       OutboxState
	Key         sign.PublicKey
	Position    uint64
	NotPosition uint64 // the complement of Position, which shows damage or a torn read
	File        uint64 // the identity of the file that it was written to
	Lineage     share.Lineage
}

// shortestStamp is the size of a stampRecord up to File, as e4252846 wrote it.
const shortestStamp = 57

// MakeOutbox makes an outbox's folder if need be, and stamps one that may stand in for a lost one.
func MakeOutbox(dir string) error {
	dir, err := plain.Abs(dir)
	if err != nil {
		return err
	}
	ofProfile := IsProfilesOutbox(dir)
	err = checkNotEmpty(dir)
	missing, empty := errors.Is(err, fs.ErrNotExist), err == io.EOF

	err = plain.MakeHome(dir)
	switch {
	case err != nil:
		return err
	case missing && ofProfile: // A profile is created with its outbox.
		if err = (Stamp{State: Restored}).Write(dir); err != nil {
			_ = os.Remove(dir) // an empty folder would pass for a new one, as an empty stamp does not
		}
		return err
	case missing || empty && ofProfile:
		return Stamp{State: ProbablyNew}.Write(dir)
	}
	return nil
}

// IsProfilesOutbox reports whether a folder is a profile's own outbox.
func IsProfilesOutbox(dir string) bool {
	dir, err := plain.Abs(dir)
	if err == nil {
		_, err = os.Stat(filepath.Join(filepath.Dir(dir), "profile.toml"))
	}
	return err == nil && filepath.Base(dir) == OutboxFolder
}

// checkNotEmpty returns io.EOF for an empty folder.
func checkNotEmpty(dir string) error {
	f, err := os.Open(dir)
	if err != nil {
		return err
	}
	defer f.Close()
	_, err = f.Readdirnames(1)
	return err
}

// ReadStamp returns an outbox's stamp. An outbox with none, as 8315baf left them, counts as complete.
func ReadStamp(dir string) (Stamp, error) {
	f, err := os.Open(filepath.Join(dir, stampFile))
	if errors.Is(err, fs.ErrNotExist) {
		return Stamp{State: Complete}, nil
	} else if err != nil {
		return Stamp{}, err
	}
	defer f.Close()
	r, err := readRecord(f)
	var listed []uint64
	if _, unlisted := os.Stat(positionPath(dir, r.Position)); unlisted == nil || r.Position == 0 {
		listed = []uint64{r.Position}
	} else {
		// A listing can miss a file that is being renamed. A writer that holds the lock for long renames nothing.
		ctx, cancel := context.WithTimeout(context.Background(), time.Second)
		defer cancel()
		if unlock, err := plain.Lock(ctx, f.Name()); err == nil {
			defer unlock()
		}
		r, err = readRecord(f)
		listed = listedPositions(dir)
	}
	if err != nil {
		return Stamp{}, err
	}
	if r.File != plain.Identity(f) || r.State > ProbablyNew {
		r.State = Restored
	}
	// A snapshot of hard links shares the stamp, which so moves on without its slips. If not even position 0 is listed, the folder was only tidied.
	if latest := slices.Max(append(listed, 0)); latest < r.Position && (len(listed) > 0 || r.State != Complete) {
		r.State, r.Position = Restored, latest
	}
	return Stamp{r.State, r.Key, r.Position, len(listed) == 0}, nil
}

// readRecord gives zero for a position that is damaged, and the state Restored for a stamp that is empty or cut short.
func readRecord(f *os.File) (r stampRecord, _ error) {
	data := make([]byte, binary.Size(r))
	n, err := f.ReadAt(data, 0)
	if err != nil && err != io.EOF {
		return r, err
	} else if n < shortestStamp {
		return r, nil
	}
	_, err = binary.Decode(data, binary.BigEndian, &r)
	if r.NotPosition != ^r.Position {
		r.Position = 0
	}
	return r, err
}

// listedPositions returns the positions that have a file in an outbox.
func listedPositions(dir string) (positions []uint64) {
	files, _ := os.ReadDir(dir) // fewer positions only make a search read more
	for _, f := range files {
		number, named := strings.CutPrefix(f.Name(), stampFile+"-")
		if position, err := strconv.ParseUint(number, 10, 64); named && err == nil {
			positions = append(positions, position)
		}
	}
	return positions
}

// positionPath names the empty file that vouches for a stamp's position in a copy of the outbox. A backup lists the
// folder before it reads the stamp, so only a name in that list shows that the slips up to a position were listed too.
func positionPath(dir string, position uint64) string {
	return filepath.Join(dir, fmt.Sprint(stampFile, "-", position))
}

// movePosition renames the file of one position for another. That of position 0 stays, since a snapshot
// can miss the one that moves. It is a link to that one, so that a clean-up by age takes both or neither.
func movePosition(dir string, from, to uint64) error {
	zero, next, err := positionPath(dir, 0), positionPath(dir, to), fs.ErrNotExist
	if from > 0 && to > 0 {
		err = os.Rename(positionPath(dir, from), next)
	}
	if errors.Is(err, fs.ErrNotExist) {
		if err = os.Link(zero, next); err != nil {
			err = os.WriteFile(next, nil, 0o600)
		}
		for _, stale := range listedPositions(dir) {
			if stale > 0 && stale != to {
				_ = os.Remove(positionPath(dir, stale)) // another writer may have renamed it
			}
		}
	}
	_ = os.Link(next, zero) // it exists, or else the file system has no links, and so no such snapshots
	return err
}

// maxStampWait is the longest that a writer of the stamp waits for another.
const maxStampWait = 20 * time.Millisecond

// Write stores the stamp in an outbox. One that stays complete is not synced, since an earlier stamp only makes a recovery read more.
func (s Stamp) Write(dir string) error {
	path := filepath.Join(dir, stampFile)
	f, err := os.OpenFile(path, os.O_RDWR|os.O_CREATE, 0o600)
	if err != nil {
		return err
	}
	// Two writers at once would leave a position's file behind. A stamp that a stopped one is advancing is good enough.
	busy := errors.Is(plain.TryLock(f), plain.ErrLocked)
	for until := time.Now().Add(maxStampWait); busy && time.Now().Before(until); {
		time.Sleep(time.Millisecond)
		busy = errors.Is(plain.TryLock(f), plain.ErrLocked)
	}
	old, _ := readRecord(f) // one that cannot be read is replaced
	if (busy || s.Position < old.Position) && s.State == Complete && old.State == Complete && old.File == plain.Identity(f) {
		plain.Unlock(f)
		return f.Close()
	}
	if old.Lineage == (share.Lineage{}) {
		old.Lineage = lineageAt(dir)
	}
	err = movePosition(dir, old.Position, s.Position)
	if err == nil {
		err = binary.Write(f, binary.BigEndian, stampRecord{s.State, s.Key, s.Position, ^s.Position, plain.Identity(f), old.Lineage})
	}
	if err == nil && (s.State != Complete || old.State != Complete) {
		err = errors.Join(f.Sync(), plain.SyncName(path))
	}
	plain.Unlock(f)
	return errors.Join(err, f.Close())
}
