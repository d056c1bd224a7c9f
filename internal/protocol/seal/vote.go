package seal

import (
	"encoding/binary"
	"encoding/hex"

	"tidewater.example/sealed/internal/base/quorum"
	"tidewater.example/sealed/internal/base/wire"
	"tidewater.example/sealed/internal/crypto/digest"
	"tidewater.example/sealed/internal/crypto/sign"
)

// A Chain is one epoch of one ledger, and the keys that vote in it, by seat.
type Chain struct {
	Ledger digest.Hash
	Epoch  uint64
	Keys   []sign.PublicKey
}

// Size returns the number of seats.
func (c Chain) Size() quorum.Size { return quorum.Size(len(c.Keys)) }

// ID is the name that every vote carries. The engine allows 50 characters.
func (c Chain) ID() string {
	h := digest.Sum(digest.ChainID, c.Ledger[:], digest.U64(c.Epoch))
	return hex.EncodeToString(h[:24])
}

// A Kind is one of a round's two votes, numbered as the engine numbers them.
type Kind uint8

const (
	Prevote   Kind = 1
	Precommit Kind = 2
)

// A BlockID is what a vote is for. The zero value is a vote for no block.
type BlockID struct {
	Hash  digest.Hash
	Parts Parts
}

// Parts commits to the engine's encoding of a block, cut into pieces.
type Parts struct {
	Count uint32
	Root  digest.Hash
}

func (p *Parts) Code(c *wire.Codec) {
	c.U32(&p.Count)
	p.Root.Code(c)
}

// IsZero reports whether id names no block.
func (id BlockID) IsZero() bool { return id == BlockID{} }

func (id *BlockID) Code(c *wire.Codec) {
	id.Hash.Code(c)
	id.Parts.Code(c)
}

// VoteBytes returns what a dealer signs: the engine's CanonicalVote in
// protobuf, after its length. Its timestamp is always the Unix epoch, so no
// clock bears on a vote and all who agree sign the same bytes.
func (c Chain) VoteBytes(kind Kind, height uint64, round int, id BlockID) []byte {
	vote := append(make([]byte, 0, 160), 1<<3, byte(kind))
	vote = fixed64(vote, 2, height)
	vote = fixed64(vote, 3, uint64(round))
	vote = blockField(vote, 4, id)
	vote = field(vote, 5, nil)
	vote = field(vote, 6, []byte(c.ID()))
	return append(binary.AppendUvarint(nil, uint64(len(vote))), vote...)
}

// SignVote signs a vote. It remembers nothing: not signing twice is up to the caller.
func (c Chain) SignVote(key *sign.PrivateKey, kind Kind, height uint64, round int, id BlockID) sign.Signature {
	return key.SignBytes(c.VoteBytes(kind, height, round, id))
}

// ProposalBytes returns what a proposer signs: the engine's CanonicalProposal in protobuf,
// after its length. polka is the earlier round that it cites, or -1.
func (c Chain) ProposalBytes(height uint64, round, polka int, id BlockID) []byte {
	const proposalType = 32
	proposal := append(make([]byte, 0, 176), 1<<3, proposalType)
	proposal = fixed64(proposal, 2, height)
	proposal = fixed64(proposal, 3, uint64(round))
	if polka != 0 {
		proposal = binary.AppendUvarint(append(proposal, 4<<3), uint64(polka))
	}
	proposal = blockField(proposal, 5, id)
	proposal = field(proposal, 6, nil)
	proposal = field(proposal, 7, []byte(c.ID()))
	return append(binary.AppendUvarint(nil, uint64(len(proposal))), proposal...)
}

// SignProposal signs a proposal. Like SignVote, it remembers nothing.
func (c Chain) SignProposal(key *sign.PrivateKey, height uint64, round, polka int, id BlockID) sign.Signature {
	return key.SignBytes(c.ProposalBytes(height, round, polka, id))
}

// blockField appends a block's ID as a protobuf field, which is left out for no block.
func blockField(buf []byte, number byte, id BlockID) []byte {
	if id.IsZero() {
		return buf
	}
	parts := binary.AppendUvarint([]byte{1 << 3}, uint64(id.Parts.Count))
	parts = field(parts, 2, id.Parts.Root[:])
	return field(buf, number, field(field(nil, 1, id.Hash[:]), 2, parts))
}

// field appends a length-delimited protobuf field.
func field(buf []byte, number byte, value []byte) []byte {
	buf = binary.AppendUvarint(append(buf, number<<3|2), uint64(len(value)))
	return append(buf, value...)
}

// fixed64 appends a 64-bit protobuf field, which is left out when zero.
func fixed64(buf []byte, number byte, value uint64) []byte {
	if value == 0 {
		return buf
	}
	return binary.LittleEndian.AppendUint64(append(buf, number<<3|1), value)
}
