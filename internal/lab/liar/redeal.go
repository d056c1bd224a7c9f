package liar

import (
	"crypto/rand"
	"sync"

	"tidewater.example/sealed/internal/base/wire"
	"tidewater.example/sealed/internal/crypto/group"
	"tidewater.example/sealed/internal/crypto/vault"
	"tidewater.example/sealed/internal/protocol/genesis"
	"tidewater.example/sealed/internal/protocol/handover"
	"tidewater.example/sealed/internal/protocol/ledger"
)

// A Redealer makes a lying dealer's re-sharings. To alter the honest node's would void its proof, so
// the liar follows the ledger and deals for itself. The zero value is ready, and safe for concurrent use.
type Redealer struct {
	mu        sync.Mutex
	state     *ledger.State
	scope     handover.Scope // of dealt
	dealt     *handover.Resharing
	ephemeral group.Scalar
}

// Follow applies the blocks that block returns, until that is nil.
func (r *Redealer) Follow(g *genesis.Genesis, block func(height uint64) *ledger.Block) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.state == nil {
		r.state = ledger.NewState(g)
	}
	for b := block(r.state.Tip.Height + 1); b != nil; b = block(b.Header.Height + 1) {
		next, err := r.state.Apply(b)
		if err != nil {
			return
		}
		r.state = next
	}
}

// Spoil returns a re-sharing to stand for the one in n, which spoil has altered and the ledger will take.
// k is the dealer's secrets, or nil in epoch 0. Spoil returns nil if the time for n has passed.
func (r *Redealer) Spoil(n *handover.Note, k *handover.Secrets, spoil func(sealed []handover.Pair)) *handover.Resharing {
	r.mu.Lock()
	defer r.mu.Unlock()
	s := r.state.Handover
	if s.Scope().Attempt != n.Attempt || s.Status().Phase != handover.Dealing {
		return nil
	}
	if r.scope != s.Scope() {
		shares := &handover.Pair{Vault: group.RandomScalar(rand.Reader), Draw: group.RandomScalar(rand.Reader)}
		if k != nil && k.Shares != nil {
			shares = k.Shares
		}
		r.scope = s.Scope()
		r.dealt, r.ephemeral = s.Reshare(n.Seat, shares, rand.Reader)
	}
	spoilt := wire.Clone(r.dealt)
	spoil(spoilt.Sealed)
	spoilt.Proof = vault.ProveKnowledge(r.scope.ProofContext(n.Seat, spoilt, s.Committee().Version), &r.ephemeral)
	return spoilt
}
