package ibft

// This file has the simulator's settings for where votes go, and the liars that use the votes which they are sent.

import (
	"cmp"
	"flag"
	"slices"
)

// A voting says where the dealers send their prepares and commits.
type voting string

const (
	collected  voting = "collected"   // to the proposer
	toAll      voting = "to all"      // to every seat
	allButOne  voting = "all but one" // one honest dealer's are collected
	drawnAgain voting = "drawn"       // each dealer draws its setting at each start
)

var votings = []voting{collected, toAll, allButOne, drawnAgain}

// -voting plays the older scenarios with votes to all, as `make test-ordering` does. It is off because that takes
// three times as long. Set it after changing the rounds or the waits. See journal/votes-to-all.md.
var defaultVoting = flag.String("voting", string(collected), "where votes go in the scenarios that do not say")

func (p *node) votesToAll() bool {
	switch cmp.Or(p.Voting, voting(*defaultVoting)) {
	case toAll:
		return true
	case allButOne:
		return p.seat != p.laggard
	case drawnAgain:
		return p.random.IntN(4) > 0
	}
	return false
}

// distance returns what Far adds to a message.
func (p *node) distance(to *node) Time {
	isFar := func(seat int) bool { return p.honest.Has(seat) && p.rank(seat) < p.n.Faulty() }
	if p.began == 0 || isFar(p.seat) == isFar(to.seat) {
		return 0
	}
	return p.Far
}

// A target is whom the liars show a quorum that they have gathered.
type target string

const (
	theProposer target = "the proposer"
	// The liars show prepares to as few dealers as will make a seal with them. They show that to
	// one other, which then has no reason to commit, though the rest need its vote.
	aNonVoter   target = "a dealer that has not committed"
	theirLedger target = "the ledger of a dealer that has not committed" // as a block that it fetches
)

// overhear gives the liars an honest vote. They use none that was not sent to them.
func (s *sim) overhear(height uint64, v *Votes) {
	what := v.Statement(height, 0)
	before := s.overheard[what] | s.liars
	s.overheard[what] |= v.Seats
	seats := before | v.Seats
	if v.Kind == Report || what.Mark != 0 || before.Len() >= s.n.Quorum() || seats.Len() < s.n.Quorum() {
		return
	}
	shown := &Votes{v.Kind, v.Round, v.Block, seats, make([]Signed, seats.Len())}
	liar := slices.Collect(s.liars.Each())[0]
	for seat := range s.honest.Each() {
		p := s.nodes[seat]
		if p.m.h != height || !p.isTarget(shown) {
			continue
		}
		if b := p.m.find(v.Block); s.Gathers == theirLedger && v.Kind == Commit && b != nil {
			p.store(int(height), Proven{shown, b})
		} else {
			p.take(liar, &Message{Height: height, Payload: shown})
		}
		if v.Kind == Commit {
			return
		}
	}
}

func (p *node) isTarget(v *Votes) bool {
	proposer := p.m.proposer(v.Round)
	switch {
	case !p.honest.Has(proposer):
		return false
	case p.Gathers == theProposer:
		return p.seat == proposer
	case v.Kind == Prepare:
		return p.seat != proposer && p.rank(p.seat) < p.n.Threshold()
	}
	return p.seat != proposer && !p.m.cast[Commit]
}
