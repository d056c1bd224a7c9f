package ibft

import (
	"flag"
	"fmt"
	"runtime"
	"sync"
	"sync/atomic"
	"testing"
	"time"
)

const (
	second = time.Second
	epoch  = 15 * time.Minute
)

var (
	full      = flag.Bool("full", false, "run the scenarios at 64 seats, and the liars for a whole epoch")
	firstSeed = flag.Uint64("seed", 1, "the first seed")
	seeds     = flag.Uint64("seeds", 15, "how many runs of chaos")
)

func sized[T any](short, long T) T {
	if *full {
		return long
	}
	return short
}

// holds runs a scenario, in which no batch may wait longer than a limit.
func holds(t *testing.T, sc scenario, limit Time) result {
	t.Helper()
	sc.Seed = *firstSeed
	got := simulate(sc)
	t.Log(got)
	if got.Broken != "" || got.Halted || got.Longest > limit {
		t.Errorf("the limit is %v: %v", limit, got)
	}
	return got
}

func allHold(t *testing.T, limit Time, scenarios map[string]scenario) {
	for name, sc := range scenarios {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			holds(t, sc, limit)
		})
	}
}

func chaos(seed uint64) scenario {
	return scenario{Seats: []int{4, 4, 4, 5, 7, 7, 10}[seed%7], Seed: seed, Faulty: twins, Chaos: 20 * second, For: second}
}

func TestChaosNeitherForksNorHalts(t *testing.T) {
	t.Parallel()
	for _, v := range []voting{collected, drawnAgain} {
		t.Run(string(v), func(t *testing.T) { survivesChaos(t, v) })
	}
}

func survivesChaos(t *testing.T, v voting) {
	var (
		runs    atomic.Uint64
		workers sync.WaitGroup
		mu      sync.Mutex
		sum     result
	)
	for range runtime.GOMAXPROCS(0) {
		workers.Go(func() {
			for run := runs.Add(1); run <= *seeds && !t.Failed(); run = runs.Add(1) {
				seed := *firstSeed + run - 1
				sc := chaos(seed)
				sc.Voting = v
				got := simulate(sc)
				if got.Broken != "" || got.Halted || got.Longest > time.Minute {
					t.Errorf("seed %d: %v", seed, got)
				}
				mu.Lock()
				sum.Crashes, sum.Relocked, sum.Longest = sum.Crashes+got.Crashes, sum.Relocked+got.Relocked, max(sum.Longest, got.Longest)
				sum.Accused |= got.Accused
				mu.Unlock()
			}
		})
	}
	workers.Wait()
	t.Logf("%d crashes, %d locked blocks proposed again; the longest wait afterwards was %v", sum.Crashes, sum.Relocked, sum.Longest)
	if !t.Failed() && (sum.Crashes == 0 || sum.Relocked == 0 || sum.Accused == 0) {
		t.Error("the chaos had no crash, no lock that mattered, or no double vote that was caught")
	}
}

func TestASeedRepeatsExactly(t *testing.T) {
	t.Parallel()
	for _, sc := range []scenario{chaos(5), {Seats: 7, Seed: 2, Faulty: mix, For: 5 * second}} {
		if a, b := simulate(sc), simulate(sc); a != b {
			t.Errorf("%v, and then %v", a, b)
		}
	}
}

// Every honest vote is needed, and every honest dealer loses power at once.
func TestPowerFailsAroundEveryWrite(t *testing.T) {
	t.Parallel()
	for _, v := range []voting{collected, toAll} {
		t.Run(string(v), func(t *testing.T) {
			t.Parallel()
			survivesPowerCuts(t, v)
		})
	}
}

func survivesPowerCuts(t *testing.T, v voting) {
	for _, faulty := range []fault{mute, hide, half} {
		for moment := 1; moment <= sized(80, 400); moment++ {
			got := simulate(scenario{Seats: 4, Seed: *firstSeed, Faulty: faulty, Voting: v, Row: 1, Sync: 10 * ms, Jitter: true, PowerAt: moment, For: sized(2*second, 8*second)})
			if got.Broken != "" || got.Halted || got.Longest > 10*second || got.Crashes != 3 {
				t.Fatalf("%s, moment %d, %d crashes: %v", faulty, moment, got.Crashes, got)
			}
		}
	}
}

