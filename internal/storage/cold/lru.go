package cold

import (
	"container/list"
	"sync"
)

// An lru keeps the values that were used last, up to a total cost.
type lru[K comparable, V any] struct {
	mu    sync.Mutex
	room  int
	byKey map[K]*list.Element
	byUse list.List // of *lruEntry, the latest first
}

type lruEntry[K comparable, V any] struct {
	key   K
	value V
	cost  int
}

func newLRU[K comparable, V any](room int) *lru[K, V] {
	return &lru[K, V]{room: room, byKey: make(map[K]*list.Element)}
}

func (c *lru[K, V]) get(key K) (value V, ok bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	e := c.byKey[key]
	if e == nil {
		return value, false
	}
	c.byUse.MoveToFront(e)
	return e.Value.(*lruEntry[K, V]).value, true
}

func (c *lru[K, V]) put(key K, value V, cost int) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.drop(c.byKey[key])
	c.byKey[key] = c.byUse.PushFront(&lruEntry[K, V]{key, value, cost})
	c.room -= cost
	for c.room < 0 {
		c.drop(c.byUse.Back())
	}
}

func (c *lru[K, V]) remove(key K) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.drop(c.byKey[key])
}

func (c *lru[K, V]) drop(e *list.Element) {
	if e != nil {
		entry := c.byUse.Remove(e).(*lruEntry[K, V])
		delete(c.byKey, entry.key)
		c.room += entry.cost
	}
}
