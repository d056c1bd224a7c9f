package handover

import (
	"errors"
	"io"

	"tidewater.example/sealed/internal/base/quorum"
	"tidewater.example/sealed/internal/base/wire"
	"tidewater.example/sealed/internal/crypto/digest"
	"tidewater.example/sealed/internal/crypto/group"
	"tidewater.example/sealed/internal/crypto/sign"
	"tidewater.example/sealed/internal/crypto/vault"
	"tidewater.example/sealed/internal/protocol/committee"
)

// A Pair is one value for the vault key and one for the draw key, which always
// travel together: a seat's shares, its sub-shares, or the pads that seal them.
type Pair struct{ Vault, Draw group.Scalar }

// addScaled adds weight·q to p.
func (p *Pair) addScaled(weight *group.Scalar, q *Pair) {
	p.Vault.MulAdd(weight, &q.Vault, &p.Vault)
	p.Draw.MulAdd(weight, &q.Draw, &p.Draw)
}

// liesOn reports whether p is a seat's values of two committed polynomials.
func (p *Pair) liesOn(vaultKey, drawKey vault.Commitments, seat int) bool {
	return vaultKey.Hold(&vault.Share{Seat: seat, Secret: p.Vault}) && drawKey.Hold(&vault.Share{Seat: seat, Secret: p.Draw})
}

// A Resharing is a sitting dealer's shares, shared again among the winners.
type Resharing struct {
	Vault, Draw []group.Encoded // commitments, whose constants are the dealer's public shares
	Ephemeral   group.Encoded   // e·G, from which each winner derives its pad
	Proof       vault.Proof     // that whoever made the commitments and the sealed pairs knows e
	Sealed      []Pair          // sub-shares plus pads, by seat; in escrow where a seat has no key

	// Recipients is the hash of the keys that the dealer sealed to. If one is wrong in its memory, the
	// ledger so refuses the re-sharing, which could otherwise be chosen, convicted and opened.
	Recipients digest.Hash

	// Vouch is the proof in the dealer's committee.Vouch for the sitting committee, whose
	// public share is Draw[0]. It is zero in epoch 0, which has no chain key.
	Vouch vault.Proof
}

// A Complaint reveals the pad of one sub-share, so that anyone can see that it is bad.
//
// It tells the dealer nothing new, because the dealer has proved that it knows e.
// Without that proof it could use a multiple of an honest dealer's ephemeral key,
// and the complaint would open that dealer's sub-share too.
type Complaint struct {
	Dealer int
	Shared group.Encoded // the winner's re-sharing key times the ephemeral key
	Proof  vault.Proof
}

// Reshare returns a sitting dealer's re-sharing of its shares among the winners, with its vouch, and the
// secret of its ephemeral key. That secret opens every sub-share that is not in escrow.
func (s *State) Reshare(dealer int, shares *Pair, rand io.Reader) (*Resharing, group.Scalar) {
	secrets := newPolynomials(shares, s.size(), rand)
	defer secrets.erase()
	return s.reshare(dealer, secrets), secrets.ephemeral
}

// signResharing returns the note with a sitting dealer's re-sharing.
//
// One wrong bit would convict an honest dealer, and a late opening would then publish its
// polynomial, and so its shares. So two runs must agree on the note, up to its signature.
func (s *State) signResharing(dealer signer, shares *Pair, rand io.Reader) []byte {
	secrets, key := newPolynomials(shares, s.size(), rand), sign.KeyFromSeed(*dealer.seed)
	defer secrets.erase()
	defer clear(key[:])
	return wire.Marshal(vault.ComputeTwice(func() *Note {
		return s.Scope().note(dealer.seat, key, s.reshare(dealer.seat, secrets))
	}))
}

// reshare uses no randomness.
func (s *State) reshare(dealer int, secrets *polynomials) *Resharing {
	sc := s.Scope()
	r := sc.sealSubShares(dealer, secrets.vault, secrets.draw, &secrets.ephemeral, s.resharingKeys(), s.sitting.Version)
	r.Proof = vault.ProveKnowledge(sc.ProofContext(dealer, r, s.sitting.Version), &secrets.ephemeral)
	if !s.founding() {
		r.Vouch = s.summary.Vouch(s.rules.Ledger, dealer, &secrets.draw[0]).Proof
	}
	return r
}

// ProofContext returns the context of the proof in a re-sharing by a committee of a version.
//
// It covers all that a winner opens. A dealer that was in escrow signs with an old node key, and a thief
// of that key could otherwise spoil one pair of the true re-sharing, and so have its polynomial opened.
func (sc Scope) ProofContext(dealer int, r *Resharing, version uint32) digest.Hash {
	if version < escrowVersion {
		return sc.bind(digest.ReshareKey, dealer)
	}
	unproven := *r
	unproven.Proof, unproven.Vouch = vault.Proof{}, vault.Proof{}
	return sc.bind(digest.ReshareWhole, dealer, wire.Marshal(&unproven))
}

// vouch returns the dealer's vouch. The re-sharing must have commitments.
func (r *Resharing) vouch() committee.Vouch { return committee.Vouch{Share: r.Draw[0], Proof: r.Vouch} }

