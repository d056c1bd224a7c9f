package share

import (
	"crypto/subtle"
	"slices"

	"tidewater.example/sealed/internal/base/code"
	"tidewater.example/sealed/internal/base/quorum"
	"tidewater.example/sealed/internal/base/wire"
	"tidewater.example/sealed/internal/crypto/digest"
	"tidewater.example/sealed/internal/crypto/erasure"
	"tidewater.example/sealed/internal/crypto/group"
	"tidewater.example/sealed/internal/crypto/merkle"
)

// A Split is what an author hands to a gateway: all the shares of a trade, with
// each key share sealed to its dealer. It hides the trade.
type Split struct {
	Epoch      uint64
	Commitment Commitment
	T          group.Encoded // g(0)·G
	Proof      group.Poly    // z = g + d·f
	Ciphertext []byte
	Digests    []digest.Hash // of f(i) and g(i), by seat
	Sealed     []Sealed      // f(i), by seat
}

// MaxSplit bounds the encoding of a Split.
const MaxSplit = MaxBody + 8<<10

// maxCiphertext allows for the rounding of every piece.
const maxCiphertext = MaxBody + overhead + 8*quorum.MaxSeats

func (s *Split) Code(c *wire.Codec) {
	c.Version(1)
	c.U64(&s.Epoch)
	s.Commitment.Code(c)
	s.T.Code(c)
	wire.List(c, (*[]group.Scalar)(&s.Proof), quorum.MaxSeats)
	c.Bytes(&s.Ciphertext, maxCiphertext)
	wire.List(c, &s.Digests, quorum.MaxSeats)
	wire.List(c, &s.Sealed, quorum.MaxSeats)
}

// Expand checks that the split has the right shape and that its commitment binds
// its contents, and returns the pieces and the tree of leaves. That leaves the
// Schnorr equation, which is cheaper for many splits at once.
func (s *Split) Expand(scope Scope) (pieces [][]byte, tree merkle.Tree, err error) {
	n, m := scope.Size, &s.Commitment
	switch {
	case s.Epoch != scope.Epoch:
		return nil, nil, code.StaleEpoch.Errorf("the split is for epoch %d, not %d", s.Epoch, scope.Epoch)
	case len(s.Digests) != int(n) || len(s.Sealed) != int(n):
		return nil, nil, code.BadShare.Errorf("the split needs a share for each of %d seats", n)
	case len(s.Proof) != n.Threshold():
		return nil, nil, code.BadShare.Errorf("the proof has %d coefficients, not %d", len(s.Proof), n.Threshold())
	case !m.Class.Valid() || len(s.Ciphertext) != m.Class.CiphertextSize(n):
		return nil, nil, code.BadShare.Errorf("the ciphertext does not have the size of its class")
	}
	pieces, tree = leaves(n, s.Digests, s.Ciphertext)
	if Bind(&s.T, tree.Root()) != m.Binding {
		return nil, nil, code.BadShare.Errorf("the shares do not match their commitment")
	}
	return pieces, tree, nil
}

func leaves(n quorum.Size, digests []digest.Hash, ciphertext []byte) ([][]byte, merkle.Tree) {
	pieces := erasure.Encode(n, ciphertext)
	hashes := slices.Clone(digests)
	hashLeaves(hashes, pieces, func(seat int) int { return seat })
	return pieces, merkle.New(hashes)
}

// A Sealed is a key share under a one-time pad. It has no tag of its own: the
// share's leaf authenticates it.
type Sealed [32]byte

func (s *Sealed) Code(c *wire.Codec) { c.Fixed(s[:]) }

// A Lock is what the pad of one key share is made from. The seat keeps pads
// apart even if a dealer copies another's key.
type Lock struct {
	Shared     group.Encoded // r·Y, which is also y·R
	Commitment digest.Hash
	Seat       int
	Delivery   group.Encoded // Y
}

