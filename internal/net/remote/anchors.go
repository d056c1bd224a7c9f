package remote

import (
	"context"

	"tidewater.example/sealed/internal/base/wire"
	"tidewater.example/sealed/internal/net/peer"
	"tidewater.example/sealed/internal/protocol/genesis"
	"tidewater.example/sealed/internal/protocol/ledger"
)

// What anyone may ask in order to check the ledger's committees without trusting the chain key.
var (
	Anchor  = peer.Method{ID: 51, Name: "anchor", Lane: peer.Fetch, MaxRequest: small, MaxReply: 4*small + genesis.MaxSuccessionBytes, Public: true}
	Steps   = peer.Method{ID: 52, Name: "steps", Lane: peer.Fetch, MaxRequest: small, MaxReply: ledger.MaxPageSteps * 6 * small, Public: true}
	Lineage = peer.Method{ID: 53, Name: "lineage", Lane: peer.Fetch, MaxRequest: small, MaxReply: ledger.MaxPageSteps*32 + small, Public: true}
)

// An AnchorReply holds a node's newest anchor, or nil if it has none after the epoch that was named.
type AnchorReply struct{ Decree *ledger.Decree }

func (r *AnchorReply) Code(c *wire.Codec) { wire.Optional(c, &r.Decree) }

// Anchor returns the node's newest anchor, unchecked, or nil if it has none after this epoch.
func (n Node) Anchor(ctx context.Context, after uint64) (*ledger.Decree, error) {
	reply, err := call[AnchorReply](ctx, n, Anchor, wire.Marshal((*Epoch)(&after)))
	if err != nil {
		return nil, err
	}
	return reply.Decree, nil
}

// Steps returns the unchecked steps that closed some epochs.
func (n Node) Steps(ctx context.Context, epochs ledger.Stretch) (*ledger.Steps, error) {
	return call[ledger.Steps](ctx, n, Steps, wire.Marshal(&epochs))
}

// Lineage returns the unchecked hashes of the committees that succeeded those of some epochs.
func (n Node) Lineage(ctx context.Context, epochs ledger.Stretch) (*ledger.Lineage, error) {
	return call[ledger.Lineage](ctx, n, Lineage, wire.Marshal(&epochs))
}
