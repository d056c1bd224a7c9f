package order

import (
	"bytes"
	"encoding/binary"
	"errors"
	"io"

	"tidewater.example/sealed/internal/base/wire"
	"tidewater.example/sealed/internal/node/order/machine"
	"tidewater.example/sealed/internal/protocol/seal"
	"tidewater.example/sealed/internal/storage/disk"
)

// A spare is a copy of the block that a dealer is locked on, with the polka that locked it.
// Locked dealers vote for no other block, and the rest vote for an old block only if they
// see its polka. So the height could never be decided if damage took these from every log.
// The spare is durable before the lock is, so a dealer always has two copies of what it is locked on.
type spare struct {
	polka votes
	content
}

func (s *spare) Code(c *wire.Codec) {
	s.polka.Code(c)
	s.content.Code(c)
}

// spare returns what a dealer keeps when it precommits id in a round, or nil for no block.
func (h *height) spare(round int, id seal.BlockID) *spare {
	block, polka := h.blocks[id], h.tally(seal.Prevote, round).agreed
	if block == nil || polka == nil {
		return nil
	}
	return &spare{*polka.all(), content{block.Header, block.Body}}
}

// spareFiles are two files that take turns to hold a spare, so that a write which is torn
// cannot harm the spare of the lock in the signing record. Each holds the length of a spare,
// that spare, and then whatever is left of longer ones. They need no checksum, because the
// block's ID and the polka's signatures are checked.
type spareFiles struct {
	files
	open   [2]disk.File // each nil until its first write
	free   int          // the one that the lock does not need
	buffer []byte
}

// write makes s durable in the free file.
func (f *spareFiles) write(s *spare) error {
	if f.open[f.free] == nil {
		file, err := f.fs.Create(f.locked(f.free), disk.Category)
		if err != nil {
			return err
		}
		f.open[f.free] = file
		if err := disk.SyncDir(f.fs, f.dir); err != nil {
			return err
		}
	}
	f.buffer = wire.Append(append(f.buffer[:0], 0, 0, 0, 0), s)
	binary.BigEndian.PutUint32(f.buffer, uint32(len(f.buffer)-4))
	if _, err := f.open[f.free].WriteAt(f.buffer, 0); err != nil {
		return err
	}
	return f.open[f.free].SyncData()
}

// keep protects the spare that was last written, because it is now the lock's.
func (f *spareFiles) keep() { f.free = 1 - f.free }

// close has no error to report, since every write has been synced.
func (f *spareFiles) close() {
	for _, file := range f.open {
		if file != nil {
			_ = file.Close()
		}
	}
}

// find returns the block of a lock with each unchecked copy of its polka, and protects a file
// that holds them. It returns nil if neither file does.
func (f *spareFiles) find(rules *machine.Rules, lock mark) (block *machine.Block, polkas []*votes) {
	for i := range f.open {
		s := f.read(i)
		if s == nil || s.polka.round != lock.round {
			continue
		}
		if b := rules.Block(lock.height, s.header, s.body); b.ID == lock.block {
			block, polkas, f.free = b, append(polkas, &s.polka), 1-i
		}
	}
	return block, polkas
}

// LockedBodies returns the unchecked bodies that an engine's directory has for a header of an epoch. It has the
// true one if the dealer precommitted that block, a quorum did too, and the dealer has not voted at a later height.
// It needs no engine, since a dealer that restarts among fewer than a quorum has none, and may run beside one.
func LockedBodies(fsys disk.FS, dir string, epoch uint64, header []byte) (bodies [][]byte) {
	f := spareFiles{files: files{fsys, dir, epoch}}
	for i := range f.open {
		if s := f.read(i); s != nil && bytes.Equal(s.header, header) {
			bodies = append(bodies, s.body)
		}
	}
	return bodies
}

// read returns the spare in one of the files, or nil if that is missing or damaged.
func (f *spareFiles) read(i int) *spare {
	file, err := f.fs.Open(f.locked(i))
	if err != nil {
		return nil
	}
	data, err := io.ReadAll(file)
	if errors.Join(err, file.Close()) != nil || len(data) < 4 {
		return nil
	}
	length, data := uint64(binary.BigEndian.Uint32(data)), data[4:]
	var s spare
	if length > uint64(len(data)) || wire.Unmarshal(data[:length], &s) != nil {
		return nil
	}
	return &s
}
