package ledger

import (
	"tidewater.example/sealed/internal/code"
	"tidewater.example/sealed/internal/committee"
	"tidewater.example/sealed/internal/digest"
	"tidewater.example/sealed/internal/genesis"
	"tidewater.example/sealed/internal/seal"
	"tidewater.example/sealed/internal/share"
	"tidewater.example/sealed/internal/wire"
)

// A Chain is the end of the order so far: all it takes to check the next block.
type Chain struct {
	Ledger    digest.Hash
	Committee *committee.Committee // seals the next block
	Tip       Header
}

// NewChain returns the chain of no blocks. Its tip stands for genesis.
func NewChain(g *genesis.Genesis) Chain {
	id := g.ID()
	return Chain{Ledger: id, Committee: g.Founders(), Tip: Header{Previous: id, First: 1}}
}

// Check reports whether b is the sealed block that comes next. It returns code.TooOld,
// and passes no judgement on b, if this build lacks the rules for that block.
func (c *Chain) Check(b *Block) error {
	if err := c.Committee.Supported(); err != nil {
		return err
	}
	h := &b.Header
	if h.Height != c.Tip.Height+1 || h.Previous != c.Tip.Hash() || h.First != c.Tip.End() {
		return code.BadBlock.Errorf("block %d does not follow block %d", h.Height, c.Tip.Height)
	}
	return b.Verify(c.Ledger, c.Committee)
}

// After returns the chain that ends in b, which the caller has checked.
func (c *Chain) After(b *Block) Chain {
	next := Chain{Ledger: c.Ledger, Committee: c.Committee, Tip: b.Header}
	if b.Body.Next != nil {
		next.Committee = b.Body.Next
	}
	return next
}

// Scope returns what the shares and batches of an epoch are bound to.
func (c *Chain) Scope(epoch uint64) share.Scope {
	return share.Scope{Ledger: c.Ledger, Epoch: epoch, Size: c.Committee.Size()}
}

// A SealedHeader proves a block's place in the order, without its body.
type SealedHeader struct {
	Header Header
	Seal   seal.Seal
}

// Sealed returns the block's header and seal.
func (b *Block) Sealed() *SealedHeader { return &SealedHeader{b.Header, b.Seal} }

func (s *SealedHeader) Code(c *wire.Codec) {
	s.Header.Code(c)
	s.Seal.Code(c)
}
