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
	T          group.Encoded // g(0)·G, less e·K
	K          group.Encoded // the order's point k·G, which the first form lacks
	Proof      group.Poly    // z = g + d·f
	Ciphertext []byte
	Digests    []digest.Hash // of f(i) and g(i), by seat
	Sealed     []Sealed      // f(i), by seat
}

// MaxSplit bounds the encoding of a Split.
const MaxSplit = MaxBody + 8<<10

// maxCiphertext allows for the rounding of every piece.
const maxCiphertext = MaxBody + maxOverhead + 8*quorum.MaxSeats

func (s *Split) Code(c *wire.Codec) {
	s.Commitment.Form.codeAsVersion(c)
	c.U64(&s.Epoch)
	s.Commitment.codeWithRoster(c)
	s.T.Code(c)
	if s.Commitment.Form == KeyedForm {
		s.K.Code(c)
	}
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
	case !m.Class.Valid() || len(s.Ciphertext) != m.CiphertextSize(n):
		return nil, nil, code.BadShare.Errorf("the ciphertext does not have the size of its class")
	case m.Form == KeyedForm && !m.Names(&s.K):
		return nil, nil, errWrongOrder
	}
	pieces, tree = s.Leaves(n)
	if s.Bind(tree.Root()) != m.Binding {
		return nil, nil, code.BadShare.Errorf("the shares do not match their commitment")
	}
	return pieces, tree, nil
}

// Bind folds T, K and the root of the leaves into one hash. None of them is needed once
// the shares are checked, so the ledger does not keep them.
func (s *Split) Bind(root digest.Hash) digest.Hash {
	if s.Commitment.Form == FirstForm {
		return digest.Sum(digest.ShareBinding, s.T[:], root[:])
	}
	return digest.Sum(digest.KeyedBinding, s.T[:], s.K[:], root[:])
}

// Leaves returns the pieces and the tree of leaves of a split that has the right shape.
func (s *Split) Leaves(n quorum.Size) ([][]byte, merkle.Tree) {
	pieces, hashes := erasure.Encode(n, s.Ciphertext), slices.Clone(s.Digests)
	hashLeaves(hashes, func(seat int) (int, []byte) { return seat, pieces[seat] })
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

// A Splitter splits trades for one committee. It holds tables that are dear to
// build, and is safe for concurrent use.
type Splitter struct {
	scope    Scope
	roster   uint64
	auditKey group.Encoded
	delivery []group.Encoded
	keyed    []int // the seats with a delivery key
	vault    *group.Bases
	dealers  *group.Bases // the keys of keyed
}

// NewSplitter takes the vault key, the audit key, and each seat's delivery key, which is zero
// for a seat that has none.
func NewSplitter(scope Scope, vault, auditKey group.Encoded, delivery []group.Encoded) (*Splitter, error) {
	return newSplitter(scope, vault, auditKey, delivery, group.NewBases)
}

// NewLazySplitter is NewSplitter, but makes its first few splits without the dealers' tables.
func NewLazySplitter(scope Scope, vault, auditKey group.Encoded, delivery []group.Encoded) (*Splitter, error) {
	return newSplitter(scope, vault, auditKey, delivery, group.NewLazyBases)
}

func newSplitter(scope Scope, vault, auditKey group.Encoded, delivery []group.Encoded, newBases func([]group.Point) *group.Bases) (*Splitter, error) {
	if !scope.Size.Valid() || len(delivery) != int(scope.Size) {
		return nil, code.Malformed.Errorf("%d delivery keys for %d seats", len(delivery), scope.Size)
	}
	x, ok := decodeKey(vault)
	if !ok {
		return nil, code.Malformed.Errorf("the vault key is not a key")
	}
	if _, err := auditKey.Decode(); err != nil {
		return nil, errAuditKey
	}
	sp := &Splitter{scope: scope, auditKey: auditKey, delivery: slices.Clone(delivery), vault: group.NewBases([]group.Point{x})}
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

// Under returns a splitter with the same tables, whose keyed splits count only under
// the roster with this number. A new splitter names 0, which is that of a ledger with no roster.
func (sp *Splitter) Under(roster uint64) *Splitter {
	under := *sp
	under.roster = roster
	return &under
}

// Split splits a draft. The same draft always gives the same split: see Draft.Salted.
func (sp *Splitter) Split(d *Draft) *Split { return sp.Seal(sp.Deal(d)) }

// Deal is the first half of Split: it encrypts the trade and shares its secret.
func (sp *Splitter) Deal(d *Draft) *Dealing {
	m, r := d.Commitment(), d.PointSecret()
	if m.Form == KeyedForm {
		m.Roster = sp.roster
	}
	var vaulted [1]group.Encoded
	sp.vault.MulEach(&r, vaulted[:])
	return Deal(sp.scope, m, &d.Trade, d.encrypt(sp.scope.Size, vaulted[0], sp.auditKey))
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

// Shares returns the shares inside a split that was made from a draft by the recipe.
// They carry the split's own proof, so no second one comes to exist.
func (s *Split) Shares(scope Scope, d *Draft) []Share {
	shares := Deal(scope, s.Commitment, &d.Trade, s.Ciphertext).Shares(scope)
	for seat := range shares {
		shares[seat].Proof = s.Proof
	}
	return shares
}
