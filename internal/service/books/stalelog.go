package books

// SQLite replays whatever log lies beside a database, and cannot tell that the file has been replaced by a backup since
// a crash. The log's pages then ruin the backup. So each commit stamps the file's header with a random number, and with
// the identity of the header before it. A log fits only the file that it began from, or that has one of its commits.
// See https://sqlite.org/fileformat2.html, and journal/backups-of-the-office.md.

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"math"
	"math/rand/v2"
	"os"
	"time"

	"tidewater.example/sealed/internal/storage/plain"
)

const (
	fileHeaderBytes, logHeaderBytes, frameHeaderBytes = 100, 32, 24

	// The offsets in the file's header of what the pragmas schema_version, user_version and application_id give.
	cookieAt, stampAt, previousAt = 40, 60, 68
)

// stamp must come first in each transaction that writes to SQLite.
func (v *view) stamp() error {
	var stamp, cookie int32
	if err := v.query(`SELECT * FROM pragma_user_version, pragma_schema_version`, nil, []any{&stamp, &cookie}, func() {}); err != nil {
		return err
	}
	return v.exec(fmt.Sprintf(`PRAGMA application_id = %d; PRAGMA user_version = %d`, stamp^cookie, 1+rand.Int32N(math.MaxInt32)))
}

// A fileHeader begins a database's first page.
type fileHeader [fileHeaderBytes]byte

func (h *fileHeader) field(at int) uint32 { return binary.BigEndian.Uint32(h[at:]) }

// identity includes the schema's cookie, by which a copy that VACUUM has laid out anew differs from its original.
func (h *fileHeader) identity() uint32 { return h.field(stampAt) ^ h.field(cookieAt) }

// fits reports whether a log may be replayed over the file that has a header. It takes that of an earlier build, which has no stamps.
func fits(file *fileHeader, log io.ReaderAt) (bool, error) {
	var header [logHeaderBytes]byte
	var frame [frameHeaderBytes + fileHeaderBytes]byte
	_, err := log.ReadAt(header[:], 0)
	pageSize, salts, stamped := int64(binary.BigEndian.Uint32(header[8:])), header[16:24], false
	for at := int64(logHeaderBytes); err == nil; at += frameHeaderBytes + pageSize {
		_, err = log.ReadAt(frame[:], at)
		if err != nil || !bytes.Equal(frame[8:16], salts) { // other salts mark what is left of an earlier log
			break
		}
		if page := binary.BigEndian.Uint32(frame[:]); page != 1 {
			continue
		}
		logged := (*fileHeader)(frame[frameHeaderBytes:])
		// Another program's commit keeps the stamp, and may raise the cookie.
		hasState := logged.field(stampAt) == file.field(stampAt) && logged.field(cookieAt) >= file.field(cookieAt)
		if hasState || logged.field(previousAt) == file.identity() {
			return true, nil
		}
		stamped = stamped || logged.field(stampAt) != 0 || file.field(stampAt) != 0
	}
	if errors.Is(err, io.EOF) {
		err = nil
	}
	return !stamped, err
}

// setStaleLogAside renames a log that does not fit the database at a path, and returns its new name, or nothing.
// It is not removed, since together with the file that was replaced it may hold the only copy of a trade.
func setStaleLogAside(path string) (aside string, _ error) {
	log, err := os.Open(path + "-wal")
	if errors.Is(err, os.ErrNotExist) {
		return "", nil
	}
	if err != nil {
		return "", err
	}
	defer log.Close()
	file, err := os.Open(path)
	if err != nil {
		return "", err
	}
	defer file.Close()
	var before, after fileHeader
	if _, err := file.ReadAt(before[:], 0); errors.Is(err, io.EOF) {
		return "", nil // SQLite replays nothing over an empty file
	} else if err != nil {
		return "", err
	}
	if fitting, err := fits(&before, log); fitting || err != nil {
		return "", err
	}
	if _, err := file.ReadAt(after[:], 0); err != nil || after != before { // a running office has moved on to its next log
		return "", err
	}
	aside = path + "-wal.stale-" + time.Now().UTC().Format("20060102T150405.000")
	if err := os.Rename(log.Name(), aside); err != nil {
		return "", err
	}
	if err := os.Remove(path + "-shm"); err != nil && !errors.Is(err, os.ErrNotExist) {
		return "", err
	}
	return aside, plain.SyncName(path)
}
