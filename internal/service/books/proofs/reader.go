package proofs

import (
	"encoding/binary"
	"errors"
	"io"
	"os"
	"slices"
	"syscall"

	"github.com/cespare/xxhash/v2"

	"tidewater.example/sealed/internal/crypto/share"
	"tidewater.example/sealed/internal/protocol/push"
)

// A Reader reads a run of proofs from a folder. It holds one file open until Close, and may be used again after that.
type Reader struct {
	Dir string

	segment          Segment
	file             *os.File // of that segment, or nil
	own              []byte
	block, batch     []byte
	ofBlock, ofBatch sharedRecord // what block and batch hold, or zero
}

// Close releases the file.
func (r *Reader) Close() {
	if r.file != nil {
		r.file.Close()
	}
	r.file, r.ofBlock, r.ofBatch = nil, sharedRecord{}, sharedRecord{}
}

// Read returns a trade's proof, whose parts are good until the next call. It fails with ErrMissing
// or ErrUnprovable, or with another error if the files cannot be read for now.
func (r *Reader) Read(position uint64, id share.ID) (push.Proof, error) {
	t, err := r.trade(position)
	switch {
	case err != nil:
		return push.Proof{}, err
	case t.position != position || t.id != id:
		return push.Proof{}, ErrMissing
	case len(t.own) == 0:
		return push.Proof{}, ErrUnprovable
	}
	if err := r.shared(t.block, &r.ofBlock, &r.block); err != nil {
		return push.Proof{}, err
	}
	if err := r.shared(t.batch, &r.ofBatch, &r.batch); err != nil {
		return push.Proof{}, err
	}
	return push.Proof{Epoch: t.epoch, Height: t.height, Entry: int(t.entry), Block: r.block, Batch: r.batch, Trade: t.own}, nil
}

func (r *Reader) trade(position uint64) (t tradeRecord, err error) {
	if segment := SegmentOf(position); r.file == nil || r.segment != segment {
		r.Close()
		r.segment = segment
		r.file, err = os.Open(segment.path(r.Dir))
		if err != nil {
			return t, missingIfLost(err)
		}
	}
	if err := r.load(extentOf(slotOffset(position), slotBytes), &r.own); err != nil {
		return t, err
	}
	if err := r.load(extent(binary.BigEndian.Uint64(r.own)), &r.own); err != nil {
		return t, err
	}
	if !t.decode(r.own) {
		return t, ErrMissing
	}
	return t, nil
}

// shared loads a record into data, unless held says that it is there already.
func (r *Reader) shared(want sharedRecord, held *sharedRecord, data *[]byte) error {
	if *held == want {
		return nil
	}
	*held = sharedRecord{}
	if err := r.load(want.at, data); err != nil {
		return err
	}
	if xxhash.Sum64(*data) != want.checksum {
		return ErrMissing
	}
	*held = want
	return nil
}

func (r *Reader) load(at extent, data *[]byte) error {
	if at.length() > maxRecord {
		return ErrMissing
	}
	*data = slices.Grow((*data)[:0], at.length())[:at.length()]
	_, err := r.file.ReadAt(*data, at.offset())
	return missingIfLost(err)
}

// missingIfLost tells bytes that are gone, which writing them again mends, from a failure such as too many open files.
func missingIfLost(err error) error {
	if errors.Is(err, os.ErrNotExist) || errors.Is(err, io.EOF) || errors.Is(err, syscall.EIO) {
		return ErrMissing
	}
	return err
}
