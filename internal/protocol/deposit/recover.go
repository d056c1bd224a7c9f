package deposit

import (
	"tidewater.example/sealed/internal/base/code"
	"tidewater.example/sealed/internal/base/quorum"
	"tidewater.example/sealed/internal/base/wire"
	"tidewater.example/sealed/internal/crypto/digest"
	"tidewater.example/sealed/internal/crypto/group"
	"tidewater.example/sealed/internal/crypto/sign"
	"tidewater.example/sealed/internal/crypto/vault"
)

// MaxPart bounds an encoded Part.
const MaxPart = quorum.MaxSeats*quorum.MaxSeats*40 + 1<<10

// A Part is what one operator's key opens of a deposit. It is secret, but it does not give that key away.
type Part struct {
	Ledger    digest.Hash
	Epoch     uint64
	SubShares []SubShare
}

// A SubShare is the value of one dealer's polynomial for one seat.
type SubShare struct {
	Dealer int
	vault.Share
}

// Seats returns those for which p has some sub-share.
func (p *Part) Seats() (seats quorum.Seats) {
	for i := range p.SubShares {
		seats.Add(p.SubShares[i].Seat)
	}
	return seats
}

// Open returns an operator's part. It has only sub-shares that match their commitments, so a
// false dealing cannot make the operator decrypt anything that its maker did not know.
func (d *Deposit) Open(operator *sign.PrivateKey) *Part {
	p, public := &Part{Ledger: d.ledger, Epoch: d.Committee.Epoch}, operator.Public()
	for dealer := range d.dealers.Each() {
		commitments := d.commitments(dealer)
		for seat := range d.Committee.Seats {
			if d.Committee.Seats[seat].OperatorKey != public {
				continue
			}
			value, ok := d.open(d.dealings[dealer], seat, operator)
			sub := vault.Share{Seat: seat, Secret: value}
			if ok && commitments.Hold(&sub) {
				p.SubShares = append(p.SubShares, SubShare{dealer, sub})
			}
		}
	}
	return p
}

func (d *Deposit) commitments(dealer int) vault.Commitments {
	commitments, _ := vault.Decode(d.dealings[dealer].Commitments) // Add has checked them
	return commitments
}

// Fits reports whether p was opened from a deposit of the same committee.
func (d *Deposit) Fits(p *Part) bool { return p.Ledger == d.ledger && p.Epoch == d.Committee.Epoch }

// Recover returns the vault key. It passes over every sub-share that is false, whoever spoilt it.
func (d *Deposit) Recover(parts ...*Part) (group.Scalar, error) {
	t := d.Committee.Size().Threshold()
	var key points
	var brought quorum.Seats
	for dealer := range d.dealers.Each() {
		good := d.goodSubShares(dealer, parts)
		brought |= good.seats
		if good.seats.Len() >= t {
			key.add(dealer, good.constant())
		}
	}
	switch {
	case brought.Len() < t:
		return group.Scalar{}, code.NotAuthorized.Errorf("the parts open %d of the deposit's seats, and it takes %d; ask more operators for theirs", brought.Len(), t)
	case key.seats.Len() < t:
		return group.Scalar{}, code.BadShare.Errorf("the parts open %d of the deposit's dealings, and it takes %d; "+
			"have every operator open the same whole copy of it, or ask more operators for their parts", key.seats.Len(), t)
	}
	return key.constant(), nil
}

func (d *Deposit) goodSubShares(dealer int, parts []*Part) (good points) {
	commitments := d.commitments(dealer)
	for _, p := range parts {
		for i := range p.SubShares {
			sub := &p.SubShares[i]
			if sub.Dealer == dealer && !good.seats.Has(sub.Seat) && commitments.Hold(&sub.Share) {
				good.add(sub.Seat, sub.Secret)
			}
		}
	}
	return good
}

// points are some values of one polynomial, by seat.
type points struct {
	seats  quorum.Seats
	values [quorum.MaxSeats]group.Scalar
}

func (p *points) add(seat int, value group.Scalar) {
	p.seats.Add(seat)
	p.values[seat] = value
}

func (p *points) constant() group.Scalar {
	var values []group.Scalar
	for seat := range p.seats.Each() {
		values = append(values, p.values[seat])
	}
	return group.Dot(group.Lagrange(p.seats), values)
}

func (p *Part) Code(c *wire.Codec) {
	codeHeading(c, "sealed secret part of a deposit\n")
	p.Ledger.Code(c)
	c.U64(&p.Epoch)
	wire.Each(c, &p.SubShares, quorum.MaxSeats*quorum.MaxSeats, func(s *SubShare) {
		c.Int(&s.Dealer, quorum.MaxSeats-1)
		c.Int(&s.Seat, quorum.MaxSeats-1)
		s.Secret.Code(c)
	})
}
