package remote

import (
	"context"

	"tidewater.example/sealed/internal/base/wire"
	"tidewater.example/sealed/internal/net/peer"
)

// SlowestWrite is how a gateway learns whether a dealer is slow because its disk is. Older builds refuse it.
var SlowestWrite = peer.Method{ID: 120, Name: "slowest_write", Lane: peer.Prompt, MaxRequest: small, MaxReply: small}

// Milliseconds is a duration.
type Milliseconds uint32

func (m *Milliseconds) Code(c *wire.Codec) { c.U32((*uint32)(m)) }

// SlowestWrite returns how long the node says that its slowest recent write took, or has taken so far.
func (n Node) SlowestWrite(ctx context.Context) (took Milliseconds, err error) {
	reply, err := n.Network.Call(ctx, n.Addr, SlowestWrite, nil)
	if err != nil {
		return 0, err
	}
	err = wire.Unmarshal(reply, &took)
	return took, err
}
