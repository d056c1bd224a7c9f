package handover

import (
	"errors"
	"slices"

	"tidewater.example/sealed/internal/base/quorum"
	"tidewater.example/sealed/internal/base/wire"
	"tidewater.example/sealed/internal/crypto/group"
	"tidewater.example/sealed/internal/crypto/vault"
)

// A rescue adds up a dealer's shares: from the ledger where it can, and with
// its peers' help where it was cheated or its sub-shares are in escrow.
type rescue struct {
	sum     Pair
	escrows []*escrow
	gaps    []*gap
	// doubted says that two computations disagreed, so the fault may be this
	// machine's. The dealer then accuses nobody, and begins again.
	doubted bool
	repeat  timer
}

// A term is one chosen re-sharing, and its weight in the dealer's shares.
type term struct {
	deal   *Deal
	weight group.Scalar
}

// An escrow is a sub-share for which the dealer is gathering partials.
type escrow struct {
	term
	from     quorum.Seats
	partials EscrowPartials
}

// A gap is a bad sub-share, which the dealer interpolates from those of its peers.
type gap struct {
	term
	complaint *Complaint
	spoilt    EscrowPartials // stands for the complaint if the sub-share was in escrow
	from      quorum.Seats
	values    [quorum.MaxSeats]Pair
}

func newRescue(from *origin, k *Secrets) *rescue {
	r := new(rescue)
	for j, weight := range group.Lagrange(dealersOf(from.deals)) {
		t := term{from.deals[j], weight}
		if k.Late {
			r.escrows = append(r.escrows, &escrow{term: t})
		} else if sub, good := t.deal.Open(k.Seat, &k.Resharing); good {
			r.sum.addScaled(&weight, &sub)
		} else if complaint := t.deal.accuse(k, from.keys[k.Seat]); complaint != nil {
			r.gaps = append(r.gaps, &gap{term: t, complaint: complaint})
		} else {
			r.doubted = true
		}
	}
	return r
}

// beginRescue starts to add up the dealer's shares, or starts again.
func (p *Participant) beginRescue(s *State) {
	p.endRescue()
	p.tenure.rescue = newRescue(&s.origin, p.tenure.secrets)
	p.finishRescue(s)
}

// finishRescue fills the gaps for which enough peers have answered, and takes the
// shares if nothing more is missing.
func (p *Participant) finishRescue(s *State) {
	t, r := p.tenure, p.tenure.rescue
	r.gaps = slices.DeleteFunc(r.gaps, func(g *gap) bool { return r.fill(g, t.seat) })
	if len(r.gaps)+len(r.escrows) > 0 || r.doubted {
		return
	}
	r.doubted = !r.sum.liesOn(s.vault, s.draw, t.seat)
	if !r.doubted {
		t.secrets.Shares = new(r.sum)
		p.dirty, p.out.KeysChanged = true, true
		p.endRescue()
	}
}

// fill adds a gap's sub-share to the sum if a threshold of peers have sent theirs, and reports whether it did.
func (r *rescue) fill(g *gap, seat int) bool {
	if g.from.Len() < len(g.deal.Vault) {
		return false
	}
	weights := vault.Weights(g.from, seat)
	for peer := range g.from.Each() {
		r.sum.addScaled(weights[0].Mul(&weights[0], &g.weight), &g.values[peer])
		weights = weights[1:]
	}
	return true
}

func (p *Participant) endRescue() {
	if t := p.tenure; t != nil && t.rescue != nil {
		t.rescue.sum = Pair{}
		for _, e := range t.rescue.escrows {
			clear(e.partials)
		}
		t.rescue = nil
	}
}

// plead asks each peer for what it has yet to give.
func (p *Participant) plead(s *State, nowMs uint64) {
	t := p.tenure
	if t.rescue == nil || t.secrets.Late && !p.holdsLateKey(s) || !t.rescue.repeat.every(repeatMs, nowMs) {
		return
	}
	if t.rescue.doubted {
		p.beginRescue(s)
		if t.rescue == nil {
			return
		}
		t.rescue.repeat = startedAt(nowMs)
	}
	for seat, peer := range s.sitting.Seats {
		if plea := t.rescue.pleaTo(seat, t.epoch); seat != t.seat && s.origin.offered(seat) && plea.pleads() {
			p.out.Direct = append(p.out.Direct, Message{To: peer, Body: wire.Marshal(plea)})
		}
	}
}

