package node

import (
	"encoding/binary"
	"slices"

	"tidewater.example/sealed/internal/crypto/sign"
	"tidewater.example/sealed/internal/net/peer"
	"tidewater.example/sealed/internal/protocol/committee"
	"tidewater.example/sealed/internal/protocol/handover"
	"tidewater.example/sealed/internal/protocol/ledger"
)

// A directory says who is who. It changes only with a note or an epoch.
type directory struct {
	names     map[sign.PublicKey]string // of every node and gateway, by ID
	addresses map[sign.PublicKey]string // likewise
	gateways  map[sign.PublicKey]bool
	seat      int // whose columns this node keeps, or -1 if it is in no pool, and neither sits nor is drawn
	dealer    bool

	dealers, nodes []committee.Node // by seat; and all that the registry lists
	unlisted       []committee.Node // see unlistedPeers

	// By ID, the key that gives a link each standing.
	insiders, outsiders map[sign.PublicKey]sign.PublicKey
}

func newDirectory(s *ledger.State, self sign.PublicKey) *directory {
	d := &directory{
		names: make(map[sign.PublicKey]string), gateways: make(map[sign.PublicKey]bool), seat: -1,
		addresses: make(map[sign.PublicKey]string),
		insiders:  make(map[sign.PublicKey]sign.PublicKey), outsiders: make(map[sign.PublicKey]sign.PublicKey),
	}
	d.dealers, d.nodes = s.Committee.Nodes(), slices.Concat(s.Registry.Pools...)
	for seat, pool := range s.Registry.Pools {
		for _, member := range pool {
			d.addresses[member.Key] = member.Address
			d.names[member.Key], d.outsiders[member.Key] = member.Name, s.Handover.NodeKey(member.Key)
			if member.Key == self {
				d.seat = seat
			}
		}
	}
	// A node that was replaced after it was drawn still serves its round.
	for seat, winner := range s.Handover.Incoming() {
		d.addresses[winner.Key] = winner.Address
		d.names[winner.Key], d.outsiders[winner.Key] = winner.Name, s.Handover.NodeKey(winner.Key)
		d.insiders[winner.Key] = s.Handover.IncomingKey(seat)
		if winner.Key == self {
			d.seat = seat
		}
	}
	for seat, dealer := range s.Committee.Seats {
		d.addresses[dealer.Key] = dealer.Address
		d.names[dealer.Key], d.outsiders[dealer.Key] = dealer.Name, s.Handover.NodeKey(dealer.Key)
		d.insiders[dealer.Key] = dealer.Signing
		if dealer.Key == self {
			d.seat, d.dealer = seat, true
		}
	}
	for _, g := range s.Registry.Gateways {
		d.addresses[g.Key] = g.Address
		d.names[g.Key], d.gateways[g.Key], d.insiders[g.Key] = g.Name, true, g.Key
	}
	return d
}

// unlistedPeers returns those that may hold history although the ledger does not list them: the nodes
// that were retired, and the seeds, by which an operator names such a node at a new address. They may be
// a thief's. So they have no standing, and are asked only as a last resort, for what proves itself.
func unlistedPeers(s *ledger.State, seeds []string) []committee.Node {
	peers := s.Handover.Retired()
	for i, address := range seeds {
		seed := committee.Node{Name: address, Address: address}
		binary.BigEndian.PutUint64(seed.Key[:], uint64(i)+1) // the fetcher tells peers apart by their IDs
		peers = append(peers, seed)
	}
	asked := make(map[string]bool)
	for _, listed := range slices.Concat(s.Committee.Nodes(), slices.Concat(s.Registry.Pools...)) {
		asked[listed.Address] = true
	}
	return slices.DeleteFunc(peers, func(p committee.Node) bool {
		again := asked[p.Address]
		asked[p.Address] = true
		return again
	})
}

func (pr *process) is(other committee.Node) bool { return other.Key == pr.self }

// seatOf returns the sitting seat that a caller speaks for, which takes its voting key.
func (v *view) seatOf(from peer.Caller) (seat int, ok bool) {
	seat, ok = v.Committee.SeatOf(from.Key)
	return seat, ok && from.Standing == peer.Insider
}

// roomFor says whose room on the agenda a caller's note takes, if any. The note is either
// verified, or too early to be checked.
//
// A node key is good for the node's own rekey and for a dealer's request for a refresh.
// A winner's verified note takes the room of the key that signed it, whoever brings it. That
// winner may also sit, and the sitting seat's key, which gives an insider's standing, may be
// lost or a thief's.
func (v *view) roomFor(from peer.Caller, note *ledger.Note, verified bool) (owner sign.PublicKey, ok bool) {
	if rekey := handover.RekeyIn(note.Handover); rekey != nil {
		return from.Key, rekey.IsReset() && v.gateways[from.Key] || !rekey.IsReset() && rekey.Node == from.Key
	}
	if winner, ok := handover.WinnerKey(note.Handover); ok && verified {
		return winner, true
	}
	return from.Key, from.Standing == peer.Insider || handover.IsAsk(note.Handover) && v.dealsOrWon(from.Key)
}

// standing gives a link a dealer's standing only by the seat's voting key, and a node's only
// by its current node key. So whoever holds an older key of a node is a stranger.
func (d *directory) standing(p peer.Party) peer.Standing {
	if key, listed := d.insiders[p.ID]; listed && p.Holds(key) {
		return peer.Insider
	}
	if key, listed := d.outsiders[p.ID]; listed && p.Holds(key) {
		return peer.Outsider
	}
	return peer.Stranger
}
