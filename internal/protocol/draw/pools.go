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
	pools := pack(nodes, Sizes(len(nodes), n), operatorOf)
	return pools, CheckPools(pools)
}

func operatorOf(node committee.Node) string { return node.Operator }

// groups returns the nodes that share each name, the largest group first.
func groups(nodes []committee.Node, nameOf func(committee.Node) string) [][]committee.Node {
	named := map[string][]committee.Node{}
	for _, node := range nodes {
		named[nameOf(node)] = append(named[nameOf(node)], node)
	}
	return slices.SortedFunc(maps.Values(named), func(a, b []committee.Node) int {
		return cmp.Or(len(b)-len(a), cmp.Compare(nameOf(a[0]), nameOf(b[0])))
	})
}

// pack fills pools of the given sizes, and keeps the nodes that share a name together.
func pack(nodes []committee.Node, sizes []int, nameOf func(committee.Node) string) [][]committee.Node {
	pools, room := make([][]committee.Node, len(sizes)), slices.Clone(sizes)
	seat := 0
	for _, rest := range groups(nodes, nameOf) {
		// Groups that fill more than a pool go end to end. Giving each the best
		// fit would leave all the scraps to the last of them.
		large := len(rest) > slices.Max(room)
		for len(rest) > 0 {
			if !large || room[seat] == 0 {
				seat = bestFit(room, len(rest))
			}
			k := min(room[seat], len(rest))
			pools[seat] = append(pools[seat], rest[:k]...)
			room[seat], rest = room[seat]-k, rest[k:]
		}
	}
	return pools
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

// reach returns the seats in whose pools each name has a node.
func reach(pools [][]committee.Node, nameOf func(committee.Node) string) map[string]quorum.Seats {
	seats := map[string]quorum.Seats{}
	for seat, pool := range pools {
		for _, node := range pool {
			seats[nameOf(node)] |= 1 << seat
		}
	}
	return seats
}

// CheckPools refuses a layout with an empty pool, or in which one operator could
// win more seats than may be faulty.
func CheckPools(pools [][]committee.Node) error {
	n := quorum.Size(len(pools))
	if !n.Valid() {
		return code.BadConfig.Errorf("%d pools: want %d to %d", n, quorum.MinSeats, quorum.MaxSeats)
	}
	for seat, pool := range pools {
		if len(pool) == 0 {
			return code.BadConfig.Errorf("pool %d has no node", seat)
		}
	}
	reaches := reach(pools, operatorOf)
	for _, operator := range slices.Sorted(maps.Keys(reaches)) {
		if seats := reaches[operator].Len(); seats > n.Faulty() {
			return code.BadConfig.Errorf("operator %q could hold %d of %d seats, and the limit is %d: add other operators' nodes or remove some of its own",
				operator, seats, n, n.Faulty())
		}
	}
	return nil
}
