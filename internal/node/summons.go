package node

import (
	"context"
	"time"

	"tidewater.example/sealed/internal/base/wire"
	"tidewater.example/sealed/internal/net/peer"
	"tidewater.example/sealed/internal/net/remote"
	"tidewater.example/sealed/internal/node/catchup"
	"tidewater.example/sealed/internal/protocol/committee"
)

// A standby may be at the far end of its pool's chain, or behind a mate that holds blocks back. So a
// dealer summons the winner of its seat, which then follows the dealer and does not keep the handover waiting.

// successor returns the node that is drawn for this dealer's seat, or the zero value.
func (v *view) successor() committee.Node {
	winners := v.Handover.Incoming()
	if !v.dealer || v.seat >= len(winners) {
		return committee.Node{}
	}
	return winners[v.seat]
}

// summon calls the winner of this dealer's seat, if that was drawn between two views.
func (n *node) summon(before, v *view) {
	winner := v.successor()
	if winner != (committee.Node{}) && winner != before.successor() && !n.is(winner) && n.caughtUp.Load() {
		height := remote.Height(v.Tip.Height)
		n.Network.Send(remote.At(n.Network, winner).Addr, remote.Summon, wire.Marshal(&height))
	}
}

// summoned heeds the dealer of this node's seat. Any other caller may be a later dealer, so it is not blamed.
func (n *node) summoned(_ context.Context, from peer.Caller, height *remote.Height) ([]byte, error) {
	v := n.now()
	if v.seat >= 0 && v.dealers[v.seat].Key == from.Key && uint64(*height) > v.Tip.Height {
		n.plan.tell(func(p *catchup.Planner, now time.Time) { p.Summoned(now) })
	}
	return nil, nil
}
