package handover

import (
	"io"

	"tidewater.example/sealed/internal/base/wire"
	"tidewater.example/sealed/internal/crypto/digest"
	"tidewater.example/sealed/internal/crypto/group"
	"tidewater.example/sealed/internal/crypto/sign"
	"tidewater.example/sealed/internal/crypto/vault"
	"tidewater.example/sealed/internal/protocol/ratchet"
)

// Keys are what a dealer works with during one epoch.
type Keys struct {
	Seat     int
	Signing  *sign.PrivateKey // a node key or the founding key, if the seat has no keys of its own
	Delivery *group.Scalar    // nil for a founder, and for a late winner until it has its shares
	Vault    *vault.Share     // nil until the dealer has one
	Storage  [32]byte         // for key shares at rest; zero for a founder
}

// Erase zeroes the keys. Nothing may be using them.
func (k *Keys) Erase() {
	clear(k.Signing[:])
	clear(k.Storage[:])
	if k.Delivery != nil {
		*k.Delivery = group.Scalar{}
	}
	if k.Vault != nil {
		*k.Vault = vault.Share{}
	}
}

// Secrets are all that a node holds for one seat in one epoch, from the moment it
// offers keys. They are destroyed together.
type Secrets struct {
	Epoch   uint64 // in which they serve
	Attempt uint64 // for which they were made
	Seat    int
	Seated  bool // that attempt closed, with these keys
	// Late says that the seat offered nothing in time. Signing is then the node key that it
	// had at the closing block, Resharing is the key of its late offer, and Delivery is unused.
	Late bool
	// Position is that of the node's key when the secrets were made. They are offered in the
	// rekey that follows it. If the node has been reset since, they may be a thief's too.
	ratchet.Position

	Signing, Storage [32]byte
	// Resharing stays for the whole epoch, to serve late openings. With the ledger
	// it opens this seat's sub-shares of one attempt, and no other seat's.
	Delivery, Resharing group.Scalar
	Shares              *Pair
}

func mustRead(rand io.Reader, random []byte) {
	if _, err := io.ReadFull(rand, random); err != nil {
		panic("handover: no randomness: " + err.Error())
	}
}

func newSecrets(sc Scope, seat int, at ratchet.Position, rand io.Reader) *Secrets {
	k := &Secrets{Epoch: sc.Epoch + 1, Attempt: sc.Attempt, Seat: seat, Position: at}
	mustRead(rand, k.Signing[:])
	mustRead(rand, k.Storage[:])
	k.Delivery, k.Resharing = group.RandomScalar(rand), group.RandomScalar(rand)
	return k
}

// signs reports whether these are the secrets behind a signing key on the ledger.
// They may not be, if the node lost its disk while an earlier offer was on its way.
func (k *Secrets) signs(public sign.PublicKey) bool {
	key := sign.KeyFromSeed(k.Signing)
	defer clear(key[:])
	return key.Public() == public
}

// DeliverySecret returns the secret of the seat's delivery key. For a late winner that is its vault share, or nil until it has one.
func (k *Secrets) DeliverySecret() *group.Scalar {
	switch {
	case !k.Late:
		return &k.Delivery
	case k.Shares != nil:
		return &k.Shares.Vault
	}
	return nil
}

// Erase zeroes the secrets.
func (k *Secrets) Erase() {
	if k.Shares != nil {
		*k.Shares = Pair{}
	}
	*k = Secrets{}
}

// Saved is what a node keeps of its part in handovers.
type Saved struct {
	Ledger   digest.Hash
	Identity sign.PublicKey
	Progress uint64 // of the newest State seen; older ones are history being replayed
	Secrets  []*Secrets
	// Reshared is the node's re-sharing note in the running attempt, so that a
	// restart repeats it. The polynomials behind it are never saved.
	Reshared []byte
	// Founder says that the node has taken its seat in epoch 0, as [Secrets.Seated] does for other epochs.
	Founder bool
}

const (
	maxSecrets  = 1024 // far more than a node holds at once
	secretsSize = 288  // bounds one encoded Secrets
)

// Marshal encodes into a buffer that need not grow, which would leave copies behind.
func (f *Saved) Marshal() []byte {
	return wire.Append(make([]byte, 0, secretsSize*(1+len(f.Secrets))+len(f.Reshared)), f)
}

func (f *Saved) Code(c *wire.Codec) {
	c.Version(2)
	f.Ledger.Code(c)
	f.Identity.Code(c)
	c.U64(&f.Progress)
	wire.Each(c, &f.Secrets, maxSecrets, func(k **Secrets) {
		if c.Decoding() {
			*k = new(Secrets)
		}
		(*k).Code(c)
	})
	c.Bytes(&f.Reshared, MaxNote)
	c.Bool(&f.Founder)
}

func (k *Secrets) Code(c *wire.Codec) {
	c.U64(&k.Epoch)
	c.U64(&k.Attempt)
	c.Int(&k.Seat, lastSeat)
	c.Bool(&k.Seated)
	c.Bool(&k.Late)
	k.Position.Code(c)
	c.Fixed(k.Signing[:])
	c.Fixed(k.Storage[:])
	k.Delivery.Code(c)
	k.Resharing.Code(c)
	wire.Optional(c, &k.Shares)
}
