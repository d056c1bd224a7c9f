package handover

import (
	"slices"

	"tidewater.example/sealed/internal/base/code"
	"tidewater.example/sealed/internal/base/wire"
	"tidewater.example/sealed/internal/crypto/sign"
	"tidewater.example/sealed/internal/protocol/committee"
	"tidewater.example/sealed/internal/protocol/ratchet"
)

// A Rekey is a node's next key, or its operator's reset. It belongs to no attempt, and
// carries its own signatures.
type Rekey struct{ ratchet.Note }

// Encode returns the note by which r is posted.
func (r *Rekey) Encode() []byte { return wire.Marshal(&Note{Body: r}) }

// Offer returns the offer that r carries, or nil.
func (r *Rekey) Offer() *Offer {
	offer := new(Offer)
	if wire.Unmarshal(r.Payload, offer) != nil {
		return nil
	}
	return offer
}

// CheckExpiry reports whether a block with this time may order r.
func (r *Rekey) CheckExpiry(timeMs uint64) error {
	if r.Expired(timeMs) {
		return code.Replayed.Errorf("the reset of %v has expired; make a new one", r.Node)
	}
	return nil
}

// RekeyIn returns the rekey or reset that an encoded note is, or nil.
func RekeyIn(note []byte) *Rekey {
	var n Note
	if wire.Unmarshal(note, &n) != nil {
		return nil
	}
	rekey, _ := n.Body.(*Rekey)
	return rekey
}

// KeyEntry returns what the ledger knows of a node's key, or nil. The caller must not change it.
func (s *State) KeyEntry(id sign.PublicKey) *ratchet.Entry { return s.keys.Entry(id) }

// NodeKey returns the current key of a node that the ledger lists.
func (s *State) NodeKey(id sign.PublicKey) sign.PublicKey { return s.keys.Entry(id).Key }

// Overdue returns the IDs of the nodes that have not rekeyed since the draw before last.
// An old copy of such a node may still be of use, and if it was a dealer, nothing shows
// that it has erased its keys.
func (s *State) Overdue() (ids []sign.PublicKey) {
	for _, e := range s.keys.Entries() {
		if e.Draws+1 < s.drawsEnded() && s.serves(e) {
			ids = append(ids, e.ID)
		}
	}
	return ids
}

// drawsEnded counts the draws that have closed or lapsed. The founding is the first.
func (s *State) drawsEnded() uint64 {
	if s.phase != Idle && !s.renewal || s.paused != nil {
		return s.round - 1
	}
	return s.round
}

// serves reports whether a node is in a pool, or has yet to leave a seat that it won before it was retired.
func (s *State) serves(e *ratchet.Entry) bool {
	if e.Membership != ratchet.Retired {
		return true
	}
	_, seated := s.sitting.SeatOf(e.ID)
	return seated || s.wonSeat(e.ID) >= 0
}

// wonSeat returns the seat that a node has won in the running attempt, or -1.
func (s *State) wonSeat(id sign.PublicKey) int {
	return slices.IndexFunc(s.winners, func(n committee.Node) bool { return n.Key == id })
}

func (s *State) screenRekey(r *Rekey) error {
	if err := s.keys.Screen(&r.Note); err != nil {
		return err
	}
	// The closing block fixes late winners' voting keys, so nothing may follow the note that closes it.
	if !s.serves(s.keys.Entry(r.Node)) || s.phase == Closed {
		return code.Replayed.Errorf("%s of %v comes after its time", r.Kind(), r.Node)
	}
	return nil
}

// applyRekey takes the next key whatever becomes of the offer inside. A node signs no
// other rekey until this one is taken, so a late offer would otherwise stop its ratchet.
func (s *State) applyRekey(r *Rekey, env Env) error {
	if err := r.CheckExpiry(env.TimeMs); err != nil {
		return err
	}
	keys, err := s.keys.Apply(s.rules.Ledger, &r.Note, s.drawsEnded())
	if err != nil {
		return err
	}
	s.keys = keys
	s.takeStocked(r)
	s.takeLateOffer(r)
	seat, offer := s.timelyOffer(r)
	if offer == nil || !s.fresh(offer) {
		return nil
	}
	s.offers[seat] = offer
	s.offered.Add(seat)
	if s.offered.Len() == s.size().Quorum() {
		s.enter(Keying, env)
	}
	return nil
}

// timelyOffer returns the offer in r and its seat, if it is proven and the running attempt waits for it.
func (s *State) timelyOffer(r *Rekey) (int, *Offer) {
	seat, offer := s.wonSeat(r.Node), r.Offer()
	if offer == nil || seat < 0 || s.phase != Keying || s.offered.Has(seat) || !offer.proven(s.Scope(), seat) {
		return -1, nil
	}
	return seat, offer
}

// fresh stops two liars from sharing a key, and anyone from keeping a key of this epoch.
// Proofs of possession already stop a liar from copying an honest one.
func (s *State) fresh(o *Offer) bool {
	used := o.Delivery == o.Resharing
	for i, old := range s.sitting.Seats {
		used = used || o.Signing == s.NodeKey(s.winners[i].Key) || o.Signing == old.Signing || o.uses(old.Delivery)
		if other := s.offers[i]; other != nil {
			used = used || o.Signing == other.Signing || o.uses(other.Delivery) || o.uses(other.Resharing)
		}
	}
	return !used
}

func idsOf(nodes []committee.Node) []sign.PublicKey {
	ids := make([]sign.PublicKey, len(nodes))
	for i := range nodes {
		ids[i] = nodes[i].Key
	}
	return ids
}
