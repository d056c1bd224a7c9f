package draw

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"tidewater.example/sealed/internal/base/quorum"
	"tidewater.example/sealed/internal/crypto/sign"
	"tidewater.example/sealed/internal/protocol/committee"
)

// A placement is nodes with their sites.
type placement struct {
	nodes []committee.Node
	sites map[sign.PublicKey]string
}

// place deals each site's nodes to the operators in turn, so every operator is at every site.
func place(operators int, counts ...int) placement {
	p := placement{sites: make(map[sign.PublicKey]string)}
	for site, count := range counts {
		for range count {
			i := len(p.nodes)
			key := sign.PublicKey{byte(i), byte(i >> 8)}
			p.nodes = append(p.nodes, committee.Node{Name: fmt.Sprint(i), Operator: fmt.Sprint("op", i%operators), Key: key})
			p.sites[key] = fmt.Sprint("s", site)
		}
	}
	return p
}

func (p placement) siteOf(key sign.PublicKey) string { return p.sites[key] }

func (p placement) reaches(pools [][]committee.Node) (seats []int) {
	reach := Reach(pools, p.siteOf)
	for site := range len(reach) {
		seats = append(seats, reach[fmt.Sprint("s", site)].Len())
	}
	return seats
}

func TestPoolsStayWithinASite(t *testing.T) {
	for _, c := range []struct{ nodes, seats []int }{
		{[]int{150, 150, 150, 150}, []int{16, 16, 16, 16}},
		{[]int{120, 120, 120, 120, 120}, []int{13, 13, 13, 12, 13}},
		{[]int{200, 150, 150, 100}, []int{21, 16, 16, 11}},
		{[]int{210, 130, 130, 130}, []int{21, 15, 15, 15}}, // the three share one pool
		{[]int{200, 200, 200}, []int{21, 21, 22}},
		{[]int{16, 16, 16, 16}, []int{16, 16, 16, 16}},
	} {
		p := place(10, c.nodes...)
		pools, err := PoolsBySite(p.nodes, 64, p.siteOf)
		if err != nil {
			t.Fatal(err)
		}
		blind, _ := Pools(p.nodes, 64)
		t.Logf("%v: by site %v, by operator %v", c.nodes, p.reaches(pools), p.reaches(blind))
		if got := p.reaches(pools); !slices.Equal(got, c.seats) {
			t.Errorf("sites of %v nodes can win %v seats, and not %v", c.nodes, got, c.seats)
		}
	}
}

func TestAnOperatorAtEverySiteStaysInFewPools(t *testing.T) {
	for operators, most := range map[int]int{4: 20, 5: 16, 8: 8, 10: 12, 20: 8} {
		p := place(operators, 150, 150, 150, 150)
		pools, err := PoolsBySite(p.nodes, 64, p.siteOf)
		if got := widest(reach(pools, operatorOf)); err != nil || got != most {
			t.Errorf("one of %d operators is in %d pools, and not %d: %v", operators, got, most, err)
		}
	}
}

func TestAnyLayoutBySiteHasEveryNodeOnceAndEvenPools(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	byName := func(a, b committee.Node) int { return slices.Compare(a.Key[:], b.Key[:]) }
	for range 300 {
		n := quorum.Size(4 + random.IntN(61))
		counts := []int{int(n)}
		for range random.IntN(80) {
			counts = append(counts, 1+random.IntN(1<<random.IntN(7)))
		}
		p := place(4+random.IntN(30), counts...)
		for _, node := range p.nodes[:random.IntN(3)*random.IntN(int(n)/2)] {
			delete(p.sites, node.Key)
		}
		blind, refusal := Pools(p.nodes, n)
		if same, _ := PoolsBySite(p.nodes, n, placement{}.siteOf); !slices.EqualFunc(same, blind, slices.Equal) {
			t.Fatalf("%v in %d pools: nodes that name no site are laid out in a new way", counts, n)
		}
		pools, err := PoolsBySite(p.nodes, n, p.siteOf)
		if err != nil && refusal == nil || err == nil && CheckPools(pools) != nil {
			t.Fatalf("%v in %d pools: got %v, and %v with no sites", counts, n, err, refusal)
		}
		var sizes []int
		for _, pool := range pools {
			sizes = append(sizes, len(pool))
		}
		slices.Sort(sizes)
		slices.Reverse(sizes)
		laidOut := slices.SortedFunc(slices.Values(slices.Concat(pools...)), byName)
		if !slices.Equal(sizes, Sizes(len(p.nodes), n)) || !slices.Equal(laidOut, slices.SortedFunc(slices.Values(p.nodes), byName)) {
			t.Fatalf("%v in %d pools: the sizes are %v, or a node is lost", counts, n, sizes)
		}
	}
}
