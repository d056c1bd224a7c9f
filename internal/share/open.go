package share

import (
	"bytes"
	"encoding/binary"

	"tidewater.example/sealed/internal/code"
	"tidewater.example/sealed/internal/digest"
	"tidewater.example/sealed/internal/erasure"
	"tidewater.example/sealed/internal/group"
	"tidewater.example/sealed/internal/quorum"
	"tidewater.example/sealed/internal/sign"
	"tidewater.example/sealed/internal/wire"
)

// Combine returns r from a threshold of key shares, given in the order of their
// seats. For many trades, take group.Lagrange once and group.Dot for each.
func Combine(seats quorum.Seats, keyShares []group.Scalar) group.Scalar {
	return group.Dot(group.Lagrange(seats), keyShares)
}

// Decode returns a ciphertext from the first threshold of pieces, which are given
// by seat with nil for a gap. A wrong piece gives a wrong ciphertext: see Vouches.
func Decode(n quorum.Size, pieces [][]byte) ([]byte, error) {
	data, err := erasure.Data(n, pieces)
	if err != nil {
		return nil, code.BadShare.Errorf("decoding the pieces: %v", err)
	}
	return bytes.Join(data, nil), nil
}

// Vouches redoes the split, and reports whether it gives this commitment. If it
// does, and the trade is saved, the ciphertext is the one that every other
// reader gets. If not, a dealer lied or the author split in some other way, and
// only whole verified columns can tell which.
//
// A ciphertext that merely opens proves nothing: its author may have made two.
func Vouches(scope Scope, m *Commitment, r *group.Scalar, ciphertext []byte) bool {
	_, _, ok := Redo(scope, m, r, ciphertext)
	return ok
}

// Redo is Vouches, and also returns each seat's true key share and piece, by
// which a reader can name the dealers that lied.
func Redo(scope Scope, m *Commitment, r *group.Scalar, ciphertext []byte) (keyShares []group.Scalar, pieces [][]byte, ok bool) {
	if !m.Class.Valid() || len(ciphertext) != m.Class.CiphertextSize(scope.Size) {
		return nil, nil, false
	}
	d := deal(scope, *m, r, ciphertext)
	s, pieces, _ := d.commit(scope)
	if s.Commitment.Binding != m.Binding {
		return nil, nil, false
	}
	return d.KeyShares, pieces, true
}

// An Opener decrypts the trades of one ledger. It is safe for concurrent use.
//
// For a given ciphertext both roads reach one verdict: the same trade, or
// code.MalformedTrade.
type Opener struct {
	ledger digest.Hash
	bases  *group.Bases // G and X
}

// NewOpener takes the vault key.
func NewOpener(ledger digest.Hash, vault group.Encoded) (*Opener, error) {
	x, ok := decodeKey(vault)
	if !ok {
		return nil, code.Malformed.Errorf("the vault key is not a key")
	}
	var g group.Point
	one := group.ScalarOf(1)
	g.BaseMul(&one)
	return &Opener{ledger: ledger, bases: group.NewBases([]group.Point{g, x})}, nil
}

// BySecret opens a trade with r. If r is not its secret, the error is code.BadShare.
func (o *Opener) BySecret(m *Commitment, r *group.Scalar, ciphertext []byte) (*Trade, error) {
	one := []Attempt{{Commitment: m, Ciphertext: ciphertext, Secret: r}}
	o.OpenEach(one)
	return one[0].Trade, one[0].Err
}

// ByVault opens a trade with shared = x·R, and also returns r. Success proves
// that shared is right; failure blames the author only if that was known already.
func (o *Opener) ByVault(m *Commitment, shared group.Encoded, ciphertext []byte) (*Trade, group.Scalar, error) {
	one := []Attempt{{Commitment: m, Ciphertext: ciphertext, Shared: shared}}
	if o.OpenEach(one); one[0].Err != nil {
		return nil, group.Scalar{}, one[0].Err
	}
	return one[0].Trade, *one[0].Secret, nil
}

// An Attempt is the arguments and results of BySecret, or of ByVault if Secret is nil.
type Attempt struct {
	Commitment *Commitment
	Ciphertext []byte
	Secret     *group.Scalar // set here once the vault has shown it
	Shared     group.Encoded

	Trade *Trade
	Err   error
}

// OpenEach makes many attempts, and checks their authors' signatures in one batch.
func (o *Opener) OpenEach(attempts []Attempt) {
	var signatures sign.Batch
	var signed []*Attempt
	for i := range attempts {
		a := &attempts[i]
		p, err := o.decrypt(a)
		if a.Err = err; err == nil {
			a.Trade, a.Secret, signed = &p.Trade, &p.Secret, append(signed, a)
			signatures.AddStranger(p.Author, p.signed(o.ledger, a.Commitment.ID(), &a.Commitment.Readers), p.Signature)
		}
	}
	_, each := signatures.Verify()
	for i, a := range signed {
		if !each[i] {
			a.Trade, a.Err = nil, code.MalformedTrade.Errorf("the author's signature is wrong")
		}
	}
}

// decrypt checks everything about a plaintext but its signature.
func (o *Opener) decrypt(a *Attempt) (*Plaintext, error) {
	m, shared := a.Commitment, a.Shared
	if a.Secret != nil {
		var own group.Encoded
		if own, shared = o.multiples(a.Secret); own != m.R {
			return nil, code.BadShare.Errorf("the key shares do not give the trade's secret")
		}
	}
	p, err := unpad(m, shared, a.Ciphertext)
	if err != nil {
		return nil, err
	}
	if a.Secret == nil {
		// An author could encrypt under some other point, for lying dealers to steer a reader to.
		if own, again := o.multiples(&p.Secret); own != m.R || again != shared {
			return nil, errWrongSecret
		}
	} else if !p.Secret.Equal(a.Secret) {
		return nil, errWrongSecret
	}
	return p, nil
}

var errWrongSecret = code.MalformedTrade.Errorf("the secret inside the trade is not its own")

// multiples returns r·G and r·X.
func (o *Opener) multiples(r *group.Scalar) (own, shared group.Encoded) {
	var out [2]group.Encoded
	o.bases.MulEach(r, out[:])
	return out[0], out[1]
}

// unpad decrypts a plaintext and checks its form.
func unpad(m *Commitment, shared group.Encoded, ciphertext []byte) (*Plaintext, error) {
	aead := newCipher(shared, m.ID())
	padded, err := aead.Open(nil, make([]byte, aead.NonceSize()), ciphertext, nil)
	if err != nil || len(padded) < envelopeSize {
		return nil, code.MalformedTrade.Errorf("the trade does not decrypt")
	}
	size := int(min(binary.BigEndian.Uint32(padded[envelopeSize-4:]), MaxBody+1))
	end := envelopeSize + size
	if size == 0 || ClassOf(size) != m.Class || end > len(padded) || len(bytes.TrimLeft(padded[end:], "\x00")) > 0 {
		return nil, code.MalformedTrade.Errorf("the trade's length or padding is wrong")
	}
	p := new(Plaintext)
	if wire.Unmarshal(padded[:end], p) != nil {
		return nil, errWrongSecret
	}
	return p, nil
}
