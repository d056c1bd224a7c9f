// Package random makes the choices that are left to chance, such as whom to ask first
// and how long to back off. Keys and other secrets come straight from crypto/rand.
//
// Its generators are seeded from crypto/rand, so liars cannot predict them, and a
// simulation that seeds crypto/rand seeds them too. The global generator of math/rand
// cannot be seeded at all.
package random

import (
	cryptorand "crypto/rand"
	"math/rand/v2"
	"sync"
	"time"
)

// Shared is a generator that any goroutine may use.
var Shared = rand.New(new(lockedSource))

// New returns a generator for one goroutine at a time.
func New() *rand.Rand {
	var seed [32]byte
	cryptorand.Read(seed[:])
	return rand.New(rand.NewChaCha8(seed))
}

// Duration returns a duration from zero up to, but not including, limit.
func Duration(limit time.Duration) time.Duration { return time.Duration(Shared.Int64N(int64(limit))) }

// A lockedSource takes its seed when it is first used, which is after a simulation has set its own.
type lockedSource struct {
	mu     sync.Mutex
	source *rand.Rand
}

func (s *lockedSource) Uint64() uint64 {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.source == nil {
		s.source = New()
	}
	return s.source.Uint64()
}
