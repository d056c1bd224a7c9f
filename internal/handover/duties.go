package handover

import (
	"slices"

	"tidewater.example/sealed/internal/committee"
	"tidewater.example/sealed/internal/group"
	"tidewater.example/sealed/internal/quorum"
	"tidewater.example/sealed/internal/sign"
	"tidewater.example/sealed/internal/vault"
)

// repeatMs is how often a note or a plea is sent until it has had its effect.
const repeatMs = 1_000

// A timer measures time on the node's own clock from its first use. It starts
// again if the clock goes back.
type timer struct {
	running bool
	sinceMs uint64
}

func (t *timer) elapsedMs(nowMs uint64) uint64 {
	if !t.running || nowMs < t.sinceMs {
		*t = timer{running: true, sinceMs: nowMs}
	}
	return nowMs - t.sinceMs
}

// every is true at first, and then once in each period.
func (t *timer) every(periodMs, nowMs uint64) bool {
	if t.running && t.elapsedMs(nowMs) < periodMs {
		return false
	}
	*t = timer{running: true, sinceMs: nowMs}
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

	partial, offer, enough, resharing, accept, ask posting
	complaints                                     map[int]*posting

	patience  timer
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
	me := p.identity.Public()
	seat := slices.IndexFunc(s.winners, func(n committee.Node) bool { return n.Key == me })
	switch {
	case seat < 0:
	case s.phase == Keying && !s.offered.Has(seat):
		p.postOffer(s, seat, in)
	case s.phase == Dealing && s.offered.Has(seat):
		p.postVerdicts(s, seat, in.NowMs)
	}
}

// send repeats a posting, signing its body the first time.
func (p *Participant) send(post *posting, seat int, nowMs uint64, body func() Body) {
	if post.note == nil {
		post.note = p.duties.scope.Sign(seat, p.identity, body())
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
	switch s.phase {
	case Drawing:
		if shares != nil && !s.partials.Has(t.seat) {
			p.send(&d.partial, t.seat, in.NowMs, func() Body {
				return &Partial{s.drawing().Partial(&vault.Share{Seat: t.seat, Secret: shares.Draw})}
			})
		}
	case Keying:
		wanted := s.offered.Len() >= n.Quorum() && s.enough.Len() < n.Threshold() && !s.enough.Has(t.seat)
		if wanted && d.patience.elapsedMs(in.NowMs) >= PatienceMs {
			p.send(&d.enough, t.seat, in.NowMs, func() Body { return new(Enough) })
		}
	case Dealing:
		if (shares != nil || s.founding()) && s.wantsDeal(t.seat) {
			p.postResharing(s, shares, in.NowMs)
		}
	case Idle:
		// A late opening disturbs nobody, so it gets its chance before a refresh.
		rescuing := t.rescue != nil && t.rescue.age.elapsedMs(in.NowMs) < rescueMs
		if shares == nil && !rescuing && in.Ready && !s.asked.Has(t.seat) {
			p.send(&d.ask, t.seat, in.NowMs, func() Body { return new(Ask) })
		}
	}
}

func (p *Participant) postResharing(s *State, shares *Pair, nowMs uint64) {
	d, seat := &p.duties, p.tenure.seat
	if len(p.saved.Reshared) > 0 {
		d.resharing.note = p.saved.Reshared
	}
	p.send(&d.resharing, seat, nowMs, func() Body {
		if s.founding() {
			shares = &Pair{Vault: group.RandomScalar(p.rand), Draw: group.RandomScalar(p.rand)}
			defer func() { *shares = Pair{} }()
		}
		p.dirty = true
		return d.scope.Reshare(seat, shares, s.resharingKeys(), p.rand)
	})
	p.saved.Reshared = d.resharing.note
}

func (p *Participant) postOffer(s *State, seat int, in Input) {
	k := p.find(func(k *Secrets) bool { return k.Attempt == s.number })
	if k == nil {
		// A refresh must not cost a working dealer its keys for one missing column.
		if !in.Ready && !(s.refresh && p.tenure.secrets != nil) {
			return
		}
		k = newSecrets(p.duties.scope, seat, p.rand)
		p.saved.Secrets, p.dirty = append(p.saved.Secrets, k), true
	}
	p.send(&p.duties.offer, seat, in.NowMs, func() Body {
		signing := sign.KeyFromSeed(k.Signing)
		defer clear(signing[:])
		return p.duties.scope.Offer(seat, signing, &k.Delivery, &k.Resharing)
	})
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
		return // lost with the disk; a refresh will follow
	}
	for _, deal := range s.deals {
		if s.struck.Has(deal.Dealer) {
			continue
		}
		if !(d.good | d.bad).Has(deal.Dealer) {
			if _, good := deal.Open(seat, &d.secrets.Resharing); good {
				d.good.Add(deal.Dealer)
			} else {
				d.bad.Add(deal.Dealer)
				d.complaints[deal.Dealer] = new(posting)
			}
		}
		if d.bad.Has(deal.Dealer) {
			p.send(d.complaints[deal.Dealer], seat, nowMs, func() Body { return deal.Complain(seat, &d.secrets.Resharing) })
		}
	}
	chosen := s.chosen()
	if chosen&^d.good != 0 || chosen&^s.accepted[seat] == 0 {
		return
	}
	if chosen&^d.accepting != 0 {
		d.accepting, d.accept = d.good, posting{}
	}
	p.send(&d.accept, seat, nowMs, func() Body { return &Accept{Dealers: d.accepting} })
}
