// Package evidence proves that a dealer signed twice at one position, which no honest
// dealer does and which every fork requires of more than a third of them.
//
// A [DoubleVote] holds the two signatures and what they sign. Checking it takes the
// committee's keys and no trust in whoever found it. A [Folder] keeps proofs on a disk.
package evidence

import (
	"bytes"
	"fmt"

	"tidewater.example/sealed/internal/base/code"
	"tidewater.example/sealed/internal/base/quorum"
	"tidewater.example/sealed/internal/base/wire"
	"tidewater.example/sealed/internal/crypto/sign"
	"tidewater.example/sealed/internal/protocol/seal"
)

// Proposal stands where the kind of a vote would, in a position at which a proposal is signed.
const Proposal seal.Kind = 0

// A Position is a place at which an honest dealer signs at most once.
type Position struct {
	Epoch, Height uint64
	Round         int
	Kind          seal.Kind // Proposal, seal.Prevote or seal.Precommit
	Seat          int
}

func (p Position) String() string {
	kind := [...]string{Proposal: "proposal", seal.Prevote: "prevote", seal.Precommit: "precommit"}[p.Kind]
	return fmt.Sprintf("the %s of seat %d in round %d of block %d, in epoch %d", kind, p.Seat, p.Round, p.Height, p.Epoch)
}

// A Statement is what was signed at a position.
type Statement struct {
	Block     seal.BlockID // zero in a vote for no block
	Cited     int          // in a proposal, one more than the round that it cites; otherwise 0
	Signature sign.Signature
}

// signed returns the bytes that s has a signature of.
func (p Position) signed(chain seal.Chain, s Statement) []byte {
	if p.Kind == Proposal {
		return chain.ProposalBytes(p.Height, p.Round, s.Cited-1, s.Block)
	}
	return chain.VoteBytes(p.Kind, p.Height, p.Round, s.Block)
}

// Genuine reports whether the seat signed s at this position.
func (p Position) Genuine(chain seal.Chain, s Statement) bool {
	if p.Epoch != chain.Epoch || p.Seat < 0 || p.Seat >= len(chain.Keys) {
		return false
	}
	batch := sign.NewBatch(1)
	batch.Add(chain.Keys[p.Seat], p.signed(chain, s), s.Signature)
	genuine, _ := batch.Verify()
	return genuine
}

// A DoubleVote is two different votes, or two different proposals, at one position.
type DoubleVote struct {
	Position
	Statements [2]Statement
}

// Verify returns nil only if the holder of the seat's key signed both statements.
func (d *DoubleVote) Verify(chain seal.Chain) error {
	first, second := d.Statements[0], d.Statements[1]
	// The signed bytes are compared, since a field that is not signed proves nothing.
	if bytes.Equal(d.signed(chain, first), d.signed(chain, second)) {
		return code.Malformed.Errorf("this is no proof of a double vote: its two statements say the same")
	}
	if !d.Genuine(chain, first) || !d.Genuine(chain, second) {
		return code.Malformed.Errorf("this is no proof of a double vote: seat %d of this ledger's epoch %d did not sign both statements", d.Seat, d.Epoch)
	}
	return nil
}

func (d *DoubleVote) Code(c *wire.Codec) {
	c.Version(1)
	c.U64(&d.Epoch)
	c.U64(&d.Height)
	c.Int(&d.Round, seal.MaxRound)
	c.U8((*uint8)(&d.Kind))
	c.Int(&d.Seat, quorum.MaxSeats-1)
	for i := range d.Statements {
		s := &d.Statements[i]
		s.Block.Code(c)
		c.Int(&s.Cited, seal.MaxRound)
		s.Signature.Code(c)
	}
	if d.Kind > seal.Precommit {
		c.Fail("unknown vote %d", d.Kind)
	}
}
