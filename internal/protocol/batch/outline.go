package batch

import (
	"tidewater.example/sealed/internal/base/wire"
	"tidewater.example/sealed/internal/crypto/digest"
)

// Digest hashes the whole header of a keyed batch. Its ID is made of that and of the few fields that place a
// trade, so a short receipt leaves out the columns' roots and the fingerprint, which only a reader needs.
func (h *Header) Digest() digest.Hash { return digest.Of(digest.KeyedBatchHeader, h) }

// Outline returns the header with only the fields that [Header.Lists] and [Header.KeyedID] read.
func (h *Header) Outline() Header {
	return Header{Form: h.Form, Roster: h.Roster, Epoch: h.Epoch, Count: h.Count, ManifestRoot: h.ManifestRoot}
}

// CodeOutline codes the Outline of a keyed batch.
func (h *Header) CodeOutline(c *wire.Codec) {
	c.U64(&h.Roster)
	c.U64(&h.Epoch)
	c.Int(&h.Count, MaxTrades)
	h.ManifestRoot.Code(c)
}

// KeyedID returns the ID of a keyed batch, given the Digest of its whole header.
func (h *Header) KeyedID(ledger, whole digest.Hash) ID {
	count := digest.U64(uint64(h.Count))[4:]
	return digest.Sum(digest.KeyedBatchID, ledger[:], digest.U64(h.Roster), digest.U64(h.Epoch), count, h.ManifestRoot[:], whole[:])
}
