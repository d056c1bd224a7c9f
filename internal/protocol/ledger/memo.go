package ledger

import (
	"sync"
	"time"
)

// A memo's generation ends when it has memoEntries results or is memoAge old. The
// receipts that share a result arrive together, so a controller that trades every
// few seconds gains nothing from keeping it longer, and each one takes over 20 KB.
const (
	memoEntries = 512
	memoAge     = time.Second
)

// A memo remembers the results that were asked for in this generation or the last,
// by key. Callers that want the same result at the same time share one computation.
type memo[V any] struct {
	mu         sync.Mutex
	young, old map[string]func() V
	born       time.Time // when young was started
}

func (m *memo[V]) get(key []byte, compute func() V) V {
	now := time.Now()
	m.mu.Lock()
	result, ok := m.young[string(key)]
	if !ok {
		result, ok = m.old[string(key)]
		if !ok {
			result = sync.OnceValue(compute)
		}
		m.makeRoom(now)
		m.young[string(key)] = result
	}
	m.mu.Unlock()
	return result()
}

// has reports whether a result has been asked for lately.
func (m *memo[V]) has(key []byte) bool {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.young[string(key)] != nil || m.old[string(key)] != nil
}

func (m *memo[V]) makeRoom(now time.Time) {
	age := now.Sub(m.born)
	if age < memoAge && len(m.young) < memoEntries {
		return
	}
	m.old, m.young, m.born = m.young, make(map[string]func() V), now
	if age >= 2*memoAge {
		m.old = nil
	}
}
