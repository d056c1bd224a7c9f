package proofs

import (
	"encoding/binary"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"

	"github.com/cespare/xxhash/v2"

	"tidewater.example/sealed/internal/crypto/share"
	"tidewater.example/sealed/internal/protocol/push"
	"tidewater.example/sealed/internal/storage/plain"
)

// A Writer adds to a folder of proofs, which it has locked. It is safe for concurrent use.
type Writer struct {
	dir  string
	lock *os.File

	mu sync.Mutex
}

// An Item is one trade to put.
type Item struct {
	Position uint64
	ID       share.ID
	Proof    *push.Proof // nil if the trade is unprovable
}

// NewWriter makes the folder if it is missing. It fails if another Writer has it.
func NewWriter(dir string) (*Writer, error) {
	if err := os.MkdirAll(dir, 0o700); err != nil {
		return nil, err
	}
	lock, err := os.OpenFile(filepath.Join(dir, "lock"), os.O_CREATE|os.O_RDWR, 0o600)
	if err != nil {
		return nil, err
	}
	if err := plain.TryLock(lock); err != nil {
		lock.Close()
		return nil, fmt.Errorf("%s: %w", dir, err)
	}
	return &Writer{dir: dir, lock: lock}, nil
}

// Close releases the folder.
func (w *Writer) Close() error {
	plain.Unlock(w.lock)
	return w.lock.Close()
}

// Put stores some trades, in the order of their positions, in place of any that the files have there.
// After an error some of them are missing, and no other trade is harmed.
func (w *Writer) Put(items []Item) error {
	w.mu.Lock()
	defer w.mu.Unlock()
	for len(items) > 0 {
		segment := SegmentOf(items[0].Position)
		count := 1
		for count < len(items) && SegmentOf(items[count].Position) == segment {
			count++
		}
		if err := w.putInto(segment, items[:count]); err != nil {
			return err
		}
		items = items[count:]
	}
	return nil
}

// putInto opens the file each time, so that it carries on in a folder that somebody has emptied or removed.
func (w *Writer) putInto(segment Segment, items []Item) (err error) {
	if err := os.MkdirAll(w.dir, 0o700); err != nil {
		return err
	}
	f, err := os.OpenFile(segment.path(w.dir), os.O_CREATE|os.O_WRONLY, 0o600)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, f.Close()) }()
	info, err := f.Stat()
	if err != nil {
		return err
	}
	end := max(info.Size(), tableBytes)
	records, extents := layOut(items, end)
	if _, err := f.WriteAt(records, end); err != nil {
		return err
	}
	var slots []byte // of consecutive positions
	for i, item := range items {
		slots = binary.BigEndian.AppendUint64(slots, uint64(extents[i]))
		if i+1 < len(items) && items[i+1].Position == item.Position+1 {
			continue
		}
		if _, err := f.WriteAt(slots, slotOffset(item.Position)+slotBytes-int64(len(slots))); err != nil {
			return err
		}
		slots = slots[:0]
	}
	return nil
}

// layOut returns the records of some trades as they will lie from an offset on, and where each trade's is.
func layOut(items []Item, offset int64) (records []byte, extents []extent) {
	share := func(part []byte) sharedRecord {
		r := sharedRecord{extentOf(offset+int64(len(records)), len(part)), xxhash.Sum64(part)}
		records = append(records, part...)
		return r
	}
	records = make([]byte, 0, roomFor(items))
	var last *push.Proof
	var block, batch sharedRecord
	for _, item := range items {
		r := tradeRecord{position: item.Position, id: item.ID}
		if p := item.Proof; p != nil {
			newBlock := last == nil || last.Height != p.Height
			if newBlock {
				block = share(p.Block)
			}
			if newBlock || last.Entry != p.Entry {
				batch = share(p.Batch)
			}
			r.epoch, r.height, r.entry, r.block, r.batch, r.own = p.Epoch, p.Height, uint32(p.Entry), block, batch, p.Trade
			last = p
		}
		start := len(records)
		records = r.append(records)
		extents = append(extents, extentOf(offset+int64(start), len(records)-start))
	}
	return records, extents
}

// roomFor estimates the bytes that layOut takes, which spares it from copying megabytes as it grows.
func roomFor(items []Item) int {
	const forShared, forFields = 32 << 10, 128
	room := forShared
	for _, item := range items {
		room += forFields
		if item.Proof != nil {
			room += len(item.Proof.Trade)
		}
	}
	return room
}

// Segments returns those that have a file, in order.
func (w *Writer) Segments() (segments []Segment, _ error) {
	files, err := os.ReadDir(w.dir)
	if errors.Is(err, os.ErrNotExist) {
		return nil, nil
	}
	for _, f := range files {
		name, ours := strings.CutSuffix(f.Name(), suffix)
		if number, err := strconv.ParseUint(name, 10, 64); ours && err == nil {
			segments = append(segments, Segment(number))
		}
	}
	slices.Sort(segments)
	return segments, err
}

// Drop removes a segment's file.
func (w *Writer) Drop(segment Segment) error { return os.Remove(segment.path(w.dir)) }
