package remote

import (
	"context"

	"tidewater.example/sealed/internal/base/wire"
	"tidewater.example/sealed/internal/net/peer"
)

// Load is how a gateway asks a dealer whether it has the CPU for more batches. The answer bears only on speed.
var Load = peer.Method{ID: 188, Name: "load", Lane: peer.Prompt, MaxRequest: small, MaxReply: small}

// A LoadReply says for how much of the last second or so the processors of a node's machine were busy.
// Work of a low priority counts only up to 75%.
type LoadReply struct{ Percent int }

func (r *LoadReply) Code(c *wire.Codec) {
	c.Version(1)
	c.Int(&r.Percent, 100)
}

// Load returns the node's word for that.
func (n Node) Load(ctx context.Context) (*LoadReply, error) {
	return call[LoadReply](ctx, n, Load, nil)
}
