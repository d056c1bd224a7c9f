package recent

import (
	"container/list"
	"sync"
)

// An LRU keeps the values that were used last, up to a total cost that it never exceeds. It suits large
// values, for which a Map's bound is too loose. It is safe for concurrent use.
type LRU[K comparable, V any] struct {
	// Fleeting, if it is set before the first use, names the values that use does not keep in the cache.
	Fleeting func(V) bool

	mu         sync.Mutex
	size, room int // room is what is still free
	byKey      map[K]*list.Element
	byUse      list.List // of *lruEntry, the latest first
}

type lruEntry[K comparable, V any] struct {
	key   K
	value V
	cost  int
}

// NewLRU returns a cache for values whose costs add up to size.
func NewLRU[K comparable, V any](size int) *LRU[K, V] {
	return &LRU[K, V]{size: size, room: size, byKey: make(map[K]*list.Element)}
}

// Get returns the value of a key, if the cache has it.
func (c *LRU[K, V]) Get(key K) (value V, ok bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	e := c.byKey[key]
	if e == nil {
		return value, false
	}
	value = e.Value.(*lruEntry[K, V]).value
	if c.Fleeting == nil || !c.Fleeting(value) {
		c.byUse.MoveToFront(e)
	}
	return value, true
}

// Put sets the value of a key.
func (c *LRU[K, V]) Put(key K, value V, cost int) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.drop(c.byKey[key])
	c.insert(key, value, cost)
}

// Add is Put, unless the key has a value already.
func (c *LRU[K, V]) Add(key K, value V, cost int) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.byKey[key] == nil {
		c.insert(key, value, cost)
	}
}

// Remove forgets a key.
func (c *LRU[K, V]) Remove(key K) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.drop(c.byKey[key])
}

// Resize changes the bound on the total cost.
func (c *LRU[K, V]) Resize(size int) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.size, c.room = size, c.room+size-c.size
	c.evict()
}

// Size returns the bound on the total cost.
func (c *LRU[K, V]) Size() int {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.size
}

// Len returns how many values the cache holds.
func (c *LRU[K, V]) Len() int {
	c.mu.Lock()
	defer c.mu.Unlock()
	return len(c.byKey)
}

func (c *LRU[K, V]) insert(key K, value V, cost int) {
	c.byKey[key] = c.byUse.PushFront(&lruEntry[K, V]{key, value, cost})
	c.room -= cost
	c.evict()
}

func (c *LRU[K, V]) evict() {
	for c.room < 0 {
		c.drop(c.byUse.Back())
	}
}

func (c *LRU[K, V]) drop(e *list.Element) {
	if e != nil {
		entry := c.byUse.Remove(e).(*lruEntry[K, V])
		delete(c.byKey, entry.key)
		c.room += entry.cost
	}
}
