package group

import (
	"runtime"
	"sync"
)

// A Multiplier multiplies points by one secret for many goroutines. Those that
// come together share a call of MulEach, in which eight points cost as much as
// one. Nobody waits for company.
type Multiplier struct {
	secret *Scalar

	mu   sync.Mutex
	next *party // not yet under way
}

type party struct {
	points   []Point
	products []Encoded
	done     chan struct{}
}

// NewMultiplier keeps secret, and makes no copy that would need erasing.
func NewMultiplier(secret *Scalar) *Multiplier { return &Multiplier{secret: secret} }

// MulEach sets out[i] to the encoding of the secret times points[i].
func (m *Multiplier) MulEach(points []Point, out []Encoded) {
	m.mu.Lock()
	first := m.next == nil
	if first {
		m.next = &party{done: make(chan struct{})}
	}
	party, from := m.next, len(m.next.points)
	party.points = append(party.points, points...)
	m.mu.Unlock()

	if first {
		runtime.Gosched() // whoever is ready to run may join
		m.mu.Lock()
		m.next = nil
		m.mu.Unlock()
		party.products = make([]Encoded, len(party.points))
		MulEach(m.secret, party.points, party.products)
		close(party.done)
	}
	<-party.done
	products := party.products[from:][:len(points)]
	copy(out, products)
	clear(products)
}
