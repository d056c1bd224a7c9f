package handover

import (
	"errors"

	"tidewater.example/sealed/internal/base/code"
	"tidewater.example/sealed/internal/base/quorum"
	"tidewater.example/sealed/internal/base/wire"
	"tidewater.example/sealed/internal/crypto/sign"
)

const (
	// MaxMessage bounds an encoded Opening. The largest shows 22 spoilt escrows.
	MaxMessage = 60 << 10
	maxRelease = 3 << 10

	// releaseMs is how long a release is sent again as it is. Making one takes 9 ms, which liars must
	// not cause at will. It is not kept for good, or one flipped bit in it could leave a seat without shares.
	releaseMs = 10_000
)

// An Opening passes between two sitting dealers. One that lacks its shares pleads, and its peer answers.
type Opening struct {
	Epoch uint64

	// Claim asks for a Release: the peer's partials of the sender's escrows, encrypted to the key of its late offer.
	Claim   bool
	Release []byte

	// Complaints convict chosen re-sharings, and Spoilt does so for sub-shares in escrow. The peer answers with its
	// own SubShares of those. That reveals only polynomials that a proven liar made and could publish itself.
	Complaints []Complaint
	Spoilt     []EscrowPartials
	SubShares  []SubShare
}

func (m *Opening) pleads() bool { return m.Claim || len(m.Complaints)+len(m.Spoilt) > 0 }

// A SubShare is what its sender got from one dealer.
type SubShare struct {
	Dealer int
	Pair
}

// answers limits the work that each peer can cause: checking a plea takes milliseconds.
type answers struct {
	heard  quorum.Seats
	period timer

	releases [quorum.MaxSeats][]byte
	made     timer

	// convicted has the dealers that are proven to have spoilt an escrow, and forfeited this dealer's sub-shares from
	// them. Only a conviction adds to forfeited, so a flipped bit in convicted gives nothing away.
	convicted quorum.Seats
	forfeited []SubShare
}

