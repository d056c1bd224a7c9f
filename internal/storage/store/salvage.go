package store

import (
	"tidewater.example/sealed/internal/protocol/ledger"
	"tidewater.example/sealed/internal/storage/disk"
	"tidewater.example/sealed/internal/storage/store/segment"
)

// These are the kinds of record that every node holds. A block's payload
// begins with its height in 8 bytes, and a manifest's with its batch's ID.
const (
	BlockKind    = segment.Kind(blocks)
	ManifestKind = segment.Kind(manifests)
)

// Salvage is [segment.Salvage] for the log of the store in dir. It needs no other file of the store.
func Salvage(fsys disk.FS, dir string, visit segment.Visitor, damaged func([]byte) error) error {
	return segment.Salvage(fsys, fsys.PathJoin(dir, "log"), visit, damaged)
}

// PutSalvaged is Restore for a block that may also lie past the tip. The next Open takes it up.
func (s *Store) PutSalvaged(b *ledger.Block) error {
	if err := s.enter(); err != nil {
		return err
	}
	defer s.leave()
	key := blocks.at(b.Header.Height)
	return s.writeIfAbsent(key, encode(key, b, 0))
}
