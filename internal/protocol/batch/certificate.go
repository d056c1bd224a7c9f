package batch

import (
	"tidewater.example/sealed/internal/base/code"
	"tidewater.example/sealed/internal/base/quorum"
	"tidewater.example/sealed/internal/base/wire"
	"tidewater.example/sealed/internal/crypto/digest"
	"tidewater.example/sealed/internal/crypto/share"
	"tidewater.example/sealed/internal/crypto/sign"
)

// An Ack is a dealer's word that it durably holds a batch's manifest, its column,
// and a valid key share of every trade that it does not refuse.
type Ack struct {
	Seat      int
	Refused   Bitmap
	Signature sign.Signature
}

// NewAck signs an ack. What it speaks of must be on disk before it is sent.
func NewAck(scope share.Scope, id ID, seat int, refused Bitmap, key *sign.PrivateKey) Ack {
	a := Ack{Seat: seat, Refused: refused}
	a.Signature = key.Sign(a.signed(scope, id))
	return a
}

func (a *Ack) signed(scope share.Scope, id ID) digest.Hash {
	return digest.Sum(digest.BatchAck, scope.Ledger[:], digest.U64(scope.Epoch), id[:], []byte{byte(a.Seat)}, a.Refused.trimmed())
}

// Verify checks the ack's signature against its seat's key.
func (a *Ack) Verify(scope share.Scope, id ID, key sign.PublicKey) error {
	if a.Seat < 0 || a.Seat >= int(scope.Size) || !key.Verify(a.signed(scope, id), a.Signature) {
		return code.BadBatch.Errorf("the ack of seat %d has a wrong signature", a.Seat)
	}
	return nil
}

func (a *Ack) Code(c *wire.Codec) {
	seat := uint8(a.Seat)
	if c.U8(&seat); seat >= quorum.MaxSeats {
		c.Fail("seat %d", seat)
	} else if c.Decoding() {
		a.Seat = int(seat)
	}
	a.Refused.Code(c)
	a.Signature.Code(c)
}

// forged returns the seats whose acks have wrong signatures.
func forged(scope share.Scope, id ID, acks []Ack, keys []sign.PublicKey) quorum.Seats {
	return wrongSigners(len(acks), keys, func(i int) (int, digest.Hash, sign.Signature) {
		return acks[i].Seat, acks[i].signed(scope, id), acks[i].Signature
	})
}

// wrongSigners checks count signatures together, and returns the seats of those that fail.
func wrongSigners(count int, keys []sign.PublicKey, claim func(i int) (seat int, signed digest.Hash, signature sign.Signature)) (seats quorum.Seats) {
	var signatures sign.Batch
	for i := range count {
		seat, signed, signature := claim(i)
		signatures.Add(keys[seat], signed[:], signature)
	}
	if all, each := signatures.Verify(); !all {
		for i, ok := range each {
			if seat, _, _ := claim(i); !ok {
				seats.Add(seat)
			}
		}
	}
	return seats
}

// A Certificate is a quorum or more of acks for one batch.
type Certificate struct {
	Epoch uint64
	Batch ID
	Count int   // not signed: see Matches
	Acks  []Ack // by rising seat
}

// MaxCertificate bounds the encoding of a Certificate.
const MaxCertificate = bareCertificate + quorum.MaxSeats*(bareAck+MaxTrades/8)

// bareCertificate is the size of an encoded Certificate with no acks.
const bareCertificate = 48

// bareAck is the size of an encoded Ack that refuses nothing.
const bareAck = 69

func (t *Certificate) Code(c *wire.Codec) {
	c.U64(&t.Epoch)
	t.Batch.Code(c)
	c.Int(&t.Count, MaxTrades)
	wire.List(c, &t.Acks, quorum.MaxSeats)
}

// Size returns that of the certificate's encoding.
func (t *Certificate) Size() int { return bareCertificate + t.AckBytes() }

// Digest names the certificate, acks included.
func (t *Certificate) Digest() digest.Hash {
	return digest.Sum(digest.BatchCertificate, wire.Append(make([]byte, 0, t.Size()), t))
}

// AckBytes returns the size of the acks' encoding.
func (t *Certificate) AckBytes() (size int) {
	for i := range t.Acks {
		size += bareAck + len(t.Acks[i].Refused.trimmed())
	}
	return size
}

// Verify checks the acks against the committee's signing keys.
func (t *Certificate) Verify(scope share.Scope, keys []sign.PublicKey) error {
	n := scope.Size
	switch {
	case t.Epoch != scope.Epoch:
		return code.StaleEpoch.Errorf("the certificate is for epoch %d, not %d", t.Epoch, scope.Epoch)
	case t.Count < 1 || t.Count > MaxTrades:
		return code.BadBatch.Errorf("a certificate for %d trades", t.Count)
	case len(t.Acks) < n.Quorum():
		return code.BadBatch.Errorf("the certificate has %d acks of the %d needed", len(t.Acks), n.Quorum())
	}
	last := -1
	for _, a := range t.Acks {
		if a.Seat <= last || a.Seat >= min(int(n), len(keys)) {
			return code.BadBatch.Errorf("the ack of seat %d is out of place", a.Seat)
		}
		if !a.Refused.Fits(t.Count) {
			return code.BadBatch.Errorf("the ack of seat %d refuses a trade that is not in the batch", a.Seat)
		}
		last = a.Seat
	}
	for seat := range forged(scope, t.Batch, t.Acks, keys).Each() {
		return code.BadBatch.Errorf("the ack of seat %d has a wrong signature", seat)
	}
	return nil
}

// Matches reports whether the certificate is for the batch with this header. Until
// then its Count, and so the extent of Accepted, is only its sender's claim.
func (t *Certificate) Matches(ledger digest.Hash, h *Header) bool {
	return t.Epoch == h.Epoch && t.Count == h.Count && t.Batch == h.ID(ledger)
}

// Accepted returns the trades that a quorum of the acks accept. Only they count.
func (t *Certificate) Accepted(n quorum.Size) Bitmap {
	spare := len(t.Acks) - n.Quorum()
	if spare < 0 {
		return nil
	}
	accepted := Full(t.Count)
	var refusals [MaxTrades]uint8
	for _, a := range t.Acks {
		for i := range a.Refused.Each() {
			if i >= MaxTrades {
				break
			}
			if refusals[i]++; int(refusals[i]) > spare {
				accepted.Clear(i)
			}
		}
	}
	return accepted.trimmed()
}

// Holders returns the seats that say they hold the batch.
func (t *Certificate) Holders() (seats quorum.Seats) {
	for _, a := range t.Acks {
		seats.Add(a.Seat)
	}
	return seats
}
