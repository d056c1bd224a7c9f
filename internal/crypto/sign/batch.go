package sign

import (
	"crypto/rand"
	"slices"

	voi "github.com/oasisprotocol/curve25519-voi/primitives/ed25519"
	"github.com/oasisprotocol/curve25519-voi/primitives/ed25519/extra/cache"

	"tidewater.example/sealed/internal/crypto/digest"
)

// A Batch checks many signatures at once. The zero value is empty.
type Batch struct{ claims []claim }

type claim struct {
	key       PublicKey
	message   []byte
	signature Signature
	stranger  bool
}

// NewBatch returns an empty Batch with room for n signatures.
func NewBatch(n int) *Batch { return &Batch{make([]claim, 0, n)} }

// Add queues a signature of a labelled digest, or of a vote of the engine. It keeps message.
func (b *Batch) Add(p PublicKey, message []byte, s Signature) {
	b.claims = append(b.claims, claim{p, message, s, false})
}

// AddStranger is Add for a key that will not be seen again soon, and so is not
// worth a table.
func (b *Batch) AddStranger(p PublicKey, h digest.Hash, s Signature) {
	b.claims = append(b.claims, claim{p, h[:], s, true})
}

// Verify reports whether all signatures hold, and the verdict on each.
func (b *Batch) Verify() (all bool, each []bool) {
	if len(b.claims) == 0 || holdInLanes(b.claims) {
		return true, slices.Repeat([]bool{true}, len(b.claims))
	}
	return verifyByLibrary(b.claims)
}

// VerifyEach is Verify for signatures from many parties, of which a few may be bad on purpose.
// It finds those by checking ever smaller parts, so that the rest are not checked singly. If most are bad it is slower than Verify.
func (b *Batch) VerifyEach() []bool { return verifyByParts(b.claims, verifyByLibrary) }

func verifyByParts(claims []claim, slowly func([]claim) (bool, []bool)) (each []bool) {
	if len(claims) == 0 || holdInLanes(claims) {
		return slices.Repeat([]bool{true}, len(claims))
	}
	size := 32 // halving would pass over the batch more often; journal/deals.md compares them
	if len(claims) <= size {
		size = 4
	}
	if len(claims) <= size || !fitsLanes(size) {
		_, each = slowly(claims)
		return each
	}
	for part := range slices.Chunk(claims, size) {
		each = append(each, verifyByParts(part, slowly)...)
	}
	return each
}

// expanded remembers decoded keys: the same few dealers sign nearly everything.
var expanded = cache.NewVerifier(cache.NewLRUCache(512))

func verifyByLibrary(claims []claim) (all bool, each []bool) {
	if len(claims) == 1 && claims[0].stranger { // a batch of one takes longer than a single check
		c := &claims[0]
		holds := voi.VerifyWithOptions(c.key[:], c.message, c.signature[:], zip215)
		return holds, []bool{holds}
	}
	v := voi.NewBatchVerifierWithCapacity(len(claims))
	for i := range claims {
		if c := &claims[i]; c.stranger {
			v.ForceNoPublicKeyExpansion().AddWithOptions(c.key[:], c.message, c.signature[:], zip215)
		} else {
			expanded.AddWithOptions(v, c.key[:], c.message, c.signature[:], zip215)
		}
	}
	return v.Verify(rand.Reader)
}
