package deposit

import (
	"crypto/sha512"

	"filippo.io/edwards25519"

	"tidewater.example/sealed/internal/base/quorum"
	"tidewater.example/sealed/internal/base/wire"
	"tidewater.example/sealed/internal/crypto/digest"
	"tidewater.example/sealed/internal/crypto/group"
	"tidewater.example/sealed/internal/crypto/sign"
	"tidewater.example/sealed/internal/crypto/vault"
	"tidewater.example/sealed/internal/protocol/committee"
)

// MaxDealing bounds an encoded Dealing.
const MaxDealing = 3 << 10

// A Dealing is one dealer's vault share, shared again among the operators of its committee's seats. It is public.
type Dealing struct {
	Dealer      int
	Commitments []group.Encoded // to a polynomial whose constant is the dealer's share
	Ephemeral   [32]byte        // e·B, on the curve of the operators' Ed25519 keys
	Sealed      []group.Scalar  // by seat, the polynomial's value under a pad
	Proof       vault.Proof     // that the maker of all the above knows the dealer's share
}

// A scope names the committee whose deposit something is part of.
type scope struct{ ledger, committee digest.Hash }

// Deal re-shares a dealer's vault share. It takes no randomness, so a dealer that restarts makes the same dealing.
// The caller runs it where the stack is wiped.
func Deal(ledger digest.Hash, c *committee.Committee, own *vault.Share) *Dealing {
	sc := scope{ledger, c.Hash()}
	d := vault.ComputeTwice(func() *Dealing { return sc.seal(c, own) })
	d.Proof = vault.ProveKnowledge(sc.context(d), &own.Secret)
	return d
}

func (sc scope) seal(c *committee.Committee, own *vault.Share) *Dealing {
	secret := own.Secret.Bytes()
	defer clear(secret[:])
	f := make(group.Poly, c.Size().Threshold())
	defer clear(f)
	f[0] = own.Secret
	for k := 1; k < len(f); k++ {
		f[k] = group.HashToScalar(digest.DepositCoefficient, sc.ledger[:], sc.committee[:], secret[:], digest.U64(uint64(k)))
	}
	seed := digest.Sum(digest.DepositSecret, sc.ledger[:], sc.committee[:], secret[:])
	defer clear(seed[:])
	var e edwards25519.Scalar
	defer e.Set(edwards25519.NewScalar())
	_, _ = e.SetBytesWithClamping(seed[:]) // only another length is an error

	d := &Dealing{Dealer: own.Seat, Commitments: vault.Commit(f), Sealed: make([]group.Scalar, len(c.Seats))}
	d.Ephemeral = [32]byte(new(edwards25519.Point).ScalarBaseMult(&e).Bytes())
	for seat := range c.Seats {
		operator := c.Seats[seat].OperatorKey
		if !operator.Sound() {
			continue // anyone could compute its pad
		}
		if pad, ok := sc.pad(d, seat, &e, operator); ok {
			value := f.At(seat + 1)
			d.Sealed[seat].Add(&value, &pad)
		}
	}
	return d
}

// pad returns what hides a seat's sub-share, given one side's secret and the other's point.
func (sc scope) pad(d *Dealing, seat int, own *edwards25519.Scalar, other [32]byte) (group.Scalar, bool) {
	var point edwards25519.Point
	defer point.Set(edwards25519.NewIdentityPoint())
	if _, err := point.SetBytes(other[:]); err != nil {
		return group.Scalar{}, false
	}
	shared := point.ScalarMult(own, point.MultByCofactor(&point)).Bytes()
	defer clear(shared)
	return group.HashToScalar(digest.DepositPad, sc.ledger[:], sc.committee[:], []byte{byte(d.Dealer), byte(seat)}, d.Ephemeral[:], shared), true
}

// open returns what the dealing holds for a seat of an operator. The caller checks it against the commitments.
func (sc scope) open(d *Dealing, seat int, operator *sign.PrivateKey) (value group.Scalar, ok bool) {
	expanded := sha512.Sum512(operator[:32]) // as RFC 8032 derives the scalar
	defer clear(expanded[:])
	var a edwards25519.Scalar
	defer a.Set(edwards25519.NewScalar())
	_, _ = a.SetBytesWithClamping(expanded[:32]) // only another length is an error
	pad, ok := sc.pad(d, seat, &a, d.Ephemeral)
	return *value.Sub(&d.Sealed[seat], &pad), ok
}

// context binds a dealing's proof to all the rest of it, so that nobody who relays it can spoil a sub-share.
func (sc scope) context(d *Dealing) digest.Hash {
	bare := *d
	bare.Proof = vault.Proof{}
	return digest.Sum(digest.DepositDealing, sc.ledger[:], sc.committee[:], wire.Marshal(&bare))
}

func (d *Dealing) Code(c *wire.Codec) {
	c.Int(&d.Dealer, quorum.MaxSeats-1)
	wire.List(c, &d.Commitments, quorum.MaxSeats)
	c.Fixed(d.Ephemeral[:])
	wire.List(c, &d.Sealed, quorum.MaxSeats)
	d.Proof.Code(c)
}
