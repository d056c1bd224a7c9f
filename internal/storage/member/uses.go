package member

import (
	"bufio"
	"encoding/binary"
	"errors"
	"io"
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

// A UseLog is the list of an outbox's uses. Processes may share it, and it is safe for concurrent use.
type UseLog struct {
	path string

	mu    sync.Mutex
	read  int64               // the bytes that marks covers
	marks map[uint32]struct{} // the start of each, so that a new reference reads only what was added
}

// NewUseLog returns that of an outbox.
func NewUseLog(dir string) *UseLog {
	return &UseLog{path: filepath.Join(dir, stampFile), marks: make(map[uint32]struct{})}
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
	if listed, err := l.mayList(f, mark); !listed {
		return nil, err
	}
	err = eachUse(f, 0, func(u Use) {
		if u.Mark == mark {
			uses = append(uses, u)
		}
	})
	return uses, err
}

func (l *UseLog) mayList(f *os.File, mark share.Mark) (bool, error) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if info, err := f.Stat(); err != nil || info.Size() < firstUse+l.read {
		l.read = 0 // the folder has been emptied
	}
	err := eachUse(f, l.read, func(u Use) {
		l.marks[binary.BigEndian.Uint32(u.Mark[:])] = struct{}{}
		l.read += useSize
	})
	_, listed := l.marks[binary.BigEndian.Uint32(mark[:])]
	return listed && err == nil, err
}

func eachUse(f *os.File, skip int64, visit func(Use)) error {
	if _, err := f.Seek(firstUse+skip, io.SeekStart); err != nil {
		return err
	}
	r, b := bufio.NewReader(f), make([]byte, useSize)
	for {
		if _, err := io.ReadFull(r, b); err == io.EOF || err == io.ErrUnexpectedEOF {
			return nil
		} else if err != nil {
			return err
		}
		visit(Use{share.Mark(b), [12]byte(b[12:]), binary.BigEndian.Uint64(b[24:])})
	}
}
