package store

import (
	"bytes"
	"context"
	"slices"

	"github.com/cockroachdb/pebble/v2"
)

// Pebble merges only tables that overlap, and tables of IDs follow each other in the order of birth. It would
// thus keep a table for each checkpoint for ever. So a small table is linked to the one before, by repeating
// that one's last entry, and Pebble merges them as it sees fit. That rewrites an ID about five times, which
// is too dear for a busy ledger. Large tables are left apart until there is a whole run, which is merged once.
// See journal/standby-cpu.md.

const (
	// runTables is how many tables of a busy ledger's checkpoints make a full one.
	runTables = 20
	// A table is large from one part in largeShare of a full one.
	largeShare = 64
	// idBytes is about what an ID takes in a table.
	idBytes = 24
	// maxMerged bounds the range that a run may span, in full tables.
	maxMerged = 3
)

// A tableEntry is a key of the index and its value.
type tableEntry struct{ key, value []byte }

// A merger keeps the tables of IDs few. Only the running checkpoint uses it.
type merger struct {
	last        tableEntry // of the latest table
	lastUndated []idEntry  // one entry of the latest table that has only undated IDs, if there was one

	tables          int        // the large ones since the last run ended
	least, greatest tableEntry // of those
	scattered       bool       // false births kept the last run from being merged, so large tables are linked too
}

func (x *index) isLarge(ids int) bool { return int64(ids)*idBytes >= x.tableBytes/largeShare }

// link returns the entry that the next table should repeat, or the zero value.
func (m *merger) link(large bool) tableEntry {
	if large && !m.scattered {
		return tableEntry{}
	}
	return m.last
}

// linkUndated adds to undated IDs one of those before them, so that their tables overlap however small they are.
func (m *merger) linkUndated(c coldBucket) coldBucket {
	if len(c.entries) == 0 {
		return c
	}
	linked := coldBucket{birth: c.birth, entries: slices.Concat(c.entries, m.lastUndated)}
	m.lastUndated = []idEntry{c.entries[0]}
	return linked
}

// added notes the ends of a table that the index has taken, and has a run merged once it is whole.
func (m *merger) added(x *index, first, last tableEntry, large bool) error {
	m.last = last
	if !large {
		return nil
	}
	if m.tables == 0 || bytes.Compare(first.key, m.least.key) < 0 {
		m.least = first
	}
	if m.tables == 0 || bytes.Compare(last.key, m.greatest.key) > 0 {
		m.greatest = last
	}
	m.tables = (m.tables + 1) % runTables
	if m.tables > 0 || x.options.DisableAutomaticCompactions {
		return nil
	}
	spanned, err := x.spanned(m.least.key, m.greatest.key)
	m.scattered = spanned > maxMerged*uint64(x.tableBytes)
	if err != nil || m.scattered {
		return err
	}
	return x.merge(m.least, m.greatest)
}

// spanned returns about how many bytes a merge of the tables between two keys would rewrite.
func (x *index) spanned(lower, upper []byte) (uint64, error) {
	levels, err := x.db.SSTables(pebble.WithKeyRangeFilter(lower, upper))
	if err != nil {
		return 0, x.check(err)
	}
	ends := [][]byte{lower, upper}
	for _, table := range slices.Concat(levels...) {
		ends = append(ends, table.Smallest.UserKey, table.Largest.UserKey)
	}
	size, err := x.db.EstimateDiskUsage(slices.MinFunc(ends, bytes.Compare), slices.MaxFunc(ends, bytes.Compare))
	return size, x.check(err)
}

// merge has the tables between two entries of the index rewritten as one, in the background.
// It first adds a table of just those two, which overlaps them all.
func (x *index) merge(least, greatest tableEntry) error {
	err := x.ingest(func(yield func(key, value []byte) bool) {
		_ = yield(least.key, least.value) && yield(greatest.key, greatest.value)
	})
	if err != nil {
		return err
	}
	ctx, cancel := context.WithCancel(context.Background())
	x.merging.Go(func() {
		defer cancel()
		_ = x.db.Compact(ctx, least.key, greatest.key, false) // Pebble also reports a failure as a background error
	})
	x.merging.Go(func() {
		defer cancel()
		select {
		case <-x.closing: // after a fault the merge would never begin
		case <-ctx.Done():
		}
	})
	return nil
}
