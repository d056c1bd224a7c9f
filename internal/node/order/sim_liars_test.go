package order

// The simulator's liars act as one. They read every honest dealer's timers, and their
// messages take no time. Their blocks order no batch. In an honest dealer's turn they vote
// for no block, but renew a hidden lock if they can.

import (
	"slices"
	"time"

	"tidewater.example/sealed/internal/base/quorum"
	"tidewater.example/sealed/internal/base/wire"
	"tidewater.example/sealed/internal/crypto/sign"
	"tidewater.example/sealed/internal/protocol/seal"
)

// An attack is what the faulty seats do, and for liars what they do in a turn of their own.
type attack string

const (
	calm  attack = "calm"  // no seat is faulty
	dead  attack = "dead"  // their links are down
	mute  attack = "mute"  // they send nothing, with their links up
	siege attack = "siege" // a third are dead, a third are slow by a second, and a third do as in mix
	mix   attack = "mix"   // one of the tricks is drawn for each turn

	idler  attack = "idler"  // they vote, but do not propose
	locker attack = "locker" // a polka is shown to one dealer, and the rest get votes for no block
	late   attack = "late"   // a valid proposal comes just before each dealer's deadline
	burn   attack = "burn"   // a split uses up all three waits
	hide   attack = "hide"   // the same, with one lock at the last moment; later liars of the height burn
	rehide attack = "rehide" // each liar of a row renews that lock at the last moment
	commit attack = "commit" // f+1 lock and then decide at the last moment; the next proposers never get the block
	last   attack = "last"   // burn, and commit in the last turn of a row
	dark   attack = "dark"   // f+1 decide at once, and the rest have no block
	early  attack = "early"  // f+1 lock at once, and one dealer is hurried into the next round
	hurry  attack = "hurry"  // f+1 are hurried through an empty round, and the next proposer is left behind
	strand attack = "strand" // one dealer is hurried on, and half of those behind are drawn after it
	lag    attack = "lag"    // one dealer is held back, and locks once the next proposer has moved on
	hoard  attack = "hoard"  // f+1 lock in the first turn of a row, the rest burn, and the seal is shown as the row ends
	oust   attack = "oust"   // hoard, but only the next honest proposer is shown the seal
	replay attack = "replay" // hoard in every turn, and show the seal as late in the next turn as will give that turn again
	rewind attack = "rewind" // their blocks claim the turn of round 0, to hide the turns that were missed since
	quick  attack = "quick"  // a valid proposal comes at once, so that no dealer stretches its timeouts
	anchor attack = "anchor" // one dealer locks early in each height, and later liars propose junk, so that an old turn is decided
	sever  attack = "sever"  // some get a block that is dated ahead, one dealer alone finds the round futile, and no liar votes in an honest turn
)

var tricks = []attack{idler, locker, late, burn, hide, rehide, commit, last, dark, early, hurry, strand, lag, hoard, oust, replay, rewind}

// A plot is the liars' plan for one round.
type plot struct {
	at       position
	proposer int
	trick    attack       // or "" in a turn that is not theirs
	id       seal.BlockID // of their good block
	offers   map[blockKind][]byte
	signed   map[mark][]packet
	offered  quorum.Seats
	voted    [2]quorum.Seats // by kind, the dealers that have had their votes
	doubted  quorum.Seats    // the dealers that have had their doubts
	prodded  quorum.Seats    // the dealers that have had a hoarded seal or a false status

	group     quorum.Seats // honest dealers that make a quorum with the liars
	victim    int          // an honest dealer whose turn is far off
	next, odd int          // the honest dealers whose turns come first and second
}

// lockedIn returns the honest dealers that precommitted a block in a round.
func (s *sim) lockedIn(height uint64, round int) (seats quorum.Seats) {
	for id, voters := range s.votes.cast[position{height, round, step(seal.Precommit)}] {
		if !id.IsZero() {
			seats |= voters & s.honest
		}
	}
	return seats
}

