package ibft

// This file carries messages between two dealers that have no link, by way of a third. Beside f faulty seats every
// honest vote and wish is needed, so a few broken links would otherwise stop all turns. Safety needs none of this.

import (
	"slices"
	"time"

	"tidewater.example/sealed/internal/base/quorum"
	"tidewater.example/sealed/internal/base/wire"
	"tidewater.example/sealed/internal/crypto/digest"
	"tidewater.example/sealed/internal/crypto/sign"
	"tidewater.example/sealed/internal/protocol/seal"
)

const (
	// probeEvery is how often a dealer that lacks links tries another relay, since the last may be a liar.
	probeEvery = 250 * time.Millisecond
	// unlinkedFor is how long a seat that has spoken without a link is relayed to.
	unlinkedFor = 10 * time.Second

	// A dealer takes or passes on so many bytes a second for each author, and counts checkCost for each signature.
	relayedPerSecond = 2 << 20
	checkCost        = 32 << 10
)

// vouch is the Kind of the signature on a Relayed. It is no vote, and no Votes that are decoded can have it.
const vouch = kinds

// A Relayed is a payload that its author has signed, since no link will tell whose it is.
type Relayed struct {
	Author    int
	To        quorum.Seats
	Serial    uint64 // rises with each of the author's, so that none can be played again
	Probe     bool   // its relay was drawn at random, and is the one to answer by
	Payload   Payload
	Signature sign.Signature
}

func (r *Relayed) Code(c *wire.Codec) {
	r.codeSigned(c)
	r.Signature.Code(c)
}

func (r *Relayed) codeSigned(c *wire.Codec) {
	c.Int(&r.Author, quorum.MaxSeats-1)
	r.To.Code(c)
	c.U64(&r.Serial)
	c.Bool(&r.Probe)
	codePayload(c, &r.Payload, blockTag)
}

// vote returns the author's signature in the form that a Signer checks, and the size of what it covers.
func (r *Relayed) vote() (v *Votes, size int) {
	signed := wire.Marshal(wire.Func(r.codeSigned))
	id := seal.BlockID{Hash: digest.Sum(digest.RelayedContent, signed)}
	return &Votes{Kind: vouch, Block: id, Seats: only(r.Author), Signed: []Signed{{Signature: r.Signature}}}, len(signed)
}

// relaying is what a dealer knows of missing links, its own and those of others.
type relaying struct {
	lookedAt Time
	down     quorum.Seats // had no link at the last look
	unlinked quorum.Seats // those of them that have spoken all the same
	downAt   [quorum.MaxSeats]Time
	via      [quorum.MaxSeats]int  // the relay for each seat
	keepTo   [quorum.MaxSeats]Time // until then, because that relay has brought the seat's last probe

	serials [quorum.MaxSeats]uint64 // the last of each author
	paidBy  [quorum.MaxSeats]Time   // when each author's budget is whole again
}

// lookAtLinks has a relay tell the seats that are out of reach that this dealer is there.
func (m *Machine) lookAtLinks() {
	r := &m.relaying
	if !m.active || m.now < r.lookedAt+probeEvery {
		return
	}
	wasDown, others := r.down, m.n.All()&^only(m.cfg.Seat)
	r.lookedAt, r.down, r.unlinked = m.now, 0, 0
	for seat := range others.Each() {
		if m.cfg.Env.Up(seat) {
			continue
		}
		r.down.Add(seat)
		if !wasDown.Has(seat) {
			r.downAt[seat] = m.now
		}
		if heard := m.schedule.heardAt[seat]; heard > r.downAt[seat] && m.now-heard < unlinkedFor {
			r.unlinked.Add(seat)
		}
	}
	linked := others &^ r.down
	if r.down == 0 || linked == 0 {
		r.unlinked = 0
		return
	}
	drawn := slices.Collect(linked.Each())[m.cfg.Random.IntN(linked.Len())]
	for seat := range r.unlinked.Each() {
		if m.now >= r.keepTo[seat] {
			r.via[seat] = drawn
		}
	}
	m.sendBy(drawn, m.h, &Relayed{To: r.down, Probe: true, Payload: m.status()})
}

// relay sends a message to those of some seats that have no link, but are known to be there.
func (m *Machine) relay(height uint64, to quorum.Seats, p Payload) {
	to &= m.relaying.unlinked
	if to == 0 {
		return
	}
	var by [quorum.MaxSeats]quorum.Seats
	for seat := range to.Each() {
		by[m.relaying.via[seat]].Add(seat)
	}
	for via, seats := range by {
		if seats != 0 {
			m.sendBy(via, height, &Relayed{To: seats, Payload: p})
		}
	}
}

func (m *Machine) sendBy(via int, height uint64, r *Relayed) {
	m.relaying.serials[m.cfg.Seat]++
	r.Author, r.Serial = m.cfg.Seat, m.relaying.serials[m.cfg.Seat]
	v, _ := r.vote()
	r.Signature = m.cfg.Signer.Sign(v.Statement(height, 0))
	m.do(Send{only(via), &Message{m.cfg.Epoch, height, r}})
}

// onRelayed passes on a message from its author, or takes one from its relay. The relay checks
// the signature too, so whoever brings a forgery is a liar.
func (m *Machine) onRelayed(from int, msg *Message, r *Relayed) {
	if r.Author >= int(m.n) || r.Author == m.cfg.Seat || r.Serial <= m.relaying.serials[r.Author] {
		return
	}
	to := slices.Collect((r.To & only(m.cfg.Seat)).Each())
	if from == r.Author {
		others := r.To & m.n.All() &^ only(m.cfg.Seat)
		to = slices.DeleteFunc(slices.Collect(others.Each()), func(seat int) bool { return !m.cfg.Env.Up(seat) })
	}
	if len(to) == 0 || !m.affords(r.Author) {
		return
	}
	v, size := r.vote()
	if m.cfg.Signer.Forged(msg.Height, v) != 0 {
		m.ignore(from)
		return
	}
	m.relaying.serials[r.Author] = r.Serial
	defer m.charge(r.Author, checkCost+size)
	if from != r.Author {
		if r.Probe {
			m.relaying.via[r.Author], m.relaying.keepTo[r.Author] = from, m.now+unlinkedFor
		}
		m.receive(r.Author, &Message{msg.Epoch, msg.Height, r.Payload})
		return
	}
	// If the budget does not reach, no seat is always the one to go without.
	m.cfg.Random.Shuffle(len(to), func(i, j int) { to[i], to[j] = to[j], to[i] })
	var served quorum.Seats
	for _, seat := range to {
		if m.affords(r.Author) {
			served.Add(seat)
			m.charge(r.Author, size)
		}
	}
	m.do(Send{served, msg})
}

func (m *Machine) affords(author int) bool { return m.relaying.paidBy[author] < m.now+time.Second }

func (m *Machine) charge(author, bytes int) {
	paidBy := &m.relaying.paidBy[author]
	*paidBy = max(*paidBy, m.now) + Time(bytes)*time.Second/relayedPerSecond
}
