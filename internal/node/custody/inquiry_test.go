package custody

import (
	"crypto/rand"
	"testing"

	"tidewater.example/sealed/internal/base/quorum"
	"tidewater.example/sealed/internal/crypto/digest"
	"tidewater.example/sealed/internal/crypto/group"
	"tidewater.example/sealed/internal/protocol/committee"
)

// A thief of an old epoch's shares has the chain key, and so can certify any committee.
func TestAThiefOfTheChainKeyCannotHaveAShareErased(t *testing.T) {
	chainKey := group.RandomScalar(rand.Reader)
	deal := func() []group.Scalar {
		shares := make([]group.Scalar, 7)
		group.Poly{chainKey, group.RandomScalar(rand.Reader), group.RandomScalar(rand.Reader)}.AtSeats(shares)
		return shares
	}
	certify := func(shares []group.Scalar, seats quorum.Seats) *committee.Certificate {
		c := &committee.Certificate{Summary: committee.Summary{Epoch: 5, ChainKey: new(group.Point).BaseMul(&chainKey).Encode()}, Seats: seats}
		for seat := range seats.Each() {
			c.Vouches = append(c.Vouches, c.Summary.Vouch(digest.Hash{}, seat, &shares[seat]))
		}
		if err := c.Verify(digest.Hash{}, c.Summary.ChainKey, 7); err != nil {
			t.Fatal(err)
		}
		return c
	}
	sitting := deal()
	held := holding{epoch: 5, seat: 3, chainShare: new(group.Point).BaseMul(&sitting[3]).Encode()}
	for _, seats := range []quorum.Seats{0b0000111, 0b1001001} {
		if !held.madeBeside(certify(sitting, seats)) {
			t.Errorf("the certificate of the peers %b is refused", seats)
		}
		if held.madeBeside(certify(deal(), seats)) {
			t.Errorf("a thief's certificate for the seats %b is taken", seats)
		}
	}
}
