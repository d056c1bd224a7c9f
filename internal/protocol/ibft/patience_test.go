package ibft

import (
	"fmt"
	"testing"

	"tidewater.example/sealed/internal/base/quorum"
)

// The machines are as short of cores as the grid's. Beside 21 dead seats, every block needs the slowest of the rest.
func TestAStarvedCommitteeLosesFewTurns(t *testing.T) {
	t.Parallel()
	for _, starved := range sized([]Time{30 * ms}, []Time{15 * ms, 30 * ms, 60 * ms}) {
		for _, sc := range []scenario{{}, {Faulty: dead}, {Faulty: mute}, {Faulty: mute, Dead: 7}} {
			t.Run(fmt.Sprint(starved, " ", sc.Faulty, " ", sc.Dead), func(t *testing.T) {
				t.Parallel()
				sc.Seats, sc.Starved, sc.Sync, sc.Heavy, sc.Jitter, sc.For = 64, starved, 2*ms, 3, true, sized(30*second, 60*second)
				got := holds(t, sc, 15*second)
				t.Logf("mean %v, longest gap %v", got.Mean.Round(10*ms), got.LongestGap.Round(10*ms))
				if got.Lost > sized(6, 15) {
					t.Errorf("too many honest turns were lost: %v", got)
				}
			})
		}
	}
}

// The liars are absent for a lap, and each comes back for its turn alone. One honest turn has timed out.
func TestLiarsGainNoWaitByComingAndGoing(t *testing.T) {
	const n quorum.Size = 64
	liars := only(n.Faulty()) - 1
	for _, outcome := range []Outcome{Sealed, TimedOut} {
		p := newPatience(n)
		p.Ended(Attempt{Turn: 1, Proposer: 63, Lasted: LeastWait, Absent: liars}, TimedOut)
		if wait := p.Wait(Attempt{Turn: 1, Absent: liars}); wait != failedNeed {
			t.Errorf("with no room for a liar, the wait after a lost turn is %v", wait)
		}
		for liar := range liars.Each() {
			a := Attempt{Turn: uint64(liar), Proposer: liar, Absent: liars &^ only(liar)}
			a.Lasted = p.Wait(a)
			if a.Lasted > LeastWait {
				t.Errorf("liar %d gets %v", liar, a.Lasted)
			}
			p.Ended(a, outcome)
		}
	}
}

// Half of the honest dealers are cut off, and the liars seal each of their own blocks at the last moment.
func TestLiarsCannotDoubleTheirTurnsInAPartition(t *testing.T) {
	const n quorum.Size = 64
	p, cutOff := newPatience(n), (only(n.Faulty())-1)<<n.Faulty()
	for turn := range 20 * n.Faulty() {
		a := Attempt{Turn: uint64(turn), Proposer: turn % n.Faulty(), Absent: cutOff}
		a.Lasted = p.Wait(a)
		if a.Lasted > curbedWait {
			t.Fatalf("turn %d gets %v", turn, a.Lasted)
		}
		p.Ended(a, Sealed)
	}
}

func TestEachSeatsReturnCurbsOneLongTurn(t *testing.T) {
	p := newPatience(4)
	for turn := range 600 {
		p.Ended(Attempt{Round: turn, Turn: 1, Proposer: turn % 4, Lasted: second}, TimedOut)
	}
	short, long := Attempt{Round: 600, Turn: 1, Returned: only(2)}, Attempt{Round: 601, Turn: longEvery}
	for _, curbed := range []bool{true, false} {
		p.Ended(short, TimedOut)
		if wait := p.Wait(long); curbed != (wait <= curbedWait) {
			t.Errorf("the long turn gets %v; it should be curbed: %v", wait, curbed)
		}
		p.Ended(long, TimedOut)
	}
}

// Liars can delay the manifests of a block that a dealer has not checked.
func TestOnlyACheckedBlockShowsHowLongStoringTakes(t *testing.T) {
	for _, judged := range []Judgement{Good, unjudged} {
		m, block := newBench(3).Machine, stamp{}.block()
		m.proposal, m.judged, m.sealed = &Proposal{Block: block}, judged, Proven{&Votes{Kind: Commit}, block}
		m.do(Store{})
		m.Step(m.now+second, Stored{m.h, m.sealed})
		if work := m.attempt().Work; (work >= second) != (judged == Good) {
			t.Errorf("with the judgement %d, the work is %v", judged, work)
		}
	}
}
