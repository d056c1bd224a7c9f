package share

import (
	"tidewater.example/sealed/internal/base/quorum"
	"tidewater.example/sealed/internal/crypto/digest"
	"tidewater.example/sealed/internal/crypto/erasure"
	"tidewater.example/sealed/internal/crypto/group"
	"tidewater.example/sealed/internal/crypto/merkle"
)

// A Dealing is a split before it is committed to and sealed. It holds every
// secret of the trade.
type Dealing struct {
	Commitment Commitment // lacks its Binding
	Ciphertext []byte
	T, K       group.Encoded // see Split
	F, G       group.Poly
	KeyShares  []group.Scalar // F at each seat
	Blinds     []group.Scalar // G at each seat
}

// Deal shares the secret of a trade that has this ciphertext. It does not look at the commitment's Binding.
func Deal(scope Scope, m Commitment, t *Trade, ciphertext []byte) *Dealing {
	r := t.PointSecret()
	d := newDealing(scope, m, &r, ciphertext)
	d.T = public(&d.G[0])
	if m.Form == KeyedForm {
		k := t.Order.key(m.Birth)
		d.addOrderKey(scope, &k, public(&k))
	}
	d.evaluate(scope.Size)
	return d
}

// newDealing derives the polynomials from r and from everything else that the challenges will depend on. So
// one g never meets two challenges, which would reveal r. The rest of Deal is apart, so that a reader can batch it.
func newDealing(scope Scope, m Commitment, r *group.Scalar, ciphertext []byte) *Dealing {
	m.Binding = digest.Hash{}
	var buf [MaxCommitmentSize]byte
	secret, front, size := r.Bytes(), m.appendFront(buf[:0]), []byte{byte(scope.Size)}
	var seed digest.Hash
	if m.Form == FirstForm {
		seed = digest.Sum(digest.SplitSeed, secret[:], scope.Ledger[:], digest.U64(scope.Epoch), size, front, ciphertext)
	} else {
		seed = digest.Sum(digest.KeyedSeed, secret[:], scope.Ledger[:], digest.U64(scope.Epoch), digest.U64(m.Roster), size, front, ciphertext)
	}

	t := scope.Size.Threshold()
	all := make([]group.Scalar, 2*t)
	all[0] = *r
	hashes := make([]digest.Hash, 2*t-1)
	digest.SumEach(digest.Coefficient, hashes, func(buf []byte, i int) []byte {
		return append(append(buf, seed[:]...), byte(1+i))
	})
	for i, h := range hashes {
		all[1+i] = group.ScalarFromDigest(h)
	}
	return &Dealing{Commitment: m, Ciphertext: ciphertext, F: all[:t:t], G: all[t:]}
}

// addOrderKey adds e·k to g(0), once T is set. That makes z(0) a proof of k as well as of r.
func (d *Dealing) addOrderKey(scope Scope, k *group.Scalar, point group.Encoded) {
	d.K = point
	e := OrderChallenge(scope, &d.Commitment, &d.T, &d.K)
	d.G[0].MulAdd(&e, k, &d.G[0])
}

func (d *Dealing) evaluate(n quorum.Size) {
	values := make([]group.Scalar, 2*n)
	d.KeyShares, d.Blinds = values[:n:n], values[n:]
	d.F.AtSeats(d.KeyShares)
	d.G.AtSeats(d.Blinds)
}

// commit returns a split that lacks its proof and seals. The pieces lie in the room.
func (d *Dealing) commit(scope Scope, room *erasure.Room) (s *Split, pieces [][]byte, tree merkle.Tree) {
	s = &Split{
		Epoch: scope.Epoch, Commitment: d.Commitment, T: d.T, K: d.K,
		Ciphertext: d.Ciphertext, Digests: keyDigests(d.KeyShares, d.Blinds),
	}
	pieces, tree = s.leavesIn(room, scope.Size)
	s.Commitment.Binding = s.Bind(tree.Root())
	return s, pieces, tree
}

// prove returns z = g + d·f.
func (d *Dealing) prove(commitment digest.Hash) group.Poly {
	challenge := Challenge(commitment)
	z := make(group.Poly, len(d.F))
	for k := range z {
		z[k].MulAdd(&challenge, &d.F[k], &d.G[k])
	}
	return z
}

// Shares commits to the dealing as it stands, and returns each seat's share.
func (d *Dealing) Shares(scope Scope) []Share {
	s, pieces, tree := d.commit(scope, new(erasure.Room))
	proof := d.prove(s.Commitment.Digest(scope))
	shares := make([]Share, scope.Size)
	for seat := range shares {
		shares[seat] = Share{
			Scope: scope, Commitment: s.Commitment, T: s.T, K: s.K, Proof: proof,
			Seat: seat, KeyShare: d.KeyShares[seat], Piece: pieces[seat], Path: tree.Path(seat),
		}
	}
	return shares
}
