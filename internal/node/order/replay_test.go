package order

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"tidewater.example/sealed/internal/base/wire"
	"tidewater.example/sealed/internal/protocol/seal"
)

// The liars prevote two ways in round 0, and then say nothing more. The network is perfect. One
// honest dealer loses power once, at each of its steps on the disk in turn, and restarts at once
// with all that it had synced. In the control the liars show that dealer no vote of their own.
func TestACrashAfterADoubleVoteStopsNothing(t *testing.T) {
	seats := sized(4, 64)
	for _, twoFaced := range []bool{false, true} {
		for steps := 1; steps <= 16; steps++ {
			t.Run(fmt.Sprintf("double vote %v/step %d", twoFaced, steps), func(t *testing.T) {
				t.Parallel()
				f := (seats - 1) / 3
				turns := []int{0} // a liar, then all honest seats, then the other liars
				for i := range seats - 1 {
					turns = append(turns, 1+(f-1+i)%(seats-1))
				}
				inWild(t, scenario{Seats: seats, Seed: 1}, turns, func(w *wild) {
					honest := slices.Collect(w.honest.Each())
					next, victim := honest[0], honest[len(honest)-1]
					w.pass(20 * ms) // the statuses of the start are answered
					w.runs[victim].countdown = steps
					var good seal.BlockID
					for i, seat := range honest {
						e, c := w.seats[seat].engine.Load(), content{header: wire.Marshal(&stamp{kind: goodBlock})}
						if i > f {
							c.header = wire.Marshal(&stamp{kind: junkBlock})
						}
						id := w.learn(e, 1, c)
						e.Receive(0, encode(1, 1, &proposal{0, -1, w.chain.SignProposal(w.keys[0], 1, 0, -1, id), c}))
						at, shown := position{1, 0, step(seal.Prevote)}, seal.BlockID{}
						if seat == next {
							good, shown = id, id
						}
						w.votes.add(at, good, w.liars)
						for liar := range w.liars.Each() {
							if twoFaced || seat == next {
								e.Receive(liar, encode(1, 1, w.votesOf(at, shown, only(liar))))
							}
						}
					}
					if !w.makes(time.Minute) {
						w.describe(victim)
						t.Errorf("no block in a minute, after %d loss of power", w.crashes)
					}
				})
			})
		}
	}
}

// A blackout finds three honest dealers at three steps of two rounds, and costs two of them their
// logs. Nobody is locked, and every signing record is whole. The fourth dealer then stays silent.
func TestLogsLostBetweenTwoRoundsStopNothing(t *testing.T) {
	for _, lost := range []bool{false, true} {
		t.Run(fmt.Sprint("logs lost ", lost), func(t *testing.T) {
			inWild(t, scenario{Seats: 4, Seed: 1}, []int{0, 2, 1, 3}, func(w *wild) {
				w.mute = true
				w.pass(300 * ms) // all prevote for no block
				w.votes.cast[position{1, 0, step(seal.Prevote)}][seal.BlockID{}] &^= only(1)
				for _, seat := range []int{2, 3} {
					w.show(seat, position{1, 0, step(seal.Prevote)}, seal.BlockID{})
				}
				w.pass(20 * ms)
				w.show(2, position{1, 0, step(seal.Precommit)}, seal.BlockID{})
				w.pass(100 * ms) // seat 2 prevotes in round 1
				for seat := range w.honest.Each() {
					w.runs[seat].powerOff()
					if lost && seat != 1 {
						w.runs[seat].log = nil
					}
				}
				w.mute = false
				if !w.makes(time.Minute) {
					for seat := range w.honest.Each() {
						w.describe(seat)
					}
					t.Error("no block in a minute")
				}
			})
		})
	}
}
