package client

import (
	"fmt"
	"math"
	"strconv"
	"strings"

	"tidewater.example/sealed/internal/base/code"
)

// DefaultStripe is so many batches long that shards seldom fetch the same one, and is under half a second's work.
const DefaultStripe = 16384

// maxShardFactor keeps the length of a turn of all shards from overflowing.
const maxShardFactor = 1 << 30

// A Shard is one of several parts of the ledger, so that several processes can settle it together. Positions go
// to the shards in turn, a stripe at a time. The zero value is the whole ledger.
type Shard struct{ index, others, stripe uint64 }

// NewShard returns the number-th of count shards, counting from 1. All of them must have the same stripe.
func NewShard(number, count, stripe int) (Shard, error) {
	if number < 1 || number > count || count > maxShardFactor || stripe < 1 || stripe > maxShardFactor {
		return Shard{}, code.BadConfig.Errorf("there is no shard %d of %d with a stripe of %d; shards count from 1", number, count, stripe)
	}
	if count == 1 {
		return Shard{}, nil
	}
	return Shard{uint64(number - 1), uint64(count - 1), uint64(stripe)}, nil
}

// UnmarshalText reads NUMBER/COUNT, or NUMBER/COUNT:STRIPE.
func (s *Shard) UnmarshalText(text []byte) (err error) {
	fraction, stripeText, striped := strings.Cut(string(text), ":")
	if !striped {
		stripeText = strconv.Itoa(DefaultStripe)
	}
	numberText, countText, _ := strings.Cut(fraction, "/")
	var parts [3]int
	for i, part := range []string{numberText, countText, stripeText} {
		if parts[i], err = strconv.Atoi(part); err != nil {
			return code.BadConfig.Errorf("%q is not a shard; write 2/4 for the second of four", text)
		}
	}
	*s, err = NewShard(parts[0], parts[1], parts[2])
	return err
}

func (s Shard) String() string {
	if s.others == 0 || s.stripe == DefaultStripe {
		return fmt.Sprintf("%d/%d", s.index+1, s.others+1)
	}
	return fmt.Sprintf("%d/%d:%d", s.index+1, s.others+1, s.stripe)
}

// Has reports whether a position is the shard's.
func (s Shard) Has(position uint64) bool {
	return position > 0 && s.Rank(position) > s.Rank(position-1)
}

// Rank returns how many of the positions up to the given one are the shard's.
func (s Shard) Rank(position uint64) uint64 {
	if s.others == 0 {
		return position
	}
	turn, start := (s.others+1)*s.stripe, s.index*s.stripe
	return position/turn*s.stripe + min(max(position%turn, start)-start, s.stripe)
}

// Position returns the shard's position of a given rank, or 0 for rank 0. Past the last, it returns the greatest number.
func (s Shard) Position(rank uint64) uint64 {
	switch {
	case s.others == 0 || rank == 0:
		return rank
	case rank > s.Rank(math.MaxUint64):
		return math.MaxUint64
	}
	turns, within := (rank-1)/s.stripe, (rank-1)%s.stripe
	return (turns*(s.others+1)+s.index)*s.stripe + within + 1
}

// firstFrom returns the shard's first position from the given one on.
func (s Shard) firstFrom(position uint64) uint64 { return s.Position(s.Rank(max(position, 1)-1) + 1) }

// WithShard returns a copy of m whose Settle and Resume keep to one shard. What they promise then holds for that
// shard's positions, and they say nothing of the others.
//
// Each shard rebuilds only its own trades, so the rate grows with their number. It is off because one process keeps
// up with about 45,000 trades a second. Turn it on above that, or to catch up sooner. See journal/shards.md.
func (m *Member) WithShard(s Shard) *Member {
	sharded := *m
	sharded.shard = s
	return &sharded
}
