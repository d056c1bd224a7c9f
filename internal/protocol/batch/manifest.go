// Package batch carries many trades to the dealers at once, and certifies that a
// quorum holds them. docs/spec/batches.md has the bytes and the argument.
//
// A gateway calls [Prepare] on each split and [Build] on many, and sends each
// seat its [Delivery]. The dealer opens it, makes what is valid durable, and signs
// an [Ack], whose bitmap of refused shares is the only complaint there is. The
// gateway's [Tally] turns acks into a [Certificate]. Each delivery has a [Cover],
// by which a dealer that acknowledges can answer for the seats that were away.
//
// Nobody trusts the gateway. The [Header] lets each dealer check, from its own
// delivery alone, that its column belongs to one codeword with everyone else's,
// and that its part of each proof lies on one polynomial with theirs.
package batch

import (
	"tidewater.example/sealed/internal/base/code"
	"tidewater.example/sealed/internal/base/quorum"
	"tidewater.example/sealed/internal/base/wire"
	"tidewater.example/sealed/internal/crypto/digest"
	"tidewater.example/sealed/internal/crypto/erasure"
	"tidewater.example/sealed/internal/crypto/merkle"
	"tidewater.example/sealed/internal/crypto/share"
	"tidewater.example/sealed/internal/crypto/sign"
)

// The limits of one batch.
const (
	MaxTrades = 1024
	MaxBytes  = 4 << 20 // of ciphertext
)

// Bounds on encodings, for any committee size.
const (
	MaxManifest = MaxTrades*share.MaxCommitmentSize + 4<<10
	MaxColumn   = maxPieces + 8
	MaxDelivery = MaxManifest + MaxBytes + MaxTrades*(5+maxDepth)*32 + 9<<10

	maxPieces = MaxBytes / 2 // the least threshold is 2
	maxDepth  = 6            // of a tree over the seats
)

// ManifestSize is about the size of the encoded manifest of so many trades.
func ManifestSize(trades int) int { return trades*share.MaxCommitmentSize + 3<<10 }

// An ID is the hash of a batch's header.
type ID = digest.Hash

// A Header binds everything that any seat is sent.
type Header struct {
	// Form and Roster are those of all its trades. A keyed batch counts only in a block whose roster has that number.
	Form   share.Form
	Roster uint64

	Epoch        uint64
	Gateway      sign.PublicKey
	Nonce        [16]byte // so that the same trades, sent again, are a new batch
	Count        int
	ManifestRoot digest.Hash   // over the digests of the commitments
	ColumnRoots  []digest.Hash // by seat
	Fingerprint  []byte        // of each column that holds data
	ProofDigest  digest.Hash
}

func (h *Header) Code(c *wire.Codec) {
	if c.Extension(h.Form == share.KeyedForm) { // no epoch's number begins as an extension does
		c.U64(&h.Roster)
		if c.Decoding() {
			h.Form = share.KeyedForm
		}
	} else if c.Decoding() {
		h.Form, h.Roster = share.FirstForm, 0
	}
	c.U64(&h.Epoch)
	h.Gateway.Code(c)
	c.Fixed(h.Nonce[:])
	c.Int(&h.Count, MaxTrades)
	h.ManifestRoot.Code(c)
	wire.List(c, &h.ColumnRoots, quorum.MaxSeats)
	c.Bytes(&h.Fingerprint, quorum.MaxSeats*erasure.FingerprintSize)
	h.ProofDigest.Code(c)
	if !h.wellFormed() {
		c.Fail("a batch header of the wrong shape")
	}
}

func (h *Header) wellFormed() bool {
	n := h.Size()
	return n.Valid() && 0 < h.Count && h.Count <= MaxTrades && len(h.Fingerprint) == n.Threshold()*erasure.FingerprintSize
}

// Size is that of the committee which the batch was made for.
func (h *Header) Size() quorum.Size { return quorum.Size(len(h.ColumnRoots)) }