// holdsLateKey reports whether the ledger has this dealer's own late offer.
func (p *Participant) holdsLateKey(s *State) bool {
	k := p.tenure.secrets
	return s.origin.late[k.Seat] == new(group.Point).BaseMul(&k.Resharing).Encode()
}

func (r *rescue) pleaTo(seat int, epoch uint64) *Opening {
	plea := &Opening{Epoch: epoch, Claim: slices.ContainsFunc(r.escrows, func(e *escrow) bool { return !e.from.Has(seat) })}
	for _, g := range r.gaps {
		switch {
		case g.from.Has(seat):
		case g.complaint != nil:
			plea.Complaints = append(plea.Complaints, *g.complaint)
		default:
			plea.Spoilt = append(plea.Spoilt, g.spoilt)
		}
	}
	return plea
}

// collect takes what a peer has sent in answer to a plea.
func (p *Participant) collect(s *State, seat int, m *Opening) error {
	r := p.tenure.rescue
	if r == nil {
		return nil
	}
	defer p.finishRescue(s)
	for _, sub := range m.SubShares {
		for _, g := range r.gaps {
			if g.deal.Dealer != sub.Dealer || g.from.Has(seat) {
				continue
			}
			if !g.deal.holds(seat, &sub.Pair) {
				return errors.New("its sub-share fails the commitments")
			}
			g.from.Add(seat)
			g.values[seat] = sub.Pair
		}
	}
	if len(m.Release) == 0 || len(r.escrows) == 0 {
		return nil
	}
	return p.collectRelease(s, seat, m.Release)
}

// collectRelease takes a peer's partials, and opens each escrow that then has a threshold of them. Only a
// partial that verifies counts as given, so a peer whose release was damaged or forged is asked again.
func (p *Participant) collectRelease(s *State, from int, release []byte) error {
	t, r := p.tenure, p.tenure.rescue
	partials, err := s.OpenRelease(from, t.seat, &t.secrets.Resharing, release)
	if err != nil {
		return err
	}
	defer clear(partials)
	for _, partial := range partials {
		i := slices.IndexFunc(r.escrows, func(e *escrow) bool { return e.deal.Dealer == partial.Dealer })
		if i < 0 || r.escrows[i].from.Has(partial.From) {
			continue
		}
		e := r.escrows[i]
		if _, err := e.deal.checkEscrowPartial(t.seat, &partial); err != nil {
			return err
		}
		e.from.Add(partial.From)
		e.partials = append(slices.Grow(e.partials, len(e.deal.Vault)-len(e.partials)), partial) // growing later would leave copies
		if len(e.partials) == len(e.deal.Vault) {
			r.open(e, &s.origin, t.seat)
			r.escrows = slices.Delete(r.escrows, i, i+1)
		}
	}
	return nil
}

// open adds an escrow's sub-share to the sum, or makes a gap of it if its dealer has spoilt it.
func (r *rescue) open(e *escrow, from *origin, seat int) {
	slices.SortFunc(e.partials, func(a, b EscrowPartial) int { return a.From - b.From })
	defer clear(e.partials)
	switch sub, good, _ := e.deal.OpenEscrow(seat, e.partials); {
	case good:
		r.sum.addScaled(&e.weight, &sub)
	case e.deal.confirmsSpoilt(seat, from.keys, e.partials):
		r.gaps, r.repeat = append(r.gaps, &gap{term: e.term, spoilt: slices.Clone(e.partials)}), timer{}
	default:
		r.doubted = true
	}
}

// OpenRelease decrypts a peer's release to a sitting seat, with the secret of that seat's late offer.
func (s *State) OpenRelease(from, seat int, key *group.Scalar, release []byte) (partials EscrowPartials, err error) {
	aead, err := s.releaseCipher(from, seat, key, s.origin.keys[from])
	if err != nil {
		return nil, err
	}
	plain, err := aead.Open(nil, nil, release, nil)
	if err != nil {
		return nil, errors.New("its release does not decrypt")
	}
	defer clear(plain)
	err = wire.Unmarshal(plain, &partials)
	return partials, err
}
