//go:build unix

package node

// These tests search the histories of one dealer's two folders. mounts_world_test.go has the events and the limits.
// The first rule is that the dealer never signs twice for one step, and forgets no lock.
// The second is that it votes again once its volumes are back. journal/searching-the-mounts.md has what they found.

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"tidewater.example/sealed/internal/base/testkit/knownbug"
	"tidewater.example/sealed/internal/protocol/ledger/ledgertest"
)

var (
	mountDepth = flag.Int("mounts.depth", 2, "how many runs of a dealer to try in every order, before the start that is checked")
	mountSeeds = flag.Int("mounts.seeds", 200, "how many random histories of mounts to try")
)

func (w *mountWorld) report(t *testing.T) {
	t.Helper()
	if w.broken != "" {
		t.Fatalf("%s, after this history:\n%s", w.broken, strings.Join(w.story, "\n"))
	}
}

// mountRoots returns the worlds from which a search begins.
func mountRoots(t *testing.T) (fresh, upgraded *mountWorld) {
	fresh = newMountWorld(ledgertest.New(t, 4).Genesis)
	if fresh.report(t); len(fresh.cast) != 2 {
		t.Fatalf("the dealer has cast %v", fresh.cast)
	}
	upgraded = fresh.copied()
	upgraded.play(ranD4cfc1f8, starts, block, block, votes, stops)
	return fresh, upgraded
}

// A mountRun is one run of a dealer, from a start with certain volumes away.
type mountRun struct {
	away   [2]bool
	events []event
}

// run returns the world after a run. The dealer votes, if need be after two blocks.
func (w *mountWorld) run(r mountRun) *mountWorld {
	w = w.copied()
	for side, move := range []event{dataMoves, keysMove} {
		if w.mounts[side].away != r.away[side] {
			w.play(move)
		}
	}
	w.play(r.events...)
	if w.dealer != nil && !w.dealer.mayVote() {
		w.play(block, block)
	}
	w.play(votes, stops)
	return w
}

var mountings = [][2]bool{{false, false}, {true, false}, {false, true}, {true, true}}

// checkEnds applies both rules to every way in which the dealer could start next.
func (w *mountWorld) checkEnds(t *testing.T) {
	w.report(t)
	for _, before := range []event{dataMoves, getsOldData} {
		end := w.copied()
		end.play(volumesReturn, before, starts, stops)
		end.report(t)
	}
	end := w.copied()
	end.checkReturn()
	end.report(t)
}

func TestNoOrderOfMountsMakesADealerSignTwice(t *testing.T) {
	t.Parallel()
	runs := []mountRun{{[2]bool{keySide: true}, []event{startsMistyped}}}
	for _, away := range mountings {
		for _, during := range [][]event{nil, {keysMove}, {dataMoves}, {handsOver, catchesUp}} {
			runs = append(runs, mountRun{away, append([]event{starts}, during...)})
		}
	}
	var search func(t *testing.T, w *mountWorld, depth int)
	search = func(t *testing.T, w *mountWorld, depth int) {
		if w.checkEnds(t); depth > 0 {
			for _, r := range runs {
				search(t, w.run(r), depth-1)
			}
		}
	}
	fresh, upgraded := mountRoots(t)
	for name, root := range map[string]*mountWorld{"fresh": fresh, "upgraded": upgraded} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			search(t, root, *mountDepth)
		})
	}
}

func TestNoMishapAtAnyCallMakesADealerSignTwice(t *testing.T) {
	t.Parallel()
	w, _ := mountRoots(t)
	for _, away := range slices.Backward(mountings) { // which leaves files beneath both mount points
		w = w.run(mountRun{away, []event{starts}})
	}
	life := inOneGo(starts, votes, block, block, votes, handsOver, catchesUp, votes)
	for _, away := range mountings {
		t.Run(fmt.Sprint("away ", away), func(t *testing.T) {
			t.Parallel()
			for side := range w.mounts {
				for _, what := range []mishap{volumeMoves, powerFails} {
					for call := 0; ; call++ {
						end := w.run(mountRun{away, []event{life.amid(side, what, call)}})
						if !end.mounts[side].befell { // the run has no more calls
							break
						}
						end.checkEnds(t)
					}
				}
			}
		})
	}
}

// everyChoice calls try with each history that takes one alternative from every list.
func everyChoice(lists [][][]event, history []event, try func([]event)) {
	if len(lists) == 0 {
		try(history)
		return
	}
	for _, choice := range lists[0] {
		everyChoice(lists[1:], slices.Concat(history, choice), try)
	}
}

