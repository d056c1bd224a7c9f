package vault

import (
	"bytes"
	"io"

	"tidewater.example/sealed/internal/base/code"
	"tidewater.example/sealed/internal/base/wire"
	"tidewater.example/sealed/internal/crypto/digest"
	"tidewater.example/sealed/internal/crypto/group"
)

// A Proof shows that its maker knows a secret scalar (Schnorr), and perhaps that
// the same scalar made some partials (Chaum and Pedersen). It holds only in the
// context that it was made for.
type Proof struct{ Challenge, Response group.Scalar }

func (p *Proof) Code(c *wire.Codec) {
	p.Challenge.Code(c)
	p.Response.Code(c)
}

// ProveKnowledge proves that its caller knows the logarithm of secret·G.
func ProveKnowledge(context digest.Hash, secret *group.Scalar) Proof {
	return *ComputeTwice(func() *Proof {
		public := new(group.Point).BaseMul(secret).Encode()
		return prove(digest.Sum(digest.ProofKnowledge, context[:], public[:]), secret, nil, nil)
	})
}

// ComputeTwice returns a result on which two runs of a deterministic computation
// agree. It is for messages in which one flipped bit would reveal a secret. A
// machine that keeps disagreeing with itself must not hold secrets, so it panics.
func ComputeTwice[V wire.Value](compute func() V) V {
	const tries = 3
	for range tries {
		first, second := compute(), compute()
		if bytes.Equal(wire.Marshal(first), wire.Marshal(second)) {
			return first
		}
	}
	panic("vault: this machine keeps miscomputing; test its memory and processor")
}

// VerifyKnowledge checks a proof of ProveKnowledge and returns the decoded key.
// It refuses the identity, whose logarithm everyone knows.
func VerifyKnowledge(context digest.Hash, public group.Encoded, proof Proof) (group.Point, bool) {
	key, err := public.Decode()
	if err != nil || key.IsIdentity() {
		return key, false
	}
	return key, proof.holds(digest.Sum(digest.ProofKnowledge, context[:], public[:]), &key, nil, nil)
}

// Prove proves, once for the whole list, that partials is s.Apply(points). The same
// arguments give the same proof, so a note that is made again after a restart is the same note.
func (s *Share) Prove(context digest.Hash, points []group.Point, partials []group.Encoded) Proof {
	return *ComputeTwice(func() *Proof { return s.provePartials(context, points, partials, nil) })
}

// ProveHedged is Prove at half the cost, and gives another proof each time. It is for
// answers to readers, who can have one query answered again without limit.
func (s *Share) ProveHedged(context digest.Hash, points []group.Point, partials []group.Encoded, rand io.Reader) Proof {
	fresh := new(group.RandomScalar(rand)).Bytes()
	return *s.provePartials(context, points, partials, fresh[:])
}

func (s *Share) provePartials(context digest.Hash, points []group.Point, partials []group.Encoded, fresh []byte) *Proof {
	statement, weights := weigh(context, new(group.Point).BaseMul(&s.Secret), points, partials)
	base := fold(weights, points)
	return prove(statement, &s.Secret, &base, fresh)
}

// Verify checks a proof of Prove against a public share, and returns the decoded partials.
func Verify(context digest.Hash, public group.Point, points []group.Point, partials []group.Encoded, proof Proof) ([]group.Point, error) {
	if len(partials) != len(points) {
		return nil, code.BadShare.Errorf("%d partials of %d points", len(partials), len(points))
	}
	decoded, err := decodePoints(partials)
	if err != nil {
		return nil, code.BadShare.Errorf("a partial is not in the group")
	}
	statement, weights := weigh(context, &public, points, partials)
	base, image := fold(weights, points), fold(weights, decoded)
	if !proof.holds(statement, &public, &base, &image) {
		return nil, code.BadShare.Errorf("partials fail their proof")
	}
	return decoded, nil
}

// weigh hashes all that is claimed, and draws from that a weight for each point
// but the first. Wrong partials cannot be chosen so as to cancel under weights
// that depend on them (as in RFC 9497, section 2.2).
func weigh(context digest.Hash, public *group.Point, points []group.Point, partials []group.Encoded) (digest.Hash, []group.Scalar) {
	key := public.Encode()
	pairs := make([]byte, 0, 64*len(points))
	for i := range points {
		point := points[i].Encode()
		pairs = append(append(pairs, point[:]...), partials[i][:]...)
	}
	statement := digest.Sum(digest.ProofPartials, context[:], key[:], pairs)
	var weights []group.Scalar
	for i := 1; i < len(points); i++ {
		weights = append(weights, group.HashToScalar(digest.ProofWeight, statement[:], digest.U64(uint64(i))))
	}
	return statement, weights
}

// fold returns the first point plus the weighted sum of the others.
func fold(weights []group.Scalar, points []group.Point) (sum group.Point) {
	if len(points) > 1 {
		sum = group.MultiMul(weights, points[1:])
	}
	if len(points) > 0 {
		sum.Add(&sum, &points[0])
	}
	return sum
}

// prove runs the sigma protocol over G, and over base if there is one. Two challenges
// for one nonce reveal the secret. The nonce comes from the secret and the statement,
// so no weak generator can repeat it. But a bit may flip while a statement is proved
// again, so the caller must either give fresh bytes or use ComputeTwice.
func prove(statement digest.Hash, secret *group.Scalar, base *group.Point, fresh []byte) *Proof {
	p, key := new(Proof), secret.Bytes()
	nonce := group.HashToScalar(digest.ProofNonce, key[:], statement[:], fresh)
	var onG, onBase group.Point
	onG.BaseMul(&nonce)
	if base != nil {
		onBase.Mul(&nonce, base)
	}
	p.Challenge = challenge(statement, &onG, &onBase)
	p.Response.MulAdd(&p.Challenge, secret, &nonce)
	return p
}

func (p *Proof) holds(statement digest.Hash, public, base, image *group.Point) bool {
	var minus group.Scalar
	minus.Neg(&p.Challenge)
	var onG, onBase group.Point
	onG.Mul(&minus, public).Add(&onG, new(group.Point).BaseMul(&p.Response))
	if base != nil {
		onBase = group.MultiMul([]group.Scalar{p.Response, minus}, []group.Point{*base, *image})
	}
	want := challenge(statement, &onG, &onBase)
	return want.Equal(&p.Challenge)
}

func challenge(statement digest.Hash, onG, onBase *group.Point) group.Scalar {
	a, b := onG.Encode(), onBase.Encode()
	return group.HashToScalar(digest.ProofChallenge, statement[:], a[:], b[:])
}
