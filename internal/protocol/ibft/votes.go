package ibft

import (
	"crypto/sha256"

	"tidewater.example/sealed/internal/base/quorum"
	"tidewater.example/sealed/internal/base/wire"
	"tidewater.example/sealed/internal/crypto/digest"
	"tidewater.example/sealed/internal/crypto/sign"
	"tidewater.example/sealed/internal/protocol/seal"
)

// maxRound leaves room to count a few laps further within a seal's round.
const maxRound = seal.MaxRound / 2

// A Block is a header and a body, both opaque here. It must not change once its ID has been asked for.
type Block struct {
	Header, Body []byte
	// Path and Parts are the seal's fields of those names. A block that CometBFT proposed keeps the
	// values that it had there, so that it has one ID under both engines.
	Path  [4]digest.Hash
	Parts seal.Parts

	id seal.BlockID
}

var onePart = seal.Parts{Count: 1}

// NewBlock returns a block as this engine proposes it, with a path of zeros and one part.
func NewBlock(header, body []byte) *Block { return &Block{Header: header, Body: body, Parts: onePart} }

func (b *Block) isNew() bool { return b.Path == [4]digest.Hash{} && b.Parts == onePart }

// ID returns what votes for the block name. Only the first call hashes it.
func (b *Block) ID() seal.BlockID {
	if b.id.IsZero() {
		b.id = b.unsigned().BlockID(b.Header)
	}
	return b.id
}

func (b *Block) unsigned() *seal.Seal {
	return &seal.Seal{Body: sha256.Sum256(b.Body), Path: b.Path, Parts: b.Parts}
}

func (b *Block) Code(c *wire.Codec) {
	c.Bytes(&b.Header, MaxHeader)
	c.Bytes(&b.Body, MaxBody)
	for i := range b.Path {
		b.Path[i].Code(c)
	}
	b.Parts.Code(c)
}

// A Kind is one of the things that a dealer signs. The first three are numbered as in a proof of a double vote.
type Kind uint8

const (
	Propose Kind = iota // this is the round's block
	Prepare             // the round's block is valid
	Commit              // the dealer is locked on the round's block
	Report              // the dealer has left every earlier round, and this is its lock
	kinds
)

// A Statement is what a signature covers, besides the ledger and the epoch.
type Statement struct {
	Kind   Kind
	Height uint64
	Round  int
	Block  seal.BlockID // zero in a Report
	// Mark is one more than the round of the lock that a Report names or a Propose cites, and 1 in a
	// Prepare that doubts the block's date. Otherwise it is 0.
	Mark int
}

// Signed is one seat's part of some Votes.
type Signed struct {
	Mark      int
	Signature sign.Signature
}

func (s *Signed) Code(c *wire.Codec) {
	c.Int(&s.Mark, maxRound)
	s.Signature.Code(c)
}

// Votes are signatures of one kind, round and block. As a message they are a quorum, and a quorum of commits is a seal.
type Votes struct {
	Kind   Kind
	Round  int
	Block  seal.BlockID
	Seats  quorum.Seats
	Signed []Signed // in rising order of seat
}

func (v *Votes) Code(c *wire.Codec) {
	c.U8((*uint8)(&v.Kind))
	c.Int(&v.Round, maxRound)
	v.Block.Code(c)
	v.Seats.Code(c)
	wire.List(c, &v.Signed, quorum.MaxSeats)
	switch {
	case v.Kind == Propose || v.Kind >= kinds:
		c.Fail("unknown vote %d", v.Kind)
	case len(v.Signed) != v.Seats.Len():
		c.Fail("%d signatures for %d seats", len(v.Signed), v.Seats.Len())
	case v.highestMark() > [kinds]int{Prepare: 1, Report: v.Round}[v.Kind]:
		c.Fail("a vote of kind %d in round %d has the mark %d", v.Kind, v.Round, v.highestMark())
	case v.Kind == Report && !v.Block.IsZero(), v.Kind != Report && v.Block.Parts.Count == 0:
		c.Fail("a report names a block, or another vote names none")
	}
}

// Statement returns what the i-th signature covers.
func (v *Votes) Statement(height uint64, i int) Statement {
	return Statement{v.Kind, height, v.Round, v.Block, v.Signed[i].Mark}
}

// of returns the vote of one of the seats.
func (v *Votes) of(seat int) *Votes {
	i := (v.Seats & (only(seat) - 1)).Len()
	return &Votes{v.Kind, v.Round, v.Block, only(seat), v.Signed[i : i+1]}
}

func (v *Votes) highestMark() (mark int) {
	for i := range v.Signed {
		mark = max(mark, v.Signed[i].Mark)
	}
	return mark
}

// mark returns what a report says of a lock with these prepares, which may be nil.
func (v *Votes) mark() int {
	if v == nil {
		return 0
	}
	return v.Round + 1
}

// enough requires a quorum. Of prepares it also requires that a majority of the committee accepts the date.
func (v *Votes) enough(n quorum.Size) bool {
	sure := 0
	for i := range v.Signed {
		if v.Kind != Prepare || v.Signed[i].Mark == 0 {
			sure++
		}
	}
	return v.Seats&^n.All() == 0 && v.Seats.Len() >= n.Quorum() && sure > int(n)/2
}

// A Proven block comes with a quorum: of prepares in a lock, and of commits once it is sealed.
// The zero value is no block.
type Proven struct {
	Votes *Votes
	Block *Block
}

func (p *Proven) Code(c *wire.Codec) {
	wire.Optional(c, &p.Votes)
	wire.Optional(c, &p.Block)
}

// FromSeal returns a sealed block of either engine.
func FromSeal(header, body []byte, s seal.Seal) Proven {
	v := &Votes{Kind: Commit, Round: s.Round, Block: s.BlockID(header), Seats: s.Seats}
	for _, signature := range s.Signatures {
		v.Signed = append(v.Signed, Signed{Signature: signature})
	}
	return Proven{v, &Block{header, body, s.Path, s.Parts, v.Block}}
}

// Seal returns the seal of a block that is proven by commits.
func (p Proven) Seal() seal.Seal {
	s := p.Block.unsigned()
	s.Round, s.Seats = p.Votes.Round, p.Votes.Seats
	for _, signed := range p.Votes.Signed {
		s.Signatures = append(s.Signatures, signed.Signature)
	}
	return *s
}

func only(seat int) quorum.Seats { return 1 << seat }
