package draw

import (
	"cmp"
	"maps"
	"slices"

	"tidewater.example/sealed/internal/base/code"
	"tidewater.example/sealed/internal/base/quorum"
	"tidewater.example/sealed/internal/protocol/committee"
)

// Pools lays nodes out in n pools whose sizes differ by at most one, keeping each
// operator's nodes together, because an operator can win only the seats of the
// pools that it is in. It is an error if the result fails CheckPools. The packing
// is a heuristic: close to that limit, a layout by hand may pass where this fails.
func Pools(nodes []committee.Node, n quorum.Size) ([][]committee.Node, error) {
	if !n.Valid() || len(nodes) < int(n) {
		return nil, code.BadConfig.Errorf("dealers: cannot fill %d seats from %d nodes; choose %d to %d seats, and have a node for each",
			n, len(nodes), quorum.MinSeats, quorum.MaxSeats)
	}
	room := make([]int, n)
	for i := range nodes {
		room[i%int(n)]++
	}
	owned := map[string][]committee.Node{}
	for _, node := range nodes {
		owned[node.Operator] = append(owned[node.Operator], node)
	}
	largestFirst := slices.SortedFunc(maps.Keys(owned), func(a, b string) int {
		return cmp.Or(len(owned[b])-len(owned[a]), cmp.Compare(a, b))
	})
	pools := make([][]committee.Node, n)
	seat := 0
	for _, operator := range largestFirst {
		// Operators that fill more than a pool go end to end. Giving each the best
		// fit would leave all the scraps to the last of them.
		large := len(owned[operator]) > slices.Max(room)
		for rest := owned[operator]; len(rest) > 0; {
			if !large || room[seat] == 0 {
				seat = bestFit(room, len(rest))
			}
			k := min(room[seat], len(rest))
			pools[seat] = append(pools[seat], rest[:k]...)
			room[seat], rest = room[seat]-k, rest[k:]
		}
	}
	return pools, CheckPools(pools)
}

// bestFit returns the tightest pool that has room for all, or else the roomiest.
func bestFit(room []int, want int) int {
	best := slices.Index(room, slices.Max(room))
	for seat := range room {
		if want <= room[seat] && room[seat] < room[best] {
			best = seat
		}
	}
	return best
}

// CheckPools refuses a layout with an empty pool, or in which one operator could
// win more seats than may be faulty.
func CheckPools(pools [][]committee.Node) error {
	n := quorum.Size(len(pools))
	if !n.Valid() {
		return code.BadConfig.Errorf("%d pools: want %d to %d", n, quorum.MinSeats, quorum.MaxSeats)
	}
	reach := map[string]quorum.Seats{}
	for seat, pool := range pools {
		if len(pool) == 0 {
			return code.BadConfig.Errorf("pool %d has no node", seat)
		}
		for _, node := range pool {
			reach[node.Operator] |= 1 << seat
		}
	}
	for _, operator := range slices.Sorted(maps.Keys(reach)) {
		if seats := reach[operator].Len(); seats > n.Faulty() {
			return code.BadConfig.Errorf("operator %q could hold %d of %d seats, and the limit is %d: add other operators' nodes or remove some of its own",
				operator, seats, n, n.Faulty())
		}
	}
	return nil
}
