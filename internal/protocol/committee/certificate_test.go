package committee

import (
	"crypto/rand"
	"errors"
	"slices"
	"testing"

	"tidewater.example/sealed/internal/base/code"
	"tidewater.example/sealed/internal/base/quorum"
	"tidewater.example/sealed/internal/crypto/digest"
	"tidewater.example/sealed/internal/crypto/group"
	"tidewater.example/sealed/internal/crypto/vault"
)

// The attacker holds the shares of seats 0 to 20 in every epoch, and has seen every honest vouch.
// Each forgery differs from a certificate that verifies only in the vouch for seat 21.
func TestACertificateTakes22SharesOfOneEpoch(t *testing.T) {
	const n = quorum.Size(64)
	ledger, secret := digest.Hash{1}, group.RandomScalar(rand.Reader)
	chainKey := new(group.Point).BaseMul(&secret).Encode()
	sharing := func() []group.Scalar {
		f, shares := group.Poly{secret}, make([]group.Scalar, n)
		for len(f) < n.Threshold() {
			f = append(f, group.RandomScalar(rand.Reader))
		}
		f.AtSeats(shares)
		return shares
	}
	shares, nextShares := sharing(), sharing()
	genuine := Summary{Epoch: 1, ChainKey: chainKey}
	fake := Summary{Epoch: 1, ChainKey: chainKey, VotingKeys: digest.Hash{2}}
	certify := func(s Summary, last ...Vouch) *Certificate {
		c := &Certificate{Summary: s}
		for seat := range n.Faulty() {
			c.Vouches = append(c.Vouches, s.Vouch(ledger, seat, &shares[seat]))
		}
		c.Vouches = append(c.Vouches, last...)
		c.Seats = quorum.Size(len(c.Vouches)).All()
		return c
	}
	honest := genuine.Vouch(ledger, 21, &shares[21])
	for name, c := range map[string]*Certificate{
		"the genuine committee":         certify(genuine, honest),
		"a fake one, with a 22nd share": certify(fake, fake.Vouch(ledger, 21, &shares[21])),
	} {
		if err := c.Verify(ledger, chainKey, n); err != nil {
			t.Errorf("%s: %v", name, err)
		}
	}

	shifted := honest
	shifted.Proof.Response.Add(&shifted.Proof.Response, new(group.ScalarOf(1)))
	holder, points := vault.Share{Seat: 21, Secret: shares[21]}, []group.Point{group.HashToPoint(digest.DrawPoint)}
	partial := holder.Prove(fake.vouchContext(ledger, 21), points, holder.Apply(points))
	for name, c := range map[string]*Certificate{
		"21 vouches":                             certify(fake),
		"a vouch for the genuine committee":      certify(fake, honest),
		"that vouch with another response":       certify(fake, shifted),
		"a vouch made on another ledger":         certify(fake, fake.Vouch(digest.Hash{3}, 21, &shares[21])),
		"a share of the next epoch":              certify(fake, fake.Vouch(ledger, 21, &nextShares[21])),
		"one share twice":                        certify(fake, fake.Vouch(ledger, 21, &shares[0])),
		"the true public share, another's proof": certify(fake, Vouch{honest.Share, fake.Vouch(ledger, 21, &shares[0]).Proof}),
		"the proof of a partial":                 certify(fake, Vouch{honest.Share, partial}),
		"the identity as a share":                certify(fake, fake.Vouch(ledger, 21, new(group.Scalar))),
		"a summary that names another chain key": certify(Summary{Epoch: 1}, new(Summary{Epoch: 1}).Vouch(ledger, 21, &shares[21])),
	} {
		if err := c.Verify(ledger, chainKey, n); !errors.Is(err, code.BadCommittee) {
			t.Errorf("%s: %v", name, err)
		}
	}
}

// Among seats 1, 4 and 5, the first and the last have the same Lagrange weight.
func TestVouchesCannotChangePlaces(t *testing.T) {
	ledger := digest.Hash{1}
	f := group.Poly{group.RandomScalar(rand.Reader), group.RandomScalar(rand.Reader), group.RandomScalar(rand.Reader)}
	c := &Certificate{Summary: Summary{Epoch: 1, ChainKey: vault.Commit(f)[0]}, Seats: 1<<1 | 1<<4 | 1<<5}
	for seat := range c.Seats.Each() {
		c.Vouches = append(c.Vouches, c.Summary.Vouch(ledger, seat, new(f.At(seat+1))))
	}
	if err := c.Verify(ledger, c.Summary.ChainKey, 7); err != nil {
		t.Fatal(err)
	}
	slices.Reverse(c.Vouches)
	if c.Verify(ledger, c.Summary.ChainKey, 7) == nil {
		t.Error("a second certificate was made from the first")
	}
}
