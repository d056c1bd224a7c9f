package order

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
	"tidewater.example/sealed/internal/storage/disk"
)

// A record is all that a dealer must remember to stay honest.
type record struct {
	key   sign.PublicKey // so that another dealer's file is not taken for this one's
	last  mark
	votes [2]mark // the last prevote and precommit, to send again after a crash
	lock  mark    // the last precommit for a block

	// forgotten is the last height at which the dealer may have signed something that
	// the record does not show. It signs nothing up to there.
	forgotten uint64
}

func (r *record) Code(c *wire.Codec) {
	c.Version(3)
	r.key.Code(c)
	for _, m := range []*mark{&r.last, &r.votes[0], &r.votes[1], &r.lock} {
		m.Code(c)
	}
	c.U64(&r.forgotten)
}

// The record's file has two slots of two pages, and then a witness page for each slot.
// Every sector of a page holds a whole copy of the record, with its own checksum.
//
// A new record goes to the slot that holds the older one, and is synced. It then goes
// to that slot's witness, which the next sync or the kernel makes durable. The witness
// tells the two causes of an unreadable slot apart. If the slot was torn as it was
// written, no signature left, and the witness is still older than the other slot. If
// the slot decayed later, the witness holds what the slot did.
const (
	sectorSize = 512
	pageSize   = 4096
	slotSize   = 2 * pageSize
	fileSize   = 2 * (slotSize + pageSize)
)

func slotAt(slot int) int    { return slot * slotSize }
func witnessAt(slot int) int { return 2*slotSize + slot*pageSize }

var recordSize = len(wire.Marshal(new(record)))

// A recordFile is where a dealer keeps its record of one epoch.
type recordFile struct {
	fs    disk.FS
	path  string
	epoch uint64
}

func (f recordFile) checksum(data []byte) uint32 {
	return disk.Checksum(disk.Checksum(1, digest.U64(f.epoch)), data)
}

// encode fills size bytes with copies of r.
func (f recordFile) encode(r *record, size int) []byte {
	data, sector := wire.Marshal(r), make([]byte, sectorSize)
	binary.BigEndian.PutUint32(sector, f.checksum(data))
	copy(sector[4:], data)
	return slices.Repeat(sector, size/sectorSize)
}

// intact returns the copies in some pages that pass their checksum, less repeats.
func (f recordFile) intact(pages []byte) (copies []record) {
	for _, sector := range slices.CompactFunc(slices.Collect(slices.Chunk(pages, sectorSize)), bytes.Equal) {
		var r record
		data := sector[4 : 4+recordSize]
		if binary.BigEndian.Uint32(sector) == f.checksum(data) && wire.Unmarshal(data, &r) == nil {
			copies = append(copies, r)
		}
	}
	return copies
}

// decode returns the latest record, or ErrCorrupt if a later one may have been lost.
func (f recordFile) decode(file []byte) (record, error) {
	var copies []record
	inSlots := 0
	for slot := range 2 {
		own := f.inSlot(file, slot)
		witnessed := f.intact(file[witnessAt(slot):][:pageSize])
		if len(own)+len(witnessed) == 0 {
			return record{}, fmt.Errorf("a slot and its witness are damaged: %w", disk.ErrCorrupt)
		}
		copies, inSlots = slices.Concat(copies, own, witnessed), inSlots+len(own)
	}
	// A torn write explains one slot only, and the other's witness may not have been synced.
	if inSlots == 0 {
		return record{}, fmt.Errorf("both slots are damaged: %w", disk.ErrCorrupt)
	}
	return slices.MaxFunc(copies, func(a, b record) int { return a.last.compare(b.last.position) }), nil
}

func (f recordFile) inSlot(file []byte, slot int) []record {
	return f.intact(file[slotAt(slot):][:slotSize])
}

// read returns the latest record. Its error wraps ErrCorrupt or fs.ErrNotExist if the
// record is lost. Any other error may pass, and says nothing about the record.
//
// It reads each page by itself, because a disk fails the whole of a read that covers a
// bad sector. One intact copy from each slot is enough: a signature leaves only after
// every copy in its slot is durable.
func (f recordFile) read() (record, error) {
	file, err := f.fs.Open(f.path)
	if err != nil {
		return record{}, err
	}
	defer file.Close()
	data := make([]byte, fileSize)
	var failure error
	for at := 0; at < fileSize; at += pageSize {
		_, err := file.ReadAt(data[at:][:pageSize], int64(at))
		if err != nil && err != io.EOF {
			failure = err
		}
	}
	if failure != nil && (len(f.inSlot(data, 0)) == 0 || len(f.inSlot(data, 1)) == 0) {
		return record{}, failure
	}
	return f.decode(data)
}

func isLost(err error) bool { return errors.Is(err, disk.ErrCorrupt) || errors.Is(err, fs.ErrNotExist) }

// replace durably puts a new file, full of r, in place of any old one.
func (f recordFile) replace(r *record) error {
	return disk.WriteAnew(f.fs, f.path, f.encode(r, fileSize))
}

// CreateRecord durably begins the record of what a key signs in an epoch, in an engine's
// directory, unless there is one. An engine takes a missing record for a lost one. So the
// caller must know that the key has signed nothing in the epoch, and must durably note
// that it has called CreateRecord before it starts the engine.
func CreateRecord(fsys disk.FS, dir string, epoch uint64, key sign.PublicKey) error {
	f := files{fsys, dir, epoch}.recordFile()
	_, err := fsys.Stat(f.path)
	if err == nil {
		return disk.SyncDir(fsys, dir) // whoever made it may have been killed before this step
	}
	if !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	if err := disk.MakeDir(fsys, dir); err != nil {
		return err
	}
	return f.replace(&record{key: key})
}

// SignedHeight returns the last height at which any readable record in an engine's
// directory shows a signature, or 0. The dealer had stored every block before that.
func SignedHeight(fsys disk.FS, dir string) (height uint64) {
	names, _ := fsys.List(dir)
	for _, name := range names {
		var epoch uint64
		if _, err := fmt.Sscanf(name, recordName, &epoch); err == nil {
			r, _ := files{fsys, dir, epoch}.recordFile().read()
			height = max(height, r.last.height)
		}
	}
	return height
}
