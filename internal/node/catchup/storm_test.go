package catchup_test

import (
	"flag"
	"fmt"
	"slices"
	"testing"
	"time"

	"tidewater.example/sealed/internal/base/quorum"
)

var seeds = flag.Uint64("seeds", 200, "storms to simulate among 4 seats; as many among 7, and one in 100 among 64")

// storm runs a world through random faults, of which the liars and the lost disks
// together touch at most f dealers. Then it heals all but the liars, who stop
// voting, and demands that every honest node catch up with a ledger that moves.
func storm(t *testing.T, size quorum.Size, seed uint64) (trace uint64) {
	w := newWorld(t, size, 3, seed)
	w.liarsVote, w.hints = true, w.chance(0.7)
	var sound, forgetful []*node
	for i, seat := range w.random.Perm(int(size)) {
		switch n := w.nodes[seat]; {
		case i >= size.Faulty():
			sound = append(sound, n)
		case w.chance(0.7):
			n.liar = liars[w.random.IntN(len(liars))]
		default:
			forgetful = append(forgetful, n)
		}
	}
	forgetful = append(forgetful, w.nodes[size:]...)
	honest := slices.Concat(sound, forgetful)
	w.restart(w.nodes)

	for range 20 {
		w.run(w.upTo(3 * time.Second))
		switch n := honest[w.random.IntN(len(honest))]; w.random.IntN(9) {
		case 0:
			n.life = nil
		case 1:
			w.start(n)
		case 2:
			n.cut = true
		case 3: // an empty disk, or an old one
			n = forgetful[w.random.IntN(len(forgetful))]
			n.tip = w.random.Uint64N(n.tip+1) * w.random.Uint64N(2)
			w.start(n)
		case 4:
			w.restart(honest)
		case 5:
			w.loss, w.delay = 0.3*w.random.Float64(), time.Millisecond+w.upTo(700*time.Millisecond)
		case 6: // the others go on without a few
			w.heal()
			for _, i := range w.random.Perm(len(sound))[:size.Faulty()] {
				sound[i].life = nil
			}
		default:
			w.heal()
		}
	}

	if w.liarsVote = false; w.chance(0.3) {
		w.alone(sound[:size.Threshold()])
	}
	w.heal()
	goal := w.sealed + 10
	for _, n := range honest {
		if !w.until(60*time.Second, func() bool { return n.life.votes && n.tip >= goal }) {
			w.failf("%s is at %d of %d, and may vote: %v", n.Name, n.tip, goal, n.life.votes)
		}
	}
	return w.trace
}

// restart crashes the nodes together, and starts each within a second.
func (w *world) restart(nodes []*node) {
	for _, n := range nodes {
		n.life = nil
	}
	for _, i := range w.random.Perm(len(nodes)) {
		w.run(w.upTo(time.Second / time.Duration(len(nodes))))
		w.start(nodes[i])
	}
}

func (w *world) calm() {
	w.loss, w.delay = 0, 20*time.Millisecond
	for _, n := range w.nodes {
		n.cut = false
	}
}

func (w *world) heal() {
	w.calm()
	for _, n := range w.nodes {
		if n.life == nil {
			w.start(n)
		}
	}
}

// alone leaves only f+1 dealers. They must pool their blocks and answer, but not vote.
func (w *world) alone(survivors []*node) {
	w.calm()
	var highest uint64
	for _, n := range w.nodes {
		if n.life = nil; slices.Contains(survivors, n) {
			highest = max(highest, n.tip)
		}
	}
	w.restart(survivors)
	w.run(10 * time.Second)
	for _, n := range survivors {
		if !n.life.answer || n.life.votes || n.tip != highest {
			w.failf("among f+1, %s is at %d of %d, may answer: %v, may vote: %v", n.Name, n.tip, highest, n.life.answer, n.life.votes)
		}
	}
}

func TestStorms(t *testing.T) {
	for size, count := range map[quorum.Size]uint64{4: *seeds, 7: *seeds, 64: *seeds / 100} {
		t.Run(fmt.Sprint(size), func(t *testing.T) {
			t.Parallel()
			for seed := range count {
				storm(t, size, seed)
			}
		})
	}
}

func TestASeedRepeatsItself(t *testing.T) {
	for seed := range uint64(20) {
		if first := storm(t, 7, seed); first != storm(t, 7, seed) || first == storm(t, 7, seed+1) {
			t.Errorf("seed %d does not fix the run", seed)
		}
	}
}

// A source that looks idle fails no call, so only the audit can find it out.
func TestAStandbyLeavesASourceThatHoldsBlocksBack(t *testing.T) {
	for seed := range uint64(50) {
		w := newWorld(t, 7, 1, seed)
		standby := w.nodes[7]
		w.nodes[standby.seat].liar = withholder{}
		w.restart(w.nodes)
		level := 0
		for range 300 {
			if w.run(blockEvery); standby.tip+2 >= w.sealed {
				level++
			}
		}
		if level < 120 {
			w.failf("the standby was level at %d blocks of 300", level)
		}
	}
}

// Without an audit, which has yet to begin, only the chase can get past the liars.
func TestAnEmptyDiskIsFilledAtTheSpeedOfTheHonest(t *testing.T) {
	for _, liar := range liars {
		for seed := range uint64(20) {
			w := newWorld(t, 7, 0, seed)
			w.sealed = 5000
			for _, n := range w.nodes[2:] {
				n.tip = w.sealed
			}
			empty := w.nodes[0]
			w.nodes[1].liar = liar
			w.restart(w.nodes)
			// Its 313 replies take about 6 s.
			if !w.until(15*time.Second, func() bool { return empty.life.votes }) {
				w.failf("beside a %T, an empty disk got to %d of %d", liar, empty.tip, w.sealed)
			}
		}
	}
}

func TestAStandbyLeavesAFailedSourceBeforeAnyAudit(t *testing.T) {
	for _, liar := range []liar{boaster{}, laggard{}} {
		w := newWorld(t, 7, 1, 0)
		standby := w.nodes[7]
		w.restart(w.nodes)
		w.run(10 * time.Second)
		w.nodes[standby.seat].liar = liar
		for range 25 {
			if w.run(blockEvery); standby.tip+2 < w.sealed {
				w.failf("behind a %T, the standby is at %d of %d", liar, standby.tip, w.sealed)
			}
		}
	}
}

func TestAStandbyFollowsABusyLedgerInSteps(t *testing.T) {
	w := newWorld(t, 7, 1, 0)
	standby := w.nodes[7]
	w.steps, w.blockBytes = true, 16<<10
	w.restart(w.nodes)
	w.run(10 * time.Second)
	steps := 0
	for range 100 {
		had := standby.tip
		w.run(blockEvery)
		if standby.tip > had {
			steps++
		}
		if standby.tip+6 < w.sealed {
			w.failf("the standby is at %d of %d", standby.tip, w.sealed)
		}
	}
	if steps > 21 {
		w.failf("100 blocks in 20 s came in %d steps", steps)
	}
}
