package catchup

import (
	"encoding/binary"
	"slices"
	"time"

	"tidewater.example/sealed/internal/committee"
	"tidewater.example/sealed/internal/quorum"
	"tidewater.example/sealed/internal/sign"
)

// grudges holds until when each node is asked last. That is all that they
// decide, so a grudge held wrongly costs a little time.
type grudges map[sign.PublicKey]time.Time

func (g grudges) has(now time.Time, key sign.PublicKey) bool { return now.Before(g[key]) }

// Shun notes that a node of the ledger failed this one, or lied to it.
func (p *Planner) Shun(now time.Time, key sign.PublicKey) { p.shunned[key] = now.Add(shunFor) }

// Mute notes that a node was slow with a column. It may yet be good for blocks.
func (p *Planner) Mute(now time.Time, key sign.PublicKey) { p.mute[key] = now.Add(shunFor) }

// Avoids reports whether a node was lately shunned or mute.
func (p *Planner) Avoids(now time.Time, key sign.PublicKey) bool {
	return p.shunned.has(now, key) || p.mute.has(now, key)
}

// source returns the node to wait on for blocks. It prefers the seat's dealer,
// which sends the seat's column too.
func (p *Planner) source(now time.Time, v View) committee.Node {
	if v.Seat >= 0 && !v.Dealer {
		if dealer := v.Committee.Seats[v.Seat].Node; !p.shunned.has(now, dealer.Key) {
			return dealer
		}
	}
	return p.Sources(now, v, 0)[0]
}

// Sources returns every other node: the outgoing dealers and those of the likely seats,
// the other dealers, the standbys, and last those that it avoids, whatever their role.
func (p *Planner) Sources(now time.Time, v View, likely quorum.Seats) []committee.Node {
	var first, second, third, last []committee.Node
	for _, seat := range p.seatOrder(v) {
		for _, node := range p.Pool(v, seat) {
			switch {
			case p.Avoids(now, node.Key):
				last = append(last, node)
			case v.Outgoing != nil && node.Key == v.Outgoing.Seats[seat].Key:
				first = append(first, node)
			case node.Key != v.Committee.Seats[seat].Key:
				third = append(third, node)
			case likely.Has(seat):
				first = append(first, node)
			default:
				second = append(second, node)
			}
		}
	}
	return slices.Concat(first, second, third, last)
}

// seatOrder returns every seat. Unless the order is to be random, each node starts at a
// seat of its own, which spreads the load and keeps it on the same few links.
func (p *Planner) seatOrder(v View) []int {
	size := len(v.Committee.Seats)
	if v.Shuffled {
		return p.random.Perm(size)
	}
	seats, start := make([]int, size), int(binary.BigEndian.Uint16(p.self[:]))
	for i := range seats {
		seats[i] = (start + i) % size
	}
	return seats
}

// Pool returns the other nodes of a seat: its dealer, its outgoing dealer, and the rest.
func (p *Planner) Pool(v View, seat int) []committee.Node {
	nodes := []committee.Node{v.Committee.Seats[seat].Node}
	if v.Outgoing != nil && v.Outgoing.Seats[seat].Key != nodes[0].Key {
		nodes = append(nodes, v.Outgoing.Seats[seat].Node)
	}
	dealers := len(nodes)
	for _, node := range v.Pools[seat] {
		if node.Key != nodes[0].Key && node.Key != nodes[dealers-1].Key {
			nodes = append(nodes, node)
		}
	}
	return slices.DeleteFunc(nodes, func(node committee.Node) bool { return node.Key == p.self })
}
