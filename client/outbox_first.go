package client

// A caller with no key is told whether it was the first to accept an offer, and may act only then. A call is the first if the
// ledger has taken its own draft. But its entry waits in an outbox that an agent or a flush may also be sending. So those
// assign each draft to at most one waiting call before they send it, and that call is the first if the ledger takes the draft.

import (
	"bytes"
	"crypto/sha256"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"sync"

	"tidewater.example/sealed/internal/crypto/share"
	"tidewater.example/sealed/internal/storage/plain"
)

// A Waiter stands for a call that accepts an offer with no key, while it waits for the ledger.
type Waiter struct {
	outbox *Outbox
	key    string
	file   *os.File // in which other processes assign their drafts; nil if another call has its lock, or there is none

	mu       sync.Mutex
	assigned []byte // the lines of the drafts that this Outbox has assigned
}

// NewWaiter returns the Waiter of a call that is about to Add an acceptance with no key. The call closes it as it ends.
func (o *Outbox) NewWaiter(r Request) *Waiter {
	w := &Waiter{outbox: o, key: r.Offer.Reference}
	o.waiters.LoadOrStore(w.key, w)
	path := o.waiterPath(w.key)
	_ = plain.AsFolderOwner(path, func() error { // with no file, the call goes by this process's drafts
		f, err := os.OpenFile(path, os.O_RDWR|os.O_CREATE, 0o600)
		if err != nil {
			return err
		}
		if plain.TryLock(f) != nil || f.Truncate(0) != nil { // a killed call may have left the file
			return f.Close()
		}
		w.file = f
		return nil
	})
	return w
}

// Owns reports whether Send or Flush has saved a trade on behalf of this call. It does so for at most one Waiter.
func (w *Waiter) Owns(receipt *Receipt) bool {
	line := draftLine(receipt.verified.Commitment.R[:])
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.file == nil {
		return bytes.Contains(w.assigned, line)
	}
	const most = 1 << 20
	others, _ := io.ReadAll(io.NewSectionReader(w.file, 0, most)) // what cannot be read leaves the call a repeat
	return bytes.Contains(w.assigned, line) || bytes.Contains(others, line)
}

// Close ends the wait.
func (w *Waiter) Close() {
	w.outbox.waiters.CompareAndDelete(w.key, w)
	if w.file != nil {
		_ = os.Remove(w.file.Name()) // a file that stays is used again
		w.file.Close()
	}
}

// assign gives a draft to a call that waits under a key, if any does. It reports whether that may be a call of another process.
func (o *Outbox) assign(key string, d *share.Draft) (elsewhere bool) {
	if found, ok := o.waiters.Load(key); ok {
		w := found.(*Waiter)
		w.mu.Lock()
		defer w.mu.Unlock()
		w.assigned = append(w.assigned, draftLine(d.R[:])...)
		return false
	}
	path := o.waiterPath(key)
	_ = plain.AsFolderOwner(path, func() error { // a draft that is not assigned makes no call the first
		f, err := os.OpenFile(path, os.O_WRONLY|os.O_APPEND, 0)
		if err != nil {
			return err
		}
		defer f.Close()
		elsewhere = true
		_, err = f.Write(draftLine(d.R[:]))
		return err
	})
	return elsewhere
}

func (o *Outbox) waiterPath(key string) string {
	sum := sha256.Sum256([]byte(key))
	return filepath.Join(o.where, fmt.Sprintf("accepting-%x", sum[:12]))
}

// draftLine names a draft by its point R, which is random, and which its receipt has too.
func draftLine(point []byte) []byte { return fmt.Appendf(nil, "%x\n", point) }
