package share

import (
	"slices"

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
	hashes := make([]digest.Hash, quorum.MaxSeats)[:2*t-1] // of a constant size, so on the stack
	digest.SumEqual(digest.Coefficient, hashes, len(seed)+1, func(message []byte, i int) {
		*(*digest.Hash)(message), message[len(seed)] = seed, byte(1+i)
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

// commit returns a split that lacks its proof and seals.
func (d *Dealing) commit(scope Scope) (s *Split, pieces [][]byte, tree merkle.Tree) {
	s = &Split{
		Epoch: scope.Epoch, Commitment: d.Commitment, T: d.T, K: d.K,
		Ciphertext: d.Ciphertext, Digests: make([]digest.Hash, len(d.KeyShares)),
	}
	hashKeys(s.Digests, d.KeyShares, d.Blinds)
	pieces, tree = s.Leaves(scope.Size)
	s.Commitment.Binding = s.Bind(tree.Root())
	return s, pieces, tree
}

// boundTogether is how many dealings fill the lanes of the hash at the top of their trees.
const boundTogether = 16

// bindings returns the Binding that commit would give each dealing, once that was evaluated. It keeps nothing else,
// so all the dealings use the same memory in turn.
func bindings(scope Scope, dealings []*Dealing) []digest.Hash {
	n := int(scope.Size)
	var room erasure.Room
	values, hashes := make([]group.Scalar, 2*n), make([]digest.Hash, n*min(len(dealings), boundTogether))
	keyShares, blinds := values[:n], values[n:]
	bound := make([]digest.Hash, 0, len(dealings))
	for some := range slices.Chunk(dealings, boundTogether) {
		var ciphertexts [boundTogether][]byte
		for i, d := range some {
			ciphertexts[i] = d.Ciphertext
		}
		rows, from := room.Encode(scope.Size, ciphertexts[:len(some)]...), 0
		for i, d := range some {
			leaves, to := hashes[i*n:][:n], from+d.Commitment.PieceSize(scope.Size)
			d.F.AtSeats(keyShares)
			d.G.AtSeats(blinds)
			hashKeys(leaves, keyShares, blinds)
			hashLeaves(leaves, func(seat int) (int, []byte) { return seat, rows[seat][from:to] })
			from = to
		}
		for i, root := range merkle.RootOfEach(hashes[:len(some)*n], n) {
			s := Split{Commitment: some[i].Commitment, T: some[i].T, K: some[i].K}
			bound = append(bound, s.Bind(root))
		}
	}
	return bound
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
	s, pieces, tree := d.commit(scope)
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
