package order

import (
	"testing"
	"time"

	"tidewater.example/sealed/internal/order/machine"
	"tidewater.example/sealed/internal/quorum"
	"tidewater.example/sealed/internal/seal"
	"tidewater.example/sealed/internal/sign"
	"tidewater.example/sealed/internal/turn"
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
