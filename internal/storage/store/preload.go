package store

import (
	"encoding/binary"
	"errors"
	"math/rand/v2"

	"tidewater.example/sealed/internal/storage/disk"
)

// preloadedPositions is the first position of a preloaded ID. It is past any tip that a measurement
// reaches, so every reader ignores these IDs, and it takes as many bytes as a position of an old ledger.
const preloadedPositions = 1 << 34

// Preload makes a store in dir whose index holds count IDs of no trade, and returns the index's folder. The IDs are
// born perBirth at a time, up to the birth before end, and go into tables as the checkpoints of a running ledger would
// put them. It is for measuring what the size of the index costs: see journal/whole-deals-in-the-lab.md.
func Preload(fsys disk.FS, dir string, count uint64, perBirth int, end uint32) (index string, err error) {
	s, err := Open(fsys, dir)
	if err != nil {
		return "", err
	}
	defer func() { err = errors.Join(err, s.Close()) }()

	births := (count + uint64(perBirth) - 1) / uint64(perBirth)
	var buckets []coldBucket
	for made, held, birth := uint64(0), 0, end-uint32(births); made < count; birth++ {
		entries := make([]idEntry, min(uint64(perBirth), count-made))
		for i := range entries {
			binary.BigEndian.PutUint64(entries[i].tail[:], rand.Uint64())
			binary.BigEndian.PutUint64(entries[i].tail[8:], rand.Uint64())
			entries[i].position = preloadedPositions + made
			made++
		}
		buckets, held = append(buckets, coldBucket{birth: birth, entries: entries}), held+len(entries)
		if held < s.limits.checkpointWork && made < count {
			continue
		}
		if err := s.ids.hand(buckets); err != nil {
			return "", err
		}
		s.index.merging.Wait() // a ledger has minutes for each merge, and this has none
		buckets, held = nil, 0
	}
	return s.index.dir, nil
}
