// Package quorum derives every threshold from the number of seats.
package quorum

import (
	"iter"
	"math/bits"

	"tidewater.example/sealed/internal/base/wire"
)

// Size is the number of seats on a committee.
type Size int

// The bounds of a Size.
const (
	MinSeats = 4
	MaxSeats = 64
)

// Valid reports whether n is within bounds.
func (n Size) Valid() bool { return MinSeats <= n && n <= MaxSeats }

// Faulty is how many dealers may fail or lie: 21 of 64.
func (n Size) Faulty() int { return (int(n) - 1) / 3 }

// Threshold is how many shares open a trade: 22 of 64.
func (n Size) Threshold() int { return n.Faulty() + 1 }

// Quorum is how many dealers must sign: 43 of 64.
func (n Size) Quorum() int { return 2*int(n)/3 + 1 }

// All returns the set of every seat.
func (n Size) All() Seats { return Seats(1)<<n - 1 }

// Seats is a set of seats, which are numbered from 0.
type Seats uint64

func (s Seats) Has(seat int) bool   { return s>>uint(seat)&1 == 1 }
func (s *Seats) Add(seat int)       { *s |= 1 << uint(seat) }
func (s *Seats) Remove(seat int)    { *s &^= 1 << uint(seat) }
func (s Seats) Len() int            { return bits.OnesCount64(uint64(s)) }
func (s *Seats) Code(c *wire.Codec) { c.U64((*uint64)(s)) }

// Each yields the seats in rising order.
func (s Seats) Each() iter.Seq[int] {
	return func(yield func(int) bool) {
		for rest := s; rest != 0 && yield(bits.TrailingZeros64(uint64(rest))); {
			rest &= rest - 1
		}
	}
}
