package ratchet

import (
	"cmp"

	"tidewater.example/sealed/internal/base/wire"
	"tidewater.example/sealed/internal/crypto/digest"
	"tidewater.example/sealed/internal/crypto/sign"
)

// MaxPayload bounds what a rekey can carry.
const MaxPayload = 512

// A Position orders the keys of one node. A reset raises the generation, and a rekey the count.
type Position struct{ Generation, Count uint64 }

// Compare returns -1, 0 or 1 as p is before, at or after q.
func (p Position) Compare(q Position) int {
	return cmp.Or(cmp.Compare(p.Generation, q.Generation), cmp.Compare(p.Count, q.Count))
}

// A Note gives a node its next key. With a count of 0 it is a reset, which the operator's
// key authorizes. Otherwise it is a rekey, which the node's present key authorizes.
type Note struct {
	Node sign.PublicKey // the ID
	Position
	Next sign.PublicKey

	// Draws is the number of draws that the node had seen end when it made the note. The
	// next key is newer than any copy that was taken before then.
	Draws uint64
	// Payload is a winner's offer of keys for a seat, or empty. An offer travels only
	// inside a rekey, so that nobody can make one in a node's name without the node noticing.
	Payload []byte
	// ExpiresMs is the block time from which a reset is refused, so that a copy of one that was
	// never used does not stay good. A rekey has none.
	ExpiresMs uint64

	Authorization sign.Signature
	Possession    sign.Signature // by Next
}

// IsReset reports whether the note is the operator's.
func (n *Note) IsReset() bool { return n.Count == 0 }

// Expired reports whether the note is a reset whose time has passed.
func (n *Note) Expired(nowMs uint64) bool { return n.IsReset() && nowMs >= n.ExpiresMs }

// Kind names the note, for messages.
func (n *Note) Kind() string {
	if n.IsReset() {
		return "reset"
	}
	return "rekey"
}

// Hash names the note on one ledger, whatever its signatures.
func (n *Note) Hash(ledger digest.Hash) digest.Hash {
	unsigned := *n
	unsigned.Authorization, unsigned.Possession = sign.Signature{}, sign.Signature{}
	return digest.Sum(digest.Rekey, ledger[:], wire.Marshal(&unsigned))
}

// Sign sets the next key and both signatures.
func (n *Note) Sign(ledger digest.Hash, authority, next *sign.PrivateKey) {
	n.Next = next.Public()
	hash := n.Hash(ledger)
	n.Authorization, n.Possession = authority.Sign(hash), next.Sign(possession(hash))
}

// Signed reports whether authority and the next key have both signed the note. Neither
// may be of small order, because anyone can sign for such a key.
func (n *Note) Signed(ledger digest.Hash, authority sign.PublicKey) bool {
	hash := n.Hash(ledger)
	return authority.Sound() && n.Next.Sound() &&
		authority.Verify(hash, n.Authorization) && n.Next.Verify(possession(hash), n.Possession)
}

func possession(note digest.Hash) digest.Hash { return digest.Sum(digest.RekeyPossession, note[:]) }

func (p *Position) Code(c *wire.Codec) {
	c.U64(&p.Generation)
	c.U64(&p.Count)
}

func (n *Note) Code(c *wire.Codec) {
	n.Node.Code(c)
	n.Position.Code(c)
	n.Next.Code(c)
	c.U64(&n.Draws)
	c.Bytes(&n.Payload, MaxPayload)
	if n.IsReset() {
		c.U64(&n.ExpiresMs)
	}
	n.Authorization.Code(c)
	n.Possession.Code(c)
	if n.IsReset() && (n.Draws != 0 || len(n.Payload) > 0) {
		c.Fail("a reset carries more than a key")
	}
}