// Pads returns the pad of each of count locks.
func Pads(count int, lock func(i int) Lock) []digest.Hash {
	pads := make([]digest.Hash, count)
	digest.SumEach(digest.SharePad, pads, func(buf []byte, i int) []byte {
		l := lock(i)
		buf = append(append(buf, l.Shared[:]...), l.Commitment[:]...)
		return append(append(buf, byte(l.Seat)), l.Delivery[:]...)
	})
	return pads
}

// Seal hides a key share.
func Seal(keyShare *group.Scalar, pad *digest.Hash) Sealed {
	b := keyShare.Bytes()
	subtle.XORBytes(b[:], b[:], pad[:])
	return b
}

// Unseal returns the key share, which is not yet checked, or false if it is no scalar.
func (s Sealed) Unseal(pad *digest.Hash) (keyShare group.Scalar, ok bool) {
	subtle.XORBytes(s[:], s[:], pad[:])
	err := keyShare.SetBytes(s)
	return keyShare, err == nil
}

// A Dealing is a split before it is committed to and sealed. It holds every
// secret of the trade.
type Dealing struct {
	Commitment Commitment // lacks its Binding
	Ciphertext []byte
	F, G       group.Poly
	KeyShares  []group.Scalar // F at each seat
	Blinds     []group.Scalar // G at each seat
}

// deal derives the polynomials from r and from everything else that the
// challenge will depend on. So one g never meets two challenges, which would
// reveal r.
func deal(scope Scope, m Commitment, r *group.Scalar, ciphertext []byte) *Dealing {
	m.Binding = digest.Hash{}
	secret, header := r.Bytes(), m.Bytes()
	seed := digest.Sum(digest.SplitSeed, secret[:], scope.Ledger[:], digest.U64(scope.Epoch), []byte{byte(scope.Size)},
		header[:CommitmentSize-len(m.Binding)], ciphertext)

	n, t := int(scope.Size), scope.Size.Threshold()
	all := make([]group.Scalar, 2*t+2*n)
	all[0] = *r
	hashes := make([]digest.Hash, 2*t-1)
	digest.SumEach(digest.Coefficient, hashes, func(buf []byte, i int) []byte {
		return append(append(buf, seed[:]...), byte(1+i))
	})
	for i, h := range hashes {
		all[1+i] = group.ScalarFromDigest(h)
	}
	d := &Dealing{
		Commitment: m, Ciphertext: ciphertext,
		F: all[:t:t], G: all[t:][:t:t], KeyShares: all[2*t:][:n:n], Blinds: all[2*t+n:],
	}
	d.F.AtSeats(d.KeyShares)
	d.G.AtSeats(d.Blinds)
	return d
}

