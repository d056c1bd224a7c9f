package catchup_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"tidewater.example/sealed/internal/node/catchup"
)

// A link is shared evenly by the replies on it, even those that nobody waits for now.
type link struct {
	rate    float64 // blocks a second
	carried uint64
	replies []*transfer
}

type transfer struct {
	left   float64
	arrive func()
}

func (l *link) carry(w *world, blocks uint64, arrive func()) {
	if l == nil || blocks == 0 {
		arrive()
		return
	}
	l.carried += blocks
	if l.replies = append(l.replies, &transfer{float64(blocks), arrive}); len(l.replies) == 1 {
		l.tick(w)
	}
}

func (l *link) tick(w *world) {
	const tick = 50 * time.Millisecond
	w.after(tick, func() {
		share := l.rate * tick.Seconds() / float64(len(l.replies))
		l.replies = slices.DeleteFunc(l.replies, func(t *transfer) bool {
			if t.left -= share; t.left <= 0 {
				w.after(0, t.arrive)
			}
			return t.left <= 0
		})
		if len(l.replies) > 0 {
			l.tick(w)
		}
	})
}

const growth = float64(time.Second / blockEvery) // blocks a second

// behind runs a test on a dealer and a standby that have missed 200 blocks, while
// down or cut off, beside f liars of each kind or none. The others seal on.
func behind(t *testing.T, rate float64, test func(*world, *node)) {
	t.Parallel()
	for _, liar := range append([]liar{nil, staller{}, flatterer{}}, liars...) {
		for seed := range uint64(8) {
			w := newWorld(t, 16, 1, seed)
			n := w.nodes[16*(seed%2)]
			for _, seat := range w.random.Perm(15)[:w.size.Faulty()] {
				w.nodes[1+seat].liar = liar
			}
			w.liarsVote = true
			w.restart(w.nodes)
			w.run(5 * time.Second)
			n.cut = true
			w.run(200 * blockEvery)
			if n.cut, n.link = false, (&link{rate: rate}); seed%4 < 2 {
				w.start(n)
			}
			test(w, n)
		}
	}
}

func TestALinkThatIsFasterThanTheLedgerCatchesUp(t *testing.T) {
	behind(t, 2*growth, func(w *world, n *node) {
		if !w.until(5*time.Minute, func() bool { return n.life.votes && n.tip+3 >= w.sealed }) {
			w.failf("%s is at %d of %d", n.Name, n.tip, w.sealed)
		}
	})
}

func TestASlowerLinkIsMostlySpentOnNewBlocks(t *testing.T) {
	for _, rate := range []float64{growth / 2, growth / 5} {
		t.Run(fmt.Sprint(rate, " blocks a second"), func(t *testing.T) { behind(t, rate, mostlyGains) })
	}
}

func mostlyGains(w *world, n *node) {
	w.run(5 * time.Minute)
	had, carried := n.tip, n.link.carried
	w.run(10 * time.Minute)
	if gained, carried := n.tip-had, n.link.carried-carried; gained == 0 || gained < carried/2 {
		w.failf("%s took in %d blocks and gained %d", n.Name, carried, gained)
	}
}

// A staller claims to be ahead, and never answers a pull.
type staller struct{ boaster }

func (staller) serve(*world, uint64, time.Duration, func(uint64, bool)) {}

// A flatterer tells every node that it keeps up.
type flatterer struct{ laggard }

func (flatterer) claim(*world) (uint64, bool) { return 1, true }

// While a node is level only liars give it hints, and each of its trials is late.
func TestLiarsCannotTeachANodeToWait(t *testing.T) {
	for seed := range uint64(20) {
		w := newWorld(t, 16, 0, seed)
		for _, n := range w.nodes[1:][:w.size.Faulty()] {
			n.liar = staller{}
		}
		w.liarsVote = true
		w.restart(w.nodes)
		w.run(5 * time.Minute)
		n := w.nodes[0]
		n.cut = true
		w.run(5 * time.Second)
		n.cut = false
		if !w.until(15*time.Second, func() bool { return n.tip+3 >= w.sealed }) {
			w.failf("the dealer is at %d of %d", n.tip, w.sealed)
		}
	}
}

// Liars hint far more often than honest nodes, and so get most of the chase's turns.
func TestLiarsThatNagDoNotSlowANodeOnAGoodLink(t *testing.T) {
	t.Parallel()
	for _, liar := range []liar{staller{}, dripper{}} {
		for seed := range uint64(60) {
			w := newWorld(t, 16, 0, seed)
			n, liars := w.nodes[0], w.nodes[1:][:w.size.Faulty()]
			for _, l := range liars {
				l.liar = liar
			}
			w.liarsVote = true
			w.restart(w.nodes)
			nag := func() bool {
				for _, l := range liars {
					n.life.planner.Hint(w.now, l.Node)
				}
				w.step(n)
				return false
			}
			w.until(20*time.Second, nag)
			n.cut = true
			w.run(200 * blockEvery)
			n.cut = false
			if !w.until(5*time.Second, func() bool { return nag() || n.tip+3 >= w.sealed }) {
				w.failf("beside %T, the dealer is at %d of %d", liar, n.tip, w.sealed)
			}
		}
	}
}

func TestColumnsAreWaitedForAsLongAsTheLastTook(t *testing.T) {
	w := newWorld(t, 4, 0, 0)
	p := catchup.New(w.nodes[0].Key, w.random, w.now)
	for _, c := range []struct{ took, wait time.Duration }{
		{3 * time.Second, 4 * time.Second},
		{time.Millisecond, catchup.ColumnWait},
		{time.Hour, 8 * time.Second},
	} {
		if p.Gathered(c.took); p.ColumnPace().Of(catchup.ColumnWait) != c.wait {
			t.Errorf("after %v the pace is %d, want a wait of %v", c.took, p.ColumnPace(), c.wait)
		}
	}
	if p.Filled(); p.ColumnPace() != 0 {
		t.Error("the pace outlasts the gaps")
	}
}
