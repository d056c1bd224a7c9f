package remote

import (
	"context"

	"tidewater.example/sealed/internal/base/wire"
	"tidewater.example/sealed/internal/net/peer"
)

// Strain is how a standby asks its dealer whether catching up should make way for saving.
// A build that does not serve it counts as not strained.
var Strain = peer.Method{ID: 134, Name: "strain", Lane: peer.Prompt, MaxRequest: small, MaxReply: small}

// A StrainReply says whether a dealer has lately been slow to sign for its columns, or behind on blocks.
type StrainReply struct{ Strained bool }

func (r *StrainReply) Code(c *wire.Codec) {
	c.Version(1)
	c.Bool(&r.Strained)
}

// Strain returns the node's word for that.
func (n Node) Strain(ctx context.Context) (*StrainReply, error) {
	return call[StrainReply](ctx, n, Strain, nil)
}