// polynomials are the secrets behind one re-sharing.
type polynomials struct {
	vault, draw group.Poly
	ephemeral   group.Scalar
}

func newPolynomials(shares *Pair, n quorum.Size, rand io.Reader) *polynomials {
	through := func(secret *group.Scalar) group.Poly {
		f := make(group.Poly, n.Threshold())
		f[0] = *secret
		for k := 1; k < len(f); k++ {
			f[k] = group.RandomScalar(rand)
		}
		return f
	}
	return &polynomials{vault: through(&shares.Vault), draw: through(&shares.Draw), ephemeral: group.RandomScalar(rand)}
}

func (p *polynomials) erase() {
	clear(p.vault)
	clear(p.draw)
	p.ephemeral = group.Scalar{}
}

// recipients hashes the winners' re-sharing keys.
func recipients(keys []group.Encoded) digest.Hash {
	parts := make([][]byte, len(keys))
	for seat := range keys {
		parts[seat] = keys[seat][:]
	}
	return digest.Sum(digest.ReshareRecipients, parts...)
}

// sealSubShares makes all of a re-sharing but its proofs. It uses no randomness.
func (sc Scope) sealSubShares(dealer int, vaultPoly, drawPoly group.Poly, e *group.Scalar, to []group.Encoded, version uint32) *Resharing {
	n := len(to)
	share := func(f group.Poly) ([]group.Encoded, []group.Scalar) {
		values := make([]group.Scalar, n)
		f.AtSeats(values)
		return vault.Commit(f), values
	}
	r := &Resharing{Ephemeral: new(group.Point).BaseMul(e).Encode(), Sealed: make([]Pair, n), Recipients: recipients(to)}
	var vaults, draws []group.Scalar
	r.Vault, vaults = share(vaultPoly)
	r.Draw, draws = share(drawPoly)
	defer clear(vaults)
	defer clear(draws)

	keys, ok, shared := make([]group.Point, n), make([]bool, n), make([]group.Encoded, n)
	defer clear(shared)
	group.DecodeEach(to, keys, ok)
	group.MulEach(e, keys, shared)
	for seat := range to {
		if keys[seat].IsIdentity() { // anyone could compute this seat's shared point
			if version < escrowVersion {
				continue
			}
			_, point := sc.escrowPoint(dealer, seat, r.Ephemeral)
			shared[seat] = point[0].Mul(&vaultPoly[0], &point[0]).Encode()
		}
		pad := sc.pad(dealer, seat, shared[seat])
		r.Sealed[seat].Vault.Add(&vaults[seat], &pad.Vault)
		r.Sealed[seat].Draw.Add(&draws[seat], &pad.Draw)
	}
	return r
}

func (sc Scope) pad(dealer, seat int, shared group.Encoded) Pair {
	pad := func(which byte) group.Scalar {
		return group.ScalarFromDigest(sc.bind(digest.ResharePad, dealer, []byte{byte(seat), which}, shared[:]))
	}
	return Pair{Vault: pad(0), Draw: pad(1)}
}

// A Deal is a re-sharing with its points decoded. It is never changed once made.
type Deal struct {
	Scope  Scope
	Dealer int
	Resharing
	version     uint32 // of the committee that dealt
	vault, draw vault.Commitments
	ephemeral   group.Point

	// Those of the note that posted it, which show that it is still what its dealer signed.
	sender    sign.PublicKey
	signature sign.Signature
}

// Deal decodes a dealer's re-sharing among n seats by the rules of a version, and checks all
// that can be checked without a committee or a key.
func (sc Scope) Deal(dealer int, r *Resharing, n quorum.Size, version uint32) (*Deal, error) {
	if len(r.Vault) != n.Threshold() || len(r.Draw) != n.Threshold() || len(r.Sealed) != int(n) {
		return nil, errors.New("its re-sharing has the wrong degree or number of seats")
	}
	d := &Deal{Scope: sc, Dealer: dealer, Resharing: *r, version: version}
	var ok bool
	d.ephemeral, ok = vault.VerifyKnowledge(sc.ProofContext(dealer, r, version), r.Ephemeral, r.Proof)
	if !ok {
		return nil, errors.New("it does not prove that it knows its ephemeral key")
	}
	var badVault, badDraw error
	d.vault, badVault = vault.Decode(r.Vault)
	d.draw, badDraw = vault.Decode(r.Draw)
	if badVault != nil || badDraw != nil {
		return nil, errors.New("its commitments are not in the group")
	}
	return d, nil
}

// Open unseals a seat's sub-shares with its re-sharing key, and reports whether they are good.
func (d *Deal) Open(seat int, key *group.Scalar) (Pair, bool) {
	return d.unseal(seat, new(group.Point).Mul(key, &d.ephemeral).Encode())
}

func (d *Deal) unseal(seat int, shared group.Encoded) (Pair, bool) {
	p := d.Scope.pad(d.Dealer, seat, shared)
	p.Vault.Sub(&d.Sealed[seat].Vault, &p.Vault)
	p.Draw.Sub(&d.Sealed[seat].Draw, &p.Draw)
	return p, d.holds(seat, &p)
}

