package gateway

import (
	"context"

	"tidewater.example/sealed/api"
	"tidewater.example/sealed/internal/base/code"
	"tidewater.example/sealed/internal/base/wire"
	"tidewater.example/sealed/internal/protocol/batch"
	"tidewater.example/sealed/internal/protocol/ledger"
)

// dividedKept is how many old blocks a gateway remembers while members fetch their manifests in parts.
const dividedKept = 32

// A wholeBlock is a verified block with its manifests.
type wholeBlock struct {
	*ledger.Block
	manifests []*batch.Manifest
}

// ManifestPart implements api.GatewayServiceHandler.
func (g *gateway) ManifestPart(ctx context.Context, r *api.ManifestPartRequest) (*api.ManifestPartResponse, error) {
	b := g.divided[r.Height%dividedKept].Load()
	if b == nil || b.Header.Height != r.Height {
		p, err := g.blocks(ctx, &api.BlocksRequest{From: &api.BlocksRequest_Height{Height: r.Height}, Limit: 1, MaxBytes: 1})
		if err != nil {
			return nil, err
		}
		b = p.divided
	}
	if b == nil {
		return nil, code.Unavailable.Errorf("this gateway has no block %d with trades", r.Height)
	}
	if int64(r.Entry) < int64(len(b.manifests)) {
		if part := b.manifests[r.Entry].Part(g.verifier.Scope(b.Header.Epoch), int(r.Index)); part != nil {
			return &api.ManifestPartResponse{Part: part}, nil
		}
	}
	return nil, code.Malformed.Errorf("block %d has no such part", r.Height)
}

// keepDivided remembers a block that is sent without its manifests. It keeps a copy, or the dealer's whole reply would stay alive.
func (g *gateway) keepDivided(b *wholeBlock) {
	place := &g.divided[b.Header.Height%dividedKept]
	if held := place.Load(); held != nil && held.Header == b.Header {
		return
	}
	kept := &wholeBlock{Block: &ledger.Block{Header: b.Header}}
	for _, m := range b.manifests {
		kept.manifests = append(kept.manifests, wire.Clone(m))
	}
	place.Store(kept)
}
