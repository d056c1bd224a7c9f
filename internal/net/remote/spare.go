package remote

import (
	"context"

	"tidewater.example/sealed/internal/base/code"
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

// Gathered is how a dealer gets many columns of a batch from one that has fetched them. The reply is a ColumnList.
var Gathered = peer.Method{ID: 74, Name: "gathered", Lane: peer.Fetch, MaxRequest: small, MaxReply: maxBatchReply}

// A GatheredRequest asks for the columns of up to Count of some seats.
type GatheredRequest struct {
	Batch batch.ID
	Seats quorum.Seats
	Count int
}

func (r *GatheredRequest) Code(c *wire.Codec) {
	r.Batch.Code(c)
	r.Seats.Code(c)
	c.Int(&r.Count, quorum.MaxSeats)
}

// Gathered returns unchecked columns, which may be fewer or others than were asked for.
func (n Node) Gathered(ctx context.Context, r GatheredRequest) ([]batch.Column, error) {
	reply, err := n.Network.Call(ctx, n.Addr, Gathered, wire.Marshal(&r))
	if err != nil {
		return nil, err
	}
	var columns ColumnList
	if err := wire.Unmarshal(reply, &columns); err != nil {
		return nil, code.Malformed.Errorf("%s: %v", Gathered.Name, err)
	}
	return columns, nil
}
