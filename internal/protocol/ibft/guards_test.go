package ibft

// Each case here fails if one check is taken out of the machine. The simulator's liars never send these messages.

import (
	"slices"
	"testing"

	"tidewater.example/sealed/internal/base/quorum"
	"tidewater.example/sealed/internal/base/wire"
	"tidewater.example/sealed/internal/protocol/seal"
)

// casts reports whether a proposal gets a prepare, from a dealer whose ledger finds every block good.
func (b *bench) casts(epoch uint64, p *Proposal) bool {
	if len(all[Check](b.give(Received{b.order[p.Round], wire.Clone(&Message{epoch, 1, p})}))) > 0 {
		b.give(Checked{1, p.Round, Good})
	}
	return b.cast[Prepare]
}

func (b *bench) signedBy(round int, p *Proposal) *Proposal {
	p.Signature = b.keys[b.order[round]].Sign(p.Statement(1))
	return p
}

func TestOnlyAProposalThatFitsItsRoundIsPrepared(t *testing.T) {
	b, first, second := newBench(3), stamp{}.block(), stamp{turn: 1}.block()
	withPath, withParts := stamp{}.block(), stamp{}.block()
	withPath.Path[0][0], withParts.Parts.Count = 1, 2
	for name, c := range map[string]struct {
		epoch    uint64
		proposal *Proposal
		prepared bool
	}{
		"sound":                 {0, b.proposalOf(first), true},
		"sound, in round 1":     {0, b.signedBy(1, &Proposal{Round: 1, Block: second, Reports: b.votes(b.others(), Report, 1, seal.BlockID{}, 0)}), true},
		"prepares for reports":  {0, b.signedBy(1, &Proposal{Round: 1, Block: second, Reports: b.votes(b.others(), Prepare, 1, first.ID(), 0)}), false},
		"of another epoch":      {1, b.proposalOf(first), false},
		"of another turn":       {0, b.proposalOf(second), false},
		"with a path":           {0, b.proposalOf(withPath), false},
		"with two parts":        {0, b.proposalOf(withParts), false},
		"signed by another key": {0, b.signedBy(1, &Proposal{Block: first}), false},
	} {
		if got := newBench(3).casts(c.epoch, c.proposal); got != c.prepared {
			t.Errorf("%s: prepared is %v", name, got)
		}
	}
}

// The record holds no lock of an earlier height, so a report there would hide one.
func TestADealerWhoseLedgerIsBehindItsRecordSignsNothing(t *testing.T) {
	for height, signs := range map[uint64]bool{1: true, 2: false} {
		b := newBench(3)
		b.Machine = New(b.cfg, nil, Record{Height: height})
		for seat := range b.others().Each() {
			b.hear(seat, &Status{Round: 1, Wish: 1, Active: true})
		}
		if b.r != 1 || b.cast[Report] != signs {
			t.Errorf("with a record of height %d, it is in round %d, and has reported: %v", height, b.r, b.cast[Report])
		}
	}
}

func TestASeatBeyondTheCommitteeHasNoVote(t *testing.T) {
	b := newBench(3)
	v := b.votes(0b0111, Commit, 0, stamp{}.block().ID(), 0)
	v.Seats = 0b0011 | only(quorum.MaxSeats-1)
	b.hear(b.order[0], v)
	if !b.deciding() {
		t.Error("it took the seal")
	}
}

func TestASeatCannotSpeakForAnother(t *testing.T) {
	b := newBench(3)
	b.hear(b.order[1], &Status{Active: true, Stage: Passed})
	if b.passed {
		t.Error("a seat gave up the proposer's turn")
	}
	b.hear(b.order[1], &Vote{Own: *b.votes(only(b.order[2]), Prepare, 0, stamp{}.block().ID(), 0)})
	if slices.ContainsFunc(b.ballots[Prepare][:], func(v ballot) bool { return v.Vote != nil }) {
		t.Error("it kept a vote that another seat had passed on")
	}
}

func TestAProposerThatMissedItsTurnIsPassedOverUntilItSpeaks(t *testing.T) {
	b := newBench(3)
	b.time += LeastWait
	b.give(nil)
	next := 1
	for b.proposer(next) != b.order[0] {
		next++
	}
	if b.worthWaiting(next) == next {
		t.Error("it would wait for the silent seat again")
	}
	b.hear(b.order[0], &Status{})
	if b.worthWaiting(next) != next {
		t.Error("it would pass over a seat that has spoken")
	}
}

func TestWaitsShrinkOnceHonestTurnsAreQuickAgain(t *testing.T) {
	const n quorum.Size = 64
	p := newPatience(n)
	for seat := range n.All().Each() {
		p.Ended(Attempt{Turn: 1, Proposer: seat, Lasted: second}, TimedOut)
	}
	grown := p.Wait(Attempt{Turn: 1})
	for seat := range n.Quorum() {
		p.Ended(Attempt{Turn: 1, Proposer: seat, Lasted: 20 * ms}, Sealed)
	}
	if now := p.Wait(Attempt{Turn: longEvery}); grown <= LeastWait || now != LeastWait {
		t.Errorf("the wait grew to %v, and is now %v", grown, now)
	}
}
