package member

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"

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
	Position uint64         // the outbox has missed no trade up to this one
}

// An OutboxState says whether an outbox may have missed trades after its stamp's position.
type OutboxState uint8

const (
	Restored    OutboxState = iota // it is a copy, or stands in for a lost one, so it may have
	Complete                       // nothing suggests that it has
	ProbablyNew                    // it began empty, and nothing says whether there was one before it
)

// A stampRecord is a Stamp as it is stored. It is overwritten in place, which keeps the file's identity.
type stampRecord struct {
	Stamp
	NotPosition uint64 // the complement of Position, which shows damage or a torn read
	File        uint64 // the identity of the file that it was written to
}

// MakeOutbox makes an outbox's folder if need be, and stamps one that may stand in for a lost one.
func MakeOutbox(dir string) error {
	dir, err := plain.Abs(dir)
	if err != nil {
		return err
	}
	_, err = os.Stat(filepath.Join(filepath.Dir(dir), settingsFile))
	ofProfile := err == nil && filepath.Base(dir) == OutboxFolder
	err = checkNotEmpty(dir)
	missing, empty := errors.Is(err, fs.ErrNotExist), err == io.EOF

	err = plain.MakeHome(dir)
	switch {
	case err != nil:
		return err
	case missing && ofProfile: // A profile is created with its outbox.
		return Stamp{State: Restored}.Write(dir)
	case missing || empty && ofProfile:
		return Stamp{State: ProbablyNew}.Write(dir)
	}
	return nil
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
	var r stampRecord
	f, err := os.Open(filepath.Join(dir, stampFile))
	if err == nil {
		defer f.Close()
		err = binary.Read(f, binary.BigEndian, &r)
	}
	switch {
	case errors.Is(err, fs.ErrNotExist) || err == io.EOF:
		return Stamp{State: Complete}, nil
	case err == io.ErrUnexpectedEOF:
		return Stamp{State: Restored}, nil
	case err != nil:
		return Stamp{}, err
	}
	if r.File != plain.Identity(f) {
		r.State = Restored
		if _, err := os.Stat(positionPath(dir, r.Position)); err != nil {
			r.Position = 0
		}
	}
	if r.NotPosition != ^r.Position {
		r.Position = 0
	}
	return r.Stamp, nil
}

// positionPath names the empty file that vouches for a stamp's position in a copy of the outbox. A backup lists the
// folder before it reads the stamp, so only a name in that list shows that the slips up to a position were listed too.
func positionPath(dir string, position uint64) string {
	return filepath.Join(dir, fmt.Sprint(stampFile, "-", position))
}

// movePosition renames the file of one position for another. Position 0 has none.
func movePosition(dir string, from, to uint64) error {
	old := positionPath(dir, from)
	if to == 0 {
		return os.RemoveAll(old)
	}
	err := os.Rename(old, positionPath(dir, to))
	if errors.Is(err, fs.ErrNotExist) {
		return os.WriteFile(positionPath(dir, to), nil, 0o600)
	}
	return err
}

// Write stores the stamp in an outbox. A complete one is not synced, since an earlier stamp only makes a recovery read more.
func (s Stamp) Write(dir string) error {
	path := filepath.Join(dir, stampFile)
	f, err := os.OpenFile(path, os.O_RDWR|os.O_CREATE, 0o600)
	if err != nil {
		return err
	}
	// Two writers at once would leave a position's file behind. A stamp that another is advancing is good enough.
	busy := errors.Is(plain.TryLock(f), plain.ErrLocked)
	var old stampRecord
	_ = binary.Read(io.NewSectionReader(f, 0, int64(binary.Size(old))), binary.BigEndian, &old) // a new file is empty
	if busy && s.State == Complete && old.State == Complete && old.File == plain.Identity(f) {
		return f.Close()
	}
	err = movePosition(dir, old.Position, s.Position)
	if err == nil {
		err = binary.Write(f, binary.BigEndian, stampRecord{s, ^s.Position, plain.Identity(f)})
	}
	if err == nil && s.State != Complete {
		err = errors.Join(f.Sync(), plain.SyncName(path))
	}
	return errors.Join(err, f.Close())
}
