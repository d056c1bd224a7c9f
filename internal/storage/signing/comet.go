package signing

// This file reads what the CometBFT engine wrote, without CometBFT. Its rounds count as earlier rounds of the same height.

import (
	"crypto/sha256"
	"encoding/binary"
	"math"
	"math/bits"
	"slices"

	"tidewater.example/sealed/internal/base/quorum"
	"tidewater.example/sealed/internal/base/wire"
	"tidewater.example/sealed/internal/crypto/digest"
	"tidewater.example/sealed/internal/protocol/ibft"
	"tidewater.example/sealed/internal/protocol/seal"
)

const (
	cometRecordName = "signed-%d"
	cometSpareName  = "locked-%d" // and then -0 or -1
	cometLogName    = "wal-%d"

	cometVersion = 3
	cometSize    = 1 + 32 + 4*(8+4+1+68) + 8 // the version, a key, four positions with their blocks, and a height
	cometPolka   = uint8(seal.Prevote)       // the first byte of a spare
)

// decodeComet reads the last position signed, the last two votes, and the lock.
func (s *summary) decodeComet(c *wire.Codec) {
	var marks [4]struct {
		height uint64
		round  int
		step   uint8
		block  seal.BlockID
	}
	for i := range marks {
		c.U64(&marks[i].height)
		c.Int(&marks[i].round, seal.MaxRound-1)
		c.U8(&marks[i].step)
		marks[i].block.Code(c)
	}
	last, lock := marks[0], marks[3]
	if last.height == 0 {
		return
	}
	// The dealer moves past its last round. It may have precommitted no block there, and a commit would be a double vote.
	s.Height, s.Round = last.height, last.round+1
	if lock.height == last.height {
		s.Lock.Votes = &ibft.Votes{Kind: ibft.Prepare, Round: lock.round, Block: lock.block}
	}
}

// decodeComet reads a polka and its block. A prevote has the bytes of a prepare.
func (p *proof) decodeComet(c *wire.Codec) {
	v, b := &ibft.Votes{Kind: ibft.Prepare}, new(ibft.Block)
	c.Int(&v.Round, seal.MaxRound)
	c.Bool(new(bool))
	v.Block.Code(c)
	v.Seats.Code(c)
	wire.Each(c, &v.Signed, quorum.MaxSeats, func(s *ibft.Signed) { s.Signature.Code(c) })
	c.Bytes(&b.Header, ibft.MaxHeader)
	c.Bytes(&b.Body, ibft.MaxBody)
	if len(v.Signed) != v.Seats.Len() {
		c.Fail("%d signatures for %d seats", len(v.Signed), v.Seats.Len())
	}
	b.Parts = v.Block.Parts
	p.Votes, p.Block, p.isComet = v, b, true
}

// cometPath returns the path in every seal that CometBFT made at a height. It holds the other 13 fields
// of that engine's header, which depend on nothing but the chain and the height.
func cometPath(chain seal.Chain, height uint64) [4]digest.Hash {
	const blockVersion, maxBytes, noGasLimit, addressSize = 11, 4 << 20, math.MaxUint64, 20
	// These are field 1 of a protobuf message.
	text := func(b []byte) []byte { return append([]byte{0x0a, byte(len(b))}, b...) }
	number := func(n uint64) []byte { return binary.AppendUvarint([]byte{0x08}, n) }
	hash := func(b []byte) []byte { return new(sha256.Sum256(b))[:] }

	var seats [][]byte
	for _, key := range chain.Keys {
		seats = append(seats, append(text(text(key[:])), 0x10, 1)) // each has a power of 1
	}
	validators, nothing := text(new(merkleRoot(seats...))[:]), text(hash(nil))
	limits := text(hash(binary.AppendUvarint(append(number(maxBytes), 0x10), noGasLimit)))
	noLastBlock, proposer := []byte{0x12, 0}, text(hash(chain.Keys[0][:])[:addressSize])
	return [4]digest.Hash{
		merkleRoot(validators),
		merkleRoot(noLastBlock, nothing),
		merkleRoot(number(blockVersion), text([]byte(chain.ID())), number(height), nil),
		merkleRoot(validators, limits, nil, nil, nothing, proposer),
	}
}

// merkleRoot is the tree of RFC 6962, section 2.1.
func merkleRoot(leaves ...[]byte) digest.Hash {
	if len(leaves) == 1 {
		return sha256.Sum256(append([]byte{0}, leaves[0]...))
	}
	half := 1 << (bits.Len(uint(len(leaves)-1)) - 1)
	left, right := merkleRoot(leaves[:half]...), merkleRoot(leaves[half:]...)
	return sha256.Sum256(slices.Concat([]byte{1}, left[:], right[:]))
}
