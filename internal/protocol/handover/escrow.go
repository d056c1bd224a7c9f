package handover

import (
	"crypto/aes"
	"crypto/cipher"
	"errors"

	"tidewater.example/sealed/internal/base/quorum"
	"tidewater.example/sealed/internal/base/wire"
	"tidewater.example/sealed/internal/crypto/digest"
	"tidewater.example/sealed/internal/crypto/group"
	"tidewater.example/sealed/internal/crypto/vault"
)

// A winner that has offered no keys is dealt its sub-shares all the same, in escrow. Their pads come from
// the dealer's vault share times a point that names the seat. The dealer is re-sharing that very scalar, so
// a threshold of the new committee can compute the product, and fewer cannot. Once the ledger has the
// winner's late offer, each peer releases its partials of those products, encrypted to the key offered.

// A LateOffer names the key to which a seat's escrow is released. It travels inside a Rekey,
// so a thief who makes one locks the true node out, and the alarm sounds.
type LateOffer struct {
	Key   group.Encoded
	Proof vault.Proof // that the winner holds the secret
}

// LateOffer returns the payload of the rekey by which a sitting seat in escrow offers a key.
func (s *State) LateOffer(seat int, key *group.Scalar) []byte {
	proof := vault.ProveKnowledge(s.epochScope().bind(digest.LateOffer, seat), key)
	return wire.Marshal(&LateOffer{Key: new(group.Point).BaseMul(key).Encode(), Proof: proof})
}

// LateKey returns the key in a sitting seat's late offer, or zeros.
func (s *State) LateKey(seat int) group.Encoded { return s.origin.late[seat] }

// epochScope is the scope of what belongs to the sitting epoch and to no attempt. No attempt has the number 0.
func (s *State) epochScope() Scope { return Scope{Ledger: s.rules.Ledger, Epoch: s.sitting.Epoch} }

// inEscrow reports whether a sitting seat was dealt its sub-shares in escrow.
//
// That follows the version that dealt, and not the one in force. Version 1 dealt zeros to an absent
// winner. Taken for an escrow, those would convict every honest dealer, and so open the vault key.
func (o *origin) inEscrow(seat int) bool {
	return o.version >= escrowVersion && !o.offered(seat)
}

// offered reports whether a sitting seat's winner offered keys in time.
func (o *origin) offered(seat int) bool { return o.keys[seat] != group.Encoded{} }

// Unclaimed returns the sitting seats in escrow that have made no late offer.
func (s *State) Unclaimed() (seats quorum.Seats) {
	for seat := range s.origin.keys {
		if s.origin.inEscrow(seat) && s.origin.late[seat] == (group.Encoded{}) {
			seats.Add(seat)
		}
	}
	return seats
}

// takeLateOffer takes one late offer of a seat in an epoch.
func (s *State) takeLateOffer(r *Rekey) {
	var offer LateOffer
	seat, seated := s.sitting.SeatOf(r.Node)
	if !seated || !s.Unclaimed().Has(seat) || wire.Unmarshal(r.Payload, &offer) != nil {
		return
	}
	if _, proven := vault.VerifyKnowledge(s.epochScope().bind(digest.LateOffer, seat), offer.Key, offer.Proof); proven {
		s.origin.late[seat] = offer.Key
	}
}

// escrowPoint returns the point whose multiple by a dealer's vault share makes a seat's pads, and the context
// of proofs about it. Nobody knows its logarithm, so it is never the R of a trade, which dealers multiply for
// readers. It depends on the ephemeral key, so a dealer that deals twice in one attempt uses no pad twice.
func (sc Scope) escrowPoint(dealer, seat int, ephemeral group.Encoded) (context digest.Hash, point []group.Point) {
	context = sc.bind(digest.EscrowPoint, dealer, []byte{byte(seat)}, ephemeral[:])
	return context, []group.Point{group.HashToPoint(digest.EscrowPoint, context[:])}
}

// An EscrowPartial is one seat's sub-share of a dealer's vault share, times an escrow's point.
type EscrowPartial struct {
	Dealer, From int
	Value        group.Encoded
	Proof        vault.Proof
}

