package sign

import (
	"sync"

	"tidewater.example/sealed/internal/base/recent"
	"tidewater.example/sealed/internal/crypto/digest"
)

// memoSize is about two seconds of the grid's busiest member. Two generations take at most 2.5 MB.
const memoSize = 4096

// A Memo remembers the latest signatures that one party has found good, so that it need not check them again.
// The zero value is empty, and is safe for concurrent use. A nil Memo holds nothing.
type Memo struct {
	mu   sync.Mutex
	good *recent.Map[signed, struct{}]
}

type signed struct {
	key       PublicKey
	message   digest.Hash
	signature Signature
}

// Note takes a signature that the caller has verified.
func (m *Memo) Note(p PublicKey, h digest.Hash, s Signature) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.good == nil {
		m.good = recent.NewMap[signed, struct{}](memoSize)
	}
	m.good.Put(signed{p, h, s}, struct{}{}, 1)
}

// Has reports whether this very signature was noted lately. False says nothing about it.
func (m *Memo) Has(p PublicKey, h digest.Hash, s Signature) bool {
	if m == nil {
		return false
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.good == nil {
		return false
	}
	_, ok := m.good.Get(signed{p, h, s})
	return ok
}
