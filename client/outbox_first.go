package client

// A caller with no key is told whether it was the first to accept an offer, and may act only then. Its entry waits in an
// outbox that an agent or a flush may also be sending, so whose draft the ledger took does not say who was first.

import (
	"crypto/sha256"
	"fmt"
	"os"
	"path/filepath"
	"time"

	"tidewater.example/sealed/internal/storage/plain"
)

// A seniority settles which of the calls that are accepting an offer with no key is the first. The senior call holds the
// lock on a file, whose time is when that call began. With no such file, each call goes by its own draft.
type seniority struct {
	held  *os.File  // or nil, if another call is senior
	since time.Time // zero if there is no file
}

func (o *Outbox) claimSeniority(key string) (s seniority) {
	sum := sha256.Sum256([]byte(key))
	path := filepath.Join(o.where, fmt.Sprintf("accepting-%x", sum[:12]))
	_ = plain.AsFolderOwner(path, func() error { // without the rights there is no file
		s = seniorityBy(path)
		return nil
	})
	return s
}

func seniorityBy(path string) (s seniority) {
	f, err := os.OpenFile(path, os.O_RDWR|os.O_CREATE, 0o600)
	if err != nil {
		return s
	}
	err = plain.TryLock(f)
	if err == nil {
		s.held = f
		_ = os.Chtimes(f.Name(), time.Time{}, time.Now()) // a killed call may have left the file
	} else {
		defer f.Close()
	}
	if info, failed := f.Stat(); failed == nil && (err == nil || err == plain.ErrLocked) {
		s.since = info.ModTime()
	}
	return s
}

func (s seniority) release() {
	if s.held != nil {
		_ = os.Remove(s.held.Name()) // an empty file that stays is used again
		s.held.Close()
	}
}

// repeats reports whether a call is a repeat. A trade that was saved clearly after the senior call began
// is that call's, whoever sent it. Any other belongs to the call whose draft it is.
func (s seniority) repeats(m *Member, receipt *Receipt, byAnothersDraft bool) bool {
	age := m.ledger.now().Sub(receipt.Time)
	if !s.since.IsZero() && age+clockSlack < time.Since(s.since) {
		return s.held == nil
	}
	return byAnothersDraft
}