// CheckForm refuses a batch whose trades are not of the form that its epoch takes.
func (h *Header) CheckForm(want share.Form) error {
	if h.Form != want {
		return code.BadBatch.Errorf("the batch has trades of the %v form, and epoch %d takes the %v form", h.Form, h.Epoch, want)
	}
	return nil
}

// ID returns what dealers acknowledge.
func (h *Header) ID(ledger digest.Hash) ID {
	if h.Form == share.KeyedForm {
		return h.KeyedID(ledger, h.Digest())
	}
	return digest.Sum(digest.BatchID, ledger[:], wire.Append(make([]byte, 0, 3<<10), h))
}

// Lists reports whether path shows a commitment to be the i-th of the batch.
func (h *Header) Lists(scope share.Scope, i int, m *share.Commitment, path merkle.Path) bool {
	sameBatch := h.Epoch == scope.Epoch && h.Form == m.Form && h.Roster == m.Roster
	return sameBatch && path.Proves(h.ManifestRoot, m.Digest(scope), i, h.Count)
}

// A Manifest is the public part of a batch, which every node keeps. One that was
// decoded has a sound shape, but only Check ties the commitments to the header.
type Manifest struct {
	Header
	Commitments []byte // encoded, end to end
}

func (m *Manifest) Code(c *wire.Codec) {
	m.Header.Code(c)
	c.Bytes(&m.Commitments, MaxTrades*share.MaxCommitmentSize)
	if c.Decoding() && !m.wellFormed() {
		c.Fail("a manifest of the wrong shape")
	}
}

func (m *Manifest) wellFormed() bool {
	if !m.Header.wellFormed() || len(m.Commitments) != m.Count*m.Form.CommitmentSize() {
		return false
	}
	for i := range m.Count {
		if !m.Class(i).Valid() {
			return false
		}
	}
	return m.ColumnSize()*m.Size().Threshold() <= MaxBytes
}

// Len is the number of trades.
func (m *Manifest) Len() int { return m.Count }

// At returns the i-th trade's commitment.
func (m *Manifest) At(i int) share.Commitment {
	return m.Form.Commitment(m.Roster, m.Commitments[i*m.Form.CommitmentSize():])
}

// ID returns the i-th trade's ID. The batch's own is m.Header.ID.
func (m *Manifest) ID(i int) share.ID { return m.At(i).ID() }

// IDs returns the ID of every trade.
func (m *Manifest) IDs() []share.ID { return m.Form.IDs(m.Commitments) }

// Class returns the i-th trade's size class.
func (m *Manifest) Class(i int) share.Class {
	return share.Class(m.Commitments[i*m.Form.CommitmentSize()+share.ClassOffset])
}

// Tree returns the tree over the commitments' digests, for taking many paths.
func (m *Manifest) Tree(scope share.Scope) merkle.Tree {
	return merkle.New(m.Form.Digests(scope, m.Roster, m.Commitments))
}

// Path returns the proof that Header.Lists takes. It builds the whole tree.
func (m *Manifest) Path(scope share.Scope, i int) merkle.Path { return m.Tree(scope).Path(i) }

// Check verifies that the batch is for this committee and that its header binds
// these commitments.
func (m *Manifest) Check(scope share.Scope) error {
	_, err := m.check(scope)
	return err
}

// check also returns the commitments' digests.
func (m *Manifest) check(scope share.Scope) ([]digest.Hash, error) {
	if m.Epoch != scope.Epoch {
		return nil, code.StaleEpoch.Errorf("the batch is for epoch %d, not %d", m.Epoch, scope.Epoch)
	}
	if m.Size() != scope.Size || !m.wellFormed() {
		return nil, code.BadBatch.Errorf("the manifest has the wrong shape")
	}
	tree := m.Tree(scope)
	if tree.Root() != m.ManifestRoot {
		return nil, code.BadBatch.Errorf("the commitments do not match the header")
	}
	return tree[0], nil
}
