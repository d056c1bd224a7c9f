package handover

import (
	"encoding/binary"
	"io"

	"tidewater.example/sealed/internal/base/code"
	"tidewater.example/sealed/internal/base/quorum"
	"tidewater.example/sealed/internal/base/wire"
	"tidewater.example/sealed/internal/crypto/sign"
	"tidewater.example/sealed/internal/protocol/ratchet"
)

const (
	// courierMs is how often a node picks another dealer for a routine rekey, in case
	// those that have it are faulty.
	courierMs = 15_000
	// maxCouriers is how many of its latest picks the node goes on sending to. Each is thus
	// kept for a minute, since under load its turn to propose may be 40 s away.
	maxCouriers = 4
)

// A courier picks the few dealers to which a node sends a routine rekey. If 600 nodes each
// dialled all 64 dealers, the handshakes alone would hold up the new committee.
type courier struct {
	seats  []int // oldest first
	chosen timer
	sent   timer
}

// LockedOut reports whether the node's key is not the one that the ledger lists, as of the
// last Step. The node then signs no rekey, but goes on serving a seat whose keys it holds.
func (p *Participant) LockedOut() bool {
	return p.verdict == ratchet.LockedOut || p.verdict == ratchet.Resetting
}

// WantsReset reports whether TakeReset would accept a reset that is new enough.
func (p *Participant) WantsReset() bool { return p.verdict == ratchet.LockedOut }

// TakeReset replaces the node's key file by one from its operator, or erases that one and
// says why not. It does so only while the node is locked out, since the key that it would
// otherwise destroy may be a seat's voting key. The next Step has the file saved.
//
// nowMs is the later of the node's clock and the ledger's time, since a reset expires by either.
func (p *Participant) TakeReset(s *State, reset *ratchet.File, nowMs uint64) error {
	if err := p.checkReset(s, reset, nowMs); err != nil {
		reset.Erase()
		return err
	}
	reset.Voted = p.LastSeated() // a lost key file has forgotten it, and the secrets may be lost next
	p.key.Erase()
	p.key, p.verdict, p.keyDirty, p.courier = reset, ratchet.Resetting, true, courier{}
	if p.tenure != nil && p.tenure.secrets == nil {
		p.tenure = nil // the next Step seats it again, since the reset may bring back its voting key
	}
	return nil
}

func (p *Participant) checkReset(s *State, reset *ratchet.File, nowMs uint64) error {
	e := s.keys.Entry(p.key.ID)
	if !p.WantsReset() || e == nil {
		return code.Unavailable.Errorf("a node takes up a reset only while the ledger lists it and it is locked out")
	}
	if reset.Key != nil || reset.Pending == nil || !reset.Pending.Note.IsReset() {
		return code.Malformed.Errorf("it is a key file, but no reset")
	}
	switch note := &reset.Pending.Note; {
	case reset.ID != e.ID || note.Node != e.ID || !note.Signed(s.rules.Ledger, e.Operator):
		return code.Unauthenticated.Errorf("it is not signed for this node and ledger by the operator's key %v", e.Operator)
	case note.Generation <= e.Generation && note.Hash(s.rules.Ledger) != e.Note:
		return code.Replayed.Errorf("its generation is %d, but the ledger has %d", note.Generation, e.Generation)
	case note.Expired(nowMs) && note.Hash(s.rules.Ledger) != e.Note:
		return code.Replayed.Errorf("it has expired: it is over a day old, the clock of the machine that made it is slow, or the ledger is dated ahead of that clock")
	}
	return nil
}

// followKey holds the key file against the ledger, and erases a key that the ledger has replaced.
func (p *Participant) followKey(s *State, nowMs uint64) {
	var changed bool
	p.verdict, changed = p.key.Follow(s.rules.Ledger, s.keys.Entry(p.key.ID))
	if changed {
		p.keyDirty, p.courier = true, courier{}
	}
	// The ledger will not take this reset any more, so the node raises the alarm again and wants another.
	if p.verdict == ratchet.Resetting && p.key.Pending.Note.Expired(nowMs) {
		p.verdict = ratchet.LockedOut
	}
}

// mayRekey reports whether the node can sign a new rekey now.
func (p *Participant) mayRekey() bool { return p.verdict == ratchet.Current && p.key.Pending == nil }

func (p *Participant) rekey(s *State, offer []byte) {
	p.key.Rekey(s.rules.Ledger, s.drawsEnded(), offer, p.rand)
	p.keyDirty = true
}

// LoadSpare hands over the last Output.Spare, if there is a good one. Call it before the first Step.
func (p *Participant) LoadSpare(spare []byte) {
	if wire.Unmarshal(spare, &p.spare) != nil {
		p.spare = ratchet.Spare{}
	}
}

// keepSpare has the spare hold each key that is, or may become, a voting key which the node could lack.
func (p *Participant) keepSpare(s *State) {
	var wanted sign.PublicKey
	if t := p.tenure; t.seated && t.secrets == nil {
		wanted = s.sitting.Seats[t.seat].Signing
	}
	if e := s.keys.Entry(p.key.ID); e != nil && p.spare.Follow(s.rules.Ledger, p.key, e, wanted) {
		p.out.Spare = wire.Marshal(&p.spare)
	}
}

// postRekey rekeys once after each draw, to claim an escrow, and to end its joining. It repeats the pending note until the ledger has it.
func (p *Participant) postRekey(s *State, in Input) {
	e := s.keys.Entry(p.key.ID)
	if e == nil || !s.serves(e) {
		return
	}
	// The late offer serves as the rekey after the draw, so it takes no more of the node's allowance.
	t := p.tenure
	unclaimed := t.secrets != nil && s.Unclaimed().Has(t.seat)
	switch {
	case !p.mayRekey():
	case unclaimed:
		p.rekey(s, s.LateOffer(t.seat, &t.secrets.Resharing))
	case e.Membership == ratchet.Joining && in.Ready && s.wonSeat(e.ID) < 0:
		p.rekey(s, stocked)
	case e.Draws < s.drawsEnded() && !in.Busy:
		p.rekey(s, nil)
	}
	if p.key.Pending == nil || p.verdict != ratchet.Current && p.verdict != ratchet.Resetting {
		return
	}
	// A winner's offer is in this note or waits behind it, and the handover, or its escrow, waits for that.
	seat := s.wonSeat(p.key.ID)
	urgent := unclaimed || seat >= 0 && s.phase == Keying && !s.offered.Has(seat)
	hastened := urgent && !p.duties.hastened
	if !p.courier.sent.every(repeatMs, in.NowMs) && !hastened {
		return
	}
	note := (&Rekey{p.key.Pending.Note}).Encode()
	switch {
	case p.verdict == ratchet.Resetting:
		p.out.Reset = note
	case urgent:
		p.out.Rekey, p.out.RekeyTo = note, s.size().All()
	default:
		p.out.Rekey, p.out.RekeyTo = note, p.courier.pick(s.size(), in.NowMs, p.rand)
	}
	p.duties.hastened = p.duties.hastened || urgent
}

// pick chooses at random, so that liars cannot know whose rekeys they will be left with.
func (c *courier) pick(n quorum.Size, nowMs uint64, rand io.Reader) (to quorum.Seats) {
	if c.chosen.every(courierMs, nowMs) {
		var random [8]byte
		mustRead(rand, random[:])
		c.seats = append(c.seats, int(binary.BigEndian.Uint64(random[:])%uint64(n)))
		c.seats = c.seats[max(0, len(c.seats)-maxCouriers):]
	}
	for _, seat := range c.seats {
		to.Add(seat)
	}
	return to
}
