package ibft

import (
	"fmt"
	"testing"

	"tidewater.example/sealed/internal/base/quorum"

	"tidewater.example/sealed/internal/protocol/seal"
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

// A busy committee loses a third of its dealers at once, and from then on needs one that is slow.
func TestWaitsFollowASlowDealerAsSoonAsTheDeadMakeItNeeded(t *testing.T) {
	t.Parallel()
	got := holds(t, scenario{Seats: 64, Faulty: dead, DieAt: 12 * second, Heavy: 12, Slow: 300 * ms, Sync: 2 * ms, For: 25 * second}, 3*second)
	if got.Lost > 3 || got.LongestGap > 1500*ms {
		t.Errorf("the longest gap between blocks is %v: %v", got.LongestGap, got)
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

// The liars time out and leave, and each comes back for its turn alone. Two honest turns have timed out.
func TestOnlyTwoLiarsGainByComingAndGoing(t *testing.T) {
	const n quorum.Size = 64
	liars := only(n.Faulty()) - 1
	for _, outcome := range []Outcome{Sealed, TimedOut} {
		p := newPatience(n)
		for liar := range liars.Each() {
			p.Ended(Attempt{Turn: 1, Proposer: liar, Lasted: LeastWait}, TimedOut)
		}
		for _, honest := range []int{62, 63} {
			p.Ended(Attempt{Turn: 1, Proposer: honest, Lasted: LeastWait, Absent: liars}, TimedOut)
		}
		if wait := p.Wait(Attempt{Turn: 1, Absent: liars}); wait != failedNeed {
			t.Errorf("with no room for a liar, the wait after a lost turn is %v", wait)
		}
		for liar := range liars.Each() {
			a := Attempt{Turn: uint64(liar), Proposer: liar, Absent: liars &^ only(liar)}
			a.Lasted = p.Wait(a)
			if a.Lasted > LeastWait && liar > 1 {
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
		if a.Lasted > trustingWait {
			t.Fatalf("turn %d gets %v", turn, a.Lasted)
		}
		p.Ended(a, Sealed)
	}
}

func TestWithNoRoomForALiarATimeoutDoublesTheWait(t *testing.T) {
	p := newPatience(4)
	for i, want := range []Time{LeastWait, second, 2 * second, trustingWait, trustingWait} {
		a := Attempt{Turn: 1, Proposer: 1, Absent: only(0)}
		a.Lasted = p.Wait(a)
		if a.Lasted != want {
			t.Errorf("turn %d gets %v, and not %v", i, a.Lasted, want)
		}
		p.Ended(a, TimedOut)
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

// When work turns slow, the first block is often sealed after its own round has ended.
func TestABlockThatWasCheckedInAnEarlierRoundShowsHowLongStoringTakes(t *testing.T) {
	for _, checked := range []bool{true, false} {
		b, block := newBench(3), stamp{}.block()
		b.hear(b.order[0], b.proposalOf(block))
		if checked {
			b.give(Checked{1, 0, Good})
		}
		prepares := b.votes(b.others(), Prepare, 0, block.ID(), 0)
		again := &Proposal{Round: 1, Block: block, Reports: b.votes(b.others(), Report, 1, seal.BlockID{}, 1), Prepares: prepares}
		again.Signature = b.keys[b.order[1]].Sign(again.Statement(1))
		b.hear(b.order[1], again)
		stores := all[Store](b.hear(b.order[1], b.votes(b.others(), Commit, 1, block.ID(), 0)))
		b.time += second
		b.give(Stored{1, stores[0].Sealed})
		if work := b.attempt().Work; (work >= second) != checked {
			t.Errorf("checked: %v; the work is %v", checked, work)
		}
	}
}

// The same honest dealer is cut off twice, with no calm between, and the second partition ends in a liar's long turn.
func TestASecondReturnCurbsALongTurnToo(t *testing.T) {
	p := newPatience(4)
	for partition := 1; partition <= 2; partition++ {
		for turn := range 600 {
			p.Ended(Attempt{Round: 2 + turn, Turn: 1, Proposer: turn % 4, Lasted: second}, TimedOut)
		}
		long := Attempt{Round: 602, Turn: longEvery, Returned: only(2)}
		if wait := p.Wait(long); wait > 10*second {
			t.Fatalf("after return %d a liar gets %v", partition, wait)
		}
		p.Ended(long, TimedOut)
	}
}

// Rounds need more than a curbed turn gets, and a liar feigns a return in every one.
func TestFeignedReturnsLeaveTwoLongTurnsInThreeWhole(t *testing.T) {
	const longTurns = 300
	p, whole := newPatience(64), 0
	p.troubledFor = 600 * second
	for turn := range longTurns * longEvery {
		a := Attempt{Round: 22 + turn, Turn: uint64(turn), Proposer: turn % 64, Lasted: second, Returned: only(2)}
		if p.Wait(a) > curbedWait {
			whole++
		}
		p.Ended(a, TimedOut)
	}
	if whole < longTurns*2/3 {
		t.Errorf("%d of %d long turns were whole", whole, longTurns)
	}
}
