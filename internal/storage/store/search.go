package store

import (
	"encoding/binary"
	"errors"
	"slices"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"tidewater.example/sealed/internal/crypto/share"
)

// Memory cannot rule out an ID whose key has no time, or an old one, so each of those is looked for in every level
// of the index. See journal/undated-ids.md and journal/aged-index.md.

const (
	// searchCacheBytes holds the filters of the newest tables, each of which is otherwise read whole for
	// one ID, and the top of each open table. Only a node that looks for such IDs takes it.
	searchCacheBytes = 24 << 20
	// A disk answers many reads in the time of one, so a search has up to maxSearchers, and one for every idsPerSearcher.
	maxSearchers, idsPerSearcher = 32, 4
	// manySought is how many IDs with a birth must be sought together before the node takes searchCacheBytes.
	manySought = 4 * missesBeforeSurvey
)

// positionsOf returns the position that the index has for each ID, or 0.
func (x *index) positionsOf(ids []share.ID) ([]uint64, error) {
	if len(ids) >= manySought || slices.ContainsFunc(ids, share.ID.Undated) {
		x.widenCache()
	}
	positions := make([]uint64, len(ids))
	err := overlap(len(ids), len(ids)/idsPerSearcher, func(i int) error {
		value, err := x.get(append(trades.start(), ids[i][:]...))
		if errors.Is(err, ErrNotFound) {
			return nil
		}
		positions[i], _ = binary.Uvarint(value)
		return err
	})
	return positions, err
}

// overlap does count reads of the index, with so many searchers, but at least one and at most maxSearchers.
func overlap(count, searchers int, read func(i int) error) error {
	var taken atomic.Int64
	search := func() error {
		for i := taken.Add(1) - 1; i < int64(count); i = taken.Add(1) - 1 {
			if err := read(int(i)); err != nil {
				return err
			}
		}
		return nil
	}
	var others errgroup.Group
	for range min(searchers, maxSearchers) - 1 {
		others.Go(search)
	}
	err := search()
	return errors.Join(err, others.Wait())
}
