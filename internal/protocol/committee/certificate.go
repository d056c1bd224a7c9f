package committee

import (
	"bytes"
	"slices"

	"tidewater.example/sealed/internal/base/code"
	"tidewater.example/sealed/internal/base/quorum"
	"tidewater.example/sealed/internal/base/wire"
	"tidewater.example/sealed/internal/crypto/digest"
	"tidewater.example/sealed/internal/crypto/group"
	"tidewater.example/sealed/internal/crypto/vault"
)

// A Vouch is a dealer's statement that a committee is the ledger's own: a proof that it knows
// its share of the chain key, made in the context of that committee's summary. An honest
// dealer vouches only for the committee in which it sits, which by then is final.
type Vouch struct {
	Share group.Encoded // the dealer's share of the chain key, times the generator
	Proof vault.Proof
}

// Vouch returns the vouch for s of the dealer in a seat, given its share of the chain key.
func (s *Summary) Vouch(ledger digest.Hash, seat int, share *group.Scalar) Vouch {
	return Vouch{Share: new(group.Point).BaseMul(share).Encode(), Proof: vault.ProveKnowledge(s.vouchContext(ledger, seat), share)}
}

// CheckVouch reports whether the holder of v.Share vouched for s in this seat, and returns that point.
func (s *Summary) CheckVouch(ledger digest.Hash, seat int, v *Vouch) (group.Point, bool) {
	return vault.VerifyKnowledge(s.vouchContext(ledger, seat), v.Share, v.Proof)
}

// vouchContext includes the seat. Otherwise two vouches whose seats have the same Lagrange
// weight could change places, and anyone could make a second certificate from the first.
func (s *Summary) vouchContext(ledger digest.Hash, seat int) digest.Hash {
	return digest.Sum(digest.Vouch, ledger[:], wire.Marshal(s), []byte{byte(seat)})
}

// A Certificate is a threshold signature on a committee's summary under the chain key. That
// key outlives every handover, so a certificate is checked without any earlier committee.
//
// The verifier does not know the dealers' public shares, and takes them from the certificate.
// That is sound because they must interpolate to the chain key, and each comes with a proof of
// knowledge: those who made all the proofs for one summary could together compute the key.
type Certificate struct {
	Summary Summary
	Seats   quorum.Seats
	Vouches []Vouch // one for each of Seats, in rising order
}

// Verify checks that a threshold of the n holders of chainKey vouched for c.Summary.
func (c *Certificate) Verify(ledger digest.Hash, chainKey group.Encoded, n quorum.Size) error {
	epoch := c.Summary.Epoch
	if c.Seats&^n.All() != 0 || c.Seats.Len() != n.Threshold() || len(c.Vouches) != n.Threshold() {
		return code.BadCommittee.Errorf("the certificate of epoch %d is not from %d of the %d seats", epoch, n.Threshold(), n)
	}
	if c.Summary.ChainKey != chainKey {
		return code.BadCommittee.Errorf("the certificate of epoch %d names another chain key", epoch)
	}
	shares := make([]group.Point, len(c.Vouches))
	for i, seat := range slices.Collect(c.Seats.Each()) {
		share, ok := c.Summary.CheckVouch(ledger, seat, &c.Vouches[i])
		if !ok {
			return code.BadCommittee.Errorf("a vouch in the certificate of epoch %d fails its proof", epoch)
		}
		shares[i] = share
	}
	if key := vault.Combine(c.Seats, shares); key.Encode() != chainKey {
		return code.BadCommittee.Errorf("the shares in the certificate of epoch %d do not interpolate to the chain key", epoch)
	}
	return nil
}

// Equal reports whether c and other are the same certificate, or both nil.
func (c *Certificate) Equal(other *Certificate) bool {
	if c == nil || other == nil {
		return c == other
	}
	return bytes.Equal(wire.Marshal(c), wire.Marshal(other))
}

func (v *Vouch) Code(c *wire.Codec) {
	v.Share.Code(c)
	v.Proof.Code(c)
}

func (c *Certificate) Code(w *wire.Codec) {
	c.Summary.Code(w)
	c.Seats.Code(w)
	wire.List(w, &c.Vouches, quorum.Size(quorum.MaxSeats).Threshold())
}