// EscrowPartials are either one seat's for many dealers, or a threshold of seats' for one dealer, in seat order.
type EscrowPartials []EscrowPartial

// escrowPartial returns the partial of a seat's escrow that the holder of a sub-share of d can give.
func (d *Deal) escrowPartial(from int, sub *Pair, seat int) EscrowPartial {
	context, point := d.Scope.escrowPoint(d.Dealer, seat, d.Ephemeral)
	holder := vault.Share{Seat: from, Secret: sub.Vault}
	value := holder.Apply(point)
	return EscrowPartial{Dealer: d.Dealer, From: from, Value: value[0], Proof: holder.Prove(context, point, value)}
}

func (d *Deal) checkEscrowPartial(seat int, p *EscrowPartial) (group.Point, error) {
	if p.From >= len(d.Sealed) || p.Dealer != d.Dealer {
		return group.Point{}, errors.New("its partial is of another seat or dealer")
	}
	context, point := d.Scope.escrowPoint(d.Dealer, seat, d.Ephemeral)
	value, err := vault.Verify(context, d.vault.At(p.From), point, []group.Encoded{p.Value}, p.Proof)
	if err != nil {
		return group.Point{}, errors.New("its partial fails its proof")
	}
	return value[0], nil
}

// OpenEscrow checks a threshold of partials, unseals a seat's sub-shares with them, and reports whether those are good.
func (d *Deal) OpenEscrow(seat int, partials EscrowPartials) (sub Pair, good bool, err error) {
	if len(partials) != len(d.Vault) {
		return sub, false, errors.New("it does not show a threshold of partials")
	}
	var from quorum.Seats
	values := make([]group.Point, len(partials))
	for i := range partials {
		if i > 0 && partials[i].From <= partials[i-1].From {
			return sub, false, errors.New("its partials are out of order")
		}
		values[i], err = d.checkEscrowPartial(seat, &partials[i])
		if err != nil {
			return sub, false, err
		}
		from.Add(partials[i].From)
	}
	sub, good = d.unseal(seat, new(vault.Combine(from, values)).Encode())
	return sub, good, nil
}

// confirmsSpoilt is the second opinion that confirms gives on a complaint, for an escrow. It also holds keys
// against what the dealer signed, because under an escrow's pad any sub-share that is not in escrow looks bad.
func (d *Deal) confirmsSpoilt(seat int, keys []group.Encoded, partials EscrowPartials) bool {
	again := d.decodeAgain()
	if again == nil || again.version < escrowVersion || again.Recipients != recipients(keys) || keys[seat] != (group.Encoded{}) {
		return false
	}
	_, good, err := again.OpenEscrow(seat, partials)
	return err == nil && !good
}

// releaseCipher returns the cipher of a peer's release to a seat, from the secret of one and the key of the other.
// The link is not private enough: one honest partial and the liars' open the escrow, and an old copy of either node
// may hold the link's keys. The ledger has checked the key, but a flipped bit must not make the cipher's key public.
func (s *State) releaseCipher(from, seat int, secret *group.Scalar, other group.Encoded) (cipher.AEAD, error) {
	public, err := other.Decode()
	if err != nil {
		return nil, err
	}
	shared := new(group.Point).Mul(secret, &public)
	if shared.IsIdentity() {
		return nil, errors.New("a key of the release is zero")
	}
	key := s.epochScope().bind(digest.EscrowRelease, from, []byte{byte(seat)}, new(shared.Encode())[:])
	defer clear(key[:])
	block, err := aes.NewCipher(key[:])
	if err != nil {
		return nil, err
	}
	return cipher.NewGCMWithRandomNonce(block)
}

func (o *LateOffer) Code(c *wire.Codec) {
	o.Key.Code(c)
	o.Proof.Code(c)
}

func (p *EscrowPartial) Code(c *wire.Codec) {
	c.Int(&p.Dealer, lastSeat)
	c.Int(&p.From, lastSeat)
	p.Value.Code(c)
	p.Proof.Code(c)
}

func (ps *EscrowPartials) Code(c *wire.Codec) { wire.List(c, (*[]EscrowPartial)(ps), maxThreshold) }
