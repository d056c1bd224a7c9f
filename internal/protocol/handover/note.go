package handover

import (
	"tidewater.example/sealed/internal/base/quorum"
	"tidewater.example/sealed/internal/base/wire"
	"tidewater.example/sealed/internal/crypto/digest"
	"tidewater.example/sealed/internal/crypto/group"
	"tidewater.example/sealed/internal/crypto/sign"
	"tidewater.example/sealed/internal/crypto/vault"
	"tidewater.example/sealed/internal/protocol/committee"
	"tidewater.example/sealed/internal/protocol/draw"
)

// MaxNote bounds an encoded Note. The largest is a re-sharing among 64, of 5.7 KB.
const MaxNote = 6 << 10

const lastSeat = quorum.MaxSeats - 1

var maxThreshold = quorum.Size(quorum.MaxSeats).Threshold()

// A Scope names one attempt at a handover. All that is signed, proved or sealed
// is bound to one.
type Scope struct {
	Ledger  digest.Hash
	Epoch   uint64 // of the sitting committee
	Attempt uint64 // counts from 1, across epochs
}

// bind names what a seat does in this scope for one purpose.
func (sc Scope) bind(label digest.Label, seat int, parts ...[]byte) digest.Hash {
	head := [][]byte{sc.Ledger[:], digest.U64(sc.Epoch), digest.U64(sc.Attempt), digest.U64(uint64(seat))}
	return digest.Sum(label, append(head, parts...)...)
}

// A Note is a handover message on the ledger. A sitting dealer signs with its voting key,
// and a winner with the one that it offered, so an old node key can say nothing for a seat. Only
// an Ask is signed with the node key. A Tick and an Urge have no sender, and a Rekey has only its body.
type Note struct {
	Epoch, Attempt uint64
	Body           Body
	Seat           int
	Sender         sign.PublicKey
	Signature      sign.Signature
}

// A Body is a pointer to a Tick, Partial, Rekey, Enough, Resharing, Complaint, Accept, Ask, Unreachable or Urge.
type Body interface {
	wire.Value
	kind() uint8
}

type (
	// A Tick records that time has passed. Any proposer may add one, unsigned.
	Tick struct{}

	// A Partial is a sitting dealer's contribution to the draw.
	Partial struct{ draw.Partial }

	// An Offer is a winner's fresh keys, each with a proof that it holds the secret.
	// It travels inside a Rekey.
	Offer struct {
		Version                       uint32 // the highest of the protocol that the winner supports
		Signing                       sign.PublicKey
		Delivery, Resharing           group.Encoded
		SigningProof                  sign.Signature
		DeliveryProof, ResharingProof vault.Proof
	}

	// Enough says that by a sitting dealer's own clock, the winners that are still
	// missing have had their time.
	Enough struct{}

	// An Accept lists the dealers whose re-sharings gave a winner good sub-shares.
	Accept struct{ Dealers quorum.Seats }

	// An Ask is a seated dealer's request for a renewal: a handover to the same seats.
	Ask struct{}
)

const (
	kindTick uint8 = iota + 1
	kindPartial
	kindRekey
	kindEnough
	kindResharing
	kindComplaint
	kindAccept
	kindAsk
	kindUnreachable
	kindUrge
)

func (*Tick) kind() uint8      { return kindTick }
func (*Partial) kind() uint8   { return kindPartial }
func (*Rekey) kind() uint8     { return kindRekey }
func (*Enough) kind() uint8    { return kindEnough }
func (*Resharing) kind() uint8 { return kindResharing }
func (*Complaint) kind() uint8 { return kindComplaint }
func (*Accept) kind() uint8    { return kindAccept }
func (*Ask) kind() uint8       { return kindAsk }

// kinds says, for each kind of note, when it may be posted and by whom.
var kinds = map[uint8]struct {
	name     string
	phase    Phase
	incoming bool // sent by a winner, and not by a sitting dealer
	empty    func() Body
}{
	kindTick:        {name: "tick", empty: func() Body { return new(Tick) }},
	kindPartial:     {"partial", Drawing, false, func() Body { return new(Partial) }},
	kindRekey:       {name: "rekey", empty: func() Body { return new(Rekey) }},
	kindEnough:      {"enough", Keying, false, func() Body { return new(Enough) }},
	kindResharing:   {"resharing", Dealing, false, func() Body { return new(Resharing) }},
	kindComplaint:   {"complaint", Dealing, true, func() Body { return new(Complaint) }},
	kindAccept:      {"accept", Dealing, true, func() Body { return new(Accept) }},
	kindAsk:         {"ask", Idle, false, func() Body { return new(Ask) }},
	kindUnreachable: {"unreachable", Keying, false, func() Body { return new(Unreachable) }},
	kindUrge:        {"urge", Idle, false, func() Body { return new(Urge) }},
}

