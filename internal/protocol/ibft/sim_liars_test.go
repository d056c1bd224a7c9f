package ibft

import (
	"slices"

	"tidewater.example/sealed/internal/base/quorum"
	"tidewater.example/sealed/internal/protocol/seal"
)

// A fault is what the f faulty seats do.
type fault string

const (
	calm  fault = ""      // there are none
	dead  fault = "dead"  // their links are down
	mute  fault = "mute"  // their links are up, and they send nothing
	idler fault = "idler" // they vote, but never propose
	twins fault = "twins" // each runs twice, in chaos

	tardy  fault = "tardy"  // all that they send is a second late
	clique fault = "clique" // they vote only in each other's turns, which they use up, as the lab's lockers do
	framer fault = "framer" // they use up their turns; all but the Abstainers vote at once, to keep honest seats out of seals

	// The scripted liars act as one, read every timer, and have messages that take no time. In an honest
	// turn they cast no vote and claim to have left. They serve no block, and their blocks order nothing.
	burn   fault = "burn"   // no proposal
	locker fault = "locker" // two blocks, and the prepares are shown to one dealer; then they leave
	hide   fault = "hide"   // the same, but they stay, and that dealer locks at the last moment
	late   fault = "late"   // the seal comes at the last moment
	half   fault = "half"   // so it does, to f+1 dealers alone, and the next proposers never saw the block
	dark   fault = "dark"   // the same, at once
	lone   fault = "lone"   // at the last moment, to the next honest proposer alone, which never saw the block
	hoard  fault = "hoard"  // the first of a row gets a seal, which is shown as the row ends
	oust   fault = "oust"   // the same, to the next honest proposer alone
	ambush fault = "ambush" // the same, to f+1 dealers, once the next honest turn has its proposal
	replay fault = "replay" // each seal is shown at the end of the next liar's turn
	lure   fault = "lure"   // f dealers are led into the next round ahead of the rest
	quick  fault = "quick"  // an empty block at once
	foist  fault = "foist"  // all lock, and they give up the turn; they vote when the next honest proposer offers that block
	mix    fault = "mix"    // one of those, drawn for each round
)

var scripted = []fault{burn, locker, hide, late, half, dark, lone, hoard, oust, ambush, replay, lure, quick}

// A plot is what the scripted liars do in one round.
type plot struct {
	place
	trick    fault
	proposer int
	queue    []int // the honest dealers, by their next turns
	proposal *Proposal
	quorums  [kinds]*Votes
	shown    [kinds]quorum.Seats // who has had the proposal, the prepares and the seal; and, at Report, the liars' wishes
	voted    bool                // for an honest proposer
	lookedAt Time
	isLast   bool
}

func (s *sim) lie() {
	s.after(ms, s.lie)
	var t *plot
	for seat := range s.honest.Each() {
		p := s.nodes[seat]
		if s.cutOff(seat) || !p.m.deciding() {
			continue
		}
		if at := (place{p.m.h, p.m.r}); t == nil || t.place != at {
			t = s.plotFor(at, p.m)
		}
		p.target(t)
	}
}

func (s *sim) plotFor(at place, m *Machine) *plot {
	if s.plots[at] == nil {
		t := &plot{place: at, trick: s.Faulty, proposer: m.proposer(at.round)}
		if t.trick == mix {
			t.trick = scripted[s.random.IntN(len(scripted))]
		}
		for turn := m.turn(at.round + 1); len(t.queue) < s.honest.Len(); turn++ {
			if seat := s.turns.Proposer(turn); s.honest.Has(seat) && !slices.Contains(t.queue, seat) {
				t.queue = append(t.queue, seat)
			}
		}
		s.plots[at] = t
	}
	return s.plots[at]
}

// lastMoment reports whether the most patient honest dealer is about to wish past a round, which would end it.
func (s *sim) lastMoment(t *plot) bool {
	if t.lookedAt != s.now {
		t.lookedAt, t.isLast = s.now, true
		for seat := range s.honest.Each() {
			m := s.nodes[seat].m
			behind := m.h < t.height || m.h == t.height && m.r < t.round
			waits := m.h == t.height && m.wishes[seat] <= t.round && (!m.running || s.now+2*ms < m.start+m.wait)
			t.isLast = t.isLast && (s.cutOff(seat) || !behind && !waits)
		}
	}
	return t.isLast
}

// justify returns the liars' proposal, once they have the reports. It is of a new block if they can hide the locks.
func (s *sim) justify(at place, turn uint64) *Proposal {
	p := &Proposal{Round: at.round, Block: stamp{turn: turn}.block()}
	if at.round > 0 {
		p.Reports = s.quorumOf(Report, at, seal.BlockID{}, 0)
		if !p.Reports.enough(s.n) {
			p.Reports = s.quorumOf(Report, at, seal.BlockID{}, at.round)
		}
		if !p.Reports.enough(s.n) {
			return nil
		}
		for _, b := range s.known[at.height] {
			if v := s.quorumOf(Prepare, place{at.height, p.Reports.highestMark() - 1}, b.ID(), 1); v.enough(s.n) {
				p.Block, p.Prepares = b, v
			}
		}
	}
	s.learn(at.height, p.Block)
	return p
}

