package store

import (
	"encoding/binary"
	"errors"
	"slices"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"tidewater.example/sealed/internal/crypto/share"
)

// An outbox's IDs all have one birth, so memory can rule out few of them, and each is looked for in every level
// of the index. See journal/undated-ids.md.

const (
	// searchCacheBytes holds the filters of the newest tables, each of which is otherwise read whole for
	// one ID, and the top of each open table. Only a node that looks for such IDs takes it.
	searchCacheBytes = 24 << 20
	// A disk answers many reads in the time of one, so a search has up to maxSearchers, and one for every idsPerSearcher.
	maxSearchers, idsPerSearcher = 32, 4
)

// positionsOf returns the position that the index has for each ID, or 0.
func (x *index) positionsOf(ids []share.ID) ([]uint64, error) {
	if slices.ContainsFunc(ids, share.ID.Undated) {
		x.widenCache()
	}
	positions := make([]uint64, len(ids))
	var taken atomic.Int64
	search := func() error {
		for i := taken.Add(1) - 1; i < int64(len(ids)); i = taken.Add(1) - 1 {
			value, err := x.get(append(trades.start(), ids[i][:]...))
			if err == nil {
				positions[i], _ = binary.Uvarint(value)
			} else if !errors.Is(err, ErrNotFound) {
				return err
			}
		}
		return nil
	}
	var others errgroup.Group
	for range min(len(ids)/idsPerSearcher, maxSearchers) - 1 {
		others.Go(search)
	}
	err := search()
	return positions, errors.Join(err, others.Wait())
}
