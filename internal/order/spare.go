package order

import (
	"encoding/binary"
	"errors"
	"io"

	"tidewater.example/sealed/internal/disk"
	"tidewater.example/sealed/internal/order/machine"
	"tidewater.example/sealed/internal/seal"
	"tidewater.example/sealed/internal/wire"
)

// A spare is a copy of the block that a dealer is locked on, with the polka that locked it.
// Locked dealers vote for no other block, and the rest vote for an old block only if they
// see its polka. So the height could never be decided if damage took these from every log.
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

// A spareFile holds the length of the last spare, that spare, and then whatever is left of
// longer ones. It needs no checksum, because the block's ID and the polka's signatures are checked.
type spareFile struct {
	files
	file   disk.File // nil until the first write
	buffer []byte
}

func (f *spareFile) encode(s *spare) []byte {
	f.buffer = wire.Append(append(f.buffer[:0], 0, 0, 0, 0), s)
	binary.BigEndian.PutUint32(f.buffer, uint32(len(f.buffer)-4))
	return f.buffer
}

// write puts s over the last spare, and waits for no sync.
func (f *spareFile) write(s *spare) (err error) {
	if f.file == nil {
		f.file, err = f.fs.Create(f.locked(), disk.Category)
	}
	if err == nil {
		_, err = f.file.WriteAt(f.encode(s), 0)
	}
	return err
}

// replace writes s durably.
func (f *spareFile) replace(s *spare) error {
	f.close()
	return disk.ReplaceRaw(f.fs, f.locked(), f.encode(s))
}

// close has no error to report, since nothing that write wrote is counted on.
func (f *spareFile) close() {
	if f.file != nil {
		_ = f.file.Close()
		f.file = nil
	}
}

// read returns the spare's block and its unchecked polka, or nil if it is not the block of this lock.
func (f *spareFile) read(rules *machine.Rules, lock mark) (*machine.Block, *votes) {
	file, err := f.fs.Open(f.locked())
	if err != nil {
		return nil, nil
	}
	data, err := io.ReadAll(file)
	if errors.Join(err, file.Close()) != nil || len(data) < 4 {
		return nil, nil
	}
	length, data := uint64(binary.BigEndian.Uint32(data)), data[4:]
	var s spare
	if length > uint64(len(data)) || wire.Unmarshal(data[:length], &s) != nil {
		return nil, nil
	}
	if b := rules.Block(lock.height, s.header, s.body); b.ID == lock.block {
		return b, &s.polka
	}
	return nil, nil
}