func (p *node) show(t *plot, kind Kind, payload Payload) {
	if !t.shown[kind].Has(p.seat) {
		t.shown[kind].Add(p.seat)
		p.take(t.proposer, &Message{Height: t.height, Payload: payload})
	}
}

func (p *node) showQuorum(t *plot, kind Kind) {
	if t == nil || t.proposal == nil {
		return
	}
	id := t.proposal.Block.ID()
	if t.quorums[kind] == nil && (p.liars|p.signed[Statement{kind, t.height, t.round, id, 0}]).Len() >= p.n.Quorum() {
		t.quorums[kind] = p.quorumOf(kind, t.place, id, 0)
	}
	if t.quorums[kind] != nil {
		p.show(t, kind, t.quorums[kind])
	}
}

func (p *node) showOldestSeal(at place) {
	for round := range at.round + 1 {
		p.showQuorum(p.plots[place{at.height, round}], Commit)
	}
}

func (p *node) showLeaving(t *plot) {
	if !t.shown[Report].Has(p.seat) {
		t.shown[Report].Add(p.seat)
		m := &Message{Height: t.height, Payload: &Status{Round: t.round + 1, Wish: t.round + 1, Active: true}}
		for liar := range p.liars.Each() {
			p.take(liar, m)
		}
	}
}

// target does to one honest dealer what is due in its round.
func (p *node) target(t *plot) {
	distance := len(t.queue) - slices.Index(t.queue, p.seat) // 1 for the dealer whose turn is furthest off
	needed := distance <= p.n.Quorum()-p.liars.Len()         // with the liars, these dealers are a quorum
	own := p.liars.Has(t.proposer)
	if own && t.trick != burn && t.proposal == nil {
		t.proposal = p.justify(t.place, p.m.turn(t.round))
	}
	if t.proposal != nil {
		p.offer(t, needed)
		p.reveal(t, needed, distance == 1)
	}
	if !own && t.trick == ambush && needed && p.m.proposal != nil {
		p.showOldestSeal(t.place)
	}
	if t.trick == foist && p.seat == t.proposer && p.m.lock.Votes != nil {
		p.helpWithLock(t)
	}
	// In an outage they help the rounds to turn, so that the waits grow.
	if !own || t.trick == locker && t.shown[Prepare] != 0 || t.trick == lure && distance <= p.n.Faulty() || p.troubled() && p.m.wishes[p.seat] > t.round {
		p.showLeaving(t)
	}
}

// helpWithLock gives an honest proposer the liars' votes, if the block that it is locked on orders nothing.
func (p *node) helpWithLock(t *plot) {
	if t.voted || stampOf(p.m.lock.Block.Header).cut > 0 {
		return
	}
	t.voted = true
	id := p.m.lock.Votes.Block
	for _, v := range []*Votes{p.quorumOf(Report, t.place, seal.BlockID{}, 0), p.quorumOf(Prepare, t.place, id, 0), p.quorumOf(Commit, t.place, id, 0)} {
		for liar := range p.liars.Each() {
			p.take(liar, &Message{Height: t.height, Payload: &Vote{Own: *v.of(liar)}})
		}
	}
}

func (p *node) offer(t *plot, needed bool) {
	if t.shown[Propose].Has(p.seat) {
		return
	}
	offer := *t.proposal
	switch isNew := offer.Prepares == nil; {
	case t.trick == lure && needed && isNew:
		offer.Block = stamp{turn: 1 << 40}.block()
	case needed || t.trick == late || t.trick == quick || t.trick == foist:
	case isNew:
		offer.Block = stamp{turn: p.m.turn(t.round), salt: 1}.block()
	default:
		return
	}
	p.show(t, Propose, &offer)
}

func (p *node) reveal(t *plot, needed, isVictim bool) {
	last := p.lastMoment(t)
	if t.trick == locker || t.trick == hide {
		if isVictim && (last || t.trick == locker) {
			p.showQuorum(t, Prepare)
		}
		return
	}
	p.showQuorum(t, Prepare)
	isNext, endsRow := p.seat == t.queue[0], p.honest.Has(p.m.proposer(t.round+1))
	switch {
	case t.trick == foist && p.m.cast[Commit] && !p.m.passed:
		p.take(t.proposer, &Message{Height: t.height, Payload: &Status{Round: t.round, Wish: t.round + 1, Active: true, Stage: Passed}})
		p.showLeaving(t)
	case t.trick == quick, t.trick == dark && needed, last && (t.trick == late || t.trick == half && needed || t.trick == lone && isNext):
		p.showQuorum(t, Commit)
	case last && t.trick == replay:
		p.showQuorum(p.plots[place{t.height, t.round - 1}], Commit)
	case last && endsRow && (t.trick == hoard && needed || t.trick == oust && isNext):
		p.showOldestSeal(t.place)
	}
}
