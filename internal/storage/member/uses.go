package member

import (
	"encoding/binary"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"sync"

	"tidewater.example/sealed/internal/crypto/share"
)

// A Use records that a reference has had a trade, or was forgotten. It outlasts the trade's slip.
type Use struct {
	Mark     share.Mark
	Salt     [12]byte // for the reference's next trade
	Position uint64   // orders the uses of one mark
}

// Uses follow the stamp in its file, which is the one that members are told to keep. None crosses a sector.
const (
	firstUse = 128
	useSize  = 32
)

// The list is never shortened, since any of its references may be used again. So each full segment of it has a filter in
// the index, and only that of the last is in memory. The index is a cache, and a filter that is not sound is made again.
const (
	indexFile   = stampFile + ".index"
	segmentUses = 1 << 17
)

// A UseLog is the list of an outbox's uses. Processes may share it, and it is safe for concurrent use.
type UseLog struct {
	path, indexPath string

	mu       sync.Mutex
	tail     *filter
	from, to int64 // the uses that tail covers
}

// NewUseLog returns that of an outbox.
func NewUseLog(dir string) *UseLog {
	return &UseLog{path: filepath.Join(dir, stampFile), indexPath: filepath.Join(dir, indexFile)}
}

// Add appends a use durably. The outbox must have a stamp.
func (l *UseLog) Add(u Use) error {
	f, err := os.OpenFile(l.path, os.O_WRONLY, 0)
	if err != nil {
		return err
	}
	_, err = f.WriteAt([]byte{0}, firstUse-1)
	if err = errors.Join(err, f.Close()); err != nil {
		return err
	}
	if f, err = os.OpenFile(l.path, os.O_WRONLY|os.O_APPEND, 0); err != nil {
		return err
	}
	_, err = f.Write(binary.BigEndian.AppendUint64(slices.Concat(u.Mark[:], u.Salt[:]), u.Position))
	if err == nil {
		err = f.Sync()
	}
	return errors.Join(err, f.Close())
}

// Of returns the uses of a mark, as they were added.
func (l *UseLog) Of(mark share.Mark) (uses []Use, _ error) {
	f, err := os.Open(l.path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	defer f.Close()
	info, err := f.Stat()
	if err != nil {
		return nil, err
	}
	count := (info.Size() - firstUse) / useSize
	var index *os.File // if it cannot be opened, every use of it fails
	if count >= segmentUses {
		index, _ = os.OpenFile(l.indexPath, os.O_RDWR|os.O_CREATE, 0o600)
		defer index.Close()
	}
	for from := int64(0); from < count && err == nil; from += segmentUses {
		to, listed := min(from+segmentUses, count), true
		if to-from == segmentUses {
			listed, err = segmentMayList(f, index, from, mark)
		} else {
			listed, err = l.tailMayList(f, from, to, mark)
		}
		if listed && err == nil {
			err = eachUse(f, from, to, func(u Use) {
				if u.Mark == mark {
					uses = append(uses, u)
				}
			})
		}
	}
	return uses, err
}

// fewUses take one read, and need no filter.
const fewUses = 1024

func (l *UseLog) tailMayList(f *os.File, from, to int64, mark share.Mark) (bool, error) {
	l.mu.Lock()
	defer l.mu.Unlock()
	info, err := f.Stat() // another call may have read further than this one knows
	if err != nil {
		return false, err
	}
	if emptied := info.Size() < firstUse+l.to*useSize; l.from != from || emptied {
		l.tail, l.from, l.to = nil, from, from
	}
	if to-from <= fewUses {
		return true, nil
	} else if l.tail == nil {
		l.tail = new(filter)
	}
	if err := eachUse(f, l.to, to, l.tail.add); err != nil {
		return false, err
	}
	l.to = max(l.to, to)
	return l.tail.block(blockOf(mark)).mayHold(mark), nil
}

// indexing lets one call at a time make a filter, so that many callers take no more memory than one.
var indexing struct {
	sync.Mutex
	filter filter
}

// segmentMayList asks the filter of the full segment that begins at a use, and writes that filter if need be.
func segmentMayList(f, index *os.File, from int64, mark share.Mark) (bool, error) {
	lastUse := make([]byte, useSize)
	if _, err := f.ReadAt(lastUse, firstUse+(from+segmentUses-1)*useSize); err != nil {
		return false, err
	}
	var b block
	start, place := from/segmentUses*int64(len(filter{})), blockOf(mark)
	stored := func() bool {
		_, err := index.ReadAt(b[:], start+int64(place)*blockSize)
		return err == nil && b.sound(place, lastUse)
	}
	if stored() {
		return b.mayHold(mark), nil
	}
	indexing.Lock()
	defer indexing.Unlock()
	if stored() {
		return b.mayHold(mark), nil
	}
	made := &indexing.filter
	clear(made[:])
	if err := eachUse(f, from, from+segmentUses, made.add); err != nil {
		return false, err
	}
	made.seal(lastUse)
	_, _ = index.WriteAt(made[:], start) // or else the next call makes it again
	return made.block(place).mayHold(mark), nil
}

func eachUse(f *os.File, from, to int64, visit func(Use)) error {
	buffer := make([]byte, max(min(to-from, fewUses), 0)*useSize)
	for ; from < to; from += fewUses {
		data := buffer[:min(to-from, fewUses)*useSize]
		if _, err := f.ReadAt(data, firstUse+from*useSize); err != nil {
			return err
		}
		for b := range slices.Chunk(data, useSize) {
			visit(Use{share.Mark(b), [12]byte(b[12:]), binary.BigEndian.Uint64(b[24:])})
		}
	}
	return nil
}
