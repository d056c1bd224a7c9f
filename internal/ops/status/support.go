package status

import (
	"context"
	"slices"

	"tidewater.example/sealed/internal/base/code"
	"tidewater.example/sealed/internal/net/remote"
	"tidewater.example/sealed/internal/protocol/committee"
)

// CheckAllowing refuses a decree that allows urgent renewals while a node says that it cannot
// follow one, or a dealer says nothing. Other versions wait for the winners' offers, but that one is in force at once.
// Beside the listed nodes it asks the dealers that have been replaced and still sit, whose silence is no obstacle.
func (o *Observer) CheckAllowing(ctx context.Context, version uint32, listed []committee.Node, sitting *committee.Committee) error {
	if version < committee.UrgentVersion {
		return nil
	}
	nodes := slices.Clone(listed)
	for _, dealer := range sitting.Nodes() {
		if !slices.ContainsFunc(listed, func(n committee.Node) bool { return n.Key == dealer.Key }) {
			nodes = append(nodes, dealer)
		}
	}
	asked := make([]remote.Node, len(nodes))
	for i, node := range nodes {
		asked[i] = remote.At(o.links, node)
	}
	for i, a := range o.ask(ctx, asked, remote.StatusRequest{Brief: true}) {
		if _, seated := sitting.SeatOf(nodes[i].Key); seated && i < len(listed) && version == committee.UrgentVersion && !a.heard() && !a.tooOld() {
			return code.Unavailable.Errorf("dealer %s does not say which version it supports; try again once it is back", committee.Printable(nodes[i].Name))
		}
		if a.tooOld() || a.heard() && a.Supports < committee.UrgentVersion {
			return code.BadConfig.Errorf("protocol: %s does not support version %d, and would stop; have it upgraded or replaced first, and out of its seat if it is replaced",
				committee.Printable(nodes[i].Name), committee.UrgentVersion)
		}
	}
	return ctx.Err()
}
