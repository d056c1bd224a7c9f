// Package queuetest is a simulated disk for a queue, whose power can be cut and whose calls can fail or hang.
package queuetest

import (
	"bytes"
	"context"
	"io"
	"io/fs"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"

	"tidewater.example/sealed/internal/storage/queue"
)

// sectorSize is the unit that a power cut keeps or loses.
const sectorSize = 512

// A Disk is a queue.Disk in memory. It is as strict as POSIX allows: a file's sync keeps its bytes, and only SyncDir keeps its name.
type Disk struct {
	lock chan struct{}

	mu      sync.Mutex
	before  func(call string) error
	calls   map[string]int
	named   *inode // nil if there is no file
	durable *inode // what the name leads to after a power cut
}

// An inode holds what readers see, what is durable, and each state since, any of whose sectors may have reached the disk.
type inode struct {
	data, synced []byte
	since        [][]byte
}

// New returns an empty disk.
func New() *Disk { return &Disk{lock: make(chan struct{}, 1), calls: make(map[string]int)} }

// Before has a function called before each "write", "truncate", "sync", "syncdir" and "replace". It may block.
// If it returns an error the call fails, and a write is then made in part.
func (d *Disk) Before(f func(call string) error) {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.before = f
}

func (d *Disk) enter(call string) error {
	d.mu.Lock()
	d.calls[call]++
	before := d.before
	d.mu.Unlock()
	if before == nil {
		return nil
	}
	return before(call)
}

// Calls counts the calls so far, by the names of Before.
func (d *Disk) Calls() map[string]int {
	d.mu.Lock()
	defer d.mu.Unlock()
	return maps.Clone(d.calls)
}

// Content returns the file as a reader sees it.
func (d *Disk) Content() []byte {
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.named == nil {
		return nil
	}
	return bytes.Clone(d.named.data)
}

// With returns a disk that durably holds a file.
func With(content []byte) *Disk {
	d := New()
	d.named = &inode{data: bytes.Clone(content), synced: bytes.Clone(content)}
	d.durable = d.named
	return d
}

// AfterPowerCut returns another disk, which holds what this one might if its power were cut now.
func (d *Disk) AfterPowerCut(random *rand.Rand) *Disk {
	d.mu.Lock()
	defer d.mu.Unlock()
	n := []*inode{d.named, d.durable}[random.IntN(2)]
	if n == nil {
		return New()
	}
	states := append([][]byte{n.synced}, n.since...)
	left := make([]byte, len(states[random.IntN(len(states))]))
	for at := 0; at < len(left); at += sectorSize {
		if state := states[random.IntN(len(states))]; at < len(state) {
			copy(left[at:min(at+sectorSize, len(left))], state[at:])
		}
	}
	return With(left)
}

// Lock implements queue.Disk.
func (d *Disk) Lock(ctx context.Context, create bool) (queue.File, func(), error) {
	select {
	case d.lock <- struct{}{}:
	case <-ctx.Done():
		return nil, nil, ctx.Err()
	}
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.named == nil && !create {
		<-d.lock
		return nil, nil, fs.ErrNotExist
	} else if d.named == nil {
		d.named = new(inode)
	}
	return file{d, d.named}, func() { <-d.lock }, nil
}

// Replace implements queue.Disk.
func (d *Disk) Replace(_ queue.File, fill func(io.Writer) error) error {
	var next bytes.Buffer
	if err := fill(&next); err != nil {
		return err
	}
	if err := d.enter("replace"); err != nil {
		return err
	}
	d.mu.Lock()
	defer d.mu.Unlock()
	d.named = &inode{data: next.Bytes(), synced: bytes.Clone(next.Bytes())}
	return nil
}

// SyncDir implements queue.Disk.
func (d *Disk) SyncDir() error {
	if err := d.enter("syncdir"); err != nil {
		return err
	}
	d.mu.Lock()
	defer d.mu.Unlock()
	d.durable = d.named
	return nil
}

type file struct {
	disk *Disk
	*inode
}

func (f file) Close() error { return nil }

func (f file) Size() (int64, error) {
	f.disk.mu.Lock()
	defer f.disk.mu.Unlock()
	return int64(len(f.data)), nil
}

func (f file) ReadAt(p []byte, offset int64) (int, error) {
	f.disk.mu.Lock()
	defer f.disk.mu.Unlock()
	return bytes.NewReader(f.data).ReadAt(p, offset)
}

func (f file) WriteAt(p []byte, offset int64) (int, error) {
	err := f.disk.enter("write")
	if err != nil {
		p = p[:len(p)/2/sectorSize*sectorSize]
	}
	if len(p) > 0 {
		f.change(func(data []byte) []byte {
			data = resized(data, max(len(data), int(offset)+len(p)))
			copy(data[offset:], p)
			return data
		})
	}
	return len(p), err
}

func (f file) Truncate(size int64) error {
	err := f.disk.enter("truncate")
	if err == nil {
		f.change(func(data []byte) []byte { return resized(data, int(size)) })
	}
	return err
}

// resized returns a copy, since earlier states are kept.
func resized(data []byte, size int) []byte {
	next := make([]byte, size)
	copy(next, data)
	return next
}

func (f file) change(to func([]byte) []byte) {
	f.disk.mu.Lock()
	defer f.disk.mu.Unlock()
	f.data = to(f.data)
	f.since = append(f.since, f.data)
}

func (f file) Sync() error {
	if err := f.disk.enter("sync"); err != nil {
		return err
	}
	f.disk.mu.Lock()
	defer f.disk.mu.Unlock()
	f.synced, f.since = slices.Clone(f.data), nil
	return nil
}
