package setup

import (
	"testing"

	"tidewater.example/sealed/internal/crypto/sign"
	"tidewater.example/sealed/internal/protocol/committee"
	"tidewater.example/sealed/internal/protocol/genesis"
)

// e4252846 let an operator of nodes list a gateway.
func TestAnOperatorWhoseGatewayWasRemovedAddsNodesAgain(t *testing.T) {
	gateway := Process{Role: Gateway, Key: sign.NewKey().Public()}
	d := &Descriptor{Key: sign.NewKey().Public(), Processes: []Process{{Role: Node, Key: sign.NewKey().Public()}, gateway}}
	r := &genesis.Registry{Pools: [][]committee.Node{{{OperatorKey: d.Key}}}, Gateways: []genesis.Gateway{{Key: gateway.Key}}}
	if d.CheckNewNodes(r) == nil {
		t.Error("it adds a node while its gateway serves")
	}
	r.Gateways = nil
	if err := d.CheckNewNodes(r); err != nil {
		t.Error(err)
	}
	if d.CheckRoles(r.Pools) == nil {
		t.Error("its gateway is admitted again")
	}
}
