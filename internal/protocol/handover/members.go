package handover

import (
	"bytes"
	"slices"

	"tidewater.example/sealed/internal/base/code"
	"tidewater.example/sealed/internal/crypto/sign"
	"tidewater.example/sealed/internal/protocol/committee"
	"tidewater.example/sealed/internal/protocol/ratchet"
)

// Decrees add, move and retire nodes. A draw copies the pools when it opens, and knows nodes
// by their places there, so none of this bears on a draw that anyone can know.

// stocked is the payload of the rekey by which a joining node says that it holds its seat's columns.
var stocked = []byte{1}

// Add lists nodes that the authority has put into pools. It refuses an ID that was ever listed before.
func (s *State) Add(nodes ...committee.Node) error {
	keys, err := s.keys.List(nodes...)
	if err != nil {
		return err
	}
	if s.sitting.Version > committee.FirstVersion {
		keys = keys.Mark(ratchet.Joining, idsOf(nodes)...)
	}
	s.keys = keys
	s.progress++
	return nil
}

// Replace records that the authority has put node in the place of another.
func (s *State) Replace(old sign.PublicKey, node committee.Node) error {
	err := s.Add(node)
	if err == nil {
		s.keys = s.keys.Mark(ratchet.Retired, old)
	}
	return err
}

// Retire records that the authority has taken nodes out of a seat's pool, and left the given ones.
// It refuses unless one of those holds the seat's columns.
func (s *State) Retire(left []committee.Node, nodes ...committee.Node) error {
	wasActive := slices.ContainsFunc(nodes, s.active)
	if wasActive && !slices.ContainsFunc(left, s.active) {
		return code.BadNote.Errorf("no node that would be left in the pool of %s holds its columns yet; wait until `sealed status` no longer shows them as joining",
			committee.Printable(nodes[0].Name))
	}
	s.keys = s.keys.Mark(ratchet.Retired, idsOf(nodes)...)
	s.progress++
	return nil
}

// Move records the new addresses of nodes. A committee keeps its addresses, so if one is a dealer's, a renewal follows.
func (s *State) Move(nodes ...committee.Node) {
	for _, node := range nodes {
		s.keys = s.keys.Move(node.Key, node.Address)
	}
	s.winners = s.readdressed(s.winners)
	s.progress++
}

// Retired returns the ID and the address of each node that has been retired or replaced.
func (s *State) Retired() (nodes []committee.Node) {
	for _, e := range s.keys.Entries() {
		if e.Membership == ratchet.Retired {
			nodes = append(nodes, committee.Node{Name: e.Address, Address: e.Address, Key: e.ID})
		}
	}
	return nodes
}

// Joining reports whether a node has been added, and has yet to say that it holds its seat's columns.
func (s *State) Joining(id sign.PublicKey) bool {
	e := s.keys.Entry(id)
	return e != nil && e.Membership == ratchet.Joining
}

func (s *State) active(node committee.Node) bool {
	return s.keys.Entry(node.Key).Membership == ratchet.Active
}

// drawable returns a copy of the pools without their joining nodes. A pool that has only
// such nodes, because all its others were replaced, stays whole: its seat must go to someone.
func (s *State) drawable(pools [][]committee.Node) [][]committee.Node {
	clone := make([][]committee.Node, len(pools))
	for seat, pool := range pools {
		clone[seat] = slices.DeleteFunc(slices.Clone(pool), func(n committee.Node) bool { return s.Joining(n.Key) })
		if len(clone[seat]) == 0 {
			clone[seat] = slices.Clone(pool)
		}
	}
	return clone
}

// takeStocked ends a node's joining if its rekey says that it is stocked, as an offer does too.
func (s *State) takeStocked(r *Rekey) {
	if s.Joining(r.Node) && (bytes.Equal(r.Payload, stocked) || r.Offer() != nil) {
		s.keys = s.keys.Mark(ratchet.Active, r.Node)
	}
}

// readdressed returns a copy of some nodes with their latest addresses.
func (s *State) readdressed(nodes []committee.Node) []committee.Node {
	nodes = slices.Clone(nodes)
	for i := range nodes {
		nodes[i].Address = s.keys.Entry(nodes[i].Key).Address
	}
	return nodes
}

// dealerHasMoved reports whether the sitting committee lists an address that a decree has changed.
func (s *State) dealerHasMoved() bool {
	return slices.ContainsFunc(s.sitting.Seats, func(seat committee.Seat) bool { return seat.Address != s.keys.Entry(seat.Key).Address })
}
