package handover

import (
	"tidewater.example/sealed/internal/base/quorum"
	"tidewater.example/sealed/internal/base/wire"
	"tidewater.example/sealed/internal/crypto/group"
	"tidewater.example/sealed/internal/crypto/sign"
	"tidewater.example/sealed/internal/crypto/vault"
	"tidewater.example/sealed/internal/protocol/ratchet"
)

// repeatMs is how often a note or a plea is sent until it has had its effect.
const repeatMs = 1_000

// A timer measures time on the node's own clock from its first use. It starts
// again if the clock goes back.
type timer struct {
	running bool
	sinceMs uint64
}

func startedAt(nowMs uint64) timer { return timer{running: true, sinceMs: nowMs} }

func (t *timer) elapsedMs(nowMs uint64) uint64 {
	if !t.running || nowMs < t.sinceMs {
		*t = startedAt(nowMs)
	}
	return nowMs - t.sinceMs
}

// every is true at first, and then once in each period.
func (t *timer) every(periodMs, nowMs uint64) bool {
	if t.running && t.elapsedMs(nowMs) < periodMs {
		return false
	}
	*t = startedAt(nowMs)
	return true
}

// A posting is a note that is made once and repeated.
type posting struct {
	note []byte
	sent timer
}

// duties is a node's work in one attempt. It is not saved: after a restart, all
// of it follows from the ledger and the secrets.
type duties struct {
	scope Scope
	over  bool

	partial, enough, accept, ask posting
	complaints                   map[int]*posting
	resharing                    timer // the note itself is saved

	hastened  bool           // the pending rekey has been sent to every dealer
	asker     sign.PublicKey // the node key that signed ask
	patience  patience
	checked   bool         // whether the keys on the ledger have been compared with ours
	secrets   *Secrets     // ours, if they are the same
	good, bad quorum.Seats // dealers, by the sub-shares that they gave us
	accepting quorum.Seats // dealers in the accept note
}

// post gathers the notes that the ledger still lacks from this node.
func (p *Participant) post(s *State, in Input) {
	if p.tenure.seated {
		p.postAsDealer(s, in)
	}
	switch seat := s.wonSeat(p.key.ID); {
	case seat < 0:
	case s.phase == Keying && !s.offered.Has(seat):
		p.offer(s, seat, in)
	case s.phase == Dealing && s.offered.Has(seat):
		p.postVerdicts(s, seat, in.NowMs)
	}
	p.postRekey(s, in)
}

// A signer is a seat, and the seed of the key that signs for it.
type signer struct {
	seat int
	seed *[32]byte
}

func signerOf(seat int, key *sign.PrivateKey) signer { return signer{seat, (*[32]byte)(key[:32])} }

func (k *Secrets) signer() signer { return signer{k.Seat, &k.Signing} }

// send repeats a posting, signing its body the first time.
func (p *Participant) send(post *posting, from signer, nowMs uint64, body func() Body) {
	if post.note == nil {
		key := sign.KeyFromSeed(*from.seed)
		defer clear(key[:])
		post.note = p.duties.scope.Sign(from.seat, key, body())
	}
	if post.sent.every(repeatMs, nowMs) {
		p.out.Notes = append(p.out.Notes, post.note)
	}
}

func (p *Participant) postAsDealer(s *State, in Input) {
	d, t, n := &p.duties, p.tenure, s.size()
	var shares *Pair
	if t.secrets != nil {
		shares = t.secrets.Shares
	}
	if s.phase == Idle && s.dealsEverySeat() {
		p.postAsk(s, shares != nil, in)
	}
	voter, ok := p.voter()
	if !ok {
		return
	}
	switch s.phase {
	case Drawing:
		if shares != nil && !s.partials.Has(t.seat) {
			p.send(&d.partial, voter, in.NowMs, func() Body {
				return &Partial{s.drawing().Partial(&vault.Share{Seat: t.seat, Secret: shares.Draw})}
			})
		}
	case Keying:
		wanted := s.offered.Len() >= n.Quorum() && s.enough.Len() < n.Threshold() && !s.enough.Has(t.seat)
		if wanted && d.patience.over(s, in) {
			p.send(&d.enough, voter, in.NowMs, func() Body { return new(Enough) })
		}
	case Dealing:
		if (shares != nil || s.founding()) && s.wantsDeal(t.seat) {
			p.postResharing(s, voter, shares, in.NowMs)
		}
	}
}

