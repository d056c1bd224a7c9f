package order

import (
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"tidewater.example/sealed/internal/protocol/seal"
)

// countedLinks counts the questions about links, which the driver asks under the engine's lock.
type countedLinks struct {
	Network
	asked *atomic.Int64
}

func (l countedLinks) Up(seat int) bool {
	l.asked.Add(1)
	return l.Network.Up(seat)
}

// A liar sends the same doubt, or the same vote at a disputed height, over and over.
func TestRepeatedDoubtsAndVotesCauseNoWork(t *testing.T) {
	t.Parallel()
	inWild(t, scenario{Seats: 4, Seed: 1}, []int{0, 1, 2, 3}, func(w *wild) {
		const liar = 0
		w.mute = true
		w.pass(20 * ms)
		e := w.seats[3].engine.Load()
		var asked atomic.Int64
		e.update(func(time.Time) { e.cfg.Network = countedLinks{e.cfg.Network, &asked} })
		send := func(from int, p payload) {
			e.Receive(from, encode(w.chain.Epoch, 1, p))
			synctest.Wait()
		}
		repeated := []payload{&doubt{0}, w.votesOf(position{1, 0, step(seal.Precommit)}, seal.BlockID{}, only(liar))}
		send(1, &doubt{0})
		for _, p := range repeated {
			send(liar, p)
		}
		if !viewOf(e).round.futile {
			w.t.Fatal("the round is not futile")
		}
		for _, p := range repeated {
			asked.Store(0)
			for range 100 {
				send(liar, p)
			}
			if asked.Load() > 0 {
				w.t.Errorf("100 copies of a %T had it look at its links %d times", p, asked.Load())
			}
		}
	})
}