// These are the scenarios in which the CometBFT engine failed, with the same sizes and the same limit.
func TestTheScenariosOfCometBFTsBugsResumeWithinTenSeconds(t *testing.T) {
	t.Parallel()
	allHold(t, 10*second, map[string]scenario{
		"49":                        {Seats: 7, Faulty: late, Row: 2, Outage: 60 * second, For: 60 * second},
		"103":                       {Seats: 7, Faulty: mute, Row: 2, SlowClocks: 2, For: 40 * second},
		"103 with fast clocks":      {Seats: sized(7, 64), Faulty: mute, Row: 2, FastClocks: sized(2, 12), For: sized(40*second, 400*second)},
		"154 after failed laps":     {Seats: 4, Faulty: dead, Row: 1, NoBlocks: true, Outage: 170 * second, For: second},
		"154 with a seat just dead": {Seats: 4, Faulty: dead, Row: 1, NoBlocks: true, Outage: 52 * second, DieLate: true, For: second},
		"154 with some locked":      {Seats: 7, Faulty: dead, Row: 2, NoBlocks: true, Outage: 30 * second, LockSome: true, For: second},
		"180":                       {Seats: 16, Heavy: 150, For: second},
		"180 at 64 seats":           {Seats: 64, Heavy: 150, For: sized(10*second, 300*second)},
	})
}

func TestOrderingResumesPromptlyAfterTenMinutesOfPartitionBesideLiars(t *testing.T) {
	t.Parallel()
	for _, faulty := range sized([]fault{burn}, []fault{burn, late, mix}) {
		for extra := range Time(12) { // few partitions end in a liar's long turn
			holds(t, scenario{Seats: 4, Faulty: faulty, Outage: 10*time.Minute + extra*19*second, For: second}, 10*second)
		}
	}
}

// The liars are corrupted after the draw, so that all of them follow each other.
func TestAdaptiveLiarsHoldNoBatchForLongAndGrowNoWait(t *testing.T) {
	t.Parallel()
	for _, faulty := range append([]fault{dead, mute, idler, mix}, scripted...) {
		scenarios := map[string]scenario{"in a row": {Seats: sized(13, 64), Row: sized(4, 21)}}
		if *full && (faulty == late || faulty == half || faulty == mix) {
			scenarios["in many rows"] = scenario{Seats: 64, Chosen: true}
			scenarios["in many rows, from one"] = scenario{Seats: 64, Row: 21, Chosen: true}
		}
		for name, sc := range scenarios {
			t.Run(fmt.Sprint(faulty, " ", name), func(t *testing.T) {
				t.Parallel()
				sc.Faulty, sc.Sync, sc.For = faulty, 2*ms, sized(8*second, epoch)
				got := holds(t, sc, sized(2*second, 6*second))
				if got.P99 > 2*second || got.LongestWait > LeastWait {
					t.Errorf("the p99 is over 2 s, or the liars have grown a wait: %v", got)
				}
			})
		}
	}
}

// Beside liars, links of 8 ms make an honest turn take up to 120 ms.
func TestAdaptiveLiarsHoldNoBatchForLongOverSlowerLinks(t *testing.T) {
	t.Parallel()
	for _, faulty := range []fault{half, lone, hoard, replay, mix} {
		t.Run(string(faulty), func(t *testing.T) {
			t.Parallel()
			sc := scenario{Seats: sized(13, 64), Faulty: faulty, Row: sized(4, 21), Link: 8 * ms, Sync: 2 * ms, For: sized(4*second, epoch)}
			if got := holds(t, sc, sized(2*second, 6*second)); got.P99 > 2*second {
				t.Errorf("the p99 is over 2 s: %v", got)
			}
		})
	}
}

func TestARowOfAllLiarsHoldsABatchForSixSecondsAtMost(t *testing.T) {
	t.Parallel()
	scenarios := make(map[string]scenario)
	for _, faulty := range []fault{half, lone, replay} {
		scenarios[string(faulty)] = scenario{Seats: 64, Faulty: faulty, Row: 21, Link: 8 * ms, Sync: 2 * ms, For: second}
	}
	allHold(t, 6*second, scenarios)
}

func TestSixtyFourSeatsOrderBesideTwentyOneDead(t *testing.T) {
	t.Parallel()
	if got := holds(t, scenario{Seats: 64, Faulty: dead, Row: 21, For: 5 * second}, second); got.Lost > 0 {
		t.Errorf("honest turns were lost: %v", got)
	}
}

func TestWrongClocksStallNothing(t *testing.T) {
	t.Parallel()
	scenarios := make(map[string]scenario)
	for _, wrong := range sized([]int{1, 2, 3, 4}, []int{1, 10, 11, 12, 21, 40}) {
		scenarios[fmt.Sprint(wrong, " slow")] = scenario{Seats: sized(7, 64), Faulty: dead, Row: 2, SlowClocks: wrong, For: 10 * second}
		scenarios[fmt.Sprint(wrong, " fast")] = scenario{Seats: sized(7, 64), Faulty: dead, Row: 2, FastClocks: wrong, For: 10 * second}
	}
	allHold(t, 2*second, scenarios)
}

