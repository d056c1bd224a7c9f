package ibft

import (
	"fmt"
	"slices"
	"testing"
)

func TestVotesToAllSaveTwoDelaysABlock(t *testing.T) {
	t.Parallel()
	const link = 30 * ms
	took := func(v voting) Time {
		const length = 10 * second
		return length / Time(holds(t, scenario{Seats: sized(7, 64), Voting: v, Link: link, For: length}, second).Blocks)
	}
	if slow, quick := took(collected), took(toAll); slow < 5*link || quick > 4*link {
		t.Errorf("a block takes %v with collected votes, and %v with votes to all", slow, quick)
	}
}

// Every honest vote is needed, and f honest dealers vote late. The liars must gain nothing over those that only withhold theirs from a proposer that collects.
func TestLiarsThatGatherQuorumsCostNoHonestTurn(t *testing.T) {
	t.Parallel()
	for _, v := range votings {
		for _, whom := range []target{theProposer, aNonVoter, theirLedger} {
			t.Run(fmt.Sprint(v, ", shown to ", whom), func(t *testing.T) {
				t.Parallel()
				sc := scenario{Seats: sized(10, 64), Faulty: quick, Voting: collected, Link: 20 * ms, Sync: 2 * ms, Manifests: 50 * ms, For: sized(6*second, 30*second)}
				plain := holds(t, sc, 2*second)
				sc.Voting, sc.Gathers = v, whom
				if got := holds(t, sc, 2*second); got.Lost > 0 || got.Mean > plain.Mean*11/10 || got.LongestWait > plain.LongestWait*5/4 {
					t.Errorf("they have gained: %v, against %v", got, plain)
				}
			})
		}
	}
}

// A seal that a dealer gathers holds its nearest seats, so the far ones are bystanders. Their turns need over
// 300 ms, and bystanders get only the least wait while liars waste their own turns.
func TestAFarThirdKeepsItsTurnsBesideLiars(t *testing.T) {
	t.Parallel()
	for name, sc := range map[string]scenario{
		"lockers":          {Faulty: clique},
		"a few late locks": {Faulty: hide, Spared: sized(3, 17)},
		"framers":          {Faulty: framer, Abstainers: 1},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			sc.Seats, sc.Far, sc.Heavy, sc.Sync, sc.For = sized(13, 64), 60*ms, 20, 2*ms, sized(40*second, 120*second)
			sc.Voting = collected
			before := holds(t, sc, 20*second)
			sc.Voting = toAll
			// Up to half a lap is lost once, while the waits adapt.
			if got := holds(t, sc, 20*second); got.Lost > sc.Seats/2 || got.Mean > before.Mean || got.P99 > before.P99 {
				t.Errorf("with votes to all: %v; collected: %v", got, before)
			}
		})
	}
}

func TestNoScriptedLiarGainsByVotesToAll(t *testing.T) {
	t.Parallel()
	for _, v := range []voting{toAll, drawnAgain} {
		for _, faulty := range append([]fault{dead, mute, idler, mix, foist}, scripted...) {
			t.Run(fmt.Sprint(v, ", ", faulty), func(t *testing.T) {
				t.Parallel()
				sc := scenario{Seats: sized(10, 64), Faulty: faulty, Row: sized(3, 21), Voting: v, Sync: 2 * ms, For: sized(3*second, 60*second)}
				if got := holds(t, sc, sized(2*second, 6*second)); got.Lost > 0 || got.LongestWait > LeastWait {
					t.Errorf("honest turns were lost, or the liars have grown a wait: %v", got)
				}
			})
		}
	}
}

// A dealer can commit while it is still checking the block, if it is shown a quorum of prepares.
func TestADealerThatOwesAVoteGivesTheProposerTheSeal(t *testing.T) {
	for _, c := range []struct{ prepared, committed bool }{{false, false}, {true, false}, {false, true}, {true, true}} {
		b, block := newBench(3), stamp{}.block()
		proposer, liar := b.order[0], b.order[1]
		b.hear(proposer, b.proposalOf(block))
		if c.prepared {
			b.give(Checked{1, 0, Good})
		}
		if c.committed {
			b.hear(liar, b.votes(b.others(), Prepare, 0, block.ID(), 0))
		}
		want := only(proposer)
		if c.prepared && c.committed {
			want = 0
		}
		if _, to := sent[*Votes](b.hear(liar, b.votes(b.others(), Commit, 0, block.ID(), 0))); to != want {
			t.Errorf("%+v: the seal went to %b, and not to %b", c, to, want)
		}
	}
}

