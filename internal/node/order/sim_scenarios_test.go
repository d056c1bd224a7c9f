package order

import (
	"cmp"
	"encoding/json"
	"flag"
	"fmt"
	"testing"
	"time"

	"tidewater.example/sealed/internal/base/quorum"
	"tidewater.example/sealed/internal/base/testkit/knownbug"
)

var (
	// -full tries the rules at the real size of committee. The gain was not measured. It is off because it takes
	// minutes of CPU. Turn it on after changing ordering, as `make test-ordering` does. See journal/liveness.md
	// for the simulator, and docs/testing.md for this flag.
	fullSize    = flag.Bool("full", false, "simulate 64 seats, and more seeds")
	firstSeed   = flag.Uint64("seed", 1, "the first seed to simulate")
	oneScenario = flag.String("scenario", "", `scenarios to simulate, such as [{"Seats":64,"Attack":"hoard","Row":4,"Seconds":10}]`)
)

// sized returns the value for the size of this run.
func sized(small, full int) int {
	if *fullSize {
		return full
	}
	return small
}

// Thirteen seats are the fewest that have four faulty ones.
func TestNoLiarHoldsABatchForTwoSeconds(t *testing.T) {
	t.Parallel()
	// These limits are tighter, each to hold a rule that buys only speed to its gain.
	limits := map[attack]time.Duration{dead: 200 * ms, mute: 600 * ms, locker: time.Second, dark: 350 * ms, commit: 1750 * ms, oust: 1645 * ms}
	for _, a := range append([]attack{dead, mute, siege, mix}, tricks...) {
		t.Run(string(a), func(t *testing.T) {
			t.Parallel()
			got := simulate(t, scenario{Seats: sized(13, 64), Seed: *firstSeed, Attack: a, Row: 4, Seconds: sized(3, 6)})
			if got.Stalled || got.Longest > cmp.Or(limits[a], 2*time.Second) || got.Level > 0 {
				t.Errorf("a batch waited %v (for ever: %v), and the timeouts were doubled %d times", got.Longest, got.Stalled, got.Level)
			}
			if got.Lost > 0 {
				t.Errorf("%d honest proposers lost their round on a timely network", got.Lost)
			}
		})
	}
}

// The same timeouts serve distant sites, and machines on which a block takes 100 ms to check.
func TestHonestRoundsDoNotFail(t *testing.T) {
	t.Parallel()
	for name, sc := range map[string]scenario{
		"three sites":                 {Attack: calm, LinkMs: 20},
		"three sites with lockers":    {Attack: locker, LinkMs: 20},
		"three sites with late locks": {Attack: lag, LinkMs: 20},
		"busy":                        {Attack: calm, Heavy: 20},
		"busy with lockers":           {Attack: locker, Heavy: 12, Jitter: true},
		"one slow dealer":             {Attack: late, SlowMs: 150},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			sc.Seats, sc.Seed, sc.Row, sc.Seconds = sized(10, 64), *firstSeed, 3, 4
			if got := simulate(t, sc); got.Stalled || got.Lost > 0 {
				t.Errorf("%d honest proposers lost their round; stalled: %v", got.Lost, got.Stalled)
			}
		})
	}
}

// Work suddenly takes longer than the timeouts allow. Only the first few rounds may fail,
// and none again when the committee's level would have been halved.
func TestABusyCommitteeAdaptsOnce(t *testing.T) {
	t.Parallel()
	got := simulate(t, scenario{Seats: sized(16, 64), Seed: *firstSeed, Attack: calm, Heavy: 60, Seconds: 40})
	if got.Stalled || got.Lost > recentRounds {
		t.Errorf("%d honest proposers lost their round; stalled: %v", got.Lost, got.Stalled)
	}
}

// Work takes longer than even the stretched timeouts allow, as it can with a backlog after an outage. Nobody is faulty.
func TestAVeryBusyCommitteeAdaptsPromptly(t *testing.T) {
	t.Parallel()
	knownbug.Fails(t, 180, `with no fault a batch waited [\d.]+s, at level 4`, func(t *testing.T) {
		if got := simulate(t, scenario{Seats: 16, Seed: 1, Attack: calm, Heavy: 150, Seconds: 1}); got.Stalled || got.Longest > 10*time.Second {
			t.Errorf("with no fault a batch waited %v, at level %d", got.Longest, got.Level)
		}
	})
}

// Votes are slow too, and every honest one is needed. The wait for votes must stretch with the
// wait for proposals, or the fastest dealers leave each round before the slowest can precommit.
func TestABusyCommitteeAdaptsBesideLockers(t *testing.T) {
	t.Parallel()
	got := simulate(t, scenario{Seats: sized(22, 64), Seed: *firstSeed, Attack: locker, Row: 3, NoiseMs: 150, Heavy: 20, Jitter: true, Seconds: 20})
	if got.Stalled || got.Level > 0 {
		t.Errorf("so many turns were lost that the level rose to %d; stalled: %v", got.Level, got.Stalled)
	}
}

