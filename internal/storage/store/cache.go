package store

import (
	"sync"

	"tidewater.example/sealed/internal/base/recent"
	"tidewater.example/sealed/internal/storage/store/segment"
)

// A cache keeps the records that were written or read last. Records never
// change, so nothing in it goes stale.
type cache struct {
	*recent.LRU[segment.Place, *cached]
}

type cached struct {
	table   table
	payload []byte
	// shared says that the payload's buffer holds other records too. Use does not keep such a
	// record in the cache, or a reader could make a few small ones hold many large buffers.
	shared bool

	decode sync.Once // on first use: many records are never read
	value  any
	err    error
}

// cost allows for what decoding adds. Bulky fields alias the payload; blocks are
// mostly signatures, which are copied.
func (r *cached) cost() int {
	if r.table == blocks {
		return 512 + 3*cap(r.payload)
	}
	return 4096 + cap(r.payload)
}

func newCache(bytes int) cache {
	records := recent.NewLRU[segment.Place, *cached](bytes)
	records.Fleeting = func(r *cached) bool { return r.shared }
	return cache{records}
}

// get returns a record, or nil.
func (c cache) get(place segment.Place) *cached {
	r, _ := c.Get(place)
	return r
}

func (c cache) add(place segment.Place, r *cached) { c.Add(place, r, r.cost()) }
