package order

import (
	"slices"
	"time"

	"tidewater.example/sealed/internal/base/quorum"
	"tidewater.example/sealed/internal/crypto/digest"
	"tidewater.example/sealed/internal/node/order/machine"
	"tidewater.example/sealed/internal/protocol/seal"
	"tidewater.example/sealed/internal/protocol/turn"
)

// roundsAhead is how far past the committee's round we keep messages.
const roundsAhead = 4

// A height is what a dealer knows about the choice of one block. All of it but
// the sightings, and the votes that tallies hold back, has been verified.
type height struct {
	chain  seal.Chain
	size   quorum.Size
	number uint64

	// These follow from the block before, and are unset until the height is the current one.
	firstTurn turn.Turn
	proposers []int // every seat once, from the proposer of round 0 on
	// early holds, by sender, the last proposal that came while the proposers were unknown.
	early map[int]*proposal

	active  bool  // someone wants a block
	round   int   // the machine's
	reached []int // by seat, the last round that it is known to have entered
	crowd   int   // the last round that some honest seat must have entered

	verified  machine.Verified
	tallies   map[ballot]*tally
	polkas    []*tally // the prevotes in which a quorum agrees, by rising round
	decisive  *tally   // precommits in which a quorum agrees on a block
	proposals map[int]*offer
	blocks    map[seal.BlockID]*machine.Block
	verdict   *Decided     // from a peer that has finished
	voters    quorum.Seats // have had a vote counted since the pacer was last told

	// What other seats have let on. None of it is proven.
	present      quorum.Seats                 // have sent anything at this height
	holds        [quorum.MaxSeats]digest.Hash // by seat, the last block that it prevoted
	lockedUnseen quorum.Seats                 // have precommitted a block that we lacked
	lockers      quorum.Seats                 // have precommitted any block
	disputed     bool                         // some round's date had too many doubters
	shownTip     quorum.Seats                 // were still at the last height, and have been sent its decision

	ahead quorum.Seats // claim to have finished
	askAt time.Time    // when to send our status
	asked int          // how often we have in this round
}

type ballot struct {
	kind  seal.Kind
	round int
}

var kinds = [2]seal.Kind{seal.Prevote, seal.Precommit}

// An offer is a proposal and the time at which it came.
type offer struct {
	machine.Proposal
	received time.Time
}

func newHeight(chain seal.Chain, number uint64) *height {
	return &height{
		chain:     chain,
		size:      chain.Size(),
		number:    number,
		reached:   make([]int, len(chain.Keys)),
		early:     make(map[int]*proposal),
		tallies:   make(map[ballot]*tally),
		proposals: make(map[int]*offer),
		blocks:    make(map[seal.BlockID]*machine.Block),
	}
}

// proposer returns the seat whose turn a round is.
func (h *height) proposer(round int) int { return h.proposers[round%len(h.proposers)] }

// turn returns what the header of a block must hold, if it is first proposed in this round.
func (h *height) turn(round int) turn.Turn {
	t := h.firstTurn
	for range round {
		t = t.AfterMiss(h.size)
	}
	return t
}

// keeps reports whether a round is near enough to spend memory on.
func (h *height) keeps(round int) bool { return round-roundsAhead <= max(h.round, h.crowd) }

// saw notes that a seat has entered a round. Among any f+1 seats one is honest,
// so the round that so many have entered is one that we may skip to.
func (h *height) saw(seat, round int) {
	if round > h.reached[seat] {
		h.reached[seat] = round
		h.crowd = max(h.crowd, slices.Sorted(slices.Values(h.reached))[int(h.size)-h.size.Threshold()])
	}
}

// beyond returns the seats that are known to have left a round.
func (h *height) beyond(round int) (seats quorum.Seats) {
	for seat, reached := range h.reached {
		if reached > round {
			seats.Add(seat)
		}
	}
	return seats
}

func (h *height) tally(kind seal.Kind, round int) *tally {
	t := h.tallies[ballot{kind, round}]
	if t == nil {
		t = &tally{kind: kind, round: round}
		h.tallies[ballot{kind, round}] = t
	}
	return t
}

// count adds a checked vote.
func (h *height) count(v machine.Vote) {
	t := h.tally(v.Kind, v.Round)
	if t.agreed != nil {
		return
	}
	t.add(v, h.size)
	h.voters.Add(v.Seat)
	switch {
	case t.agreed == nil:
	case t.kind == seal.Prevote:
		h.polkas = append(h.polkas, t)
		slices.SortFunc(h.polkas, func(a, b *tally) int { return a.round - b.round })
	case !t.agreed.block.IsZero():
		h.decisive = t
	}
}

// settle checks the votes that a tally holds back, and returns who sent forgeries.
func (h *height) settle(t *tally) (forgers quorum.Seats) {
	if t.agreed == nil {
		forgers = h.forgeries(t.unchecked)
		for _, v := range t.unchecked {
			if !forgers.Has(v.Seat) {
				h.count(v)
			}
		}
	}
	t.waiting, t.unchecked = 0, nil
	return forgers
}