// Every honest vote is needed, and one dealer is slower than even the stretched timeouts.
// The liars decide empty blocks in their turns, so no height lasts long. Batches must be ordered all the same.
func TestTimeoutsGrowAcrossHeights(t *testing.T) {
	t.Parallel()
	for _, a := range []attack{late, rewind, locker} {
		t.Run(string(a), func(t *testing.T) {
			t.Parallel()
			got := simulate(t, scenario{Seats: sized(7, 64), Seed: *firstSeed, Attack: a, Row: 1, SlowMs: 1800, Seconds: 2})
			if got.Stalled || got.Level == 0 {
				t.Errorf("stalled: %v, at level %d", got.Stalled, got.Level)
			}
		})
	}
}

// Each height ends with a block of one of its first turns, so the headers count few of the turns
// that were missed. The timeouts must grow as fast as ever: two rises take a lap of missed turns.
func TestOldBlocksDoNotHoldTheTimeoutsDown(t *testing.T) {
	t.Parallel()
	seats := sized(13, 64)
	got := simulate(t, scenario{Seats: seats, Seed: *firstSeed, Attack: anchor, Row: 1, SlowMs: 1800, Seconds: 1})
	if got.Stalled || got.Lost > seats {
		t.Errorf("%d honest proposers lost their round; stalled: %v", got.Lost, got.Stalled)
	}
}

// While one honest dealer is cut off, the liars can fail every round and so raise the timeouts.
// They cannot keep them up once it is back.
func TestLiarsCannotKeepTheTimeoutsUp(t *testing.T) {
	t.Parallel()
	got := simulate(t, scenario{Seats: sized(4, 16), Seed: *firstSeed, Attack: late, Row: 1, Outage: sized(2, 30), Seconds: sized(8, 150)})
	if got.Stalled || got.Level == 0 || got.LastLevel > 0 {
		t.Errorf("the level rose to %d and ended at %d; stalled: %v", got.Level, got.LastLevel, got.Stalled)
	}
}

// resumes cuts one honest dealer off beside f liars, of which two have their turns in a row.
// P18 allows 10 s from the moment that the network is whole again.
func resumes(t *testing.T, outage, seconds int) {
	got := simulate(t, scenario{Seats: 7, Seed: 1, Attack: late, Row: 2, Outage: outage, Seconds: seconds})
	if got.Stalled || got.Longest > 10*time.Second {
		t.Errorf("after the partition a batch waited %v, at level %d", got.Longest, got.Level)
	}
}

func TestOrderingResumesPromptlyAfterAShortPartition(t *testing.T) {
	t.Parallel()
	resumes(t, 1, 12)
}

func TestOrderingResumesPromptlyAfterALongPartition(t *testing.T) {
	t.Parallel()
	knownbug.Fails(t, 49, `after the partition a batch waited [\d.]+s, at level [4-6]`, func(t *testing.T) { resumes(t, 60, 60) })
}

// resumesBesideTheDead loses every proposal for a time, which raises the level, beside f dead seats and no liar.
func resumesBesideTheDead(t *testing.T, sc scenario) {
	sc.Seed, sc.Attack, sc.NoBlocks, sc.Seconds = 1, dead, true, 1
	if got := simulate(t, sc); got.Stalled || got.Longest > 10*time.Second || got.Level < 5 {
		t.Errorf("beside dead seats a batch waited %v, at level %d", got.Longest, got.Level)
	}
}

func TestGrownTimeoutsAreNotSpentOnTheDead(t *testing.T) {
	t.Parallel()
	for name, sc := range map[string]scenario{
		"four seats":  {Seats: 4, Row: 1, Outage: 65},
		"seven seats": {Seats: 7, Row: 2, Outage: 130},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			resumesBesideTheDead(t, sc)
		})
	}
}

// One height fails for so many laps that no seat counts as gone any more.
func TestOrderingResumesPromptlyBesideTheDeadAfterManyFailedLaps(t *testing.T) {
	t.Parallel()
	knownbug.Fails(t, 154, `beside dead seats a batch waited [\d.]+s, at level 6`, func(t *testing.T) {
		resumesBesideTheDead(t, scenario{Seats: 4, Row: 1, Outage: 170})
	})
}

// The seat has voted within the last lap, so it is not gone yet, and its turn costs the whole grown timeout.
func TestOrderingResumesPromptlyBesideASeatThatHasJustDied(t *testing.T) {
	t.Parallel()
	knownbug.Fails(t, 154, `beside dead seats a batch waited [12]\d[\d.]*s, at level 6`, func(t *testing.T) {
		resumesBesideTheDead(t, scenario{Seats: 4, Row: 1, Outage: 52, DieLate: true})
	})
}