func TestSlowDisksStillSeal(t *testing.T) {
	t.Parallel()
	seats := sized(7, 64)
	allHold(t, 2*time.Minute, map[string]scenario{
		"3 s":                 {Seats: seats, Sync: 3 * second, For: 5 * time.Minute},
		"up to 6 s":           {Seats: seats, Sync: 6 * second, Jitter: true, For: 5 * time.Minute},
		"3 s beside the dead": {Seats: seats, Sync: 3 * second, Faulty: dead, For: 5 * time.Minute},
		"3 s beside liars":    {Seats: seats, Sync: 3 * second, Faulty: late, Row: 2, For: time.Minute},
		"15 s":                {Seats: seats, Sync: 15 * second, For: 5 * time.Minute},
	})
}

// No wait has a cap. In the last three, liars make blocks all along, so no height stalls.
func TestWaitsGrowUntilHonestTurnsSeal(t *testing.T) {
	t.Parallel()
	allHold(t, 20*time.Minute, map[string]scenario{
		"rounds of 15 s":        {Seats: 4, Heavy: 1500, For: second},
		"slow work and a link":  {Seats: 7, Faulty: dead, Row: 2, Slow: 950 * ms, Heavy: 480, For: 30 * second},
		"one dealer 0.4 s slow": {Seats: sized(7, 64), Faulty: quick, Slow: 400 * ms, For: 10 * second},
		"one dealer 1.8 s slow": {Seats: sized(7, 64), Faulty: late, Row: sized(2, 3), Slow: 1800 * ms, For: sized(second, 2*time.Minute)},
		"one dealer 4 s slow":   {Seats: 4, Faulty: quick, Slow: 4 * second, For: second},
	})
}

func TestOtherTroublesHaltNothing(t *testing.T) {
	t.Parallel()
	seats, length := sized(7, 64), sized(10*second, 2*time.Minute)
	allHold(t, time.Minute, map[string]scenario{
		"slow manifests":                     {Seats: seats, Faulty: late, Manifests: 400 * ms, For: length},
		"one broken link":                    {Seats: seats, Faulty: burn, OneLink: true, For: length},
		"one dealer has work":                {Seats: seats, Faulty: late, OneBusy: true, For: length},
		"a long partition":                   {Seats: seats, Faulty: late, Row: sized(2, 4), Outage: sized(second, 10*time.Minute), For: length},
		"wrong clocks, and liars that speak": {Seats: seats, Faulty: late, SlowClocks: sized(2, 11), For: length},
		"a shifting partition":               {Seats: seats, Faulty: dead, Shift: 3 * second, Outage: length, For: 5 * second},
		"a busy committee":                   {Seats: seats, Faulty: late, Heavy: 40, Jitter: true, Noise: 100 * ms, For: length},
		"a round trip of 40 ms":              {Seats: seats, Faulty: mix, Link: 20 * ms, For: length},
	})
}

func sendsNoMore(t *testing.T, seats int, v voting, slowed map[string]scenario) {
	const length = 20 * second
	quick := holds(t, scenario{Seats: seats, Voting: v, For: length}, second)
	most := map[voting]int{collected: 5 * seats, toAll: 2*seats*seats + seats}[v]
	if perBlock := quick.Messages / quick.Blocks; perBlock > most {
		t.Errorf("a block takes %d messages", perBlock)
	}
	for name, sc := range slowed {
		sc.Seats, sc.Voting, sc.For = seats, v, 10*length
		slow := holds(t, sc, 10*time.Minute)
		t.Logf("slow %s: %d messages and %d copies of blocks, against %d and %d", name, slow.Messages/10, slow.Copies/10, quick.Messages, quick.Copies)
		if slow.Messages/10 > quick.Messages || slow.Copies/10 > quick.Copies {
			t.Errorf("with slow %s the dealers send more; of blocks too: %v", name, slow.Copies/10 > quick.Copies)
		}
	}
}

func TestASlowCommitteeSendsNoMoreThanAQuickOne(t *testing.T) {
	t.Parallel()
	for _, v := range []voting{collected, toAll} {
		sendsNoMore(t, sized(16, 64), v, map[string]scenario{"disks": {Sync: 3 * second}, "work": {Heavy: 150}})
		sendsNoMore(t, 16, v, map[string]scenario{"links": {Noise: second}})
	}
}

func TestSixtyFourSeatsSendNoMoreOverSlowLinks(t *testing.T) {
	t.Parallel()
	sendsNoMore(t, 64, collected, map[string]scenario{"links": {Noise: second}})
}

func TestAnIdleCommitteeIsQuiet(t *testing.T) {
	t.Parallel()
	sent := func(length Time) int {
		return simulate(scenario{Seats: 7, Seed: 1, Faulty: dead, Idle: true, For: length}).Messages
	}
	if got := sent(70*second) - sent(10*second); got != 5*60 {
		t.Errorf("five dealers sent %d messages in a minute", got)
	}
}
