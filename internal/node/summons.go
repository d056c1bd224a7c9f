package node

import (
	"context"
	"time"

	"tidewater.example/sealed/internal/base/wire"
	"tidewater.example/sealed/internal/net/peer"
	"tidewater.example/sealed/internal/net/remote"
	"tidewater.example/sealed/internal/node/catchup"
	"tidewater.example/sealed/internal/protocol/handover"
)

// A standby may be at the far end of its pool's chain, or behind mates that hold blocks back. So a
// dealer summons the winner of its seat, which then follows the dealer and does not keep the handover waiting.
// That dealer may lie too, so all dealers summon a winner that is slow to offer its keys.

const summonEvery = 2 * time.Second

// summons is when a dealer last called the winners of an attempt.
type summons struct {
	attempt uint64
	at      time.Time
}

// summon calls the winner of this dealer's seat once it is drawn, and later every winner that has yet to offer.
func (so *sources) summon(last *summons, v *view) {
	if !v.dealer || len(v.Handover.Incoming()) == 0 || !so.caughtUp.Load() {
		return
	}
	status := v.Handover.Status()
	first := status.Attempt != last.attempt
	if status.Phase != handover.Keying || !first && time.Since(last.at) < summonEvery {
		return
	}
	*last = summons{status.Attempt, time.Now()}
	height := wire.Marshal(new(remote.Height(v.Tip.Height)))
	for seat, winner := range v.Handover.Incoming() {
		if !status.Offered.Has(seat) && !so.is(winner) && (!first || seat == v.seat) {
			so.Network.Send(remote.At(so.Network, winner).Addr, remote.Summon, height)
		}
	}
}

// summoned has a standby follow the dealer of its seat. Another dealer's summons is only a hint, so a false one costs
// its sender the blocks, and sends no pool to an honest dealer. Any other caller may be a later dealer, so it is not blamed.
func (so *sources) summoned(_ context.Context, from peer.Caller, height *remote.Height) ([]byte, error) {
	v := so.now()
	switch seat, sits := v.Committee.SeatOf(from.Key); {
	case !sits || uint64(*height) <= v.Tip.Height:
	case seat == v.seat:
		so.plan.tell(func(p *catchup.Planner, now time.Time) { p.Summoned(now) })
	default:
		so.hint(v.Committee.Seats[seat].Node)
	}
	return nil, nil
}
