package node

import (
	"context"
	"time"

	"tidewater.example/sealed/internal/base/code"
	"tidewater.example/sealed/internal/base/retry"
	"tidewater.example/sealed/internal/base/wire"
	"tidewater.example/sealed/internal/net/peer"
	"tidewater.example/sealed/internal/net/remote"
)

// measureLoad notes once a second how busy the machine is, while the node deals or is about to.
func (n *node) measureLoad() {
	for n.MachineLoad != nil && retry.Sleep(n.ctx, time.Second) {
		var load *remote.LoadReply
		if n.now().dealsOrWon(n.self) {
			if percent, known := n.MachineLoad(); known {
				load = &remote.LoadReply{Percent: percent}
			}
		}
		n.load.Store(load)
	}
}

// serveLoad tells that to a gateway.
func (n *node) serveLoad(_ context.Context, from peer.Caller, _ []byte) ([]byte, error) {
	if !n.now().gateways[from.Key] {
		return nil, code.Unauthenticated.Errorf("only a gateway may ask how busy this node is")
	}
	if load := n.load.Load(); load != nil {
		return wire.Marshal(load), nil
	}
	return nil, code.Unavailable.Errorf("this node does not know how busy its machine is")
}