func (s *sim) plot(v view) *plot {
	h, round := v.h, v.round.number
	at := position{h.number, round, 0}
	if p := s.plots[at]; p != nil {
		return p
	}
	p := &plot{at: at, proposer: h.proposer(round), offers: make(map[blockKind][]byte), signed: make(map[mark][]packet)}
	s.plots[at] = p
	var queue []int // the honest dealers, by their next turns
	for r := range s.Seats {
		if seat := h.proposer(round + 1 + r); s.honest.Has(seat) {
			queue = append(queue, seat)
		}
	}
	p.next, p.odd = queue[0], queue[1]
	// The victim stays the same for a quarter of a lap, so that its lock can be renewed.
	back := round - round%(s.Seats/4) + s.Seats - 1
	for !s.honest.Has(h.proposer(back)) {
		back--
	}
	p.victim = h.proposer(back)
	if !s.liars.Has(p.proposer) {
		return p
	}

	var locked quorum.Seats
	anchored := h.proposer(round+1) != p.next || p.next == s.laggard // or the lock would not be passed on
	for r := range round {
		locked |= s.lockedIn(h.number, r)
		if old := s.plots[position{h.number, r, 0}]; old != nil && old.trick == anchor {
			anchored = anchored || s.lockedIn(h.number, r) != 0
		}
	}
	p.trick = s.chooseTrick(locked != 0, s.honest.Has(h.proposer(round+1)))
	for _, seat := range slices.Backward(queue) {
		if (p.group|s.liars).Len() >= s.size.Quorum() || locked.Has(seat) || p.trick == lag && seat == p.victim ||
			p.trick == anchor && (anchored || seat == s.laggard) {
			continue
		}
		if p.group == 0 && p.trick != locker && p.trick != lag {
			p.victim = seat
		}
		p.group.Add(seat)
	}
	claimed := h.turn(round)
	if p.trick == rewind {
		claimed = h.turn(0)
	}
	for _, kind := range []blockKind{aheadBlock, hungBlock, junkBlock, otherBlock, goodBlock} {
		header := wire.Marshal(&stamp{turn: claimed, kind: kind})
		p.id = v.engine.rules.Block(h.number, header, nil).ID
		signature := s.chain.SignProposal(s.keys[p.proposer], h.number, round, -1, p.id)
		p.offers[kind] = encode(s.chain.Epoch, h.number, &proposal{round, -1, signature, content{header: header}})
	}
	return p
}

func (s *sim) chooseTrick(someoneIsLocked, endsRow bool) attack {
	trick := s.Attack
	if trick == mix || trick == siege {
		trick = tricks[s.random.IntN(len(tricks))]
	}
	switch {
	case trick == rehide:
		return hide
	case someoneIsLocked && (trick == hide || trick == hoard || trick == oust || trick == replay), trick == last && !endsRow:
		return burn
	case trick == last:
		return commit
	}
	return trick
}

// A view is what the liars read of an engine. Of the height they use only what never changes.
type view struct {
	engine *Engine
	h      *height // nil if the engine is in no round
	round  round
	level  uint8
}

func viewOf(e *Engine) view {
	e.mu.Lock()
	defer e.mu.Unlock()
	if d := e.driver; d != nil && d.h == e.current && d.round != nil {
		return view{e, d.h, *d.round, e.pacer.level(d.round.turn)}
	}
	return view{engine: e}
}

// lie looks at each honest dealer, and sends it what is due.
func (s *sim) lie() {
	views := make([]view, s.Seats)
	for seat := range s.honest.Each() {
		views[seat] = viewOf(s.seats[seat].engine.Load())
	}
	for seat, v := range views {
		if v.h == nil {
			continue
		}
		s.level, s.highestLevel = v.level, max(s.highestLevel, v.level)
		t := target{s, s.plot(v), v, seat, views}
		if s.Doubting {
			t.doubt()
		}
		if s.Attack != mute {
			t.showHoardedSeal()
			t.play()
		}
	}
}

// A target is one honest dealer in one round.
type target struct {
	*sim
	*plot
	view
	seat  int
	views []view // by seat
}

// once adds the target to a set, and reports whether it was missing.
func (t target) once(done *quorum.Seats) bool {
	missing := !done.Has(t.seat)
	done.Add(t.seat)
	return missing
}

func (t target) offer(kind blockKind) {
	if t.once(&t.offered) {
		t.engine.Receive(t.proposer, t.offers[kind])
	}
}

func (t target) doubt() {
	if t.once(&t.doubted) {
		for liar := range t.liars.Each() {
			t.engine.Receive(liar, encode(t.chain.Epoch, t.at.height, &doubt{t.at.round}))
		}
	}
}

// split gives the good block to the group alone.
func (t target) split(others blockKind) {
	if t.group.Has(t.seat) {
		t.offer(goodBlock)
	}
	t.offer(others)
}

// vote sends every liar's vote, unless the target has had their votes of this kind.
func (t target) vote(kind seal.Kind, id seal.BlockID) {
	if t.once(&t.voted[kind-1]) {
		t.send(mark{position{t.at.height, t.at.round, step(kind)}, id})
	}
}

func (t target) send(m mark) {
	if t.signed[m] == nil {
		t.votes.add(m.position, m.block, t.liars)
		for liar := range t.liars.Each() {
			kind := seal.Kind(m.step)
			v := &votes{kind, m.round, m.block, only(liar), []sign.Signature{t.chain.SignVote(t.keys[liar], kind, m.height, m.round, m.block)}}
			t.signed[m] = append(t.signed[m], packet{from: liar, data: encode(t.chain.Epoch, m.height, v)})
		}
	}
	for _, p := range t.signed[m] {
		t.engine.Receive(p.from, p.data)
	}
}

// ending reports whether a wait that has begun will end within the margin.
func ending(deadline time.Time, margin time.Duration) bool {
	return !deadline.IsZero() && time.Until(deadline) <= margin+2*ms
}

