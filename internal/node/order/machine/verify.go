package machine

import (
	"bytes"
	"sync"

	"github.com/cometbft/cometbft/crypto"
	"github.com/cometbft/cometbft/types"

	"tidewater.example/sealed/internal/crypto/sign"
)

// Verified remembers the signatures of one height that the host has checked, so that
// CometBFT's own check of each costs a look-up. The zero value is empty. It is safe for
// concurrent use.
type Verified struct {
	mu       sync.Mutex
	messages map[signedBy][]byte
}

type signedBy struct {
	seat      int
	signature sign.Signature
}

// Add records that a seat's signature of message holds. It keeps message.
func (v *Verified) Add(seat int, message []byte, signature sign.Signature) {
	v.mu.Lock()
	defer v.mu.Unlock()
	if v.messages == nil {
		v.messages = make(map[signedBy][]byte, 100) // a height of one round at 64 seats
	}
	v.messages[signedBy{seat, signature}] = message
}

func (v *Verified) has(seat int, message, signature []byte) bool {
	if len(signature) != len(sign.Signature{}) {
		return false
	}
	v.mu.Lock()
	defer v.mu.Unlock()
	known, ok := v.messages[signedBy{seat, sign.Signature(signature)}]
	return ok && bytes.Equal(known, message)
}

// A cachedKey verifies every signature that is not known to have been verified.
type cachedKey struct {
	crypto.PubKey
	address  crypto.Address
	seat     int
	verified *Verified
}

func (k *cachedKey) Address() crypto.Address { return k.address }

func (k *cachedKey) VerifySignature(message, signature []byte) bool {
	return k.verified.has(k.seat, message, signature) || k.PubKey.VerifySignature(message, signature)
}

// voters returns the validators by whose keys CometBFT checks votes and proposals. Their
// priorities make its own rotation of proposers follow the given one, which starts at round 0.
func (r *Rules) voters(proposers []int, verified *Verified) *types.ValidatorSet {
	set := r.validators.Copy()
	keys := make([]cachedKey, len(proposers))
	for round, seat := range proposers {
		v := set.Validators[seat]
		keys[seat] = cachedKey{v.PubKey, v.Address, seat, verified}
		v.ProposerPriority, v.PubKey = int64(-round), &keys[seat]
	}
	set.IncrementProposerPriority(1)
	return set
}