// The proposer sends its block and nothing more.
func TestADealerThatIsABlockBehindSealsFromEarlyVotes(t *testing.T) {
	b, first, next := newBench(3), stamp{}.block(), stamp{turn: 1}.block()
	early := func(from int, p Payload) []Action { return b.give(Received{from, &Message{Height: 2, Payload: p}}) }
	for _, kind := range []Kind{Commit, Prepare} {
		for seat := range b.others().Each() {
			signature := b.keys[seat].Sign(Statement{kind, 2, 0, next.ID(), 0})
			if _, asked := sent[*Request](early(seat, &Vote{Own: Votes{kind, 0, next.ID(), only(seat), []Signed{{0, signature}}}})); asked != 0 {
				t.Errorf("a vote has it ask seats %b for the seal", asked)
			}
		}
	}
	early(b.order[1], &Proposal{Signature: b.keys[b.order[1]].Sign(Statement{Propose, 2, 0, next.ID(), 0}), Block: next})
	stores := all[Store](b.give(Stored{1, Proven{b.votes(b.others(), Commit, 0, first.ID(), 0), first}}))
	if b.prepares == nil || len(stores) != 1 || !b.keys[0].Proves(2, stores[0].Sealed) {
		t.Errorf("it has the prepares %+v, and stores %+v", b.prepares, stores)
	}
}

func TestCommitsThatOvertakeTheirProposalFetchNoBlock(t *testing.T) {
	b, block := newBench(3), stamp{}.block()
	var actions []Action
	for seat := range b.others().Each() {
		actions = append(actions, b.hear(seat, &Vote{Own: *b.votes(only(seat), Commit, 0, block.ID(), 0)})...)
	}
	actions = append(actions, b.hear(b.order[0], b.proposalOf(block))...)
	if _, asked := sent[*Request](actions); asked != 0 || len(all[Store](actions)) != 1 {
		t.Errorf("it asked seats %b, and stored %d blocks", asked, len(all[Store](actions)))
	}
}

func TestAForgedVoteMakesNoQuorumAtAnyDealer(t *testing.T) {
	for _, kind := range []Kind{Prepare, Commit} {
		b, block := newBench(3), stamp{}.block()
		actions := b.hear(b.order[0], b.proposalOf(block))
		for seat := range b.others().Each() {
			v := b.votes(only(seat), kind, 0, block.ID(), 0)
			if seat == b.order[1] {
				v.Signed[0].Signature[0]++
			}
			actions = append(actions, b.hear(seat, &Vote{Own: *v})...)
		}
		if len(all[Save](actions))+len(all[Store](actions)) > 0 || b.ignored[b.order[1]] == 0 {
			t.Errorf("kind %d: it locked or stored, or still listens to the forger: %+v", kind, actions)
		}
	}
}

// A quorum is checked once, in one batch, however many more votes and copies of it come.
func TestVotesToAllCostNoMoreChecks(t *testing.T) {
	b, block, checks := newBench(3), stamp{}.block(), 0
	b.cfg.VotesToAll, b.cfg.Signer = true, countingSigner{b.cfg.Signer, &checks}
	actions := slices.Concat(b.hear(b.order[0], b.proposalOf(block)), b.give(Checked{1, 0, Good}))
	for _, kind := range []Kind{Prepare, Commit} {
		for seat := range b.others().Each() {
			actions = append(actions, b.hear(seat, &Vote{Own: *b.votes(only(seat), kind, 0, block.ID(), 0)})...)
		}
		actions = append(actions, b.hear(b.order[0], b.votes(b.others(), kind, 0, block.ID(), 0))...)
	}
	_, voted := sent[*Vote](actions)
	_, shown := sent[*Votes](actions)
	if checks != 3 || voted != b.others() || shown != 0 || len(all[Store](actions)) != 1 {
		t.Errorf("it made %d checks, voted to %b, showed quorums to %b, and stored %d blocks", checks, voted, shown, len(all[Store](actions)))
	}
}