// A shifting partition can end so. The round in which some have locked waits for precommits, and so do
// those of the two dead proposers after it, because the prevotes split and make no polka for no block.
func TestOrderingResumesPromptlyBesideTheDeadWhenOnlySomeAreLocked(t *testing.T) {
	t.Parallel()
	knownbug.Fails(t, 154, `beside dead seats a batch waited 1\d[\d.]*s, at level 6`, func(t *testing.T) {
		resumesBesideTheDead(t, scenario{Seats: 7, Row: 2, Outage: 30, LockSome: true})
	})
}

// Every honest vote is needed at a raised level, and links mislead: honest dealers hear of each
// other only through the rest, liars seem dead to some of them, or honest dealers have just returned.
func TestMisleadingLinksStallNothing(t *testing.T) {
	t.Parallel()
	for name, sc := range map[string]scenario{
		"unlinked beside the dead": {Seats: 4, Attack: dead, NoBlocks: true, Unlinked: true},
		"unlinked beside lockers":  {Seats: 7, Attack: locker, NoBlocks: true, Unlinked: true},
		"liars that seem dead":     {Seats: 7, Attack: mute, NoBlocks: true, HalfDown: true},
		"a shifting partition":     {Seats: 4, Attack: dead, ShiftMs: 1000},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			sc.Seed, sc.Row, sc.Outage, sc.Seconds = *firstSeed, 1, 8, 2
			if got := simulate(t, sc); got.Stalled || sc.NoBlocks && got.Level == 0 {
				t.Errorf("stalled: %v, at level %d", got.Stalled, got.Level)
			}
		})
	}
}

// Every honest vote is needed, and some honest dealers' clocks are so slow that they refuse the
// date of every block but their own. That must cost no honest proposer its round.
func TestSlowClocksStopNoBlock(t *testing.T) {
	t.Parallel()
	size := quorum.Size(sized(13, 64))
	for _, a := range []attack{dead, mute, late} {
		for _, slow := range []int{1, size.Quorum() - majority(size)} {
			t.Run(fmt.Sprint(a, " ", slow), func(t *testing.T) {
				t.Parallel()
				got := simulate(t, scenario{Seats: int(size), Seed: *firstSeed, Attack: a, Row: 2, SlowClocks: slow, Seconds: 3})
				if got.Stalled || got.Lost > 0 || got.Longest > 2*time.Second {
					t.Errorf("a batch waited %v, and %d honest proposers lost their round", got.Longest, got.Lost)
				}
			})
		}
	}
}

// besideTheDead gives some honest dealers of seven wrong clocks, while two others are dead.
func besideTheDead(t *testing.T, slow, fast int) {
	got := simulate(t, scenario{Seats: 7, Seed: 1, Attack: dead, Row: 2, SlowClocks: slow, FastDates: fast, Seconds: 40})
	if got.Stalled || got.Longest > 10*time.Second {
		t.Errorf("beside wrong clocks a batch waited %v, at level %d", got.Longest, got.Level)
	}
}

func TestAFewFastClocksStallNothing(t *testing.T) {
	t.Parallel()
	got := simulate(t, scenario{Seats: 7, Seed: 1, Attack: dead, Row: 2, FastDates: 1, Seconds: 3})
	if got.Stalled || got.Longest > time.Second || got.Level > 0 {
		t.Errorf("a batch waited %v, at level %d", got.Longest, got.Level)
	}
}

func TestManySlowClocksStallNothing(t *testing.T) {
	t.Parallel()
	besideTheDead(t, 2, 0)
}

func TestManyFastClocksStallNothing(t *testing.T) {
	t.Parallel()
	besideTheDead(t, 0, 2)
}

// The wrong clocks leave so few turns that a height can outlast its first f+1 rounds, at the highest level.
func TestWrongClocksBesideTheDeadStallNothingInAnyOrder(t *testing.T) {
	t.Parallel()
	for i := range uint64(sized(10, 20)) {
		t.Run(fmt.Sprint(i), func(t *testing.T) {
			t.Parallel()
			sc := scenario{Seats: sized(7, 22), Seed: *firstSeed + i, Attack: dead, Seconds: sized(2, 8)}
			if i%2 == 0 {
				sc.SlowClocks = sized(2, 4) // with more, the simulator's slow clocks refuse each other's blocks too
			} else {
				sc.FastDates = sized(2, 7)
			}
			if got := simulate(t, sc); got.Stalled || got.Longest > time.Second || got.Level < 4 {
				t.Errorf("a batch waited %v, at level %d", got.Longest, got.Level)
			}
		})
	}
}

