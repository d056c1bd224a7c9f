package order

import (
	"iter"
	"slices"

	"tidewater.example/sealed/internal/base/quorum"
	"tidewater.example/sealed/internal/crypto/sign"
	"tidewater.example/sealed/internal/node/order/machine"
	"tidewater.example/sealed/internal/protocol/seal"
)

// A tally holds the votes of one kind in one round.
//
// Nothing in Tendermint happens on less than a quorum, so votes wait unchecked
// until there are that many and are then checked in one batch. Once a quorum
// agrees, the rest are not looked at.
type tally struct {
	kind  seal.Kind
	round int

	seats  quorum.Seats // with a checked vote
	camps  []*camp
	agreed *camp // the one with a quorum

	waiting   quorum.Seats // with a vote in unchecked
	unchecked []machine.Vote
	eager     bool // the dealer's own vote waits for a majority, which is less than a quorum

	// refusers have said that they doubt the block's date or, among precommits, are for no block. None of it is proven.
	refusers quorum.Seats

	sightings []sighting // by seat; nil until a peer sends a vote
}

// A camp is the checked votes for one block, or for none.
type camp struct {
	block seal.BlockID
	seats quorum.Seats
	votes []machine.Vote

	given    int  // how many of votes the machine has had
	expected bool // the machine has been told that this camp has a quorum
}

func (t *tally) camp(block seal.BlockID) *camp {
	for _, c := range t.camps {
		if c.block == block {
			return c
		}
	}
	return nil
}

// supporters returns the seats with a checked vote for block.
func (t *tally) supporters(block seal.BlockID) quorum.Seats {
	if c := t.camp(block); c != nil {
		return c.seats
	}
	return 0
}

// add counts a checked vote, even if its seat is in another camp already.
func (t *tally) add(v machine.Vote, n quorum.Size) {
	c := t.camp(v.Block)
	if c == nil {
		c = &camp{block: v.Block}
		if len(t.camps) == 0 { // it is usually the only one
			c.votes = make([]machine.Vote, 0, n.Quorum())
		}
		t.camps = append(t.camps, c)
	}
	if c.seats.Has(v.Seat) {
		return
	}
	c.seats.Add(v.Seat)
	c.votes = append(c.votes, v)
	t.seats.Add(v.Seat)
	if t.agreed == nil && c.seats.Len() >= n.Quorum() {
		t.agreed = c
	}
}

// hold keeps a seat's first vote until it is worth checking.
func (t *tally) hold(v machine.Vote, n quorum.Size) {
	if t.agreed == nil && !(t.seats | t.waiting).Has(v.Seat) {
		t.waiting.Add(v.Seat)
		t.unchecked = append(slices.Grow(t.unchecked, max(0, n.Quorum()-(t.seats|t.waiting).Len())+1), v)
	}
}

// ripe reports whether checking the votes held could move the machine.
func (t *tally) ripe(n quorum.Size) bool {
	enough := n.Quorum()
	if t.eager {
		enough = majority(n)
	}
	return t.waiting != 0 && (t.seats|t.waiting).Len() >= enough
}

// majority is the number of prevotes that overrule a dealer's clock. With f+1, one fast clock
// would let the faulty seats date the ledger ahead. Of 64, this takes 12 fast ones and allows 10 slow ones.
func majority(n quorum.Size) int { return int(n)/2 + 1 }

// news picks from relayed votes those worth checking. A seat's second vote counts
// only as part of a quorum, which bounds what an equivocator can make us keep.
func (t *tally) news(v *votes, n quorum.Size) quorum.Seats {
	if t.agreed != nil {
		return 0
	}
	if known := t.supporters(v.block); (known | v.seats).Len() >= n.Quorum() {
		return v.seats &^ known
	}
	return v.seats &^ t.seats
}

// mayAgreeOnBlock reports whether the seats that have not voted could give some block a quorum.
func (t *tally) mayAgreeOnBlock(n quorum.Size) bool {
	return slices.ContainsFunc(t.camps, func(c *camp) bool {
		return !c.block.IsZero() && (c.seats|n.All()&^t.seats).Len() >= n.Quorum()
	})
}

// agreesOnNil reports whether a quorum has voted for no block.
func (t *tally) agreesOnNil() bool { return t.agreed != nil && t.agreed.block.IsZero() }

// all returns every vote in the camp.
func (c *camp) all() *votes { return c.message(c.seats) }

// message returns the votes of these seats in the camp, or nil if there are none.
func (c *camp) message(seats quorum.Seats) *votes {
	if seats &= c.seats; seats == 0 {
		return nil
	}
	m := &votes{kind: c.votes[0].Kind, round: c.votes[0].Round, block: c.block, seats: seats}
	m.signatures = make([]sign.Signature, seats.Len())
	for _, v := range c.votes {
		if seats.Has(v.Seat) {
			m.signatures[(seats & (only(v.Seat) - 1)).Len()] = v.Signature
		}
	}
	return m
}

// each yields the votes of these seats in the message.
func (v *votes) each(seats quorum.Seats) iter.Seq[machine.Vote] {
	return func(yield func(machine.Vote) bool) {
		for seat := range (v.seats & seats).Each() {
			if !yield(v.of(seat)) {
				return
			}
		}
	}
}

// of returns the vote of one of the message's seats.
func (v *votes) of(seat int) machine.Vote {
	index := (v.seats & (only(seat) - 1)).Len()
	return machine.Vote{Kind: v.kind, Round: v.round, Block: v.block, Seat: seat, Signature: v.signatures[index]}
}

// forgeries checks votes of one kind and round, and returns the seats whose
// signatures fail.
func (h *height) forgeries(list []machine.Vote) (forged quorum.Seats) {
	batch, signed := sign.NewBatch(len(list)), make([][]byte, len(list))
	for i, v := range list {
		if i > 0 && v.Block == list[i-1].Block {
			signed[i] = signed[i-1]
		} else {
			signed[i] = h.chain.VoteBytes(v.Kind, h.number, v.Round, v.Block)
		}
		batch.Add(h.chain.Keys[v.Seat], signed[i], v.Signature)
	}
	_, each := batch.Verify()
	for i, v := range list {
		switch {
		case !each[i]:
			forged.Add(v.Seat)
		case h.keeps(v.Round):
			h.verified.Add(v.Seat, signed[i], v.Signature)
		}
	}
	return forged
}
