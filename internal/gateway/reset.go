package gateway

import (
	"context"
	"math/rand/v2"
	"sync"

	"tidewater.example/sealed/internal/code"
	"tidewater.example/sealed/internal/follow"
	"tidewater.example/sealed/internal/handover"
	"tidewater.example/sealed/internal/ledger"
	"tidewater.example/sealed/internal/remote"
)

// postReset relays an operator's reset of a node's key. Anyone can replay one, so it goes
// to a single dealer, and a stranger's call costs the dealers no more than it costs the
// stranger. The node repeats it every second, and so soon reaches a dealer whose turn is near.
func (g *gateway) postReset(ctx context.Context, reset *handover.Rekey, encoded []byte) error {
	e, err := g.epochFor(ctx, 0)
	if err != nil {
		return err
	}
	registry, err := g.nodes.current(ctx, g, e)
	if err != nil {
		return err
	}
	node, _, listed := registry.Node(reset.Node)
	if seat, seated := e.committee.SeatOf(reset.Node); seated {
		node, listed = e.committee.Seats[seat].Node, true // it may have been replaced
	}
	if !listed || !reset.Signed(g.verifier.Ledger(), node.OperatorKey) {
		return code.Unauthenticated.Errorf("the reset is not signed for this ledger by the operator of a node that it lists")
	}
	e.dealers[rand.IntN(len(e.dealers))].Post(encoded)
	return nil
}

// listedNodes holds the registry with its pools, which a gateway needs only for resets. It
// is fetched at most once for each decree, however often a stranger asks.
type listedNodes struct {
	mu     sync.Mutex
	record *ledger.RegistryRecord
	height uint64 // of the header that proved it
}

func (l *listedNodes) current(ctx context.Context, g *gateway, e *epoch) (*ledger.RegistryRecord, error) {
	l.mu.Lock()
	defer l.mu.Unlock()
	tip := g.recent.tip().Header // there is one, since a committee sits
	if l.record != nil && (l.height >= tip.Height || l.record.Verify(&tip) == nil) {
		return l.record, nil
	}
	// The fetch outlives its caller, or one who hangs up could have it repeated for ever.
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), fetchTimeout)
	defer cancel()
	type proven struct {
		record *ledger.RegistryRecord
		at     *ledger.Header
	}
	found, err := first(ctx, e, func(ctx context.Context, from remote.Node) (p proven, err error) {
		p.record, p.at, err = follow.Registry(ctx, from, g.verifier, &tip, remote.RegistryRequest{Pools: true})
		return p, err
	})
	if err != nil {
		return nil, err
	}
	l.record, l.height = found.record, found.at.Height
	return l.record, nil
}