func (a *answers) renew(nowMs uint64) {
	if a.period.every(repeatMs/2, nowMs) {
		a.heard = 0
	}
	if a.made.every(releaseMs, nowMs) {
		clear(a.releases[:])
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
	if t == nil || t.secrets == nil || m.Epoch != t.epoch || m.Epoch != s.sitting.Epoch {
		return Output{}, nil
	}
	seat, ok := s.sitting.SeatOf(from)
	if !ok || !s.origin.offered(seat) && !s.origin.inEscrow(seat) {
		return Output{}, code.Unauthenticated.Errorf("late opening from a node that was dealt nothing in epoch %d", m.Epoch)
	}
	err := p.answer(s, seat, &m)
	if err == nil {
		err = p.collect(s, seat, &m)
	}
	if err != nil {
		err = code.BadNote.Errorf("late opening from %s in seat %d: %v", s.sitting.Seats[seat].Name, seat, err)
	}
	return p.flush(), err
}

// answer sends a peer what its plea entitles it to. A dealer that was in escrow itself keeps no sub-shares to help with.
func (p *Participant) answer(s *State, seat int, plea *Opening) (err error) {
	t := p.tenure
	if !plea.pleads() || t.answers.heard.Has(seat) || t.secrets.Late || s.Unclaimed().Has(seat) {
		return nil
	}
	t.answers.heard.Add(seat)
	reply := Opening{Epoch: t.epoch}
	// Under the pad of the other kind, every good sub-share would look bad.
	switch inEscrow := s.origin.inEscrow(seat); {
	case inEscrow && len(plea.Complaints) > 0:
		return errors.New("it complains under a key that it never offered")
	case inEscrow:
		reply.SubShares, err = p.judgeEscrows(s, seat, plea.Spoilt)
	case plea.Claim || len(plea.Spoilt) > 0:
		return errors.New("it has no escrow")
	default:
		reply.SubShares, err = p.judgeComplaints(s, seat, plea.Complaints)
	}
	if err != nil {
		return err
	}
	if plea.Claim {
		reply.Release = p.release(s, seat)
	}
	if len(reply.SubShares)+len(reply.Release) > 0 {
		p.out.Direct = append(p.out.Direct, Message{To: s.sitting.Seats[seat], Body: wire.Marshal(&reply)})
	}
	return nil
}

var errNotChosen = errors.New("it complains of a re-sharing that was not chosen")

// judgeComplaints returns this dealer's sub-shares of the re-sharings that a seat proves bad.
func (p *Participant) judgeComplaints(s *State, seat int, complaints []Complaint) (subs []SubShare, _ error) {
	for i := range complaints {
		deal := dealOf(s.origin.deals, complaints[i].Dealer)
		if deal == nil {
			return nil, errNotChosen
		}
		if err := deal.convicts(seat, s.origin.keys[seat], &complaints[i]); err != nil {
			return nil, err
		}
		if deal.confirms(seat, s.origin.keys[seat], &complaints[i]) {
			subs = p.appendSubShare(subs, deal)
		}
	}
	return subs, nil
}

// judgeEscrows is judgeComplaints for a seat in escrow. A conviction takes 8 ms, so it
// is remembered, and the answer covers every dealer that has been convicted.
func (p *Participant) judgeEscrows(s *State, seat int, spoilt []EscrowPartials) ([]SubShare, error) {
	if len(spoilt) == 0 {
		return nil, nil
	}
	a := &p.tenure.answers
	for _, partials := range spoilt {
		if len(partials) == 0 || dealOf(s.origin.deals, partials[0].Dealer) == nil {
			return nil, errNotChosen
		}
		deal := dealOf(s.origin.deals, partials[0].Dealer)
		if a.convicted.Has(deal.Dealer) {
			continue
		}
		_, good, err := deal.OpenEscrow(seat, partials)
		if err != nil {
			return nil, err
		}
		if good {
			return nil, errors.New("its complaint is about a good escrow")
		}
		if deal.confirmsSpoilt(seat, s.origin.keys, partials) {
			a.convicted.Add(deal.Dealer)
			a.forfeited = p.appendSubShare(a.forfeited, deal)
		}
	}
	return a.forfeited, nil
}

func (p *Participant) appendSubShare(subs []SubShare, convicted *Deal) []SubShare {
	if sub, good := convicted.Open(p.tenure.seat, &p.tenure.secrets.Resharing); good {
		return append(subs, SubShare{Dealer: convicted.Dealer, Pair: sub})
	}
	return subs
}

// release returns this dealer's partials of a seat's escrows, encrypted to the key of its late offer, or nil.
func (p *Participant) release(s *State, seat int) []byte {
	t := p.tenure
	if t.answers.releases[seat] != nil {
		return t.answers.releases[seat]
	}
	aead, err := s.releaseCipher(t.seat, seat, &t.secrets.Resharing, s.origin.late[seat])
	if err != nil {
		return nil
	}
	partials := make(EscrowPartials, 0, len(s.origin.deals))
	for _, d := range s.origin.deals {
		if sub, good := d.Open(t.seat, &t.secrets.Resharing); good {
			partials = append(partials, d.escrowPartial(t.seat, &sub, seat))
		}
	}
	plain := wire.Append(make([]byte, 0, maxRelease), &partials)
	defer clear(partials)
	defer clear(plain)
	t.answers.releases[seat] = aead.Seal(nil, nil, plain, nil)
	return t.answers.releases[seat]
}

func (m *Opening) Code(c *wire.Codec) {
	c.Version(2)
	c.U64(&m.Epoch)
	c.Bool(&m.Claim)
	c.Bytes(&m.Release, maxRelease)
	wire.List(c, &m.Complaints, maxThreshold)
	wire.List(c, &m.Spoilt, maxThreshold)
	wire.List(c, &m.SubShares, maxThreshold)
}

func (s *SubShare) Code(c *wire.Codec) {
	c.Int(&s.Dealer, lastSeat)
	s.Pair.Code(c)
}
