// Package draw decides who deals. It lays nodes out in pools, one for each seat,
// and picks each pool's winner with a threshold VRF of the round number.
//
// The VRF is d·H(ledger, round), for a key d that exists only as the dealers'
// shares (Galindo, Liu, Ordean and Wong, EuroS&P 2021). It has one value, so no
// dealer can steer it by what it posts or withholds, and it is unknown until
// at least one honest dealer has posted its partial.
package draw

import (
	"encoding/binary"

	"tidewater.example/sealed/internal/base/quorum"
	"tidewater.example/sealed/internal/base/wire"
	"tidewater.example/sealed/internal/crypto/digest"
	"tidewater.example/sealed/internal/crypto/group"
	"tidewater.example/sealed/internal/crypto/vault"
	"tidewater.example/sealed/internal/protocol/committee"
)

// A Round names one draw.
type Round struct {
	Ledger digest.Hash
	Number uint64
}

// A Partial is one dealer's contribution to a draw.
type Partial struct {
	Value group.Encoded
	Proof vault.Proof
}

func (p *Partial) Code(c *wire.Codec) {
	p.Value.Code(c)
	p.Proof.Code(c)
}

func (r Round) input() (digest.Hash, []group.Point) {
	name := digest.Sum(digest.DrawRound, r.Ledger[:], digest.U64(r.Number))
	return name, []group.Point{group.HashToPoint(digest.DrawPoint, name[:])}
}

// Partial returns the contribution of a share of the draw key.
func (r Round) Partial(share *vault.Share) Partial {
	name, point := r.input()
	value := share.Apply(point)
	return Partial{Value: value[0], Proof: share.Prove(name, point, value)}
}

// Verify checks a partial against its dealer's public share of the draw key, and
// returns its value.
func (r Round) Verify(public group.Point, p *Partial) (group.Point, error) {
	name, point := r.input()
	values, err := vault.Verify(name, public, point, []group.Encoded{p.Value}, p.Proof)
	if err != nil {
		return group.Point{}, err
	}
	return values[0], nil
}

// Seed returns the draw's outcome from the verified values, in seat order, of
// any threshold of seats.
func (r Round) Seed(seats quorum.Seats, values []group.Point) digest.Hash {
	whole := vault.Combine(seats, values)
	encoded := whole.Encode()
	return digest.Sum(digest.DrawSeed, r.Ledger[:], digest.U64(r.Number), encoded[:])
}

// Winners returns the node that seed picks from each pool. None may be empty.
func Winners(seed digest.Hash, pools [][]committee.Node) []committee.Node {
	winners := make([]committee.Node, len(pools))
	for seat, pool := range pools {
		// The remainder's bias is below len(pool) in 2^64.
		ticket := digest.Sum(digest.DrawTicket, seed[:], digest.U64(uint64(seat)))
		winners[seat] = pool[binary.BigEndian.Uint64(ticket[:])%uint64(len(pool))]
	}
	return winners
}
