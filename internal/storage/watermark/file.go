package watermark

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"slices"

	"tidewater.example/sealed/internal/base/wire"
	"tidewater.example/sealed/internal/crypto/digest"
	"tidewater.example/sealed/internal/crypto/sign"
	"tidewater.example/sealed/internal/storage/disk"
)

// The file has three pages, and every sector of a page holds a whole mark with its own checksum.
//
// The first two pages are slots, which take turns to get a mark that is synced, so a torn write
// leaves the other. The third gets every mark, and is never waited for. It stands in for a slot
// that decays, and holds the heights that come between two syncs.
const (
	sectorSize = 512
	pageSize   = 4096
	slots      = 2
	pages      = slots + 1
	headerSize = 4 + 2 // a checksum and a length
)

func ownerOf(label digest.Label, ledger digest.Hash, node sign.PublicKey) uint64 {
	sum := digest.Sum(label, ledger[:], node[:])
	return binary.BigEndian.Uint64(sum[:])
}

// encode fills size bytes with copies of m.
func encode(m *Mark, size int) []byte {
	data, sector := wire.Marshal(m), make([]byte, sectorSize)
	binary.BigEndian.PutUint16(sector[4:], uint16(len(data)))
	copy(sector[headerSize:][:len(data)], data)
	binary.BigEndian.PutUint32(sector, disk.Checksum(1, sector[4:]))
	return slices.Repeat(sector, size/sectorSize)
}

func decode(sector []byte) (m Mark, intact bool) {
	length := int(binary.BigEndian.Uint16(sector[4:]))
	if binary.BigEndian.Uint32(sector) != disk.Checksum(1, sector[4:]) || length > sectorSize-headerSize {
		return Mark{}, false
	}
	err := wire.Unmarshal(sector[headerSize:][:length], &m)
	return m, err == nil
}

// read returns the latest mark. Its error wraps disk.ErrCorrupt or fs.ErrNotExist if the watermark
// is lost. It reads each page by itself, because a disk fails the whole of a read that covers a bad sector.
func read(fsys disk.FS, path string) (latest Mark, err error) {
	file, err := fsys.Open(path)
	if err != nil {
		return Mark{}, err
	}
	defer file.Close()
	var failure error
	inSlots := false
	for i := range pages {
		page := make([]byte, pageSize)
		_, err := file.ReadAt(page, int64(i*pageSize))
		if err != nil && !errors.Is(err, io.EOF) {
			failure = err
		}
		for sector := range slices.Chunk(page, sectorSize) {
			m, intact := decode(sector)
			if intact && m.serial >= latest.serial {
				latest = m
			}
			inSlots = inSlots || intact && i < slots
		}
	}
	switch {
	case inSlots:
		return latest, nil
	case failure != nil:
		return Mark{}, failure
	}
	return Mark{}, fmt.Errorf("both slots are damaged: %w", disk.ErrCorrupt)
}

// replace durably puts a new file, full of the mark, in place of any old one. A sync of the old file
// would not do: after a failed sync, the kernel may go on serving pages that it has given up writing.
func (f *File) replace(in Folder, m *Mark) error {
	file, err := in.writeAnew(f.path, encode(m, pages*pageSize))
	if err != nil {
		return err
	}
	if f.file != nil {
		_ = f.file.Close() // nothing more is wanted of it
	}
	f.file = file
	f.opened.Store(&file)
	return nil
}

func (f *File) write(m *Mark, d durability) error {
	if d == synced {
		f.slot = 1 - f.slot
		if _, err := f.file.WriteAt(encode(m, pageSize), int64(f.slot*pageSize)); err != nil {
			return err
		}
		if err := f.file.SyncData(); err != nil {
			return err
		}
	}
	if _, err := f.file.WriteAt(encode(m, pageSize), slots*pageSize); err != nil {
		return err
	}
	return f.replaceIfDisplaced(m)
}
