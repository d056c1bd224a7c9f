package member

import (
	"encoding/binary"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"

	"tidewater.example/sealed/internal/crypto/digest"
	"tidewater.example/sealed/internal/crypto/share"
	"tidewater.example/sealed/internal/storage/plain"
)

// LineageOf returns the lineage in an outbox's stamp, or else the one that its next stamp will get.
func LineageOf(dir string) share.Lineage {
	if r := recordIn(dir); r.Lineage != (share.Lineage{}) {
		return r.Lineage
	}
	return lineageAt(dir)
}

// BirthOf returns the identity that an outbox's stamp records of its own file, or zero. A disk image keeps it, and a folder that is made again does not.
func BirthOf(dir string) uint64 { return recordIn(dir).File }

// recordIn returns a zero record for a stamp that cannot be read.
func recordIn(dir string) (r stampRecord) {
	if f, err := os.Open(filepath.Join(dir, stampFile)); err == nil {
		defer f.Close()
		r, _ = readRecord(f)
	}
	return r
}

// lineageAt hashes a folder's machine and path, so that a folder which is made where one was lost continues it.
func lineageAt(dir string) share.Lineage {
	host, _ := os.Hostname()
	machine, _ := os.ReadFile("/etc/machine-id") // devices often share a host name
	if abs, err := plain.Abs(dir); err == nil {
		dir = abs
	}
	sum := digest.Sum(digest.OutboxPlace, fmt.Appendf(nil, "%q %q %q", host, machine, dir))
	return share.Lineage(sum[:])
}

// The file of sent splits is a table of their bindings' last bytes, in which a later one may overwrite an earlier.
const (
	sentFile  = stampFile + ".sent"
	sentSlots = 1 << 14
	sentSize  = 8
)

func sentSlot(binding digest.Hash) (content []byte, offset int64) {
	return binding[len(binding)-sentSize:], int64(binary.BigEndian.Uint32(binding[:])%sentSlots) * sentSize
}

// NoteSent records that an outbox has made a split. It may fail, and is not synced, since the record only spares a read.
func NoteSent(dir string, binding digest.Hash) {
	if f, err := os.OpenFile(filepath.Join(dir, sentFile), os.O_WRONLY|os.O_CREATE, 0o600); err == nil {
		defer f.Close()
		_, _ = f.WriteAt(sentSlot(binding))
	}
}

// WasSent reports whether an outbox still has NoteSent's record of a split.
func WasSent(dir string, binding digest.Hash) bool {
	f, err := os.Open(filepath.Join(dir, sentFile))
	if err != nil {
		return false
	}
	defer f.Close()
	want, offset := sentSlot(binding)
	got := make([]byte, sentSize)
	_, err = f.ReadAt(got, offset)
	return err == nil && slices.Equal(got, want)
}

// outboxesFile lists the other outboxes that have been opened with a profile, as one quoted path on each line.
const outboxesFile = "outboxes"

// Outboxes returns the folders of a profile's outboxes, as far as they are known.
func Outboxes(profile string) []string {
	dirs := []string{filepath.Join(profile, OutboxFolder)}
	listed, _ := os.ReadFile(filepath.Join(profile, outboxesFile))
	for line := range strings.SplitSeq(string(listed), "\n") {
		if dir, err := strconv.Unquote(line); err == nil {
			dirs = append(dirs, dir)
		}
	}
	return dirs
}

// ListOutbox adds a folder to a profile's Outboxes, unless the profile cannot be written.
func ListOutbox(profile, dir string) {
	profile, _ = plain.Abs(profile)
	dir, err := plain.Abs(dir)
	if err != nil || profile == "" || slices.Contains(Outboxes(profile), dir) {
		return
	}
	if f, err := os.OpenFile(filepath.Join(profile, outboxesFile), os.O_WRONLY|os.O_APPEND|os.O_CREATE, 0o600); err == nil {
		defer f.Close()
		fmt.Fprintf(f, "\n%q", dir) // the line before may be torn
	}
}
