package remote

import (
	"context"

	"tidewater.example/sealed/internal/base/wire"
	"tidewater.example/sealed/internal/net/peer"
)

// Date is how a gateway asks idle dealers for a block, whose time proves to a member that a period is over.
// A build that does not serve it drops it.
var Date = peer.Method{ID: 77, Name: "date", Lane: peer.Prompt, MaxRequest: small}

// A DateRequest names the least time that the ledger's last block should have, in Unix milliseconds.
type DateRequest struct{ TimeMs uint64 }

func (r *DateRequest) Code(c *wire.Codec) {
	c.Version(1)
	c.U64(&r.TimeMs)
}

// Date sends the request, which gets no reply.
func (n Node) Date(r DateRequest) { n.Network.Send(n.Addr, Date, wire.Marshal(&r)) }

// Clock asks a node for its time, in Unix milliseconds, by which a gateway checks its own.
var Clock = peer.Method{ID: 130, Name: "clock", Lane: peer.Prompt, MaxRequest: small, MaxReply: small}

// Clock returns the node's word for the time.
func (n Node) Clock(ctx context.Context) (*DateRequest, error) {
	return call[DateRequest](ctx, n, Clock, nil)
}
