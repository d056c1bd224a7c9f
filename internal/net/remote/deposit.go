package remote

import (
	"context"

	"tidewater.example/sealed/internal/base/quorum"
	"tidewater.example/sealed/internal/base/wire"
	"tidewater.example/sealed/internal/net/peer"
	"tidewater.example/sealed/internal/protocol/deposit"
)

// Deposit asks a node for the dealings that it has of one epoch's deposit. Older builds refuse it.
var Deposit = peer.Method{ID: 200, Name: "deposit", Lane: peer.Fetch, MaxRequest: small, MaxReply: deposit.MaxDealings, Public: true}

// A DepositRequest names a deposit, and the dealers whose dealings the caller has already.
type DepositRequest struct {
	Epoch uint64
	Held  quorum.Seats
}

func (r *DepositRequest) Code(c *wire.Codec) {
	c.Version(1)
	c.U64(&r.Epoch)
	r.Held.Code(c)
}

// Deposit returns the node's other dealings, unchecked.
func (n Node) Deposit(ctx context.Context, r DepositRequest) (*deposit.Dealings, error) {
	return call[deposit.Dealings](ctx, n, Deposit, wire.Marshal(&r))
}