// commit returns a split that lacks its proof and seals.
func (d *Dealing) commit(scope Scope) (s *Split, pieces [][]byte, tree merkle.Tree) {
	s = &Split{
		Epoch: scope.Epoch, Commitment: d.Commitment, T: public(&d.G[0]),
		Ciphertext: d.Ciphertext, Digests: keyDigests(d.KeyShares, d.Blinds),
	}
	pieces, tree = leaves(scope.Size, s.Digests, d.Ciphertext)
	s.Commitment.Binding = Bind(&s.T, tree.Root())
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

// A Splitter splits trades for one committee. It holds tables that are dear to
// build, and is safe for concurrent use.
type Splitter struct {
	scope    Scope
	delivery []group.Encoded
	keyed    []int // the seats with a delivery key
	vault    *group.Bases
	dealers  *group.Bases // the keys of keyed
}

// NewSplitter takes the vault key and each seat's delivery key, which is zero
// for a seat that has none.
func NewSplitter(scope Scope, vault group.Encoded, delivery []group.Encoded) (*Splitter, error) {
	return newSplitter(scope, vault, delivery, group.NewBases)
}

// NewLazySplitter is NewSplitter, but makes its first few splits without the dealers' tables.
func NewLazySplitter(scope Scope, vault group.Encoded, delivery []group.Encoded) (*Splitter, error) {
	return newSplitter(scope, vault, delivery, group.NewLazyBases)
}

func newSplitter(scope Scope, vault group.Encoded, delivery []group.Encoded, newBases func([]group.Point) *group.Bases) (*Splitter, error) {
	if !scope.Size.Valid() || len(delivery) != int(scope.Size) {
		return nil, code.Malformed.Errorf("%d delivery keys for %d seats", len(delivery), scope.Size)
	}
	x, ok := decodeKey(vault)
	if !ok {
		return nil, code.Malformed.Errorf("the vault key is not a key")
	}
	sp := &Splitter{scope: scope, delivery: slices.Clone(delivery), vault: group.NewBases([]group.Point{x})}
	var keys []group.Point
	for seat, key := range delivery {
		if key == (group.Encoded{}) {
			continue
		}
		y, err := key.Decode()
		if err != nil {
			return nil, code.Malformed.Errorf("the delivery key of seat %d is not a key", seat)
		}
		keys = append(keys, y)
		sp.keyed = append(sp.keyed, seat)
	}
	sp.dealers = newBases(keys)
	return sp, nil
}

// Scope returns the committee that the splits are for.
func (sp *Splitter) Scope() Scope { return sp.scope }

// Split splits a draft. The same draft always gives the same split: see Draft.Salted.
func (sp *Splitter) Split(d *Draft) *Split { return sp.Seal(sp.Deal(d)) }

// Deal is the first half of Split: it encrypts the trade and shares its secret.
func (sp *Splitter) Deal(d *Draft) *Dealing {
	var shared [1]group.Encoded
	sp.vault.MulEach(&d.Secret, shared[:])
	m := Commitment{Birth: d.Birth, Class: ClassOf(len(d.Body)), R: d.R, Readers: d.Readers}
	return deal(sp.scope, m, &d.Secret, d.encrypt(sp.scope.Size, shared[0]))
}

// Seal is the second half of Split: it commits to the dealing as it stands,
// proves it and seals its key shares. A seat with no key gets zeros.
func (sp *Splitter) Seal(d *Dealing) *Split {
	s, _, _ := d.commit(sp.scope)
	commitment := s.Commitment.Digest(sp.scope)
	s.Proof = d.prove(commitment)
	s.Sealed = make([]Sealed, sp.scope.Size)
	shared := make([]group.Encoded, len(sp.keyed))
	sp.dealers.MulEach(&d.F[0], shared)
	pads := Pads(len(sp.keyed), func(i int) Lock {
		return Lock{Shared: shared[i], Commitment: commitment, Seat: sp.keyed[i], Delivery: sp.delivery[sp.keyed[i]]}
	})
	for i, seat := range sp.keyed {
		s.Sealed[seat] = Seal(&d.KeyShares[seat], &pads[i])
	}
	return s
}

// Shares returns the shares inside Split(d), unsealed. A threshold of them opens the trade.
func (sp *Splitter) Shares(d *Draft) []Share { return sp.Deal(d).Shares(sp.scope) }

// Shares returns the shares inside a split that was made by the recipe, given r.
// They carry the split's own proof, so no second one comes to exist.
func (s *Split) Shares(scope Scope, r *group.Scalar) []Share {
	shares := deal(scope, s.Commitment, r, s.Ciphertext).Shares(scope)
	for seat := range shares {
		shares[seat].Proof = s.Proof
	}
	return shares
}

// Shares commits to the dealing as it stands, and returns each seat's share.
func (d *Dealing) Shares(scope Scope) []Share {
	s, pieces, tree := d.commit(scope)
	proof := d.prove(s.Commitment.Digest(scope))
	shares := make([]Share, scope.Size)
	for seat := range shares {
		shares[seat] = Share{
			Scope: scope, Commitment: s.Commitment, T: s.T, Proof: proof,
			Seat: seat, KeyShare: d.KeyShares[seat], Piece: pieces[seat], Path: tree.Path(seat),
		}
	}
	return shares
}
