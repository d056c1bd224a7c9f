package ibft

import (
	"slices"

	"tidewater.example/sealed/internal/base/quorum"
	"tidewater.example/sealed/internal/crypto/sign"
	"tidewater.example/sealed/internal/protocol/seal"
)

// A referee stands in for signatures. An honest seat's is an entry in a table, and the liars have signed everything.
type referee struct {
	signed   map[Statement]quorum.Seats
	once     map[Statement]quorum.Seats // by kind, height and round alone
	sealable map[uint64]Statement       // the first commit at each height that has a quorum, whoever knows of it
}

func newReferee() referee {
	return referee{make(map[Statement]quorum.Seats), make(map[Statement]quorum.Seats), make(map[uint64]Statement)}
}

// forgery is a signature that holds for nothing.
var forgery = sign.Signature{63: 1}

// Sign also holds an honest dealer to the rules on which the proof of safety rests.
func (p *node) Sign(st Statement) (signature sign.Signature) {
	copy(signature[:], st.Block.Hash[:])
	if p.liars.Has(p.seat) {
		return signature
	}
	if st.Kind == vouch {
		p.signed[st] |= only(p.seat)
		return signature
	}
	at, position := place{st.Height, st.Round}, Statement{Kind: st.Kind, Height: st.Height, Round: st.Round}
	repeats := p.signed[st].Has(p.seat)
	sealed, isSealed := p.sealable[st.Height]
	switch commit, report := p.last[Commit], p.last[Report]; {
	case p.once[position].Has(p.seat) && !repeats:
		p.fail("seat %d signed twice: kind %d at %v", p.seat, st.Kind, at)
	case st.Kind == Report && commit.height == st.Height && commit.round < st.Round && st.Mark <= commit.round:
		p.fail("seat %d hid its lock at %v", p.seat, at)
	case st.Kind == Commit && report.height == st.Height && st.Round < report.round && !repeats:
		p.fail("seat %d committed in a round that it had left, at %v", p.seat, at)
	case st.Kind == Commit && p.quorumOf(Prepare, at, st.Block, 1).Seats.Len() < p.n.Quorum():
		p.fail("seat %d committed a block that no quorum had prepared, at %v", p.seat, at)
	case st.Kind == Prepare && isSealed && st.Round > sealed.Round && st.Block != sealed.Block:
		p.fail("seat %d prepared a rival of a sealed block at %v", p.seat, at)
	}
	p.last[st.Kind] = at
	p.once[position] |= only(p.seat)
	p.signed[st] |= only(p.seat)
	switch {
	case st.Kind != Commit || (p.signed[st]|p.liars).Len() < p.n.Quorum():
	case !isSealed:
		p.sealable[st.Height] = st
	case sealed.Block != st.Block:
		p.fail("fork at height %d", st.Height)
	}
	return signature
}

func (s *sim) Forged(height uint64, v *Votes) (forged quorum.Seats) {
	var genuine quorum.Seats
	i := 0
	for seat := range v.Seats.Each() {
		if i == 0 || v.Signed[i].Mark != v.Signed[i-1].Mark {
			genuine = s.signed[v.Statement(height, i)] | s.liars
		}
		if !genuine.Has(seat) || v.Signed[i].Signature == forgery {
			forged.Add(seat)
		}
		i++
	}
	return forged
}

func (s *sim) isSeal(height uint64, v *Votes) bool {
	return v.Kind == Commit && v.Seats.Len() >= s.n.Quorum() && s.Forged(height, v) == 0
}

// quorumOf returns the votes that the liars can show: their own, and all that anyone has signed with a mark up to highest.
func (s *sim) quorumOf(kind Kind, at place, block seal.BlockID, highest int) *Votes {
	signers := make([]quorum.Seats, highest+1)
	for mark := range signers {
		signers[mark] = s.liars | s.signed[Statement{kind, at.height, at.round, block, mark}]
	}
	v := &Votes{Kind: kind, Round: at.round, Block: block, Signed: make([]Signed, 0, s.Seats)}
	for seat := range s.Seats {
		if mark := slices.IndexFunc(signers, func(s quorum.Seats) bool { return s.Has(seat) }); mark >= 0 {
			v.Seats.Add(seat)
			v.Signed = append(v.Signed, Signed{Mark: mark})
		}
	}
	return v
}

func (s *sim) learn(height uint64, b *Block) {
	if !slices.ContainsFunc(s.known[height], func(k *Block) bool { return k.ID() == b.ID() }) {
		s.known[height] = append(s.known[height], b)
	}
}
