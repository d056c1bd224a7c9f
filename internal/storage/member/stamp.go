package member

import (
	"encoding/binary"
	"errors"
	"io"
	"io/fs"
	"os"
	"path/filepath"

	"tidewater.example/sealed/internal/crypto/sign"
	"tidewater.example/sealed/internal/storage/disk"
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
	dir, err := filepath.Abs(dir)
	if err != nil {
		return err
	}
	_, err = os.Stat(filepath.Join(filepath.Dir(dir), settingsFile))
	ofProfile := err == nil && filepath.Base(dir) == OutboxFolder
	err = checkNotEmpty(dir)
	missing, empty := errors.Is(err, fs.ErrNotExist), err == io.EOF

	err = disk.MakeHome(disk.OS, dir)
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
	if r.File != disk.Identity(f) {
		r.State = Restored
	}
	if r.NotPosition != ^r.Position {
		r.Position = 0
	}
	return r.Stamp, nil
}

// Write stores the stamp in an outbox. A complete one is not synced, since an earlier stamp only makes a recovery read more.
func (s Stamp) Write(dir string) error {
	path := filepath.Join(dir, stampFile)
	f, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE, 0o600)
	if err != nil {
		return err
	}
	err = binary.Write(f, binary.BigEndian, stampRecord{s, ^s.Position, disk.Identity(f)})
	if err == nil && s.State != Complete {
		err = errors.Join(f.Sync(), disk.SyncName(path))
	}
	return errors.Join(err, f.Close())
}
