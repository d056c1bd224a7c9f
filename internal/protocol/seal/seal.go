// Package seal is the proof that a committee decided a block: a quorum of the
// ordering engine's precommits, and the few hashes that tie the engine's block
// to the ledger's header. Most callers want only [Seal.Verify].
//
// The bytes are CometBFT's, spelled out here so that a client needs nothing but
// SHA-256 and Ed25519. docs/spec/ordering.md lists them.
package seal

import (
	"crypto/sha256"
	"math"
	"slices"

	"tidewater.example/sealed/internal/base/code"
	"tidewater.example/sealed/internal/base/quorum"
	"tidewater.example/sealed/internal/base/wire"
	"tidewater.example/sealed/internal/crypto/digest"
	"tidewater.example/sealed/internal/crypto/sign"
)

// MaxRound is the last round that the engine can count to.
const MaxRound = math.MaxInt32

// A Seal shows that a quorum precommitted one block in one round. Dealers may
// hold different seals for the same block, so never hash a seal to name a block.
type Seal struct {
	Round int
	// Body is the plain SHA-256 of the block's body.
	Body digest.Hash
	// Path leads from the hash of header and body to the engine's block hash.
	Path  [4]digest.Hash
	Parts Parts
	// Signatures holds one precommit for each of Seats, in rising order.
	Seats      quorum.Seats
	Signatures []sign.Signature
}

func (s *Seal) Code(c *wire.Codec) {
	c.Int(&s.Round, MaxRound)
	s.Body.Code(c)
	for i := range s.Path {
		s.Path[i].Code(c)
	}
	s.Parts.Code(c)
	s.Seats.Code(c)
	wire.List(c, &s.Signatures, quorum.MaxSeats)
	if len(s.Signatures) != s.Seats.Len() {
		c.Fail("%d signatures for %d seats", len(s.Signatures), s.Seats.Len())
	}
}

// Signers returns the seats whose precommits the seal holds.
func (s *Seal) Signers() quorum.Seats { return s.Seats }

// Shortest returns the seal with no more signatures than a committee of n needs.
func (s Seal) Shortest(n quorum.Size) Seal {
	seats := slices.Collect(s.Seats.Each())
	seats = seats[:min(len(seats), n.Quorum())]
	s.Seats, s.Signatures = 0, s.Signatures[:len(seats)]
	for _, seat := range seats {
		s.Seats.Add(seat)
	}
	return s
}

// Covers reports whether body is the body of the sealed block.
func (s *Seal) Covers(body []byte) bool { return s.Body == sha256.Sum256(body) }

// BlockID returns what the signers voted for, if header is the sealed header.
func (s *Seal) BlockID(header []byte) BlockID {
	headerHash := sha256.Sum256(header)
	data := inner(leaf(headerHash[:]), leaf(s.Body[:]))
	// The data hash is field 6 of the 14 in the engine's header.
	h := leaf(field(nil, 1, data[:]))
	h = inner(h, s.Path[0])
	h = inner(s.Path[1], h)
	h = inner(s.Path[2], h)
	return BlockID{Hash: inner(h, s.Path[3]), Parts: s.Parts}
}

// Verify checks that a quorum of chain's keys decided header at height.
func (s *Seal) Verify(chain Chain, height uint64, header []byte) error {
	batch := sign.NewBatch(len(s.Signatures))
	if err := s.AddTo(batch, chain, height, header); err != nil {
		return err
	}
	if ok, _ := batch.Verify(); !ok {
		return code.BadBlock.Errorf("the seal of block %d has a bad signature", height)
	}
	return nil
}

// AddTo is Verify, but leaves the check of the signatures to a batch.
func (s *Seal) AddTo(batch *sign.Batch, chain Chain, height uint64, header []byte) error {
	n := chain.Size()
	switch {
	case !n.Valid():
		return code.BadBlock.Errorf("a committee cannot have %d seats", n)
	case s.Round < 0 || s.Round > MaxRound || s.Parts.Count == 0:
		return code.BadBlock.Errorf("the seal of block %d is malformed", height)
	case s.Seats&^n.All() != 0 || len(s.Signatures) != s.Seats.Len():
		return code.BadBlock.Errorf("the seal of block %d does not match the committee's seats", height)
	case s.Seats.Len() < n.Quorum():
		return code.BadBlock.Errorf("block %d has %d signatures and needs %d", height, s.Seats.Len(), n.Quorum())
	}
	vote := chain.VoteBytes(Precommit, height, s.Round, s.BlockID(header))
	next := 0
	for seat := range s.Seats.Each() {
		batch.Add(chain.Keys[seat], vote, s.Signatures[next])
		next++
	}
	return nil
}

// The engine's trees are those of RFC 6962, section 2.1.

func leaf(data []byte) digest.Hash { return sha256.Sum256(append([]byte{0}, data...)) }

func inner(left, right digest.Hash) digest.Hash {
	return sha256.Sum256(append(append([]byte{1}, left[:]...), right[:]...))
}
