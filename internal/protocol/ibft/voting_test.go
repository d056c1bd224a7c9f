package ibft

import (
	"testing"

	"tidewater.example/sealed/internal/protocol/seal"
)

// Random chaos seldom builds these cases.

func TestOnlyTheLatestReportedLockMayBeProposed(t *testing.T) {
	older, locked := stamp{salt: 1}.block(), stamp{turn: 1}.block()
	for name, c := range map[string]struct {
		proposed, prepared *Block
		preparedIn         int
		good               bool
	}{
		"the lock with its prepares":           {locked, locked, 1, true},
		"another block with older prepares":    {older, older, 0, false},
		"another block with the lock's":        {older, locked, 1, false},
		"a new block, with no prepares at all": {stamp{turn: 2}.block(), nil, 0, false},
	} {
		b := newBench(3)
		p := &Proposal{Round: 2, Block: c.proposed, Reports: b.votes(b.others(), Report, 2, seal.BlockID{}, 2)}
		if c.prepared != nil {
			p.Prepares = b.votes(b.others(), Prepare, c.preparedIn, c.prepared.ID(), 0)
		}
		p.Signature = b.keys[b.order[2]].Sign(p.Statement(1))
		b.hear(b.order[2], p)
		if b.cast[Prepare] != c.good {
			t.Errorf("%s: prepared is %v", name, b.cast[Prepare])
		}
	}
}

func TestADealerDoesNotLockOnABlockThatItLacks(t *testing.T) {
	b := newBench(3)
	b.hear(b.order[0], b.proposalOf(stamp{}.block()))
	b.hear(b.order[0], b.votes(b.others(), Prepare, 0, stamp{salt: 1}.block().ID(), 0))
	if b.cast[Commit] || b.durable.Lock.Votes != nil {
		t.Error("it locked, or committed")
	}
}

func TestAPrepareWaitsUntilItsRoundIsDurable(t *testing.T) {
	b := newBench(3)
	p := &Proposal{Round: 1, Block: stamp{turn: 1}.block(), Reports: b.votes(b.others(), Report, 1, seal.BlockID{}, 0)}
	p.Signature = b.keys[b.order[1]].Sign(p.Statement(1))
	b.Step(b.time, Received{b.order[1], &Message{Height: 1, Payload: p}})
	b.Step(b.time, Checked{1, 1, Good})
	early := b.cast[Prepare]
	b.Step(b.time, Saved{})
	if early || !b.cast[Prepare] {
		t.Errorf("it prepared before the write: %v; and after it: %v", early, b.cast[Prepare])
	}
}

func TestASeatThatHasGivenUpIsToldOfTheNextHeight(t *testing.T) {
	b, block := newBench(3), stamp{}.block()
	b.hear(b.order[2], &Status{Wish: 1, Active: true})
	_, told := sent[*Status](b.give(Stored{1, Proven{b.votes(b.others(), Commit, 0, block.ID(), 0), block}}))
	if told != only(b.order[2]) {
		t.Errorf("the seats %b were told", told)
	}
}
