package gateway

import (
	"context"

	"tidewater.example/sealed/api"
	"tidewater.example/sealed/internal/code"
)

// rosterPage is how much of the roster one answer holds. That is about 3,000 cards,
// which a link of 140 kbit/s delivers before a call times out.
const rosterPage = 256 << 10

// Roster implements api.GatewayServiceHandler.
func (g *gateway) Roster(_ context.Context, r *api.RosterRequest) (*api.RosterResponse, error) {
	roster := g.members.roster.Load()
	if roster.Number < r.AtLeast {
		return nil, code.Unavailable.Errorf("this gateway has only roster %d", roster.Number)
	}
	rest := roster.encoded[min(r.Offset, uint64(len(roster.encoded))):]
	return &api.RosterResponse{Part: rest[:min(len(rest), rosterPage)], More: len(rest) > rosterPage}, nil
}
