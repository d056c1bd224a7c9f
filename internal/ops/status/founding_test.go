package status

import (
	"testing"

	"tidewater.example/sealed/internal/protocol/ledger/ledgertest"
)

func TestAPoolIsFoundByGenesisWhileOneOfItsAddressesIsInUse(t *testing.T) {
	g := ledgertest.New(t, 4).Genesis
	r := g.Registry.Clone()
	r.Pools[0][0].Address, r.Pools[0][1].Address, r.Pools[1][0].Address = "moved:1", "moved:2", "moved:3"
	if got := founding(g, r); got != 3 {
		t.Errorf("genesis leads to %d pools", got)
	}
}