func (t target) showHoardedSeal() {
	endsRow := t.honest.Has(t.h.proposer(t.at.round + 1))
	rowIsOver, turnIsOver := endsRow && ending(t.round.until[1], 0), !t.round.voted && ending(t.round.deadline, t.round.timeouts.votes+10*ms)
	if t.trick == "" || !rowIsOver && !turnIsOver {
		return
	}
	for round := range t.at.round + 1 {
		old := t.plots[position{t.at.height, round, 0}]
		if old == nil || (t.lockedIn(t.at.height, round)|t.liars).Len() < t.size.Quorum() {
			continue
		}
		due := rowIsOver && (old.trick == hoard && old.group.Has(t.seat) || old.trick == oust && t.seat == t.next) ||
			turnIsOver && old.trick == replay && old != t.plot
		if due && t.once(&t.prodded) {
			t.send(mark{position{t.at.height, round, step(seal.Precommit)}, old.id})
		}
	}
}

func (t target) play() {
	var none seal.BlockID
	inGroup, isVictim := t.group.Has(t.seat), t.seat == t.victim
	lastPrevotes, lastPrecommits := ending(t.round.until[0], 0), ending(t.round.until[1], 0)
	switch t.trick {
	case "":
		if t.honest.Has(t.proposer) && t.Attack != sever {
			t.spoilHonestTurn()
		}
	case idler:
	case locker:
		if t.seat == t.odd {
			t.offer(otherBlock)
		}
		t.offer(goodBlock)
		if isVictim {
			t.vote(seal.Prevote, t.id)
		}
		t.vote(seal.Prevote, none)
		t.vote(seal.Precommit, none)
	case anchor:
		t.split(junkBlock)
		if isVictim && inGroup {
			t.vote(seal.Prevote, t.id)
		}
		t.vote(seal.Prevote, none)
		t.vote(seal.Precommit, none)
	case sever:
		t.split(aheadBlock)
		if isVictim {
			t.doubt()
			t.vote(seal.Precommit, none)
		}
	case late, rewind, quick:
		if t.trick != late || ending(t.round.deadline, checking) {
			t.offer(goodBlock)
			t.vote(seal.Prevote, t.id)
			t.vote(seal.Precommit, t.id)
		}
	case burn, hide, commit, hoard, oust, replay:
		t.split(hungBlock)
		if lastPrevotes && (t.trick == hide && isVictim || t.trick != hide && t.trick != burn && inGroup) {
			t.vote(seal.Prevote, t.id)
		}
		if lastPrecommits && t.trick == commit && inGroup {
			t.vote(seal.Precommit, t.id)
		}
	case dark, early:
		t.split(hungBlock)
		if inGroup {
			t.vote(seal.Prevote, t.id)
		}
		if t.trick == dark && inGroup {
			t.vote(seal.Precommit, t.id)
		}
		if t.trick == early && isVictim {
			t.vote(seal.Precommit, none)
		}
	case hurry, strand:
		if inGroup {
			t.offer(junkBlock)
			t.vote(seal.Prevote, none)
		}
		t.offer(hungBlock)
		if t.trick == hurry && inGroup || t.trick == strand && isVictim {
			t.vote(seal.Precommit, none)
		}
		if t.trick == strand && !inGroup && t.seat%2 == 0 && t.once(&t.prodded) {
			for liar := range t.liars.Each() {
				t.engine.Receive(liar, encode(t.chain.Epoch, t.at.height, &status{active: true, round: t.at.round + 1, polka: -1}))
			}
		}
	case lag:
		if isVictim {
			t.lockLate()
			return
		}
		t.split(junkBlock)
		t.vote(seal.Prevote, none)
		t.vote(seal.Precommit, t.id) // a quorum for no block would make CometBFT close the round by itself
	}
}

// spoilHonestTurn votes for no block. If a lock keeps one honest prevote from the block,
// the victim is shown the polka that the rest do not see.
func (t target) spoilHonestTurn() {
	prevotes := t.votes.cast[position{t.at.height, t.at.round, step(seal.Prevote)}]
	if t.seat != t.victim || t.Attack == late || t.Attack == rewind {
		t.vote(seal.Prevote, seal.BlockID{})
	} else if t.Attack == locker || ending(t.round.until[0], 0) {
		for id, seats := range prevotes {
			if !id.IsZero() && (seats|t.liars).Len() >= t.size.Quorum() && (seats&t.honest).Len() < t.size.Quorum() {
				t.vote(seal.Prevote, id)
			}
		}
	}
	t.vote(seal.Precommit, seal.BlockID{})
}

// lockLate holds the victim back until the next honest proposer is about to choose its block.
func (t target) lockLate() {
	next := t.views[t.next]
	movedOn := next.h != nil && next.h.number == t.at.height && (next.round.number > t.at.round || ending(next.round.until[1], checking))
	if movedOn || ending(t.round.deadline, checking) {
		t.offer(goodBlock)
	}
	if movedOn || ending(t.round.until[0], 0) {
		t.vote(seal.Prevote, t.id)
	}
}
