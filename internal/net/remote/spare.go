package remote

import (
	"context"

	"tidewater.example/sealed/internal/base/quorum"
	"tidewater.example/sealed/internal/base/wire"
	"tidewater.example/sealed/internal/net/peer"
	"tidewater.example/sealed/internal/protocol/batch"
)

// Spare is how a dealer gets a column from another, before it acknowledges a batch. The reply is the bare pieces.
var Spare = peer.Method{ID: 71, Name: "spare", Lane: peer.Fetch, MaxRequest: small, MaxReply: batch.MaxColumn}

// A SpareRequest asks for one seat's column of a batch.
type SpareRequest struct {
	Batch batch.ID
	Seat  int
}

func (r *SpareRequest) Code(c *wire.Codec) {
	r.Batch.Code(c)
	c.Int(&r.Seat, quorum.MaxSeats-1)
}

// Spare returns an unchecked column: the dealer's own, or one that it relays.
func (n Node) Spare(ctx context.Context, r SpareRequest) (*batch.Column, error) {
	pieces, err := n.Network.Call(ctx, n.Addr, Spare, wire.Marshal(&r))
	if err != nil {
		return nil, err
	}
	return &batch.Column{Seat: r.Seat, Pieces: pieces}, nil
}
