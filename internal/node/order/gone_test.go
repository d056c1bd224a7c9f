package order

import (
	"testing"
	"time"

	"tidewater.example/sealed/internal/base/quorum"
	"tidewater.example/sealed/internal/crypto/sign"
	"tidewater.example/sealed/internal/node/order/machine"
	"tidewater.example/sealed/internal/protocol/seal"
	"tidewater.example/sealed/internal/protocol/turn"
)

// linksDown is a Network that has no link to these seats.
type linksDown quorum.Seats

func (linksDown) Send(int, []byte)   {}
func (l linksDown) Up(seat int) bool { return !quorum.Seats(l).Has(seat) }

// withoutSeatThree returns the driver of seat 0 of four, in a round at the highest level.
func withoutSeatThree() (*driver, *round) {
	chain := seal.Chain{Keys: make([]sign.PublicKey, 4)}
	e := &Engine{cfg: Config{Chain: chain, Network: linksDown(only(3))}, size: chain.Size()}
	t := turn.Turn{Level: turn.MaxLevel}
	return newDriver(e, newHeight(chain, 1)), &round{turn: t, timeouts: e.pacer.timeouts(t)}
}

func TestASeatThatIsHeardThroughOthersIsNotGoneForALap(t *testing.T) {
	d, r := withoutSeatThree()
	expect := func(when string, want quorum.Seats) {
		t.Helper()
		if got := d.gone(r); got != want {
			t.Errorf("%s, the seats that are gone are %v, not %v", when, got, want)
		}
	}
	expect("before any vote", only(3))
	d.h.count(machine.Vote{Kind: seal.Prevote, Seat: 3})
	expect("after a relayed vote", 0)
	d.noteVoters()
	d.pacer.rounds += 3
	expect("within a lap of it", 0)
	d.pacer.rounds++
	expect("a lap later", only(3))
	r.number = goneLaps * 4
	expect("late in a height", 0)
	r.number, r.turn.Level = 0, 0
	expect("at level 0", 0)
}

func TestPrevotesAreNotAwaitedFromTheGone(t *testing.T) {
	for down, waits := range map[quorum.Seats]bool{only(3): false, 0: true} {
		d, r := withoutSeatThree()
		d.cfg.Network = linksDown(down)
		block := seal.BlockID{Hash: [32]byte{1}}
		for seat, id := range []seal.BlockID{block, block, {}} {
			d.h.count(machine.Vote{Kind: seal.Prevote, Seat: seat, Block: id})
		}
		now := time.Now()
		r.due, r.split[0] = now, now
		d.awaitVotes(r, &alarm{now: now}, new(effects))
		if got := r.until[0].After(now); got != waits {
			t.Errorf("with no link to %v, the dealer waits for the last prevote: %v", down, got)
		}
	}
}

// Without a polka for no block, another dealer may have locked, and the wait is what spreads that news.
func TestAGoneProposersRoundWaitsForPrecommitsUnlessThereIsAPolkaForNoBlock(t *testing.T) {
	block := seal.BlockID{Hash: [32]byte{1}}
	for name, c := range map[string]struct {
		prevotes [3]seal.BlockID
		waits    bool
	}{
		"split prevotes":       {[3]seal.BlockID{block, block, {}}, true},
		"a polka for a block":  {[3]seal.BlockID{block, block, block}, true},
		"a polka for no block": {[3]seal.BlockID{}, false},
	} {
		d, r, now := awaitPrecommitsWithoutTheProposer(c.prevotes)
		if got := r.until[1].After(now); got != c.waits {
			t.Errorf("after %s, with %v gone, the dealer waits for the last precommit: %v", name, d.gone(r), got)
		}
	}
}

func TestTheBlockAfterAGoneProposersRoundIsDueNoSooner(t *testing.T) {
	d, r, now := awaitPrecommitsWithoutTheProposer([3]seal.BlockID{})
	d.h.proposers = []int{0, 1, 2, 3}
	d.enter(r.number+1, now)
	if got := d.round.due.Sub(now); got != r.timeouts.votes {
		t.Errorf("the next block is due in %v, not %v", got, r.timeouts.votes)
	}
}

// awaitPrecommitsWithoutTheProposer begins the wait for precommits in seat 3's round, which is past the first f+1.
func awaitPrecommitsWithoutTheProposer(prevotes [3]seal.BlockID) (*driver, *round, time.Time) {
	d, r := withoutSeatThree()
	r.number, r.proposer = 3, 3
	for seat, id := range prevotes {
		d.h.count(machine.Vote{Kind: seal.Prevote, Round: r.number, Seat: seat, Block: id})
	}
	now := time.Now()
	r.due, r.split[1] = now, now
	d.awaitVotes(r, &alarm{now: now}, new(effects))
	return d, r, now
}

func TestASeatIsGoneALapOfRoundsAfterItsLastVote(t *testing.T) {
	d, r := withoutSeatThree()
	d.h.proposers, d.h.firstTurn = []int{0, 1, 2, 3}, r.turn
	d.h.count(machine.Vote{Kind: seal.Prevote, Seat: 3})
	for number, want := range []quorum.Seats{0, 0, 0, only(3)} {
		d.enter(number+1, time.Now())
		if got := d.gone(d.round); got != want {
			t.Errorf("%d rounds after the vote, the seats that are gone are %v, not %v", number+1, got, want)
		}
	}
}

// highestLevel is an App that only reads headers, and finds the highest level in each.
type highestLevel struct{ App }

func (highestLevel) Turn([]byte) turn.Turn { return turn.Turn{Level: turn.MaxLevel} }

func TestAVoteInAHeightsLastRoundCountsAtTheNextHeight(t *testing.T) {
	d, r := withoutSeatThree()
	d.h.count(machine.Vote{Kind: seal.Precommit, Seat: 3})
	d.cfg.App, d.cfg.Turns = highestLevel{}, []int{0, 1, 2, 3}
	d.current, d.next = d.h, newHeight(d.cfg.Chain, 2)
	d.finish(&Decided{Height: 1}, time.Now(), new(effects))
	if got := newDriver(d.Engine, d.current).gone(r); got != 0 {
		t.Errorf("the seats that are gone are %v, though all have a link or have just voted", got)
	}
}
