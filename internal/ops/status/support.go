package status

import (
	"context"

	"tidewater.example/sealed/internal/base/code"
	"tidewater.example/sealed/internal/net/remote"
	"tidewater.example/sealed/internal/protocol/committee"
)

// CheckAllowing refuses a decree that allows urgent renewals while a node says that it cannot
// follow one, or a dealer says nothing. Other versions wait for the winners' offers, but that one is in force at once.
func (o *Observer) CheckAllowing(ctx context.Context, version uint32, nodes []committee.Node, sitting *committee.Committee) error {
	if version < committee.UrgentVersion {
		return nil
	}
	asked := make([]remote.Node, len(nodes))
	for i, node := range nodes {
		asked[i] = remote.At(o.links, node)
	}
	for i, a := range o.ask(ctx, asked, remote.StatusRequest{Brief: true}) {
		if _, seated := sitting.SeatOf(nodes[i].Key); seated && version == committee.UrgentVersion && !a.heard() && !a.tooOld() {
			return code.Unavailable.Errorf("dealer %s does not say which version it supports; try again once it is back", committee.Printable(nodes[i].Name))
		}
		if a.tooOld() || a.heard() && a.Supports < committee.UrgentVersion {
			return code.BadConfig.Errorf("protocol: %s does not support version %d, and would stop; have it upgraded or replaced first",
				committee.Printable(nodes[i].Name), committee.UrgentVersion)
		}
	}
	return ctx.Err()
}
