package draw

import (
	"cmp"
	"slices"

	"tidewater.example/sealed/internal/base/quorum"
	"tidewater.example/sealed/internal/crypto/sign"
	"tidewater.example/sealed/internal/protocol/committee"
)

// A SiteOf returns the site of the node with a key, or "" if it names none.
type SiteOf func(sign.PublicKey) string

// Reach returns the seats that each named site could win, which are those of the pools that it has a node in.
func Reach(pools [][]committee.Node, siteOf SiteOf) map[string]quorum.Seats {
	named := reach(pools, func(node committee.Node) string { return siteOf(node.Key) })
	delete(named, "")
	return named
}

// PoolsBySite is [Pools], but keeps each pool within one site where the numbers allow it. The pools have the same
// sizes as those of Pools, because small pools are cheap to capture. See journal/sites-are-known.md.
// If no node names a site, it returns just what Pools does. The result may let a site win any number of seats.
func PoolsBySite(nodes []committee.Node, n quorum.Size, siteOf SiteOf) ([][]committee.Node, error) {
	nodes = slices.Clone(nodes)
	slices.SortStableFunc(nodes, func(a, b committee.Node) int { return cmp.Compare(siteOf(a.Key), siteOf(b.Key)) })
	byOperator, err := Pools(nodes, n)
	if byOperator == nil {
		return nil, err
	}
	// An operator that has nodes at many sites is in more pools this way, and its limit is the one that guards secrecy.
	bySite := packSites(nodes, n, siteOf)
	if CheckPools(bySite) != nil || err == nil && excess(bySite, siteOf) > excess(byOperator, siteOf) {
		return byOperator, err
	}
	return bySite, nil
}

// excess returns by how many seats the most crowded site is over the number that may be faulty.
func excess(pools [][]committee.Node, siteOf SiteOf) int {
	return max(0, widest(Reach(pools, siteOf))-quorum.Size(len(pools)).Faulty())
}

func widest(reaches map[string]quorum.Seats) (most int) {
	for _, seats := range reaches {
		most = max(most, seats.Len())
	}
	return most
}

// packSites gives each site, largest first, pools of its own. What is left of the
// sites shares the remaining pools with the nodes that name no site.
func packSites(nodes []committee.Node, n quorum.Size, siteOf SiteOf) (pools [][]committee.Node) {
	room := Sizes(len(nodes), n)
	var rest []committee.Node
	scrap := make(map[sign.PublicKey]string) // what should stay together among the rest
	for _, site := range groups(nodes, func(node committee.Node) string { return siteOf(node.Key) }) {
		name := siteOf(site[0].Key)
		if name == "" {
			for _, node := range site {
				scrap[node.Key] = node.Operator
			}
			rest = append(rest, site...)
			continue
		}
		var own []int
		own, room = takePools(room, len(site), n.Faulty())
		site = slices.Concat(groups(site, operatorOf)...)
		whole, left := site[:sum(own)], site[sum(own):]
		pools = append(pools, packSite(whole, own)...)
		for _, node := range left {
			// Scraps of one size are packed in the order of these names, which keeps an operator's together.
			scrap[node.Key] = left[0].Operator + " " + name
		}
		rest = append(rest, left...)
	}
	return append(pools, pack(rest, room, func(node committee.Node) string { return scrap[node.Key] })...)
}

// packSite fills one site's pools. The best fit keeps most operators whole but scatters the last
// ones, which are the same at every site, so the operators go end to end if that spreads none as far.
func packSite(nodes []committee.Node, sizes []int) [][]committee.Node {
	fitted := pack(nodes, sizes, operatorOf)
	var inTurn [][]committee.Node
	for _, size := range sizes {
		inTurn, nodes = append(inTurn, slices.Clone(nodes[:size])), nodes[size:]
	}
	if widest(reach(inTurn, operatorOf)) < widest(reach(fitted, operatorOf)) {
		return inTurn
	}
	return fitted
}

// takePools chooses the pools that a site of so many nodes fills alone, from sizes that fall by at most one.
// It prefers to keep the site within limit seats, then to leave no node over, and then the site's fair share of seats.
func takePools(room []int, nodes, limit int) (taken, others []int) {
	if len(room) == 0 {
		return nil, nil
	}
	total, large := sum(room), 0
	for large < len(room) && room[large] == room[0] {
		large++
	}
	var best []int
	// The choice is room[from:to], which has some of the larger pools and some of the smaller.
	for from := 0; from <= large; from++ {
		for to := large; to <= len(room); to++ {
			remaining := slices.Concat(room[:from], room[to:])
			left := nodes - sum(room[from:to])
			if left < 0 || len(remaining) > 0 && left >= slices.Min(remaining) {
				continue
			}
			seats := to - from + min(left, 1)
			unfair := (to-from)*total - nodes*len(room)
			cost := []int{max(seats, limit), left, max(unfair, -unfair)}
			if best == nil || slices.Compare(cost, best) < 0 {
				best, taken, others = cost, room[from:to], remaining
			}
		}
	}
	return taken, others
}

func sum(sizes []int) (total int) {
	for _, size := range sizes {
		total += size
	}
	return total
}
