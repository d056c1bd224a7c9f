package handover

import (
	"tidewater.example/sealed/internal/base/quorum"
	"tidewater.example/sealed/internal/base/wire"
	"tidewater.example/sealed/internal/crypto/group"
)

// A liar runs an honest Participant and tampers with what comes out.
type liar interface {
	forge(m *sim, nd *node, n *Note) (send bool) // may change the body
	meddle(m *sim, nd *node)                     // may post notes of its own
}

// plain is a liar that does nothing but garble late openings, as they all do.
type plain struct{}

func (plain) forge(*sim, *node, *Note) bool { return true }
func (plain) meddle(*sim, *node)            {}

// silent never posts.
type silent struct{ plain }

func (silent) forge(*sim, *node, *Note) bool { return false }

// A spoiler seals bad sub-shares to its victims, and accepts whatever it is given.
type spoiler struct{ victims quorum.Seats }

func (l spoiler) forge(m *sim, nd *node, n *Note) bool {
	if n.Body.kind() == kindResharing {
		m.redeal(nd, n, l.victims)
	}
	return n.Body.kind() != kindComplaint
}

func (spoiler) meddle(m *sim, nd *node) {
	if s := m.head(); s.chosen() != 0 && m.winner(nd.seat) == nd {
		m.post(nd, &Accept{Dealers: dealersOf(s.deals)})
	}
}

// redeal puts a re-sharing that cheats some seats in the place of a liar's honest one.
func (m *sim) redeal(nd *node, n *Note, victims quorum.Seats) {
	s, shares := m.blocks[nd.height].state, &Pair{Vault: group.RandomScalar(m.source), Draw: group.RandomScalar(m.source)}
	if nd.redealt == nil || nd.redealt.Attempt != n.Attempt {
		if !s.founding() {
			shares = nd.p.tenure.secrets.Shares
		}
		n.Body = m.reshare(s, n.Seat, shares, func(r *Resharing) { spoil(m, r, victims) })
		nd.redealt = n
	}
	n.Body = nd.redealt.Body
}

func spoil(m *sim, r *Resharing, victims quorum.Seats) {
	for seat := range victims.Each() {
		if seat%2 == 0 {
			r.Sealed[seat].Vault = group.RandomScalar(m.source)
		} else {
			r.Sealed[seat].Draw = group.RandomScalar(m.source)
		}
	}
}

// A staggerer spoils only its friends' sub-shares. It never accepts, and its gang
// lets one complaint out in each step, to void the acceptances on their way.
type staggerer struct {
	friends quorum.Seats
	lastMs  *uint64 // the gang's
}

func (l staggerer) forge(m *sim, nd *node, n *Note) bool {
	switch n.Body.(type) {
	case *Resharing:
		m.redeal(nd, n, l.friends)
	case *Complaint, *Accept:
		return false
	}
	return true
}

func (l staggerer) meddle(m *sim, nd *node) {
	s, d := m.head(), &nd.p.duties
	if d.scope != s.Scope() || *l.lastMs == m.nowMs {
		return
	}
	for dealer := range (s.chosen() & d.bad).Each() {
		m.transmit(nd, nil, d.complaints[dealer].note)
		*l.lastMs = m.nowMs
		return
	}
}

// An impostor posts a partial and a re-sharing of a secret that is not its share.
type impostor struct{ plain }

func (impostor) forge(m *sim, nd *node, n *Note) bool {
	switch body := n.Body.(type) {
	case *Partial:
		body.Value = m.head().sitting.Draw[0]
	case *Resharing:
		// It vouches for what it deals, so that nothing but the comparison with its shares refuses it.
		n.Body = m.reshare(m.blocks[nd.height].state, n.Seat, &Pair{Vault: group.ScalarOf(7), Draw: group.ScalarOf(8)})
	}
	return true
}

// An accuser complains of re-sharings that are good, with true proofs.
type accuser struct{ plain }

func (accuser) meddle(m *sim, nd *node) {
	if s, d := m.head(), &nd.p.duties; d.scope == s.Scope() && d.secrets != nil && len(s.deals) > 0 {
		m.post(nd, s.deals[m.rng.IntN(len(s.deals))].Complain(nd.seat, &d.secrets.Resharing))
	}
}

// A nagger always wants a renewal, and never wants to wait for anyone.
type nagger struct{ plain }

func (nagger) meddle(m *sim, nd *node) {
	switch s := m.head(); {
	case m.dealer(nd.seat) != nd:
	case s.phase == Idle && !s.asked.Has(nd.seat):
		m.post(nd, new(Ask))
	case s.phase == Keying && !s.enough.Has(nd.seat):
		m.post(nd, new(Enough))
	}
}

// A parrot posts other nodes' old notes again.
type parrot struct{ plain }

func (parrot) meddle(m *sim, nd *node) {
	if notes := m.blocks[m.rng.IntN(len(m.blocks))].notes; len(notes) > 0 {
		m.transmit(nd, nil, notes[m.rng.IntN(len(notes))])
	}
}

// garble makes the sub-shares and the release in a late opening wrong.
func (m *sim) garble(message []byte) []byte {
	opening := decode[Opening](m.t, message)
	for i := range opening.SubShares {
		opening.SubShares[i].Draw = group.RandomScalar(m.source)
	}
	clear(opening.Release)
	return wire.Marshal(opening)
}

// corrupt makes liars of all the nodes in the pools of these seats.
func (m *sim) corrupt(seats quorum.Seats, l liar) {
	for _, nd := range m.nodes {
		if seats.Has(nd.seat) {
			nd.liar = l
		}
	}
}

// first returns the seats below k.
func first(k int) quorum.Seats { return quorum.Size(k).All() }

// liarsDealFirst holds back honest re-sharings for a tick, so that the liars' are chosen.
func (m *sim) liarsDealFirst(from *node, n *Note) bool {
	return n.Body.kind() == kindResharing && from.liar == nil && m.head().waitedMs == 0
}
