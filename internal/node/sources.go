package node

import (
	"encoding/binary"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"tidewater.example/sealed/internal/committee"
	"tidewater.example/sealed/internal/quorum"
	"tidewater.example/sealed/internal/remote"
	"tidewater.example/sealed/internal/sign"
)

// source returns the node to take blocks from: this seat's dealer, or else
// another that has not lately let this node down.
func (n *node) source(v *view) remote.Node {
	if v.seat >= 0 && !v.dealer {
		if dealer := v.Committee.Seats[v.seat].Node; !n.shunned.has(dealer.Key) {
			return remote.At(n.Network, dealer)
		}
	}
	return n.sources(v, 0)[0]
}

// sources returns every other node: the dealers of the likely seats, the other
// dealers, the standbys, and last the shunned. Each node starts at a seat of its
// own, which spreads the load and keeps it on the same few links.
func (n *node) sources(v *view, likely quorum.Seats) []remote.Node {
	size := len(v.Committee.Seats)
	start := int(binary.BigEndian.Uint16(n.self[:]))
	var first, second, third, last []remote.Node
	for i := range size {
		seat := (start + i) % size
		for j, node := range n.pool(v, seat) {
			switch {
			case n.avoided(node.Addr.Key):
				last = append(last, node)
			case j > 0 || node.Addr.Key != v.Committee.Seats[seat].Key:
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

// avoided reports whether a node lately failed this one, or kept it waiting.
func (n *node) avoided(key sign.PublicKey) bool { return n.shunned.has(key) || n.mute.has(key) }

// pool returns the other nodes of a seat, its dealer first.
func (n *node) pool(v *view, seat int) (nodes []remote.Node) {
	dealer := v.Committee.Seats[seat].Node
	if dealer.Key != n.self {
		nodes = append(nodes, remote.At(n.Network, dealer))
	}
	for _, node := range v.Registry.Pools[seat] {
		if node.Key != n.self && node.Key != dealer.Key {
			nodes = append(nodes, remote.At(n.Network, node))
		}
	}
	return nodes
}

// A shunList holds the nodes that lately failed this one. It only decides who is
// asked first, so being on it wrongly costs a little time.
type shunList struct {
	mu    sync.Mutex
	until map[sign.PublicKey]time.Time
}

const shunFor = 5 * time.Second

func (s *shunList) add(key sign.PublicKey) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.until == nil {
		s.until = make(map[sign.PublicKey]time.Time)
	}
	s.until[key] = time.Now().Add(shunFor)
}

func (s *shunList) remove(key sign.PublicKey) {
	s.mu.Lock()
	defer s.mu.Unlock()
	delete(s.until, key)
}

func (s *shunList) has(key sign.PublicKey) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	until, ok := s.until[key]
	return ok && time.Now().Before(until)
}

// A hintSet holds the nodes that lately claimed to be ahead. Each has the same
// chance to be asked, however often it claims so: a queue would go to the loudest.
type hintSet struct {
	added signal
	mu    sync.Mutex
	until map[committee.Node]time.Time
}

const hintLife = time.Second

func (s *hintSet) add(ahead committee.Node) {
	defer s.added.raise()
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.until == nil {
		s.until = make(map[committee.Node]time.Time)
	}
	s.until[ahead] = time.Now().Add(hintLife)
}

// draw takes one out, if there are any.
func (s *hintSet) draw(ahead *committee.Node) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	maps.DeleteFunc(s.until, func(_ committee.Node, until time.Time) bool { return time.Now().After(until) })
	if len(s.until) == 0 {
		return false
	}
	*ahead = slices.Collect(maps.Keys(s.until))[rand.IntN(len(s.until))]
	delete(s.until, *ahead)
	return true
}
