package authority

import (
	"fmt"
	"testing"

	"tidewater.example/sealed/internal/ops/setup"
	"tidewater.example/sealed/internal/protocol/committee"
	"tidewater.example/sealed/internal/protocol/draw"
	"tidewater.example/sealed/internal/protocol/genesis"
	"tidewater.example/sealed/internal/protocol/ledger"
)

// dealOut gives nodes the sites in turn.
func dealOut(nodes []committee.Node, names ...string) (sites genesis.Sites) {
	for i, node := range nodes {
		sites = sites.With(genesis.Siting{Key: node.Key, Site: names[i%len(names)]})
	}
	return sites
}

func TestNewcomersJoinThePoolsOfTheirSite(t *testing.T) {
	var founders []committee.Node
	for i := range 10 {
		founders = append(founders, nodesOf(fmt.Sprint("utility", i), 0, 60)...)
	}
	r := &genesis.Registry{Sites: dealOut(founders, "a", "b", "c", "d")}
	var err error
	r.Pools, err = draw.PoolsBySite(founders, 64, r.Sites.Of)
	if err != nil {
		t.Fatal(err)
	}
	for _, c := range []struct {
		operator    string
		from, count int
		sites       []string
		reach       map[string]int
	}{
		{"small", 0, 3, []string{"d"}, map[string]int{"a": 16, "d": 16}},
		{"utility0", 60, 24, []string{"a", "b", "c", "d"}, map[string]int{"a": 16, "b": 16, "c": 16, "d": 16}},
		{"fifth", 0, 40, []string{"e"}, map[string]int{"a": 16, "e": 4}},
		{"huge", 0, 256, []string{"a"}, map[string]int{"a": 21, "b": 16}},
	} {
		nodes := nodesOf(c.operator, c.from, c.count)
		d := &ledger.Decree{Act: ledger.AddNodes, Sites: dealOut(nodes, c.sites...)}
		d.Nodes = PlaceBySite(r, nodes, d.Sites, nil)
		after, err := d.Amend(r)
		if err == nil {
			err = setup.CheckSites(r, after, false)
		}
		if err != nil {
			t.Fatal(err)
		}
		r = after
		for site, want := range c.reach {
			if got := draw.Reach(r.Pools, r.Sites.Of)[site].Len(); got != want {
				t.Errorf("once %s has joined, site %s is in %d pools, and not %d", c.operator, site, got, want)
			}
		}
	}
}
