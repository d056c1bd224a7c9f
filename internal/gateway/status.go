package gateway

import (
	"context"

	"tidewater.example/sealed/api"
	"tidewater.example/sealed/internal/base/quorum"
)

// Status implements api.GatewayServiceHandler.
func (g *gateway) Status(context.Context, *api.StatusRequest) (*api.StatusResponse, error) {
	id := g.verifier.Ledger()
	status := &api.StatusResponse{
		Ledger: id[:], Ready: g.serving(), Roster: g.members.roster.Load().Number, StaleRoster: g.lackedRoster() > 0,
		Unsaved: uint32(g.limiters.unsaved()), Window: uint32(g.limiters.trades.Places()), Seconds: g.metrics.minute.read(),
	}
	e, tip := g.sitting.Load(), g.recent.tip()
	if e == nil || tip == nil {
		return status, nil
	}
	h := &tip.Header
	status.Round, status.Epoch = e.committee.Round, e.committee.Epoch
	status.Height, status.BlockEpoch, status.BlockTimeMs, status.Position = h.Height, h.Epoch, h.TimeMs, h.End()-1

	up, signers := quorum.Seats(e.up.Load()), tip.Seal.Signers()
	for seat, d := range e.dealers {
		seen, owed := d.report()
		status.Seats = append(status.Seats, &api.Seat{
			Name: d.Name, Operator: e.committee.Seats[seat].Operator,
			Up: up.Has(seat), HasKeys: !d.lacksKeys.Load(), Signed: h.Epoch == status.Epoch && signers.Has(seat),
			AckMs: uint32(seen.ackDelay.Milliseconds()), QueuedBatches: uint32(owed), MissedBatches: seen.missed,
			AcceptedShares: seen.accepted, RefusedShares: seen.refused,
		})
	}
	return status, nil
}
