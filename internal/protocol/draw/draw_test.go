package draw

import (
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"tidewater.example/sealed/internal/base/code"
	"tidewater.example/sealed/internal/base/quorum"
	"tidewater.example/sealed/internal/crypto/digest"
	"tidewater.example/sealed/internal/crypto/group"
	"tidewater.example/sealed/internal/crypto/vault"
	"tidewater.example/sealed/internal/protocol/committee"
)

// fleet returns the nodes of operators that have so many each.
func fleet(counts ...int) (nodes []committee.Node) {
	for operator, count := range counts {
		for range count {
			nodes = append(nodes, committee.Node{Name: fmt.Sprint(len(nodes)), Operator: fmt.Sprint(operator)})
		}
	}
	return nodes
}

func randomKey(coefficients int) (f group.Poly) {
	source := rand.NewChaCha8([32]byte{})
	for range coefficients {
		f = append(f, group.RandomScalar(source))
	}
	return f
}

func seedOf(t *testing.T, r Round, f group.Poly, seats quorum.Seats) digest.Hash {
	var values []group.Point
	for seat := range seats.Each() {
		share := &vault.Share{Seat: seat, Secret: f.At(seat + 1)}
		value, err := r.Verify(*new(group.Point).BaseMul(&share.Secret), new(r.Partial(share)))
		if err != nil {
			t.Fatal(err)
		}
		values = append(values, value)
	}
	return r.Seed(seats, values)
}

func TestEveryThresholdGivesOneSeed(t *testing.T) {
	f, r := randomKey(3), Round{Number: 2}
	want := seedOf(t, r, f, 0b111)
	for seats := range quorum.Seats(1 << 7) {
		if seats != 0 && (seedOf(t, r, f, seats) == want) != (seats.Len() >= 3) {
			t.Fatalf("seats %07b", seats)
		}
	}
	if seedOf(t, Round{Number: 3}, f, 0b111) == want || seedOf(t, Round{Ledger: digest.Hash{1}, Number: 2}, f, 0b111) == want {
		t.Fatal("another round has the same seed")
	}
}

func TestEachNodeWinsEquallyOften(t *testing.T) {
	const rounds = 3_000
	pools, err := Pools(fleet(slices.Repeat([]int{1}, 600)...), 64)
	if err != nil {
		t.Fatal(err)
	}
	f, wins, together := randomKey(1), map[string]float64{}, 0.0
	for number := range uint64(rounds) {
		winners := Winners(seedOf(t, Round{Number: number}, f, 1), pools)
		for _, winner := range winners {
			wins[winner.Name]++
		}
		if slices.Index(pools[0], winners[0]) == slices.Index(pools[1], winners[1]) {
			together++
		}
	}
	var chi2 float64
	for _, pool := range pools {
		want := rounds / float64(len(pool))
		for _, node := range pool {
			chi2 += (wins[node.Name] - want) * (wins[node.Name] - want) / want
		}
	}
	// Both bounds are four standard deviations.
	const freedom = 600 - 64
	t.Logf("chi-squared %.0f with %d degrees of freedom", chi2, freedom)
	if math.Abs(chi2-freedom) > 4*math.Sqrt(2*freedom) || math.Abs(together-rounds*0.1) > 4*math.Sqrt(rounds*0.1*0.9) {
		t.Fatalf("chi-squared %.0f; two pools of ten agreed %.0f times", chi2, together)
	}
}

func TestPoolsKeepOperatorsTogether(t *testing.T) {
	for _, counts := range [][]int{
		slices.Repeat([]int{60}, 10), slices.Repeat([]int{5}, 120), {180, 150, 120, 90, 37, 13, 7, 2, 1},
	} {
		pools, err := Pools(fleet(counts...), 64)
		if err != nil {
			t.Fatal(err)
		}
		reach, names, sizes := map[string]quorum.Seats{}, map[string]bool{}, []int{}
		for seat, pool := range pools {
			sizes = append(sizes, len(pool))
			for _, node := range pool {
				reach[node.Operator] |= 1 << seat
				names[node.Name] = true
			}
		}
		if len(names) != 600 || !slices.Equal(sizes, Sizes(600, 64)) {
			t.Fatalf("%d nodes in pools of %v", len(names), sizes)
		}
		var spread []int
		for operator, count := range counts {
			got := reach[fmt.Sprint(operator)].Len()
			if spread = append(spread, got); got > (count+8)/9+1 {
				t.Errorf("an operator of %d nodes is in %d pools", count, got)
			}
		}
		t.Log(counts[:9], "nodes are in", spread[:9], "pools")
	}
}

func TestBadLayoutsAreRefused(t *testing.T) {
	if _, err := Pools(fleet(21, 21, 21, 1), 64); err != nil {
		t.Fatal(err)
	}
	_, captured := Pools(fleet(22, 21, 21), 64)
	_, few := Pools(fleet(1, 1, 1), 4)
	for _, err := range []error{captured, few, CheckPools(nil), CheckPools(make([][]committee.Node, 4))} {
		if !errors.Is(err, code.BadConfig) {
			t.Error(err)
		}
	}
}

// worstPlacement is Risk's slow twin: it tries every placement and every outcome.
func worstPlacement(sizes []int, bad int, chances []float64) (worst float64) {
	if seat := len(chances); seat < len(sizes) {
		for own := 0; own <= min(bad, sizes[seat]); own++ {
			worst = max(worst, worstPlacement(sizes, bad-own, append(chances, float64(own)/float64(sizes[seat]))))
		}
		return worst
	}
	for won := range quorum.Seats(1 << len(sizes)) {
		p := 1.0
		for seat, chance := range chances {
			if !won.Has(seat) {
				chance = 1 - chance
			}
			p *= chance
		}
		if won.Len() > quorum.Size(len(sizes)).Faulty() {
			worst += p
		}
	}
	return worst
}

func TestRiskIsTheWorstPlacement(t *testing.T) {
	for _, sizes := range [][]int{Sizes(4, 4), Sizes(38, 4), Sizes(17, 7), Sizes(31, 7), Sizes(28, 7)} {
		for bad := range 12 {
			if got, want := Risk(sizes, bad), worstPlacement(sizes, bad, nil); math.Abs(got-want) > 1e-12 {
				t.Errorf("%d bad nodes in pools of %v: got %g, want %g", bad, sizes, got, want)
			}
		}
	}
}

func ExampleRisk() {
	const drawsInAYear = 365 * 24 * 4
	for _, bad := range []int{21, 40, 50, 60, 80, 100} {
		fmt.Printf("%d bad nodes of 600: %.1g\n", bad, Over(Risk(Sizes(600, 64), bad), drawsInAYear))
	}
	// Output:
	// 21 bad nodes of 600: 0
	// 40 bad nodes of 600: 5e-07
	// 50 bad nodes of 600: 9e-05
	// 60 bad nodes of 600: 0.004
	// 80 bad nodes of 600: 0.4
	// 100 bad nodes of 600: 1
}
