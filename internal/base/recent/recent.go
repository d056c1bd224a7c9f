// Package recent has the caches, which forget what has not been used lately.
package recent

// A Map keeps its entries in two generations. Using an entry moves it to the newer. When that is full it becomes
// the older, and the older is dropped. So a Map holds at most twice its size, and at least what was last used, up
// to its size. It is not safe for concurrent use.
type Map[K comparable, V any] struct {
	size, room   int
	newer, older map[K]entry[V]
}

type entry[V any] struct {
	value V
	cost  int
}

// NewMap returns a map each of whose generations has room for entries whose costs add up to size.
func NewMap[K comparable, V any](size int) *Map[K, V] { return &Map[K, V]{size: size} }

// Get returns the value of a key, if the map has it.
func (m *Map[K, V]) Get(key K) (value V, ok bool) {
	if e, ok := m.newer[key]; ok {
		return e.value, true
	}
	e, ok := m.older[key]
	if ok {
		m.Put(key, e.value, e.cost)
	}
	return e.value, ok
}

// Put sets the value of a key.
func (m *Map[K, V]) Put(key K, value V, cost int) {
	if m.newer == nil || m.room < cost {
		m.newer, m.older, m.room = make(map[K]entry[V]), m.newer, m.size
	}
	m.newer[key] = entry[V]{value, cost}
	m.room -= cost
}
