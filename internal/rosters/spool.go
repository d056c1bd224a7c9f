package rosters

import (
	"encoding/binary"
	"hash/crc32"
	"os"
	"slices"

	"tidewater.example/sealed/internal/storage/member"
	"tidewater.example/sealed/internal/storage/plain"
)

// A spool is the path of a file that keeps the pieces of an unfinished download, or is empty. Each piece has
// a fixed place and a checksum, so processes can share the file, and a crash loses only what it cuts short.
// Nothing in it is trusted, and failing to read or write it costs only a longer download.
type spool string

const recordBytes = member.PieceBytes + crc32.Size

func (s spool) keep(index int, piece []byte) {
	if s == "" || len(piece) != member.PieceBytes {
		return
	}
	var f *os.File
	err := plain.AsFolderOwner(string(s), func() (err error) {
		f, err = os.OpenFile(string(s), os.O_WRONLY|os.O_CREATE, 0o600)
		return err
	})
	if err != nil {
		return
	}
	defer f.Close()
	_, _ = f.WriteAt(binary.BigEndian.AppendUint32(slices.Clip(piece), crc32.ChecksumIEEE(piece)), int64(index)*recordBytes)
}

func (s spool) restore(a *member.Assembly) {
	f, err := os.Open(string(s))
	if err != nil {
		return
	}
	defer f.Close()
	record := make([]byte, recordBytes)
	piece, checksum := record[:member.PieceBytes], record[member.PieceBytes:]
	for index := range a.Missing() {
		if _, err := f.ReadAt(record, int64(index)*recordBytes); err != nil {
			return
		}
		if crc32.ChecksumIEEE(piece) == binary.BigEndian.Uint32(checksum) {
			a.Presume(index, slices.Clone(piece))
		}
	}
}

func (s spool) remove() { _ = os.Remove(string(s)) }
