package status

// An address may pass to another node, whose answers say nothing of the one that the ledger lists there.

import (
	"context"
	"fmt"
	"strings"

	"tidewater.example/sealed/internal/base/code"
	"tidewater.example/sealed/internal/net/remote"
)

// Reach returns the way to the node with this name, and to no other. Given an address, it returns the way to whichever is there.
func (o *Observer) Reach(ctx context.Context, which string) (remote.Node, error) {
	if strings.Contains(which, ":") {
		return o.At(which), nil
	}
	listed := &o.Genesis.Registry
	s, unknown := o.Survey(ctx)
	if unknown == nil { // a node is worth asking with every other down
		listed, unknown = s.Registry.Registry.Clone(), s.Unconfirmed()
		for seat, dealer := range s.Committee.Nodes() {
			listed.Pools[seat] = WithDealer(listed.Pools[seat], dealer)
		}
	}
	node, _, ok := listed.NodeNamed(which)
	switch {
	case ok:
		return remote.At(o.links, node).Itself(), nil
	case unknown != nil:
		return remote.Node{}, fmt.Errorf("no node %q is known so far: %w", which, unknown)
	}
	return remote.Node{}, code.BadConfig.Errorf("node: the ledger lists no %q; give a name that `sealed status` shows, or host:port", which)
}
