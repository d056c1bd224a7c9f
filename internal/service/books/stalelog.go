package books

// SQLite replays whatever log lies beside a database, and cannot tell that the file has been replaced by a backup since
// a crash. The log's pages then ruin the backup. So each commit stamps the file's header with a random number, and with
// the identity of the header before it. A log fits only the file that it began from, or that has one of its commits.
// That needs a header which no other file has, so the office first adopts a file that is new, an earlier build's, or made by .backup.
// See https://sqlite.org/fileformat2.html, and journal/backups-of-the-office.md.

import (
	"bytes"
	"cmp"
	"context"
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
	// The file's length and its list of free pages lie between this offset and the cookie.
	layoutAt = 28

	// leastAdoptedCookie is above any cookie that SQLite counts up to, from 1, in a new file or one that .backup has written.
	leastAdoptedCookie = 1 << 24
)

// adopt gives the file a random cookie and its first stamp, by a commit that is alone in the log.
func (b *Books) adopt(ctx context.Context) error {
	emptyLog := func() error {
		if emptied, err := runCheckpoint(ctx, b.writer, "truncate"); !emptied {
			return cmp.Or(err, errHeldByReader)
		}
		return nil
	}
	if err := emptyLog(); err != nil {
		return err
	}
	err := b.transact(ctx, b.writer, openSilence, func(v *view) error {
		return v.exec(fmt.Sprintf(`PRAGMA schema_version = %d`, leastAdoptedCookie+rand.Int32N(1<<30)))
	})
	if err != nil {
		return err
	}
	return emptyLog()
}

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

func (h *fileHeader) adopted() bool { return h.field(cookieAt) >= leastAdoptedCookie }

// readHeader returns zeros for a file that is too short to have a header.
func readHeader(path string) (header fileHeader, _ error) {
	file, err := os.Open(path)
	if err != nil {
		return header, err
	}
	defer file.Close()
	if _, err = file.ReadAt(header[:], 0); errors.Is(err, io.EOF) {
		return fileHeader{}, nil
	}
	return header, err
}

// fits reports whether a log may be replayed over the file that has a header. It takes that of an earlier build, which has no stamps.
func fits(file *fileHeader, log io.ReaderAt) (bool, error) {
	var header [logHeaderBytes]byte
	var frame [frameHeaderBytes + fileHeaderBytes]byte
	_, err := log.ReadAt(header[:], 0)
	pageSize, salts := int64(binary.BigEndian.Uint32(header[8:])), header[16:24]
	fitting, committed, hasHeader := true, false, false
	for at := int64(logHeaderBytes); err == nil; at += frameHeaderBytes + pageSize {
		_, err = log.ReadAt(frame[:], at)
		if err != nil || !bytes.Equal(frame[8:16], salts) { // other salts mark what is left of an earlier log
			break
		}
		committed = committed || binary.BigEndian.Uint32(frame[4:]) != 0 // only a commit's last frame gives the file's length
		if page := binary.BigEndian.Uint32(frame[:]); page != 1 {
			continue
		}
		hasHeader = true
		logged := (*fileHeader)(frame[frameHeaderBytes:])
		// Another program's commit keeps the stamp, and may raise the cookie.
		hasState := logged.field(stampAt) == file.field(stampAt) && logged.field(cookieAt) >= file.field(cookieAt)
		follows := logged.field(previousAt) == file.identity()
		switch {
		case file.adopted() && (hasState || follows):
			return true, nil
		case at == logHeaderBytes && follows && bytes.Equal(logged[layoutAt:cookieAt], file[layoutAt:cookieAt]):
			// This is the file's adoption, which changes only the header. Another file's log goes on with more commits.
		case logged.field(stampAt) != 0 || file.field(stampAt) != 0:
			fitting = false
		}
	}
	if err != nil && !errors.Is(err, io.EOF) {
		return false, err
	}
	othersAlone := committed && !hasHeader // each of the office's own commits writes the header
	switch {
	case othersAlone && file.adopted():
		return false, errUnknownLog
	case othersAlone:
		return file.field(stampAt) == 0, nil // a stamp with a small cookie marks a copy by .backup
	}
	return fitting, nil
}

// errUnknownLog leaves the choice to the operator. Replaying such a log would ruin a backup, and
// setting it aside would lose its commits, or tear a file that a checkpoint had half written.
var errUnknownLog = errors.New("its log, whose name ends in -wal, has only another program's changes, and nothing shows that they were made to this file; " +
	`if the file has been replaced by a backup, move the log away, and otherwise run sqlite3 FILE "PRAGMA wal_checkpoint(truncate)"`)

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
	before, err := readHeader(path)
	if err != nil || before == (fileHeader{}) { // SQLite replays nothing over an empty file
		return "", err
	}
	if fitting, err := fits(&before, log); fitting || err != nil {
		return "", err
	}
	if after, err := readHeader(path); err != nil || after != before { // a running office has moved on to its next log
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
