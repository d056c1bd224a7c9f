package ibft

// In chaos each liar runs as twins, on a network that keeps splitting anew. Beside them a forger sends whatever
// can be made from the signatures that exist, sound or not, and dealers lose power and files.

import (
	"slices"

	"tidewater.example/sealed/internal/protocol/seal"
)

// The seed decides which of these a run has.
func (s *sim) hasLongHeights() bool { return s.Seed%3 == 0 }
func (s *sim) hasForger() bool      { return s.Seed%4 != 0 }
func (s *sim) losesFiles() bool     { return s.Seed%5 == 0 }

func (s *sim) raging() bool { return s.Chaos > 0 && s.troubled() }

func (s *sim) rage() {
	if !s.troubled() {
		// Dealers that have lost files count as faulty for a time, so they need the liars' votes. Otherwise the liars now fall silent.
		for _, p := range s.nodes {
			if s.liars.Has(p.seat) && (p.index >= s.Seats || !s.losesFiles()) {
				p.stop()
			}
		}
		return
	}
	s.after(2*ms, s.rage)
	if s.random.IntN(150) == 0 {
		sides := 1 + s.random.IntN(2)
		s.loss = s.random.IntN(3) * 15
		for _, p := range s.nodes {
			p.side = s.random.IntN(sides)
		}
	}
	p := s.nodes[s.random.IntN(s.Seats)]
	if s.random.IntN(400) == 0 {
		p.crash()
	}
	if s.honest.Has(p.seat) && s.hasForger() {
		p.forge()
	}
}

func (s *sim) losesInChaos(m *Message) bool {
	switch v := m.Payload.(type) {
	case *Votes:
		if s.hasLongHeights() && s.random.IntN(10) < 4 {
			return true
		}
	case *Vote:
		if s.hasLongHeights() && v.Own.Kind == Commit && v.Own.Round < 8 {
			return true
		}
	}
	return s.random.IntN(100) < s.loss
}

// moment comes before a write, after each of its copies, and after the votes that it allows have left.
func (p *node) moment() {
	if p.began == 0 {
		return
	}
	p.moments++
	switch {
	case p.moments == p.PowerAt:
		for seat := range p.honest.Each() {
			p.nodes[seat].stop()
			p.nodes[seat].start()
			p.Crashes++
		}
	case p.raging() && p.random.IntN(80) == 0:
		p.crash()
	}
}

func (p *node) crash() {
	if !p.honest.Has(p.seat) || !p.troubled() {
		return
	}
	p.stop()
	p.Crashes++
	var heights []int
	mayLose := p.losesFiles()
	for seat := range p.honest.Each() {
		q, r := p.nodes[seat], p.nodes[seat].record()
		heights = append(heights, q.height)
		mayLose = mayLose && uint64(q.height) >= r.Forgotten && (r.Lock.Votes == nil || r.Lock.Block != nil)
	}
	switch r, damage := p.record(), p.random.IntN(4); {
	case damage == 0 && len(p.backups) > 0:
		p.disk[p.random.IntN(2)] = p.backups[len(p.backups)-1-p.random.IntN(1+p.random.IntN(len(p.backups)))]
	case damage == 1 && mayLose:
		// It catches up only until a quorum, with the liars in it, is no further along.
		slices.Sort(heights)
		if h := heights[p.n.Quorum()-p.liars.Len()-1]; h > p.height {
			p.store(h, p.chain[h-1])
		}
		p.overwrite(Record{Forgotten: uint64(p.height + 2)})
	case damage == 2 && mayLose && r.Lock.Votes != nil:
		r.Lock = Proven{Votes: &Votes{Kind: Prepare, Round: r.Lock.Votes.Round, Block: r.Lock.Votes.Block}}
		p.overwrite(r)
	}
	p.start()
}

func (p *node) forge() {
	m, pick := p.m, p.random.IntN
	liars := slices.Collect(p.liars.Each())
	from, at := liars[pick(len(liars))], place{m.h, max(0, m.r+[]int{0, 0, 0, 0, -1, -2, 1}[pick(7)])}
	clear(m.ignored[:]) // or few lies would be heard
	b := stamp{turn: m.turn(at.round), salt: uint64(pick(2))}.block()
	if known := p.known[at.height]; len(known) > 0 && pick(3) > 0 {
		b = known[len(known)-1-pick(min(len(known), 6))]
	} else if p.liars.Has(m.proposer(at.round)) {
		p.learn(at.height, b)
	}
	var prepares *Votes
	for _, r := range p.random.Perm(at.round + 1) {
		prepares = p.quorumOf(Prepare, place{at.height, r}, b.ID(), 0)
		if prepares.Seats.Len() >= p.n.Quorum() {
			break
		}
	}
	if pick(10) == 0 {
		b = stamp{turn: m.turn(at.round), salt: 2}.block() // which the prepares are not for
	}
	var payload Payload
	switch pick(13) {
	case 0, 1, 2, 3:
		proposal := &Proposal{Round: at.round, Block: b}
		if p.liars.Has(m.proposer(at.round)) {
			from = m.proposer(at.round)
		}
		if r := max(0, at.round-pick(5)/4*pick(4)); at.round > 0 {
			proposal.Reports = p.padded(p.quorumOf(Report, place{at.height, r}, seal.BlockID{}, max(pick(r+1), pick(2)*r)))
		}
		if pick(2) == 0 {
			proposal.Prepares = p.padded(prepares)
		}
		payload = proposal
	case 4, 5, 6:
		payload = p.padded(p.quorumOf(Prepare, at, b.ID(), 0))
	case 7:
		if pick(20) > 0 || p.hasLongHeights() {
			return // seals are seldom shown, so that heights last
		}
		payload = p.padded(p.quorumOf(Commit, place{at.height, prepares.Round}, b.ID(), 0))
	case 8:
		payload = &Status{Round: at.round + pick(2), Wish: at.round + pick(3), Active: true, Stage: Stage(pick(4) * pick(2))}
	case 9:
		payload = &Vote{Votes{Report, at.round, seal.BlockID{}, only(from), []Signed{{Mark: prepares.mark()}}}, p.padded(prepares)}
	case 10:
		payload = b
	default:
		vote := &Vote{Own: Votes{Prepare + Kind(pick(8)/7), at.round, b.ID(), only(from), []Signed{{}}}}
		if pick(8) == 0 {
			vote.Own.Signed[0].Signature = forgery
		}
		payload = vote
	}
	p.take(from, &Message{Height: at.height, Payload: payload})
}

// padded sometimes claims that every seat has signed.
func (s *sim) padded(v *Votes) *Votes {
	if s.random.IntN(8) > 0 {
		return v
	}
	return &Votes{v.Kind, v.Round, v.Block, s.n.All(), make([]Signed, s.Seats)}
}