// unsigned reports whether any proposer may add such a note.
func unsigned(kind uint8) bool { return kind == kindTick || kind == kindUrge }

// Kind names the note's body, for logs and metrics.
func (n *Note) Kind() string { return kinds[n.Body.kind()].name }

// IsAsk reports whether an encoded note is a request for a renewal.
func IsAsk(note []byte) bool {
	var n Note
	return wire.Unmarshal(note, &n) == nil && n.Body.kind() == kindAsk
}

// SuggestsNotice reports whether an encoded note is of a kind that begins a notice, or counts its time.
func SuggestsNotice(note []byte) bool {
	var n Note
	return wire.Unmarshal(note, &n) == nil && (n.Body.kind() == kindAccept || n.Body.kind() == kindTick)
}

// WinnerKey returns the key that an encoded accept or complaint names as its signer.
func WinnerKey(note []byte) (key sign.PublicKey, ok bool) {
	var n Note
	if wire.Unmarshal(note, &n) != nil {
		return key, false
	}
	return n.Sender, kinds[n.Body.kind()].incoming
}

// Sign returns the encoded note by which a seat posts body.
func (sc Scope) Sign(seat int, key *sign.PrivateKey, body Body) []byte {
	return wire.Marshal(sc.note(seat, key, body))
}

func (sc Scope) note(seat int, key *sign.PrivateKey, body Body) *Note {
	n := &Note{Epoch: sc.Epoch, Attempt: sc.Attempt, Body: body, Seat: seat, Sender: key.Public()}
	n.Signature = key.Sign(n.digest(sc.Ledger))
	return n
}

func (n *Note) digest(ledger digest.Hash) digest.Hash {
	sc := Scope{Ledger: ledger, Epoch: n.Epoch, Attempt: n.Attempt}
	return sc.bind(digest.HandoverNote, n.Seat, []byte{n.Body.kind()}, wire.Marshal(n.Body))
}

func (n *Note) signed(ledger digest.Hash) bool { return n.Sender.Verify(n.digest(ledger), n.Signature) }

// Offer returns the public halves of a winner's fresh keys, with their proofs.
func (sc Scope) Offer(seat int, signing *sign.PrivateKey, delivery, resharing *group.Scalar) *Offer {
	o := &Offer{
		Version:   committee.Version,
		Signing:   signing.Public(),
		Delivery:  new(group.Point).BaseMul(delivery).Encode(),
		Resharing: new(group.Point).BaseMul(resharing).Encode(),
	}
	context := o.context(sc, seat)
	o.SigningProof = signing.Sign(context)
	o.DeliveryProof = vault.ProveKnowledge(context, delivery)
	o.ResharingProof = vault.ProveKnowledge(context, resharing)
	return o
}

func (o *Offer) context(sc Scope, seat int) digest.Hash {
	return sc.bind(digest.HandoverKeys, seat, digest.U64(uint64(o.Version)), o.Signing[:], o.Delivery[:], o.Resharing[:])
}

// proven reports whether the seat holds all three secrets.
func (o *Offer) proven(sc Scope, seat int) bool {
	context := o.context(sc, seat)
	_, delivery := vault.VerifyKnowledge(context, o.Delivery, o.DeliveryProof)
	_, resharing := vault.VerifyKnowledge(context, o.Resharing, o.ResharingProof)
	return delivery && resharing && o.Signing.Sound() && o.Signing.Verify(context, o.SigningProof)
}

// uses reports whether key is one of the offer's two in the group.
func (o *Offer) uses(key group.Encoded) bool { return key == o.Delivery || key == o.Resharing }

func (n *Note) Code(c *wire.Codec) {
	c.Version(1)
	var kind uint8
	if !c.Decoding() {
		kind = n.Body.kind()
	}
	c.U8(&kind)
	if c.Decoding() {
		known, ok := kinds[kind]
		if !ok {
			c.Fail("a note of kind %d", kind)
			return
		}
		n.Body = known.empty()
	}
	if kind == kindRekey {
		n.Body.Code(c)
		return
	}
	c.U64(&n.Epoch)
	c.U64(&n.Attempt)
	n.Body.Code(c)
	if !unsigned(kind) {
		c.Int(&n.Seat, lastSeat)
		n.Sender.Code(c)
		n.Signature.Code(c)
	}
}

func (*Tick) Code(*wire.Codec)       {}
func (*Enough) Code(*wire.Codec)     {}
func (*Ask) Code(*wire.Codec)        {}
func (a *Accept) Code(c *wire.Codec) { a.Dealers.Code(c) }

func (o *Offer) Code(c *wire.Codec) {
	c.U32(&o.Version)
	o.Signing.Code(c)
	o.Delivery.Code(c)
	o.Resharing.Code(c)
	o.SigningProof.Code(c)
	o.DeliveryProof.Code(c)
	o.ResharingProof.Code(c)
}
