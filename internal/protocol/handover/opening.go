package handover

import (
	"errors"

	"tidewater.example/sealed/internal/base/code"
	"tidewater.example/sealed/internal/base/quorum"
	"tidewater.example/sealed/internal/base/wire"
	"tidewater.example/sealed/internal/crypto/group"
	"tidewater.example/sealed/internal/crypto/sign"
	"tidewater.example/sealed/internal/crypto/vault"
)

const (
	// MaxMessage bounds an encoded Opening.
	MaxMessage = 4 << 10

	// rescueMs is how long a cheated dealer tries late opening before it also asks for a refresh.
	rescueMs = 10_000
)

// An Opening passes between two sitting dealers. A cheated one sends its complaints
// against chosen re-sharings, and its peer answers with its own sub-shares of those.
// That reveals only polynomials that a proven liar made and could publish itself.
type Opening struct {
	Epoch      uint64
	Complaints []Complaint
	SubShares  []SubShare
}

// A SubShare is what its sender got from one dealer.
type SubShare struct {
	Dealer int
	Pair
}

// A rescue adds up a dealer's shares, from the ledger where it can and from its
// peers where it was cheated.
type rescue struct {
	sum         Pair
	gaps        []*gap
	age, repeat timer
}

// A gap is a re-sharing that gave the dealer a bad sub-share.
type gap struct {
	deal      *Deal
	weight    group.Scalar // of the deal in the dealer's shares
	complaint *Complaint   // nil if the fault may be this machine's: no plea is sent, and a refresh follows
	from      quorum.Seats
	values    [quorum.MaxSeats]Pair
}

func newRescue(from origin, k *Secrets) *rescue {
	r, deals := new(rescue), from.deals
	for j, weight := range group.Lagrange(dealersOf(deals)) {
		if sub, good := deals[j].Open(k.Seat, &k.Resharing); good {
			r.sum.addScaled(&weight, &sub)
		} else {
			r.gaps = append(r.gaps, &gap{deal: deals[j], weight: weight, complaint: deals[j].accuse(k, from.keys[k.Seat])})
		}
	}
	return r
}

// finishRescue fills the gaps for which enough peers have answered, and takes the
// shares if none is left.
func (p *Participant) finishRescue() {
	t, r := p.tenure, p.tenure.rescue
	open := r.gaps[:0]
	for _, g := range r.gaps {
		if g.from.Len() < len(g.deal.Vault) {
			open = append(open, g)
			continue
		}
		weights := vault.Weights(g.from, t.seat)
		for seat := range g.from.Each() {
			r.sum.addScaled(weights[0].Mul(&weights[0], &g.weight), &g.values[seat])
			weights = weights[1:]
		}
	}
	if r.gaps = open; len(open) == 0 {
		t.secrets.Shares = new(r.sum)
		p.dirty, p.out.KeysChanged = true, true
		p.endRescue()
	}
}

func (p *Participant) endRescue() {
	if t := p.tenure; t != nil && t.rescue != nil {
		t.rescue.sum = Pair{}
		t.rescue = nil
	}
}

// plead sends each peer the complaints that it has not answered.
func (p *Participant) plead(s *State, nowMs uint64) {
	t := p.tenure
	if t.rescue == nil || !t.rescue.repeat.every(repeatMs, nowMs) {
		return
	}
	for seat, peer := range s.sitting.Seats {
		if seat == t.seat || peer.Keyless() {
			continue
		}
		plea := Opening{Epoch: t.epoch}
		for _, g := range t.rescue.gaps {
			if !g.from.Has(seat) && g.complaint != nil {
				plea.Complaints = append(plea.Complaints, *g.complaint)
			}
		}
		if len(plea.Complaints) > 0 {
			p.out.Direct = append(p.out.Direct, Message{To: peer, Body: wire.Marshal(&plea)})
		}
	}
}

// answers limits the work that each peer can cause: checking a plea takes milliseconds.
type answers struct {
	heard  quorum.Seats
	period timer
}

func (a *answers) renew(nowMs uint64) {
	if a.period.every(repeatMs/2, nowMs) {
		a.heard = 0
	}
}

// Receive handles a Message from the node with the given identity. Messages for
// another epoch, or that are not needed, are dropped without an error. The Output
// must be acted on even if there is an error.
func (p *Participant) Receive(s *State, from sign.PublicKey, message []byte) (Output, error) {
	var m Opening
	if err := wire.Unmarshal(message, &m); err != nil {
		return Output{}, code.Malformed.Errorf("late opening: %v", err)
	}
	t := p.tenure
	if t == nil || t.secrets == nil || t.secrets.Late || m.Epoch != t.epoch || m.Epoch != s.sitting.Epoch {
		return Output{}, nil
	}
	seat, ok := s.sitting.SeatOf(from)
	if !ok || s.origin.keys[seat] == (group.Encoded{}) {
		return Output{}, code.Unauthenticated.Errorf("late opening from a node with no keys in epoch %d", m.Epoch)
	}
	err := p.answer(s, seat, m.Complaints)
	if err == nil {
		err = p.collect(seat, m.SubShares)
	}
	if err != nil {
		err = code.BadNote.Errorf("late opening from %s in seat %d: %v", s.sitting.Seats[seat].Name, seat, err)
	}
	return p.flush(), err
}

// answer sends a peer this dealer's sub-shares of the re-sharings that it proves bad.
func (p *Participant) answer(s *State, seat int, complaints []Complaint) error {
	t := p.tenure
	if len(complaints) == 0 || t.answers.heard.Has(seat) {
		return nil
	}
	t.answers.heard.Add(seat)
	reply := Opening{Epoch: t.epoch}
	for i := range complaints {
		deal := dealOf(s.origin.deals, complaints[i].Dealer)
		if deal == nil {
			return errors.New("it complains of a re-sharing that was not chosen")
		}
		if err := deal.convicts(seat, s.origin.keys[seat], &complaints[i]); err != nil {
			return err
		}
		if !deal.confirms(seat, s.origin.keys[seat], &complaints[i]) {
			continue
		}
		if sub, good := deal.Open(t.seat, &t.secrets.Resharing); good {
			reply.SubShares = append(reply.SubShares, SubShare{Dealer: deal.Dealer, Pair: sub})
		}
	}
	if len(reply.SubShares) > 0 {
		p.out.Direct = append(p.out.Direct, Message{To: s.sitting.Seats[seat], Body: wire.Marshal(&reply)})
	}
	return nil
}

// collect takes a peer's sub-shares of the re-sharings that cheated this dealer.
func (p *Participant) collect(seat int, subs []SubShare) error {
	r := p.tenure.rescue
	if r == nil {
		return nil
	}
	defer p.finishRescue()
	for _, sub := range subs {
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
	return nil
}

func (m *Opening) Code(c *wire.Codec) {
	threshold := quorum.Size(quorum.MaxSeats).Threshold()
	c.Version(1)
	c.U64(&m.Epoch)
	wire.List(c, &m.Complaints, threshold)
	wire.List(c, &m.SubShares, threshold)
}

func (s *SubShare) Code(c *wire.Codec) {
	c.Int(&s.Dealer, lastSeat)
	s.Pair.Code(c)
}
