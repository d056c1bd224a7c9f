package setup

import (
	"slices"

	"tidewater.example/sealed/internal/base/code"
	"tidewater.example/sealed/internal/protocol/committee"
	"tidewater.example/sealed/internal/protocol/genesis"
)

// CheckRoles refuses an operator that lists a gateway and has a node, in its descriptor or in the pools.
// It is for new listings only, so that ledgers which have such a gateway go on.
func (d *Descriptor) CheckRoles(pools [][]committee.Node) error {
	runs := func(role Role) bool {
		return slices.ContainsFunc(d.Processes, func(p Process) bool { return p.Role == role })
	}
	if runs(Gateway) && (runs(Node) || d.hasNodeIn(pools)) {
		return code.BadConfig.Errorf("gateway: %s runs nodes too, and a gateway sees who trades, which no node's operator may learn; "+
			"give the gateway and the nodes different operators", committee.Printable(d.Operator))
	}
	return nil
}

// CheckNewNodes is CheckRoles for a decree that lists only nodes. No command takes a gateway out of a
// descriptor, so an operator that has nodes may add more once the ledger lists none of its gateways.
func (d *Descriptor) CheckNewNodes(r *genesis.Registry) error {
	serves := func(p Process) bool {
		return slices.ContainsFunc(r.Gateways, func(g genesis.Gateway) bool { return g.Key == p.Key })
	}
	if d.hasNodeIn(r.Pools) && !slices.ContainsFunc(d.Processes, serves) {
		return nil
	}
	return d.CheckRoles(r.Pools)
}

func (d *Descriptor) hasNodeIn(pools [][]committee.Node) bool {
	return slices.ContainsFunc(slices.Concat(pools...), func(n committee.Node) bool { return n.OperatorKey == d.Key })
}
