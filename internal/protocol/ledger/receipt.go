package ledger

import (
	"tidewater.example/sealed/internal/base/code"
	"tidewater.example/sealed/internal/base/quorum"
	"tidewater.example/sealed/internal/base/wire"
	"tidewater.example/sealed/internal/crypto/digest"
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
//
// A short one leaves the acks out, and takes the word of the block's signers for them. Each
// honest signer has checked them, and over half of the signers are honest.
type Receipt struct {
	*Placement
	Index      int // in the batch
	Commitment share.Commitment
	Path       merkle.Path // from the commitment to the batch's manifest root
}

// A Placement is the part of a receipt that a whole entry shares. It is nearly
// all of the bytes and all of the signatures, so it is built and checked once.
type Placement struct {
	Header Header
	Seal   seal.Seal
	Inclusion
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
	full, short []byte // encoded placements
	manifest    *batch.Manifest
	tree        merkle.Tree
}

// NewIssuer prepares receipts for an entry of b, whose batch has manifest m.
func NewIssuer(scope share.Scope, b *Block, entry int, m *batch.Manifest) *Issuer {
	p := Placement{b.Header, b.Seal.Shortest(scope.Size), b.Inclusion(entry, m)}
	short := Placement{p.Header, p.Seal, p.Shortest()}
	return &Issuer{full: wire.Marshal(&p), short: wire.Marshal(&short), manifest: m, tree: m.Tree(scope)}
}

// Receipt returns the encoded receipt of the batch's index-th trade.
func (i *Issuer) Receipt(index int) []byte { return i.receipt(i.full, index) }

// ShortReceipt is Receipt in the short form, if the batch has one.
func (i *Issuer) ShortReceipt(index int) []byte { return i.receipt(i.short, index) }

func (i *Issuer) receipt(placement []byte, index int) []byte {
	r := encodeReceipt(placement, &Receipt{Index: index, Commitment: i.manifest.At(index), Path: i.tree.Path(index)})
	return wire.Append(make([]byte, 0, len(placement)+512), r)
}

// verify checks the placement and returns the trades that a quorum holds. A short one does not show those.
func (p *Placement) verify(scope share.Scope, keys []sign.PublicKey, checkSeal func() error) (batch.Bitmap, error) {
	cert := &p.Entry.Certificate
	if err := p.Inclusion.Verify(scope.Ledger, &p.Header); err != nil {
		return nil, err
	}
	if err := checkSeal(); err != nil {
		return nil, code.BadReceipt.Errorf("%v", err)
	}
	if p.IsShort() {
		return nil, nil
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
	case !r.IsShort() && !accepted.Has(r.Index):
		return code.BadReceipt.Errorf("fewer than %d dealers hold valid shares", scope.Size.Quorum())
	case !r.Entry.Counted.Has(r.Index):
		return code.BadReceipt.Errorf("the block gives the trade no position")
	}
	return nil
}

// An encodedReceipt leaves the placement as bytes, by which it is recognised.
//
// Its layout is the same for both forms of a trade, so that a build which knows only the first gets as far as the
// block's epoch, and finds that it is too old. So the serial of a keyed commitment goes in front of the path, with zeros after it.
type encodedReceipt struct {
	placement  []byte
	index      int
	commitment share.Commitment // as if of the first form
	path       merkle.Path
}

func encodeReceipt(placement []byte, r *Receipt) *encodedReceipt {
	e := &encodedReceipt{placement, r.Index, r.Commitment, r.Path}
	if r.Commitment.Form == share.KeyedForm {
		var serial digest.Hash
		copy(serial[:], r.Commitment.Serial[:])
		e.commitment.Form, e.path = share.FirstForm, append(merkle.Path{serial}, r.Path...)
	}
	return e
}

// receipt puts the trade's own part together with the decoded placement, whose batch gives the form.
func (e *encodedReceipt) receipt(p *Placement) (*Receipt, error) {
	r := &Receipt{Placement: p, Index: e.index, Commitment: e.commitment, Path: e.path}
	if p.Batch.Form == share.FirstForm {
		return r, nil
	}
	if len(e.path) == 0 || [16]byte(e.path[0][16:]) != [16]byte{} {
		return nil, code.BadReceipt.Errorf("the commitment lacks its serial")
	}
	m := &r.Commitment
	m.Form, m.Roster, m.Serial, r.Path = share.KeyedForm, p.Batch.Roster, share.Serial(e.path[0][:]), e.path[1:]
	return r, nil
}

func (e *encodedReceipt) Code(c *wire.Codec) {
	c.Version(1)
	c.Bytes(&e.placement, MaxReceiptBytes)
	c.Int(&e.index, batch.MaxTrades)
	e.commitment.Code(c)
	e.path.Code(c)
}

// Code decodes without checking; most callers want Verifier.Receipt.
func (r *Receipt) Code(c *wire.Codec) {
	if !c.Decoding() {
		encodeReceipt(wire.Marshal(r.Placement), r).Code(c)
		return
	}
	var e encodedReceipt
	e.Code(c)
	p := new(Placement)
	if err := wire.Unmarshal(e.placement, p); err != nil {
		c.Fail("placement: %v", err)
		return
	}
	decoded, err := e.receipt(p)
	if err != nil {
		c.Fail("%v", err)
		return
	}
	*r = *decoded
}

func (p *Placement) Code(c *wire.Codec) {
	p.Header.Code(c)
	p.Seal.Code(c)
	p.Inclusion.Code(c)
}
