//go:build !purego

package sign

import (
	"sync"

	"tidewater.example/sealed/internal/base/recent"
	"tidewater.example/sealed/internal/crypto/group/lanes"
)

// generationSize is more than one committee's keys. Two generations take at most 1 MB.
const generationSize = 96

// usesBeforeTable is how many batches a key is seen in before it gets a table, which costs about one check to build.
// A program that checks one receipt, with its seal and its certificate, so builds none.
const usesBeforeTable = 2

// A keyCache holds the tables of the keys that sign again and again. A key that is not used for a generation is dropped.
type keyCache struct {
	mu    sync.Mutex
	byKey *recent.Map[PublicKey, *cachedKey]
}

type cachedKey struct {
	uses  int
	table *lanes.Known
}

var knownKeys = newKeyCache()

func newKeyCache() *keyCache {
	return &keyCache{byKey: recent.NewMap[PublicKey, *cachedKey](generationSize)}
}

// tables appends the table of each key, or returns false if some key is too new to have one, or is not a point.
func (c *keyCache) tables(out []*lanes.Known, keys [][32]byte) (_ []*lanes.Known, ok bool) {
	if len(keys) > generationSize {
		return out, false
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	entries, ok := make([]*cachedKey, 0, generationSize), true
	var lacking []*cachedKey
	var encoded [][32]byte
	for _, key := range keys {
		e := c.use(key)
		entries, ok = append(entries, e), ok && e.uses > usesBeforeTable
		if e.table == nil && e.uses > usesBeforeTable {
			lacking, encoded = append(lacking, e), append(encoded, key)
		}
	}
	if !ok {
		return out, false
	}
	if len(lacking) > 0 {
		points := make([]lanes.Point, len(lacking))
		if !lanes.DecodeEdwards(encoded, points) {
			return out, false
		}
		for i, table := range lanes.NewKnown(points) {
			lacking[i].table = table
		}
	}
	for _, e := range entries {
		out = append(out, e.table)
	}
	return out, true
}

// use counts a use of a key, and returns its entry. The caller holds c.mu.
func (c *keyCache) use(key PublicKey) *cachedKey {
	e, ok := c.byKey.Get(key)
	if !ok {
		e = new(cachedKey)
		c.byKey.Put(key, e, 1)
	}
	e.uses++
	return e
}
