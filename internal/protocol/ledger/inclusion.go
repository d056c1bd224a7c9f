package ledger

import (
	"tidewater.example/sealed/internal/base/code"
	"tidewater.example/sealed/internal/base/wire"
	"tidewater.example/sealed/internal/crypto/digest"
	"tidewater.example/sealed/internal/crypto/merkle"
	"tidewater.example/sealed/internal/protocol/batch"
)

// An Inclusion proves which positions a block gives to the trades of one batch. It is
// a Placement without the header and the seal, which all the entries of a block share.
type Inclusion struct {
	EntryIndex int
	First      uint64 // position of the entry's first counted trade
	Entry      Entry
	EntryPath  merkle.Path
	Batch      batch.Header
}

// Inclusion returns that of an entry, whose batch has manifest m.
func (b *Block) Inclusion(entry int, m *batch.Manifest) Inclusion {
	return Inclusion{entry, b.FirstOf(entry), b.Body.Entries[entry], b.entryTree().Path(entry), m.Header}
}

// Verify checks the inclusion against a header that the caller has verified. Like
// Block.Verify, it takes the word of the quorum that sealed the header for the certificate's acks.
func (n *Inclusion) Verify(ledger digest.Hash, h *Header) error {
	switch {
	case !n.EntryPath.Proves(h.EntriesRoot, n.Entry.leaf(n.First), n.EntryIndex, h.Entries):
		return code.BadReceipt.Errorf("the entry is not in block %d", h.Height)
	case !n.Entry.Certificate.Matches(ledger, &n.Batch) || n.Batch.Epoch != h.Epoch:
		return code.BadReceipt.Errorf("the batch is not the one certified")
	case !h.Counts(&n.Batch):
		return code.BadReceipt.Errorf("the batch is for roster %d, and its block has roster %d", n.Batch.Roster, h.Roster.Number)
	}
	return nil
}

func (n *Inclusion) Code(c *wire.Codec) {
	c.Int(&n.EntryIndex, MaxEntries)
	c.U64(&n.First)
	n.Entry.Code(c)
	n.EntryPath.Code(c)
	n.Batch.Code(c)
}
