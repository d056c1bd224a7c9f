package follow

import (
	"context"

	"tidewater.example/sealed/internal/base/code"
	"tidewater.example/sealed/internal/crypto/digest"
	"tidewater.example/sealed/internal/net/remote"
	"tidewater.example/sealed/internal/protocol/ledger"
)

// Registry gets the registry as of the block of h or a later one, from one node which it does not
// trust. Nodes keep only their latest registry, so it comes with a sealed header of its own. That
// header is below h only if both name the same registry.
func Registry(ctx context.Context, from remote.Node, v *ledger.Verifier, h *ledger.Header, r remote.RegistryRequest) (*ledger.RegistryProof, error) {
	wait, cancel := context.WithTimeout(ctx, LostAfter)
	defer cancel()
	proof, err := from.Registry(wait, r)
	switch {
	case err != nil:
		return nil, err
	case r.Pools && len(proof.Record.Pools) == 0:
		return nil, code.Malformed.Errorf("%s left the pools out of the registry", from.Name)
	case proof.Header.Height < h.Height && proof.Header.Registry != h.Registry:
		return nil, code.Unavailable.Errorf("%s has not reached block %d", from.Name, h.Height)
	}
	if err := Checking(ctx, from, v, func() error { return v.Header(&proof.Header, &proof.Seal) }); err != nil {
		return nil, err
	}
	// A past committee rests on the chain key alone. A caller that only relays the proof names no registry in h.
	if h.Registry != (digest.Hash{}) && proof.Header.Registry != h.Registry && !v.Followed(proof.Header.Epoch) {
		return nil, code.Unavailable.Errorf("%s proves another registry only by a committee that has left", from.Name)
	}
	return proof, proof.Record.Verify(&proof.Header)
}
