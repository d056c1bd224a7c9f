package ledger

import (
	"tidewater.example/sealed/internal/base/code"
	"tidewater.example/sealed/internal/base/quorum"
	"tidewater.example/sealed/internal/base/wire"
	"tidewater.example/sealed/internal/crypto/merkle"
	"tidewater.example/sealed/internal/crypto/share"
	"tidewater.example/sealed/internal/crypto/sign"
	"tidewater.example/sealed/internal/protocol/batch"
	"tidewater.example/sealed/internal/protocol/seal"
)

// MaxReceiptBytes bounds an encoded receipt.
const MaxReceiptBytes = 32 << 10

// A Receipt proves both halves of "saved": a quorum signed the block that gives
// the trade its position, and a quorum acknowledged valid shares of it.
type Receipt struct {
	*Placement
	Index      int // in the batch
	Commitment share.Commitment
	Path       merkle.Path // from the commitment to the batch's manifest root
}

// A Placement is the part of a receipt that a whole entry shares. It is nearly
// all of the bytes and all of the signatures, so it is built and checked once.
type Placement struct {
	Header     Header
	Seal       seal.Seal
	EntryIndex int
	First      uint64 // position of the entry's first counted trade
	Entry      Entry
	EntryPath  merkle.Path
	Batch      batch.Header
}

// A VotersProof proves a committee's voting keys from genesis alone. It is all that a
// receipt lacks to be checked by someone who knows no committee.
type VotersProof struct {
	Proof      CommitteeProof
	VotingKeys []sign.PublicKey
}

// Voters returns the part of p that goes with a receipt. The founders give no receipts.
func (p *ProvenCommittee) Voters() *VotersProof { return &VotersProof{*p.Proof, p.SigningKeys()} }

func (p *VotersProof) Code(c *wire.Codec) {
	p.Proof.Code(c)
	wire.List(c, &p.VotingKeys, quorum.MaxSeats)
}

// ID returns the trade's ID.
func (r *Receipt) ID() share.ID { return r.Commitment.ID() }

// Position returns the trade's place in the order.
func (r *Receipt) Position() uint64 { return r.First + uint64(r.Entry.Counted.Rank(r.Index)) }

// An Issuer writes the receipts of one entry.
type Issuer struct {
	placement []byte
	manifest  *batch.Manifest
	tree      merkle.Tree
}

// NewIssuer prepares receipts for an entry of b, whose batch has manifest m.
func NewIssuer(scope share.Scope, b *Block, entry int, m *batch.Manifest) *Issuer {
	p := Placement{
		Header: b.Header, Seal: b.Seal.Shortest(scope.Size), Batch: m.Header,
		EntryIndex: entry, First: b.FirstOf(entry), Entry: b.Body.Entries[entry], EntryPath: b.entryTree().Path(entry),
	}
	return &Issuer{placement: wire.Marshal(&p), manifest: m, tree: m.Tree(scope)}
}

// Receipt returns the encoded receipt of the batch's index-th trade.
func (i *Issuer) Receipt(index int) []byte {
	r := encodedReceipt{i.placement, Receipt{Index: index, Commitment: i.manifest.At(index), Path: i.tree.Path(index)}}
	return wire.Append(make([]byte, 0, len(i.placement)+512), &r)
}

// verify checks the placement and returns the trades that a quorum holds.
func (p *Placement) verify(scope share.Scope, keys []sign.PublicKey, checkSeal func() error) (batch.Bitmap, error) {
	cert := &p.Entry.Certificate
	switch {
	case !p.EntryPath.Proves(p.Header.EntriesRoot, p.Entry.leaf(p.First), p.EntryIndex, p.Header.Entries):
		return nil, code.BadReceipt.Errorf("the entry is not in block %d", p.Header.Height)
	case !cert.Matches(scope.Ledger, &p.Batch) || p.Batch.Epoch != scope.Epoch:
		return nil, code.BadReceipt.Errorf("the batch is not the one certified")
	}
	if err := checkSeal(); err != nil {
		return nil, code.BadReceipt.Errorf("%v", err)
	}
	if err := cert.Verify(scope, keys); err != nil {
		return nil, code.BadReceipt.Errorf("%v", err)
	}
	return cert.Accepted(scope.Size), nil
}

// verify checks what is the trade's own, given a verified placement.
func (r *Receipt) verify(scope share.Scope, accepted batch.Bitmap) error {
	switch {
	case !r.Batch.Lists(scope, r.Index, &r.Commitment, r.Path):
		return code.BadReceipt.Errorf("the commitment is not in the batch")
	case !accepted.Has(r.Index):
		return code.BadReceipt.Errorf("fewer than %d dealers hold valid shares", scope.Size.Quorum())
	case !r.Entry.Counted.Has(r.Index):
		return code.BadReceipt.Errorf("the block gives the trade no position")
	}
	return nil
}

// An encodedReceipt leaves the placement as bytes, by which it is recognised.
type encodedReceipt struct {
	placement []byte
	Receipt
}

func (r *encodedReceipt) Code(c *wire.Codec) {
	c.Version(1)
	c.Bytes(&r.placement, MaxReceiptBytes)
	c.Int(&r.Index, batch.MaxTrades)
	r.Commitment.Code(c)
	r.Path.Code(c)
}

// Code decodes without checking; most callers want Verifier.Receipt.
func (r *Receipt) Code(c *wire.Codec) {
	e := encodedReceipt{Receipt: *r}
	if !c.Decoding() {
		e.placement = wire.Marshal(r.Placement)
	}
	if e.Code(c); c.Decoding() {
		e.Placement = new(Placement)
		if err := wire.Unmarshal(e.placement, e.Placement); err != nil {
			c.Fail("placement: %v", err)
		}
		*r = e.Receipt
	}
}

func (p *Placement) Code(c *wire.Codec) {
	p.Header.Code(c)
	p.Seal.Code(c)
	c.Int(&p.EntryIndex, MaxEntries)
	c.U64(&p.First)
	p.Entry.Code(c)
	p.EntryPath.Code(c)
	p.Batch.Code(c)
}
