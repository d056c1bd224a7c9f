package signing

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"slices"

	"tidewater.example/sealed/internal/base/wire"
	"tidewater.example/sealed/internal/crypto/digest"
	"tidewater.example/sealed/internal/crypto/sign"
	"tidewater.example/sealed/internal/protocol/ibft"
	"tidewater.example/sealed/internal/protocol/seal"
	"tidewater.example/sealed/internal/storage/disk"
)

// A summary is a record less its lock's block and signatures, so that it fits in a sector.
type summary struct {
	key sign.PublicKey // so that another dealer's file is not taken for this one's
	ibft.Record
	provisional bool // as in a recordCopy; each place marks that in its own way, after the encoding
}

const summaryVersion = 4

// summarySizes holds the length of each version's encoding.
var summarySizes = map[uint8]int{summaryVersion: len(wire.Marshal(new(summary))), cometVersion: cometSize}

// Code also decodes the record of the CometBFT engine.
func (s *summary) Code(c *wire.Codec) {
	version := uint8(summaryVersion)
	c.U8(&version)
	s.key.Code(c)
	switch version {
	case summaryVersion:
		c.U64(&s.Height)
		c.Int(&s.Round, seal.MaxRound)
		s.codeLock(c)
	case cometVersion:
		s.decodeComet(c)
	default:
		c.Fail("a signing record of version %d", version)
	}
	c.U64(&s.Forgotten)
}

func (s *summary) codeLock(c *wire.Codec) {
	var mark int
	var block seal.BlockID
	if v := s.Lock.Votes; v != nil {
		mark, block = v.Round+1, v.Block
	}
	c.Int(&mark, seal.MaxRound)
	block.Code(c)
	if c.Decoding() && mark > 0 {
		s.Lock.Votes = &ibft.Votes{Kind: ibft.Prepare, Round: mark - 1, Block: block}
	}
}

// The file has two slots of two pages, a witness page for each slot, and then the proofs of locks.
// Every sector of a slot or a witness holds a whole summary, with its own checksum.
//
// A new summary goes to the slot that holds the older one, and is synced. It then goes to that slot's witness, which
// the next sync or the kernel makes durable. If a slot was torn as it was written, no vote left, and its witness
// is still older than the other slot. If the slot decayed later, the witness holds what the slot did.
const (
	sectorSize = 512
	pageSize   = 4096
	slotSize   = 2 * pageSize
	proofsAt   = 2 * (slotSize + pageSize)
)

func slotAt(slot int) int    { return slot * slotSize }
func witnessAt(slot int) int { return 2*slotSize + slot*pageSize }

func (f files) checksum(data []byte) uint32 {
	return disk.Checksum(disk.Checksum(1, digest.U64(f.epoch)), data)
}

// fill returns size bytes of copies of a summary.
func (f files) fill(data []byte, size int) []byte {
	sector := make([]byte, sectorSize)
	binary.BigEndian.PutUint32(sector, f.checksum(data))
	copy(sector[4:], data)
	return slices.Repeat(sector, size/sectorSize)
}

// fillProvisional is fill for a summary whose abstention is provisional. The mark is a second checksum after
// the summary, so that damage cannot make it. Earlier builds overlook it, and take the abstention for final.
func (f files) fillProvisional(data []byte, size int) []byte {
	content := f.fill(data, size)
	for sector := range slices.Chunk(content, sectorSize) {
		binary.BigEndian.PutUint32(sector[4+len(data):], f.provisionalSum(data))
	}
	return content
}

// provisionalSum is never 0, which is what follows any other summary.
func (f files) provisionalSum(data []byte) uint32 { return ^f.checksum(data) | 1 }

func (f files) write(file disk.File, slot int, data []byte) error {
	if _, err := file.WriteAt(f.fill(data, slotSize), int64(slotAt(slot))); err != nil {
		return err
	}
	if err := file.SyncData(); err != nil {
		return err
	}
	_, err := file.WriteAt(f.fill(data, pageSize), int64(witnessAt(slot)))
	return err
}

// intact returns the summaries in some pages that pass their checksum, less repeats.
func (f files) intact(pages []byte) (copies []summary) {
	for _, sector := range slices.CompactFunc(slices.Collect(slices.Chunk(pages, sectorSize)), bytes.Equal) {
		var s summary
		data := sector[4:][:summarySizes[sector[4]]]
		if binary.BigEndian.Uint32(sector) == f.checksum(data) && wire.Unmarshal(data, &s) == nil {
			s.provisional = binary.BigEndian.Uint32(sector[4+len(data):]) == f.provisionalSum(data)
			copies = append(copies, s)
		}
	}
	return copies
}

// readSummary returns the latest summary in a file. If its error is one for isLost, a later summary
// may have been lost. Any other error may pass, and says nothing about the record.
func (f files) readSummary(path string) (latest summary, err error) {
	content, failure := f.readPages(path, proofsAt)
	if content == nil {
		return summary{}, failure
	}
	slots := 0
	latest.provisional = true // until one copy is not
	for slot := range 2 {
		own, witnessed := f.intact(content[slotAt(slot):][:slotSize]), f.intact(content[witnessAt(slot):][:pageSize])
		switch {
		case len(own) > 0: // one copy is enough, since a vote leaves only after all are durable
			slots++
		case failure != nil:
			return summary{}, failure
		case len(witnessed) == 0:
			return summary{}, fmt.Errorf("a slot and its witness are damaged: %w", disk.ErrCorrupt)
		}
		for _, s := range append(own, witnessed...) {
			latest = summary{s.key, latest.Join(s.Record), latest.provisional && s.provisional}
		}
	}
	// A torn write explains one slot only, and the other's witness may not have been synced.
	if slots == 0 {
		return summary{}, fmt.Errorf("both slots are damaged: %w", disk.ErrCorrupt)
	}
	return latest, nil
}

// readPages returns the first size bytes of a file, with zeros for what it lacks or cannot read, or nil if it cannot be
// opened. It reads each page by itself, because a disk fails the whole of a read that covers a bad sector.
func (f files) readPages(path string, size int) (content []byte, failure error) {
	file, err := f.fs.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	content = make([]byte, size)
	for at := 0; at < size; at += pageSize {
		_, err := file.ReadAt(content[at:min(at+pageSize, size)], int64(at))
		if err != nil && !errors.Is(err, io.EOF) {
			failure = err
		}
	}
	return content, failure
}

func isLost(err error) bool { return errors.Is(err, disk.ErrCorrupt) || errors.Is(err, fs.ErrNotExist) }