func (d *Deal) holds(seat int, p *Pair) bool { return p.liesOn(d.vault, d.draw, seat) }

// Complain publishes a seat's sub-shares of d, so it is only for those that Open found bad.
func (d *Deal) Complain(seat int, key *group.Scalar) *Complaint {
	holder, points := vault.Share{Seat: seat, Secret: *key}, []group.Point{d.ephemeral}
	shared := holder.Apply(points)
	return &Complaint{Dealer: d.Dealer, Shared: shared[0], Proof: holder.Prove(d.complaintContext(seat), points, shared)}
}

func (d *Deal) complaintContext(seat int) digest.Hash {
	return d.Scope.bind(digest.Complaint, seat, []byte{byte(d.Dealer)})
}

// convicts checks that c proves bad the sub-shares of the seat with this re-sharing key.
func (d *Deal) convicts(seat int, key group.Encoded, c *Complaint) error {
	public, err := key.Decode()
	if err == nil {
		_, err = vault.Verify(d.complaintContext(seat), public, []group.Point{d.ephemeral}, []group.Encoded{c.Shared}, c.Proof)
	}
	// A seat that offered no key is listed with zeros, whose secret is 0. Under that, any sub-share looks bad.
	if err != nil || public.IsIdentity() {
		return errors.New("its complaint fails its proof")
	}
	if _, good := d.unseal(seat, c.Shared); good {
		return errors.New("its complaint is about a good sub-share")
	}
	return nil
}

// confirms is a second opinion on a complaint, from a copy of d that is decoded afresh and bears
// its dealer's signature. The key must be the one that the ledger lists for the seat.
//
// Any fault while a sub-share is checked makes it look bad, and that verdict publishes one.
// With what the liars hold, one sub-share of an honest dealer gives both keys.
func (d *Deal) confirms(seat int, key group.Encoded, c *Complaint) bool {
	again := d.decodeAgain()
	return again != nil && again.convicts(seat, key, c) == nil
}

// decodeAgain returns a fresh decoding of d, or nil unless that bears its dealer's signature.
func (d *Deal) decodeAgain() *Deal {
	again, err := d.Scope.Deal(d.Dealer, &d.Resharing, quorum.Size(len(d.Sealed)), d.version)
	if err != nil {
		return nil
	}
	n := Note{Epoch: again.Scope.Epoch, Attempt: again.Scope.Attempt, Body: &again.Resharing, Seat: again.Dealer, Sender: d.sender, Signature: d.signature}
	if !n.signed(again.Scope.Ledger) {
		return nil
	}
	return again
}

// accuse is Complain, but returns nil unless a second look confirms the complaint.
func (d *Deal) accuse(k *Secrets, listed group.Encoded) *Complaint {
	c := d.Complain(k.Seat, &k.Resharing)
	if !d.confirms(k.Seat, listed, c) {
		return nil
	}
	return c
}

// interpolate returns the commitments of the sharing that deals, in seat order, add up to.
func interpolate(deals []*Deal) (vaultKey, drawKey []group.Encoded) {
	weights := group.Lagrange(dealersOf(deals))
	combine := func(of func(*Deal) vault.Commitments) []group.Encoded {
		rows := make([][]group.Point, len(deals))
		for j, d := range deals {
			rows[j] = of(d)
		}
		sum := make([]group.Encoded, len(rows[0]))
		group.CombineEach(weights, rows, sum)
		return sum
	}
	return combine(func(d *Deal) vault.Commitments { return d.vault }), combine(func(d *Deal) vault.Commitments { return d.draw })
}

func dealersOf(deals []*Deal) (dealers quorum.Seats) {
	for _, d := range deals {
		dealers.Add(d.Dealer)
	}
	return dealers
}

// dealOf returns a dealer's deal, or nil.
func dealOf(deals []*Deal, dealer int) *Deal {
	for _, d := range deals {
		if d.Dealer == dealer {
			return d
		}
	}
	return nil
}

// codeKeyCount begins whatever has one part for each key on the committee's list. In
// version 1 of the protocol those are the one vault key, and then the chain key.
func codeKeyCount(c *wire.Codec) {
	const keys = 2
	count := keys
	c.Int(&count, keys)
	if count != keys {
		c.Fail("a list of %d keys", count)
	}
}

func (p *Pair) Code(c *wire.Codec) {
	codeKeyCount(c)
	p.Vault.Code(c)
	p.Draw.Code(c)
}

func (r *Resharing) Code(c *wire.Codec) {
	codeKeyCount(c)
	wire.List(c, &r.Vault, maxThreshold)
	wire.List(c, &r.Draw, maxThreshold)
	r.Ephemeral.Code(c)
	r.Proof.Code(c)
	wire.Each(c, &r.Sealed, quorum.MaxSeats, func(p *Pair) {
		p.Vault.Code(c)
		p.Draw.Code(c)
	})
	r.Recipients.Code(c)
	r.Vouch.Code(c)
}

func (m *Complaint) Code(c *wire.Codec) {
	c.Int(&m.Dealer, lastSeat)
	m.Shared.Code(c)
	m.Proof.Code(c)
}
