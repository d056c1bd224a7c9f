package setup

import (
	"slices"

	"tidewater.example/sealed/internal/base/code"
	"tidewater.example/sealed/internal/protocol/committee"
)

// CheckRoles refuses an operator that lists a gateway and has a node, in its descriptor or in the pools.
// It is for new listings only, so that ledgers which have such a gateway go on.
func (d *Descriptor) CheckRoles(pools [][]committee.Node) error {
	runs := func(role Role) bool {
		return slices.ContainsFunc(d.Processes, func(p Process) bool { return p.Role == role })
	}
	owns := func(n committee.Node) bool { return n.OperatorKey == d.Key }
	if runs(Gateway) && (runs(Node) || slices.ContainsFunc(slices.Concat(pools...), owns)) {
		return code.BadConfig.Errorf("gateway: %s runs nodes too, and a gateway sees who trades, which no node's operator may learn; "+
			"give the gateway and the nodes different operators", committee.Printable(d.Operator))
	}
	return nil
}
