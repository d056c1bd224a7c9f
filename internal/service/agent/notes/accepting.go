package notes

// An acceptance can bind the member only while the outbox has it, or a command is about to put it there.
// A command shows the latter by a lock on a file, which ends with its process however that ends.

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"time"

	"tidewater.example/sealed/deal"
	"tidewater.example/sealed/internal/storage/plain"
)

const (
	acceptingSuffix = ".accepting"
	// leftoverAge is the age at which a file with no lock is removed. A young one's command may be about to lock it.
	leftoverAge = time.Hour
)

// LeaveAcceptance is Leave for an offer that the member accepts under a bare key. Call done once the acceptance is queued, saved or refused.
func LeaveAcceptance(profile string, o *deal.Offer, key string) (done func(), _ error) {
	c := CommitmentOf(o.Deal, &o.Terms, o.Taker())
	c.Tickets = []string{TicketOf(key)}
	done = func() {}
	err := tell(profile, o, func(stem string) error {
		f, err := os.OpenFile(stem+acceptingSuffix, os.O_RDWR|os.O_CREATE|os.O_EXCL, 0o600)
		if err != nil {
			return err
		}
		done = func() {
			f.Close()
			_ = os.Remove(f.Name()) // Accepting removes one that stays
		}
		for errors.Is(plain.TryLock(f), plain.ErrLocked) { // the agent is looking at it
			time.Sleep(time.Millisecond)
		}
		return write(stem, c)
	})
	if err != nil {
		done()
		return nil, err
	}
	return done, nil
}

// Accepting returns the deals that commands may be accepting now, by the notes' folder. On a system with no locks, that includes those of killed commands.
func Accepting(dir string) (map[deal.ID]bool, error) {
	files, err := os.ReadDir(dir)
	if err != nil {
		return nil, err
	}
	deals := make(map[deal.ID]bool)
	for _, f := range files {
		var id deal.ID
		text, _, _ := strings.Cut(f.Name(), ".")
		if filepath.Ext(f.Name()) != acceptingSuffix || id.UnmarshalText([]byte(text)) != nil {
			continue
		}
		path := filepath.Join(dir, f.Name())
		if mayBeLocked(path) {
			deals[id] = true
		} else if info, err := f.Info(); err == nil && time.Since(info.ModTime()) > leftoverAge {
			_ = os.Remove(path) // the next call tries again
		}
	}
	return deals, nil
}

func mayBeLocked(path string) bool {
	f, err := os.OpenFile(path, os.O_RDWR, 0)
	if err != nil {
		return !errors.Is(err, fs.ErrNotExist)
	}
	defer f.Close()
	return plain.TryLock(f) != nil
}