func TestNoLossAroundAHandoverMakesADealerSignTwice(t *testing.T) {
	t.Parallel()
	w, _ := mountRoots(t)
	everyChoice([][][]event{
		{{starts, votes, handsOver, backsUp}},
		{nil, {keysMove}, {dataMoves}},
		{{catchesUp, votes, stops, volumesReturn}, {catchesUp, votes, block, votes, stops, volumesReturn}},
		{nil, {getsOldData}, {losesData}, {dataMoves}},
		{nil, {losesKey}, {losesMark}, {losesKeyFolder}, {keysMove}},
		{{starts}, {startsBehind}},
		{{resets, catchesUp, votes}},
	}, nil, func(history []event) { w.after(history).report(t) })

	// The new committee has gone further than two blocks of abstaining would reach, and the dealer hears of it bit by bit.
	everyChoice([][][]event{
		{{starts, votes, handsOver, backsUp}},
		{nil, {keysMove}, {dataMoves}},
		{{catchesUp, block, block, block, block, votes, stops, volumesReturn}},
		{{getsOldData}, {losesData}},
		{nil, {losesMark}, {losesKeyFolder}},
		{{startsAnEpochBehind}},
		{{resets, fetchesOne}, {fetchesOne, resets}, {resets, stops, startsAnEpochBehind, fetchesOne}},
		{{catchesUp, votes}},
	}, nil, func(history []event) { w.after(history).report(t) })
}

func TestADealerThatTookItsSeatWithoutItsKeyFolderVotesOnceThatIsBack(t *testing.T) {
	t.Parallel()
	knownbug.Fails(t, 959, `it does not vote`, func(t *testing.T) {
		w, _ := mountRoots(t)
		w.strict = true
		w.after([]event{starts, handsOver, stops, keysMove, starts}).report(t)
	})
}

func TestTheAbstentionForALostWatermarkReachesIntoTheNextEpoch(t *testing.T) {
	t.Parallel()
	w, _ := mountRoots(t)
	w.strict = true
	voted, lost := []event{starts, handsOver, backsUp, catchesUp}, []event{votes, stops, getsOldData, losesKeyFolder}
	for _, history := range [][]event{
		slices.Concat(voted, lost, []event{startsBehind, resets, catchesUp}),
		// Two blocks of abstaining would not reach this vote.
		slices.Concat(voted, []event{block, block, block, block}, lost, []event{startsAnEpochBehind, resets, fetchesOne, catchesUp}),
		slices.Concat(voted, []event{block, block, block, block}, lost, []event{startsAnEpochBehind, fetchesOne, resets, catchesUp}),
	} {
		w.after(history).report(t)
	}
}

func TestNoRandomHistoryOfMountsMakesADealerSignTwice(t *testing.T) {
	t.Parallel()
	usual := []event{starts, starts, starts, startsBehind, startsMistyped, stops, stops, losesPower, votes, votes, votes, votes,
		tends, block, block, handsOver, catchesUp, dataMoves, dataMoves, keysMove, keysMove, backsUp}
	losses := []event{getsOldData, losesData, losesKey, losesMark, losesKeyFolder, resets}
	fresh, upgraded := mountRoots(t)
	for seed := range uint64(*mountSeeds * 5 / 4) {
		random := rand.New(rand.NewPCG(seed, 0))
		root, events := []*mountWorld{fresh, fresh, upgraded}[random.IntN(3)], slices.Clone(usual)
		if seed >= uint64(*mountSeeds) { // a quarter more, in which blocks may come late
			events = append(events, startsAnEpochBehind, startsAnEpochBehind, fetchesOne, fetchesOne)
		}
		for _, loss := range losses { // each history has only some kinds, or most would end in abstaining
			if random.IntN(3) == 0 {
				events = append(events, loss)
			}
		}
		mishaps := random.IntN(2) == 0
		history := make([]event, 50)
		for i := range history {
			history[i] = events[random.IntN(len(events))]
			if mishaps && random.IntN(6) == 0 {
				history[i] = history[i].amid(random.IntN(2), volumeMoves+mishap(random.IntN(2)), random.IntN(1+random.IntN(40)))
			}
		}
		if root.after(history).broken != "" {
			t.Log("seed", seed)
			root.after(root.shortened(history)).report(t)
		}
	}
}

func (w *mountWorld) after(history []event) *mountWorld {
	w = w.copied()
	w.play(history...)
	w.checkReturn()
	return w
}

// shortened leaves out each event without which a history still breaks a rule.
func (w *mountWorld) shortened(history []event) []event {
	for i := len(history) - 1; i >= 0; i-- {
		if shorter := slices.Concat(history[:i], history[i+1:]); w.after(shorter).broken != "" {
			return w.shortened(shorter)
		}
	}
	return history
}
