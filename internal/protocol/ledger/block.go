package ledger

import (
	"iter"

	"tidewater.example/sealed/internal/base/code"
	"tidewater.example/sealed/internal/base/wire"
	"tidewater.example/sealed/internal/crypto/digest"
	"tidewater.example/sealed/internal/crypto/merkle"
	"tidewater.example/sealed/internal/crypto/share"
	"tidewater.example/sealed/internal/crypto/sign"
	"tidewater.example/sealed/internal/protocol/batch"
	"tidewater.example/sealed/internal/protocol/committee"
	"tidewater.example/sealed/internal/protocol/seal"
	"tidewater.example/sealed/internal/protocol/turn"
)

// Bounds on a block in any version of the protocol that this build supports.
const (
	MaxEntries    = 256
	MaxEntryBytes = 512 << 10 // all certificates together
	MaxNotes      = 256
	MaxNoteBytes  = 128 << 10 // all notes together

	// MaxListed bounds the commitments in the manifests of a block's entries, whether they count
	// or not. Every voter looks each one up, and every stream fetches it. A full block does not
	// wait for the beat, so at five blocks a second it leaves room for 327,000 trades a second.
	MaxListed = 64 * batch.MaxTrades
)

// A Header is what a quorum signs. Heights and positions start at 1.
type Header struct {
	Epoch    uint64
	Height   uint64
	TimeMs   uint64 // the proposer's clock; never runs backwards
	Previous digest.Hash
	Turn     turn.Turn // in which the block was first proposed; only ordering reads it

	First  uint64 // the position of the block's first trade
	Trades int    // how many positions it gives out

	Entries     int
	EntriesRoot digest.Hash
	Body        digest.Hash
	Next        digest.Hash // the next committee if this block closes the epoch, or zero
	Registry    digest.Hash // of the RegistryRecord after this block
	Roster      RosterRef   // in force for this block's trades
}

// An Entry orders the trades of one certified batch.
type Entry struct {
	Certificate batch.Certificate
	Counted     batch.Bitmap // the trades that take a position here
}

// A Body is what a block orders.
type Body struct {
	Entries []Entry
	Notes   []Note
	Next    *committee.Committee // set in a closing block

	// Certificate is that of the committee which seals the block. It is set in every
	// closing block but the founders', and follows from the re-sharings that were chosen.
	Certificate *committee.Certificate
}

// A Block is a header, its body, and a quorum's seal.
type Block struct {
	Header Header
	Body   Body
	Seal   seal.Seal
}

// Hash is how the next block names h.
func (h *Header) Hash() digest.Hash { return digest.Of(digest.BlockHeader, h) }

// End returns the position after the block's last trade.
func (h *Header) End() uint64 { return h.First + uint64(h.Trades) }

// Closes reports whether this is its epoch's last block.
func (h *Header) Closes() bool { return h.Next != digest.Hash{} }

// Counts reports whether a batch's trades can take positions in this block. Keyed trades can only under the roster
// that their splits name. So if it is false, an entry that counts nothing does not say that its trades were saved before.
func (h *Header) Counts(b *batch.Header) bool {
	return b.Form == share.FirstForm || b.Roster == h.Roster.Number
}

// Verify checks that a quorum of c sealed h.
func (h *Header) Verify(ledger digest.Hash, c *committee.Committee, s *seal.Seal) error {
	return h.verify(SealChain(ledger, c), c.First, s)
}

// verify is Verify for a committee of which only the voting keys and the first height are known.
func (h *Header) verify(chain seal.Chain, first uint64, s *seal.Seal) error {
	signatures := sign.NewBatch(len(s.Signatures))
	if err := h.addSeal(signatures, chain, first, s); err != nil {
		return err
	}
	if all, _ := signatures.Verify(); !all {
		return code.BadBlock.Errorf("the seal of block %d has a bad signature", h.Height)
	}
	return nil
}

// addSeal is verify, but leaves the check of the signatures to a batch.
func (h *Header) addSeal(signatures *sign.Batch, chain seal.Chain, first uint64, s *seal.Seal) error {
	if h.Epoch != chain.Epoch || h.Height < first {
		return code.BadBlock.Errorf("block %d of epoch %d is not of epoch %d", h.Height, h.Epoch, chain.Epoch)
	}
	if err := s.AddTo(signatures, chain, h.Height, wire.Marshal(h)); err != nil {
		return code.BadBlock.Errorf("block %d: %v", h.Height, err)
	}
	return nil
}

// SealChain returns what the seals of c's epoch are checked against.
func SealChain(ledger digest.Hash, c *committee.Committee) seal.Chain {
	return seal.Chain{Ledger: ledger, Epoch: c.Epoch, Keys: c.SigningKeys()}
}

// Verify checks that a quorum of c sealed b, body included. It takes the
// quorum's word for the certificates, which each honest voter checked.
func (b *Block) Verify(ledger digest.Hash, c *committee.Committee) error {
	if err := b.checkBody(); err != nil {
		return err
	}
	return b.Header.Verify(ledger, c, &b.Seal)
}