// addVotes takes votes from a peer. It reports whether the machine may have
// something new to act on, and who is now known to have sent a forgery.
func (h *height) addVotes(from int, m *votes) (news bool, forgers quorum.Seats) {
	if m.seats&^h.size.All() != 0 {
		return false, only(from)
	}
	if h.decisive != nil {
		return false, 0
	}
	crowd := h.crowd
	if m.seats == only(from) {
		h.saw(from, m.round) // the link vouches for that much
		if h.keeps(m.round) {
			t := h.tally(m.kind, m.round)
			t.hold(m.of(from), h.size)
			if t.ripe(h.size) {
				return true, h.settle(t)
			}
		}
		return h.crowd > crowd, 0
	}

	wanted := m.seats
	if h.keeps(m.round) {
		wanted = h.tally(m.kind, m.round).news(m, h.size)
	}
	list := slices.AppendSeq(make([]machine.Vote, 0, wanted.Len()), m.each(wanted))
	if h.forgeries(list) != 0 {
		return false, only(from)
	}
	for _, v := range list {
		h.saw(v.Seat, v.Round)
	}
	if h.keeps(m.round) {
		for _, v := range list {
			h.count(v)
		}
		if t := h.tally(m.kind, m.round); t.ripe(h.size) {
			forgers = h.settle(t)
		}
	}
	return len(list) > 0, forgers
}

// addProposal keeps a round's first proposal, and any block that we are missing.
func (h *height) addProposal(p machine.Proposal, now time.Time) {
	if h.proposals[p.Round] == nil && h.keeps(p.Round) {
		h.proposals[p.Round] = &offer{p, now}
		h.blocks[p.Block.ID] = p.Block
	}
	h.addBlock(p.Block)
}

// addBlock keeps a block if a quorum has voted for it.
func (h *height) addBlock(b *machine.Block) {
	if h.backed(b.ID) {
		h.blocks[b.ID] = b
	}
}

// backed reports whether a quorum has voted for a block, which shows that honest
// dealers have checked it.
func (h *height) backed(id seal.BlockID) bool {
	return h.decisive != nil && h.decisive.agreed.block == id ||
		slices.ContainsFunc(h.polkas, func(t *tally) bool { return t.agreed.block == id })
}

// justified reports whether we hold the polka that a proposal cites.
func (h *height) justified(p machine.Proposal) bool {
	if p.Polka < 0 {
		return true
	}
	agreed := h.tally(seal.Prevote, p.Polka).agreed
	return agreed != nil && agreed.block == p.Block.ID
}

// lastPolka returns the latest polka, or nil.
func (h *height) lastPolka() *tally {
	if len(h.polkas) == 0 {
		return nil
	}
	return h.polkas[len(h.polkas)-1]
}

// candidate returns the block to propose again in a round, with its polka's
// round: Tendermint's valid value. Others may be locked on it.
func (h *height) candidate(round int) (*machine.Block, int) {
	for _, t := range slices.Backward(h.polkas) {
		if b := h.blocks[t.agreed.block]; b != nil && t.round < round {
			return b, t.round
		}
	}
	return nil, -1
}

// releases reports whether a dealer that precommitted lock may prevote for
// another block in this round: only after a later polka for something else.
func (h *height) releases(lock mark, round int) bool {
	return slices.ContainsFunc(h.polkas, func(t *tally) bool {
		return lock.round < t.round && t.round <= round && t.agreed.block != lock.block
	})
}

// missing returns a tally whose quorum is for a block that we need, or nil.
func (h *height) missing() *tally {
	t := h.decisive
	if t == nil {
		t = h.lastPolka()
	}
	if t == nil || t.agreed.block.IsZero() || h.blocks[t.agreed.block] != nil {
		return nil
	}
	return t
}

// decided returns the block of this height, or nil if it is not known yet.
func (h *height) decided() *Decided {
	if h.verdict != nil || h.decisive == nil {
		return h.verdict
	}
	agreed := h.decisive.agreed
	block := h.blocks[agreed.block]
	if block == nil {
		return nil
	}
	s := block.Unsigned(h.decisive.round)
	s.Seats, s.Signatures = agreed.seats, agreed.all().signatures
	return &Decided{Height: h.number, Header: block.Header, Body: block.Body, Seal: s}
}

// enter follows the machine into a round, and lets go of old blocks that no
// quorum has voted for.
func (h *height) enter(round int) {
	h.round, h.asked = round, 0
	offered := make(map[seal.BlockID]bool)
	for r, o := range h.proposals {
		if r < round-roundsAhead {
			delete(h.proposals, r)
		} else {
			offered[o.Block.ID] = true
		}
	}
	for id := range h.blocks {
		if !offered[id] && !h.backed(id) {
			delete(h.blocks, id)
		}
	}
}

// askBy brings the next status forward to t, if that is sooner.
func (h *height) askBy(t time.Time) {
	if t.Before(h.askAt) {
		h.askAt = t
	}
}
