package ledger

import (
	"tidewater.example/sealed/internal/base/code"
	"tidewater.example/sealed/internal/base/wire"
	"tidewater.example/sealed/internal/crypto/digest"
	"tidewater.example/sealed/internal/crypto/merkle"
	"tidewater.example/sealed/internal/crypto/share"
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

	// Omitted is set in the short form, whose Entry has no certificate and whose Batch is only an outline.
	Omitted *Omitted
}

// Omitted holds the digests that stand in for the two large parts of an Inclusion.
type Omitted struct{ Certificate, BatchHeader digest.Hash }

// Inclusion returns that of an entry, whose batch has manifest m.
func (b *Block) Inclusion(entry int, m *batch.Manifest) Inclusion {
	return Inclusion{EntryIndex: entry, First: b.FirstOf(entry), Entry: b.Body.Entries[entry], EntryPath: b.entryTree(m.Form).Path(entry), Batch: m.Header}
}

// IsShort reports whether n lacks the certificate and the batch's whole header, without which no trade can be read.
func (n *Inclusion) IsShort() bool { return n.Omitted != nil }

// Shortest returns the short form of n. A batch of the first form has none, and is returned as it is.
func (n Inclusion) Shortest() Inclusion {
	if n.IsShort() || n.Batch.Form == share.FirstForm {
		return n
	}
	n.Omitted = &Omitted{n.Entry.Certificate.Digest(), n.Batch.Digest()}
	n.Entry, n.Batch = Entry{Counted: n.Entry.Counted}, n.Batch.Outline()
	return n
}

// Verify checks the inclusion against a header that the caller has verified. Like
// Block.Verify, it takes the word of the quorum that sealed the header for the certificate's acks.
func (n *Inclusion) Verify(ledger digest.Hash, h *Header) error {
	certified := n.IsShort() || n.Entry.Certificate.Matches(ledger, &n.Batch) // a short one's leaf has the batch's own ID
	switch {
	case !n.EntryPath.Proves(h.EntriesRoot, n.leaf(ledger), n.EntryIndex, h.Entries):
		return code.BadReceipt.Errorf("the entry is not in block %d", h.Height)
	case !certified || n.Batch.Epoch != h.Epoch:
		return code.BadReceipt.Errorf("the batch is not the one certified")
	case !h.Counts(&n.Batch):
		return code.BadReceipt.Errorf("the batch is for roster %d, and its block has roster %d", n.Batch.Roster, h.Roster.Number)
	}
	return nil
}

func (n *Inclusion) leaf(ledger digest.Hash) digest.Hash {
	if !n.IsShort() {
		return n.Entry.Leaf(n.Batch.Form, n.First)
	}
	return keyedLeaf(n.First, n.Batch.KeyedID(ledger, n.Omitted.BatchHeader), n.Omitted.Certificate, n.Entry.Counted)
}

// Leaf returns the entry's hash in the tree of a block whose epoch takes trades of this form. It fixes
// the position of every counted trade, and through the batch's ID its commitment.
func (e *Entry) Leaf(form share.Form, first uint64) digest.Hash {
	if form == share.KeyedForm {
		return keyedLeaf(first, e.Certificate.Batch, e.Certificate.Digest(), e.Counted)
	}
	return wire.With(e, func(entry []byte) digest.Hash { return digest.Sum(digest.BlockEntry, digest.U64(first), entry) })
}

func keyedLeaf(first uint64, id batch.ID, certificate digest.Hash, counted batch.Bitmap) digest.Hash {
	return digest.Sum(digest.KeyedEntry, digest.U64(first), id[:], certificate[:], wire.Marshal(&counted))
}

func (n *Inclusion) Code(c *wire.Codec) {
	isShort := c.Extension(n.IsShort()) // no entry's index begins as an extension does
	if c.Decoding() {
		*n = Inclusion{}
	}
	c.Int(&n.EntryIndex, MaxEntries)
	c.U64(&n.First)
	if !isShort {
		n.Entry.Code(c)
		n.EntryPath.Code(c)
		n.Batch.Code(c)
		return
	}
	if c.Decoding() {
		n.Omitted, n.Batch.Form = new(Omitted), share.KeyedForm
	}
	n.Omitted.Certificate.Code(c)
	n.Entry.Counted.Code(c)
	n.EntryPath.Code(c)
	n.Batch.CodeOutline(c)
	n.Omitted.BatchHeader.Code(c)
}
