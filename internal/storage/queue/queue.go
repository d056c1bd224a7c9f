// Package queue keeps a member's unanswered orders in one file, which any number of goroutines and processes may share.
//
// The file is a log of checksummed records, of which at most one is live for each key. Calls that arrive together share
// one sync (group commit). Each record is encrypted under a secret in its own header, and is erased by overwriting
// that header, which takes no room on a full disk. The file is cut back once it has no live record, and is compacted
// once most of it is erased. An idle Log holds no descriptor and no goroutine. See journal/outbox-queue.md.
package queue

import (
	"context"
	"errors"
	"io/fs"
	"slices"
	"sync"
	"time"
)

// lockPatience is how long the worker waits for the lock before it looks whether any call still wants it.
const lockPatience = 100 * time.Millisecond

// A Log is one process's handle on a queue. Its methods are safe for concurrent use.
type Log struct {
	disk Disk

	mu      sync.Mutex
	waiting []*call
	working bool // a goroutine is running work

	index index // only that goroutine uses it
}

// New returns a handle on the queue of a disk. It touches no file.
func New(disk Disk) *Log { return &Log{disk: disk} }

// A call is one function that waits for its turn at the file.
type call struct {
	ctx  context.Context
	run  func(*Tx) error
	done chan error
	// erases says that the call only erases, and so has nothing to do if there is no file.
	erases bool

	err     error
	durable bool // it is answered only after a sync
	put     []ID // the records that it appended
}

// Do runs a function with the file locked, and returns its result once what it asked to be durable is so.
// The function must be quick, and must not call Do.
//
// Do returns when the context ends, however slow the disk is. The function may then have run, or be running.
func Do[T any](ctx context.Context, l *Log, run func(*Tx) (T, error)) (T, error) {
	var result T
	done := l.start(&call{ctx: ctx, run: func(tx *Tx) (err error) {
		result, err = run(tx)
		return err
	}})
	select {
	case err := <-done:
		return result, err
	case <-ctx.Done():
		return *new(T), ctx.Err()
	}
}

// Erase is Tx.Erase as a call of its own. It may be left to finish in the background, since it never makes a file that has been deleted.
func (l *Log) Erase(ctx context.Context, r Record) error {
	select {
	case err := <-l.start(&call{ctx: ctx, erases: true, run: func(tx *Tx) error { return tx.Erase(r) }}):
		return err
	case <-ctx.Done():
		return ctx.Err()
	}
}

func (l *Log) start(c *call) <-chan error {
	c.done = make(chan error, 1)
	l.mu.Lock()
	defer l.mu.Unlock()
	l.waiting = append(l.waiting, c)
	if !l.working {
		l.working = true
		go l.work()
	}
	return c.done
}

// work serves calls until none waits.
func (l *Log) work() {
	for wanted, create := l.wanted(); wanted; wanted, create = l.wanted() {
		ctx, cancel := context.WithTimeout(context.Background(), lockPatience)
		file, unlock, err := l.disk.Lock(ctx, create)
		cancel()
		if errors.Is(err, context.DeadlineExceeded) {
			continue
		}
		nothingToErase := !create && errors.Is(err, fs.ErrNotExist)
		batch := l.take(nothingToErase)
		if nothingToErase {
			err = nil
		} else if err == nil {
			l.commit(file, unlock, batch)
		}
		for _, c := range batch {
			c.done <- errors.Join(err, c.err)
		}
	}
}

// wanted reports whether any call waits, and whether any needs the file to be made. If none waits, the worker must end.
func (l *Log) wanted() (wanted, create bool) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.dropAbandoned()
	l.working = len(l.waiting) > 0
	return l.working, slices.ContainsFunc(l.waiting, needsFile)
}

func needsFile(c *call) bool { return !c.erases }

// take removes the calls that wait, or only those before the first that needs a file.
func (l *Log) take(onlyErasures bool) []*call {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.dropAbandoned()
	end := len(l.waiting)
	if i := slices.IndexFunc(l.waiting, needsFile); onlyErasures && i >= 0 {
		end = i
	}
	batch := l.waiting[:end]
	l.waiting = append([]*call(nil), l.waiting[end:]...)
	return batch
}

func (l *Log) dropAbandoned() {
	l.waiting = slices.DeleteFunc(l.waiting, func(c *call) bool {
		err := c.ctx.Err()
		if err != nil {
			c.done <- err
		}
		return err != nil
	})
}

// commit runs a batch of calls, and gives each its error. It syncs after it has let go of the lock, so
// that a slow disk keeps no other process out. Whoever compacts the file meanwhile syncs these records too.
func (l *Log) commit(file File, unlock func(), batch []*call) {
	defer file.Close()
	tx := &Tx{disk: l.disk, file: file, index: &l.index}
	durable := false
	for _, c := range batch {
		tx.call = c
		c.err = tx.refresh()
		if c.err == nil {
			c.err = c.run(tx)
		}
		durable = durable || c.durable
	}
	if tx.untidy() {
		// Tidying may close the file and replace it, so the sync cannot wait until afterwards.
		if durable {
			l.noteSync(batch, file.Sync())
		}
		tx.tidy()
		durable = false
	}
	unlock()
	if durable {
		l.noteSync(batch, file.Sync())
	}
}

// noteSync fails the calls that waited for a sync that failed. Their records are erased, because the system
// may have dropped those pages, and a later sync would then succeed without them.
func (l *Log) noteSync(batch []*call, err error) {
	if err == nil {
		return
	}
	var doubtful []ID
	for _, c := range batch {
		if c.durable && c.err == nil {
			c.err = err
		}
		doubtful = append(doubtful, c.put...)
	}
	erase := &call{ctx: context.Background(), erases: true, done: make(chan error, 1), run: func(tx *Tx) error {
		for _, r := range tx.All() {
			if slices.Contains(doubtful, r.ID) {
				_ = tx.Erase(r) // nobody was told that it is durable
			}
		}
		return nil
	}}
	l.mu.Lock()
	defer l.mu.Unlock()
	l.waiting = slices.Insert(l.waiting, 0, erase)
}