// voter returns the sitting dealer's voting key, unless it has lost that.
func (p *Participant) voter() (_ signer, held bool) {
	switch t := p.tenure; {
	case t.secrets != nil:
		return t.secrets.signer(), true
	case t.founder:
		return signerOf(t.seat, p.founding), true
	}
	return signer{}, false
}

// postAsk asks for a renewal if the dealer needs what only a new epoch brings. It has lost its keys or gets no
// shares; or it has been reset since it made them, so that a thief may have them too; or it is crammed.
func (p *Participant) postAsk(s *State, hasShares bool, in Input) {
	d, t := &p.duties, p.tenure
	wanted := t.secrets == nil || t.secrets.Generation < p.key.Generation || in.Crammed ||
		!hasShares && t.shareless.elapsedMs(in.NowMs) >= LapseMs
	if !wanted || !in.Ready || s.asked.Has(t.seat) || p.verdict != ratchet.Current {
		return
	}
	if public := p.key.Key.Public(); d.asker != public {
		d.asker, d.ask = public, posting{}
	}
	p.send(&d.ask, signerOf(t.seat, p.key.Key), in.NowMs, func() Body { return new(Ask) })
}

func (p *Participant) postResharing(s *State, voter signer, shares *Pair, nowMs uint64) {
	if len(p.saved.Reshared) == 0 {
		if s.founding() {
			shares = &Pair{Vault: group.RandomScalar(p.rand), Draw: group.RandomScalar(p.rand)}
			defer func() { *shares = Pair{} }()
		}
		p.saved.Reshared, p.dirty = s.signResharing(voter, shares, p.rand), true
	}
	if p.duties.resharing.every(repeatMs, nowMs) {
		p.out.Notes = append(p.out.Notes, p.saved.Reshared)
	}
}

// offer puts the winner's fresh keys into a rekey. An earlier rekey must be taken first.
//
// It offers once, unless it is reset. The ledger refuses an honest offer only if a thief has
// copied its keys and offered them first, and repeating it would use up the node's allowance.
func (p *Participant) offer(s *State, seat int, in Input) {
	if !p.mayRekey() || !in.Ready {
		return
	}
	k := p.find(func(k *Secrets) bool { return k.Attempt == s.number && k.Generation == p.key.Generation })
	if k != nil && k.Position != p.key.Position {
		return
	}
	if k == nil {
		// Keys that were made for this attempt before a reset can no longer be offered.
		p.destroy(func(k *Secrets) bool { return k.Attempt == s.number })
		k = newSecrets(p.duties.scope, seat, p.key.Position, p.rand)
		p.saved.Secrets, p.dirty = append(p.saved.Secrets, k), true
	}
	signing := sign.KeyFromSeed(k.Signing)
	defer clear(signing[:])
	p.rekey(s, wire.Marshal(p.duties.scope.Offer(seat, signing, &k.Delivery, &k.Resharing)))
}

// postVerdicts complains of each bad re-sharing, and accepts all the good ones as
// soon as they include the chosen.
func (p *Participant) postVerdicts(s *State, seat int, nowMs uint64) {
	d := &p.duties
	if !d.checked {
		d.secrets = p.find(func(k *Secrets) bool { return k.Attempt == s.number && k.signs(s.offers[seat].Signing) })
		d.checked, d.complaints = true, map[int]*posting{}
	}
	if d.secrets == nil {
		return // lost with both copies of their file
	}
	for _, deal := range s.deals {
		if s.struck.Has(deal.Dealer) {
			continue
		}
		var complaint *Complaint // one that is not confirmed leaves the verdict to a later step
		if !(d.good | d.bad).Has(deal.Dealer) {
			if _, good := deal.Open(seat, &d.secrets.Resharing); good {
				d.good.Add(deal.Dealer)
			} else if complaint = deal.accuse(d.secrets, s.offers[seat].Resharing); complaint != nil {
				d.bad.Add(deal.Dealer)
				d.complaints[deal.Dealer] = new(posting)
			}
		}
		if d.bad.Has(deal.Dealer) {
			p.send(d.complaints[deal.Dealer], d.secrets.signer(), nowMs, func() Body { return complaint })
		}
	}
	chosen := s.chosen()
	if chosen&^d.good != 0 || chosen&^s.accepted[seat] == 0 {
		return
	}
	if chosen&^d.accepting != 0 {
		d.accepting, d.accept = d.good, posting{}
	}
	p.send(&d.accept, d.secrets.signer(), nowMs, func() Body { return &Accept{Dealers: d.accepting} })
}
