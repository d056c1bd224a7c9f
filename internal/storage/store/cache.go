package store

import (
	"container/list"
	"sync"

	"tidewater.example/sealed/internal/storage/store/segment"
)

// A cache keeps the records that were written or read last. Records never
// change, so nothing in it goes stale.
type cache struct {
	mu         sync.Mutex
	size, room int // in bytes; room is what is still free
	byPlace    map[segment.Place]*list.Element
	byUse      list.List // of *cached, the latest first
}

type cached struct {
	place   segment.Place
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

func newCache(bytes int) *cache {
	return &cache{size: bytes, room: bytes, byPlace: map[segment.Place]*list.Element{}}
}

func (c *cache) get(place segment.Place) *cached {
	c.mu.Lock()
	defer c.mu.Unlock()
	e := c.byPlace[place]
	if e == nil {
		return nil
	}
	r := e.Value.(*cached)
	if !r.shared {
		c.byUse.MoveToFront(e)
	}
	return r
}

func (c *cache) remove(place segment.Place) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if e := c.byPlace[place]; e != nil {
		c.room += c.byUse.Remove(e).(*cached).cost()
		delete(c.byPlace, place)
	}
}

func (c *cache) add(place segment.Place, r *cached) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.byPlace[place] != nil {
		return
	}
	r.place = place
	c.byPlace[place] = c.byUse.PushFront(r)
	c.room -= r.cost()
	c.evict()
}

func (c *cache) resize(bytes int) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.size, c.room = bytes, c.room+bytes-c.size
	c.evict()
}

func (c *cache) evict() {
	for c.room < 0 {
		oldest := c.byUse.Remove(c.byUse.Back()).(*cached)
		delete(c.byPlace, oldest.place)
		c.room += oldest.cost()
	}
}
