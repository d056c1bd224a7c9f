package ibft

import "tidewater.example/sealed/internal/base/wire"

// A Record is all that a dealer must remember to stay honest. The zero value is that of a new seat.
type Record struct {
	Height uint64
	Round  int
	// Lock is the latest of that height. If damage has taken its proof, it has no block, and its votes
	// have a round and an ID but no signatures. It binds the dealer all the same.
	Lock Proven
	// Forgotten is the last height at which the dealer may have signed what the record does not show.
	Forgotten uint64
}

func (r *Record) Code(c *wire.Codec) {
	c.U64(&r.Height)
	c.Int(&r.Round, maxRound)
	r.Lock.Code(c)
	c.U64(&r.Forgotten)
}

// covers reports whether a dealer may propose and prepare in a round with no further write, and so must
// do neither there after a restart. It reaches into round 0 of the next height, which saves a write for each block.
func (r *Record) covers(height uint64, round int) bool {
	return height < r.Height || height == r.Height && round <= r.Round || r.Height > 0 && height == r.Height+1 && round == 0
}

// Join merges two copies of a record. They cannot contradict each other, because every field only rises.
func (r Record) Join(s Record) Record {
	if s.Height > r.Height {
		r, s = s, r
	}
	r.Forgotten = max(r.Forgotten, s.Forgotten)
	if s.Height == r.Height {
		r.Round = max(r.Round, s.Round)
		if s.Lock.Votes.mark() > r.Lock.Votes.mark() {
			r.Lock = s.Lock
		}
	}
	return r
}