// Seats that keep their links up cannot be told from slow ones, so their turns and votes are waited for.
func TestManyWrongClocksBesideMuteLiarsStallNothing(t *testing.T) {
	t.Parallel()
	beside := func(t *testing.T, slow, seconds int) {
		got := simulate(t, scenario{Seats: 7, Seed: 1, Attack: mute, Row: 2, SlowClocks: slow, Seconds: seconds})
		if got.Stalled || got.Longest > 10*time.Second {
			t.Errorf("beside wrong clocks a batch waited %v, at level %d", got.Longest, got.Level)
		}
	}
	beside(t, 1, 2)
	knownbug.Fails(t, 103, `beside wrong clocks a batch waited \S+, at level [4-6]`, func(t *testing.T) { beside(t, 2, 40) })
}

// Liars doubt every date. That must cost no honest proposer its round: neither beside as many slow
// clocks as are allowed for, nor after a turn of their own whose date splits the honest dealers.
func TestFalseDoubtsAboutClocksCostNoHonestRound(t *testing.T) {
	t.Parallel()
	size := quorum.Size(sized(13, 64))
	slow := size.Quorum() - majority(size)
	scenarios := []scenario{{Attack: mute, SlowClocks: slow}, {Attack: late, SlowClocks: slow}}
	for _, a := range []attack{locker, lag, mix} {
		scenarios = append(scenarios, scenario{Attack: a, LinkMs: 20, FastClocks: size.Quorum() - slow - 1})
	}
	for _, sc := range scenarios {
		t.Run(string(sc.Attack), func(t *testing.T) {
			t.Parallel()
			sc.Seats, sc.Seed, sc.Row, sc.Doubting, sc.Seconds = int(size), *firstSeed, 2, true, 3
			if got := simulate(t, sc); got.Stalled || got.Lost > 0 {
				t.Errorf("%d honest proposers lost their round; stalled: %v", got.Lost, got.Stalled)
			}
		})
	}
}

// With no wrong clock, a liar can have one dealer find its round futile, and enter the next one before the
// rest. That dealer must wait as long for the next proposal as they do, since the work takes all the time allowed.
func TestADealerThatLeavesAFutileRoundEarlyCostsNoHonestRound(t *testing.T) {
	t.Parallel()
	got := simulate(t, scenario{Seats: sized(13, 64), Seed: *firstSeed, Attack: sever, Row: 1, Heavy: int(workBound / checking), Seconds: 3})
	if got.Stalled || got.Lost > 0 {
		t.Errorf("%d honest proposers lost their round; stalled: %v", got.Lost, got.Stalled)
	}
}

// Liars date their blocks ahead, and honest dealers with fast clocks vote for them.
// The rest give way only when those are most of the seats.
func TestLiarsAndAFewFastClocksCannotDateABlockAhead(t *testing.T) {
	t.Parallel()
	size := quorum.Size(sized(13, 64))
	most := int(size)/2 - size.Faulty()
	for fast, sealed := range map[int]bool{1: false, most: false, most + 1: true} {
		t.Run(fmt.Sprint(fast), func(t *testing.T) {
			t.Parallel()
			got := simulate(t, scenario{Seats: int(size), Seed: *firstSeed, Attack: quick, Row: 2, FastClocks: fast, Seconds: 3})
			if got.Stalled || (got.Empty > 0) != sealed {
				t.Errorf("%d of the liars' blocks were sealed; stalled: %v", got.Empty, got.Stalled)
			}
		})
	}
}

// Messages are lost and delayed, and dealers lose power and their logs, most often just after
// they lock. No dealer may vote against its lock, and ordering must resume afterwards.
func TestLocksHoldThroughCrashesBesideLiars(t *testing.T) {
	t.Parallel()
	for i := range uint64(sized(6, 200)) {
		seed := *firstSeed + i
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			a := []attack{mix, locker, hoard}[seed%3]
			got := simulate(t, scenario{Seats: 4 + 3*int(seed%2), Seed: seed, Attack: a, Chaos: 15, Seconds: 1})
			if got.Stalled || got.Crashes == 0 {
				t.Errorf("stalled: %v, after %d crashes", got.Stalled, got.Crashes)
			}
		})
	}
}

// TestScenario logs the figures of the scenarios that it is given.
func TestScenario(t *testing.T) {
	if *oneScenario == "" {
		t.Skip("needs -scenario")
	}
	var list []scenario
	check(t, json.Unmarshal([]byte(*oneScenario), &list))
	for _, sc := range list {
		t.Run(string(sc.Attack), func(t *testing.T) {
			t.Parallel()
			simulate(t, sc)
		})
	}
}