// Room returns an empty buffer with room for a block that has this body, but for its notes and committees.
// Growing a buffer to a full block's size would allocate five times as much.
func (b *Body) Room() []byte {
	size := 8 << 10
	for i := range b.Entries {
		size += b.Entries[i].Certificate.Size() + 4 + len(b.Entries[i].Counted)
	}
	return make([]byte, 0, size)
}

func (b *Body) digest() digest.Hash { return digest.Sum(digest.BlockBody, wire.Append(b.Room(), b)) }

func (b *Block) checkBody() error {
	if b.Body.digest() != b.Header.Body {
		return code.BadBlock.Errorf("block %d: the body is not the one that its header names", b.Header.Height)
	}
	return nil
}

// summarize fills in the part of the header that follows from the body, in an epoch that takes trades of this form.
func (b *Block) summarize(form share.Form) {
	h := &b.Header
	h.Trades, h.Entries = 0, len(b.Body.Entries)
	for i := range b.Body.Entries {
		h.Trades += b.Body.Entries[i].Counted.Len()
	}
	h.EntriesRoot = b.entryTree(form).Root()
	h.Body = b.Body.digest()
	if b.Body.Next != nil {
		h.Next = b.Body.Next.Hash()
	}
}

func (b *Block) entryTree(form share.Form) merkle.Tree {
	leaves := make([]digest.Hash, len(b.Body.Entries))
	for i, a := range b.Allotments() {
		leaves[i] = b.Body.Entries[i].Leaf(form, a.First)
	}
	return merkle.New(leaves)
}

// FirstOf returns the position of an entry's first counted trade.
func (b *Block) FirstOf(entry int) uint64 {
	first := b.Header.First
	for i := range b.Body.Entries[:entry] {
		first += uint64(b.Body.Entries[i].Counted.Len())
	}
	return first
}

// An Allotment is an entry without its acks, which are nearly all of it: the
// positions that it gives to a batch's trades.
type Allotment struct {
	Height  uint64
	Entry   int
	Batch   batch.ID
	First   uint64
	Counted batch.Bitmap
}

// Allotments returns those of the block's entries.
func (b *Block) Allotments() []Allotment {
	allotments, first := make([]Allotment, len(b.Body.Entries)), b.Header.First
	for i := range allotments {
		e := &b.Body.Entries[i]
		allotments[i] = Allotment{b.Header.Height, i, e.Certificate.Batch, first, e.Counted}
		first += uint64(e.Counted.Len())
	}
	return allotments
}

// Position returns that of a counted trade.
func (a *Allotment) Position(index int) uint64 { return a.First + uint64(a.Counted.Rank(index)) }

func (a *Allotment) Code(c *wire.Codec) {
	c.U64(&a.Height)
	c.Int(&a.Entry, MaxEntries)
	a.Batch.Code(c)
	c.U64(&a.First)
	a.Counted.Code(c)
}

// Place returns the entry, and the index in its batch, of the trade at position.
func (b *Block) Place(position uint64) (entry, index int, ok bool) {
	first := b.Header.First
	for entry := range b.Body.Entries {
		e := &b.Body.Entries[entry]
		end := first + uint64(e.Counted.Len())
		if position < end {
			for index, p := range e.Positions(first) {
				if p == position {
					return entry, index, true
				}
			}
		}
		first = end
	}
	return 0, 0, false
}

// Positions yields the index in the batch and the position of each counted
// trade, given the position of the first.
func (e *Entry) Positions(first uint64) iter.Seq2[int, uint64] {
	return func(yield func(int, uint64) bool) {
		position := first
		for index := range e.Certificate.Count {
			if e.Counted.Has(index) {
				if !yield(index, position) {
					return
				}
				position++
			}
		}
	}
}

func (h *Header) Code(c *wire.Codec) {
	c.Version(1)
	c.U64(&h.Epoch)
	c.U64(&h.Height)
	c.U64(&h.TimeMs)
	h.Previous.Code(c)
	h.Turn.Code(c)
	c.U64(&h.First)
	c.Int(&h.Trades, MaxEntries*batch.MaxTrades)
	c.Int(&h.Entries, MaxEntries)
	h.EntriesRoot.Code(c)
	h.Body.Code(c)
	h.Next.Code(c)
	h.Registry.Code(c)
	h.Roster.Code(c)
}

func (e *Entry) Code(c *wire.Codec) {
	e.Certificate.Code(c)
	e.Counted.Code(c)
}

func (b *Body) Code(c *wire.Codec) {
	wire.List(c, &b.Entries, MaxEntries)
	wire.List(c, &b.Notes, MaxNotes)
	wire.Optional(c, &b.Next)
	wire.Optional(c, &b.Certificate)
}

func (b *Block) Code(c *wire.Codec) {
	b.Header.Code(c)
	b.Body.Code(c)
	b.Seal.Code(c)
}
