package store

// Bounds that follow the traffic are given in blocks, of which a busy ledger has ten a second.
// The store thus needs no clock, and a node that catches up uses no more than one that keeps up.
const (
	// cachedBlocks covers what readers and standbys ask for most: the last second or two.
	cachedBlocks = 16
	// keptBlocks covers the IDs of a birth, and of its neighbours if members' clocks differ.
	keptBlocks = 320
	// maxCacheGrowth and maxKeptGrowth bound both, as multiples of their least sizes.
	maxCacheGrowth = 12
	maxKeptGrowth  = 4
)

// traffic is the running mean of what a block brings. Store.mu guards it.
type traffic struct {
	bytes, trades int
	written       int // bytes since the last block
}

// block takes in a block with so many trades, and the bytes written before it.
func (t *traffic) block(trades int) {
	t.bytes += (t.written - t.bytes) / cachedBlocks
	t.trades += (trades - t.trades) / cachedBlocks
	t.written = 0
}

// heavy reports whether blocks bring more than about 65,000 trades a second.
func (t *traffic) heavy() bool { return keptBlocks*t.trades > leastKept }

// followTraffic sizes the cache and the IDs in memory after a block. s.mu is held.
func (s *Store) followTraffic(trades int) {
	s.traffic.block(trades)
	least := s.limits.cacheBytes
	s.cache.Resize(min(max(least, cachedBlocks*s.traffic.bytes), maxCacheGrowth*least))
	s.ids.extraKept.Store(int64(min(max(leastKept, keptBlocks*s.traffic.trades), maxKeptGrowth*leastKept) - leastKept))
}
