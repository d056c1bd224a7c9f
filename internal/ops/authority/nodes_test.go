package authority

import (
	"fmt"
	"testing"

	"tidewater.example/sealed/internal/crypto/sign"
	"tidewater.example/sealed/internal/protocol/committee"
	"tidewater.example/sealed/internal/protocol/draw"
	"tidewater.example/sealed/internal/protocol/genesis"
	"tidewater.example/sealed/internal/protocol/ledger"
)

func nodesOf(operator string, from, count int) (nodes []committee.Node) {
	key := sign.KeyFromSeed([32]byte([]byte(fmt.Sprintf("%32s", operator)))).Public()
	for i := from; i < from+count; i++ {
		name := fmt.Sprint(operator, "-", i)
		nodes = append(nodes, committee.Node{Name: name, Operator: operator, Address: name + ":1", Key: sign.NewKey().Public(), OperatorKey: key})
	}
	return nodes
}

func TestNewcomersStayInFewPoolsAndWithinTheLimit(t *testing.T) {
	var founders []committee.Node
	for i := range 10 {
		founders = append(founders, nodesOf(fmt.Sprint("utility", i), 0, 60)...)
	}
	pools, err := draw.Pools(founders, 64)
	if err != nil {
		t.Fatal(err)
	}
	r := &genesis.Registry{Pools: pools}
	for _, c := range []struct {
		operator           string
		from, count, pools int
	}{{"small", 0, 3, 1}, {"small", 3, 1, 1}, {"usual", 0, 60, 6}, {"huge", 0, 256, 18}, {"huge", 256, 256, 21}} {
		d := &ledger.Decree{Act: ledger.AddNodes, Nodes: Place(r, nodesOf(c.operator, c.from, c.count), nil)}
		r, err = d.Amend(r)
		if err != nil {
			t.Fatal(err)
		}
		seats := make(map[int]bool)
		for seat, pool := range r.Pools {
			for _, node := range pool {
				if node.Operator == c.operator {
					seats[seat] = true
				}
			}
		}
		if len(seats) != c.pools {
			t.Errorf("the %d nodes of %s are in %d pools, and not %d", c.from+c.count, c.operator, len(seats), c.pools)
		}
	}
}
