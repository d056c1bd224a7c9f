package share

import (
	"encoding/hex"

	"tidewater.example/sealed/internal/code"
	"tidewater.example/sealed/internal/digest"
	"tidewater.example/sealed/internal/group"
	"tidewater.example/sealed/internal/merkle"
	"tidewater.example/sealed/internal/quorum"
	"tidewater.example/sealed/internal/wire"
)

// A Share is one seat's part of a trade, with all that it takes to check it.
type Share struct {
	Scope      Scope         `json:"scope"`
	Commitment Commitment    `json:"commitment"`
	T          group.Encoded `json:"t"`
	Proof      group.Poly    `json:"proof"`
	Seat       int           `json:"seat"`
	KeyShare   group.Scalar  `json:"key_share"`
	Piece      Piece         `json:"piece"`
	Path       merkle.Path   `json:"path"`
}

// A Piece is one seat's part of a ciphertext.
type Piece []byte

func (p Piece) MarshalText() ([]byte, error) { return hex.AppendEncode(nil, p), nil }

func (p *Piece) UnmarshalText(text []byte) (err error) {
	*p, err = hex.AppendDecode(nil, text)
	return err
}

func (s *Share) Code(c *wire.Codec) {
	c.Version(1)
	s.Scope.Code(c)
	s.Commitment.Code(c)
	s.T.Code(c)
	wire.List(c, (*[]group.Scalar)(&s.Proof), quorum.MaxSeats)
	c.Int(&s.Seat, quorum.MaxSeats-1)
	s.KeyShare.Code(c)
	c.Bytes((*[]byte)(&s.Piece), maxCiphertext)
	s.Path.Code(c)
}

// Check verifies the share against its commitment. It takes no key. Any
// threshold of key shares that pass give the r behind the commitment's R.
func (s *Share) Check() error {
	n, m := s.Scope.Size, &s.Commitment
	switch {
	case !n.Valid() || s.Seat < 0 || s.Seat >= int(n):
		return code.BadShare.Errorf("there is no seat %d in a committee of %d", s.Seat, n)
	case len(s.Proof) != n.Threshold():
		return code.BadShare.Errorf("the proof has %d coefficients, not %d", len(s.Proof), n.Threshold())
	case !m.Class.Valid() || len(s.Piece) != m.Class.PieceSize(n):
		return code.BadShare.Errorf("the piece does not have the size of its class")
	}
	r, ok := decodeKey(m.R)
	t, err := s.T.Decode()
	if !ok || err != nil {
		return code.BadShare.Errorf("R or T is not a valid point")
	}

	o := Opening{
		Seat: s.Seat, T: s.T, Challenge: Challenge(m.Digest(s.Scope)), Response: s.Proof.At(s.Seat + 1),
		KeyShare: s.KeyShare, Piece: s.Piece, Path: s.Path,
	}
	if !o.Matches(n, m.Binding) {
		return code.BadShare.Errorf("the share does not match its commitment")
	}

	var left, right group.Point
	left.BaseMul(&s.Proof[0])
	right.Mul(&o.Challenge, &r)
	right.Add(&right, &t)
	if !left.Equal(&right) {
		return code.BadShare.Errorf("the proof is not for the secret behind R")
	}
	return nil
}

// An Opening is the part of a share's check that differs from seat to seat, and
// takes only hashes. It means nothing unless the caller also knows that Response
// lies on a polynomial z of low degree with z(0)·G = T + d·R.
type Opening struct {
	Seat      int
	T         group.Encoded
	Challenge group.Scalar // d
	Response  group.Scalar // z at the seat
	KeyShare  group.Scalar
	Piece     []byte
	Path      merkle.Path
}

// Matches reports whether the key share and piece are those that binding fixed.
func (o *Opening) Matches(n quorum.Size, binding digest.Hash) bool {
	var blind group.Scalar
	blind.Mul(&o.Challenge, &o.KeyShare)
	blind.Sub(&o.Response, &blind)
	keys := keyDigest(&o.KeyShare, &blind)
	root, ok := o.Path.Root(leaf(o.Seat, &keys, o.Piece), o.Seat, int(n))
	return ok && Bind(&o.T, root) == binding
}

// Challenge returns d for the digest of a commitment.
func Challenge(commitment digest.Hash) group.Scalar { return group.ScalarFromDigest(commitment) }

// Bind folds T and the root of the leaves into one hash. Neither is needed once
// the shares are checked, so the ledger does not keep them.
func Bind(t *group.Encoded, root digest.Hash) digest.Hash {
	return digest.Sum(digest.ShareBinding, t[:], root[:])
}

// keyDigest is hashed apart from the piece, so that a gateway can rebuild the
// leaves without seeing a key share.
func keyDigest(keyShare, blind *group.Scalar) digest.Hash {
	f, g := keyShare.Bytes(), blind.Bytes()
	return digest.Sum(digest.KeyShare, f[:], g[:])
}

func leaf(seat int, keys *digest.Hash, piece []byte) digest.Hash {
	return digest.Sum(digest.ShareLeaf, []byte{byte(seat)}, keys[:], piece)
}
