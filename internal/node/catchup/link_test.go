package catchup_test

import (
	"slices"
	"testing"
	"time"

	"tidewater.example/sealed/internal/node/catchup"
)

// A link is shared evenly by the replies on it, even those that nobody waits for now.
type link struct {
	rate    float64 // blocks a second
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

// A staller claims to be ahead, and never answers a pull.
type staller struct{ boaster }

func (staller) serve(*world, uint64, time.Duration, func(uint64, bool)) {}

// behind returns a dealer or a standby that has missed 100 blocks of 64 KB, while
// down or cut off, beside f liars of one kind or none.
func behind(t *testing.T, l liar, seed uint64) (*world, *node) {
	w := newWorld(t, 16, 1, seed)
	w.blockBytes, w.liarsVote = 64<<10, true
	n := w.nodes[16*(seed%2)]
	for _, seat := range w.random.Perm(15)[:w.size.Faulty()] {
		w.nodes[1+seat].liar = l
	}
	w.restart(w.nodes)
	w.run(5 * time.Second)
	n.cut = true
	w.run(100 * blockEvery)
	if n.cut = false; seed%4 < 2 {
		w.start(n)
	}
	return w, n
}

func TestANodeOnASlowLinkCatchesUp(t *testing.T) {
	for name, c := range map[string]struct {
		rate float64
		idle bool
	}{"1 MB/s, idle": {16, true}, "2 MB/s, growing": {32, false}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			for _, liar := range append([]liar{nil, staller{}}, liars...) {
				for seed := range uint64(8) {
					w, n := behind(t, liar, seed)
					n.link, w.idle = &link{rate: c.rate}, c.idle
					if !w.until(2*time.Minute, func() bool { return n.life.votes && n.tip+3 >= w.sealed }) {
						w.failf("beside %T, %s is at %d of %d", liar, n.Name, n.tip, w.sealed)
					}
				}
			}
		})
	}
}

func TestASlowSpellLeavesLiarsNoHoldOnADealer(t *testing.T) {
	t.Parallel()
	for _, liar := range []liar{staller{}, dripper{}} {
		for seed := range uint64(20) {
			w, n := behind(t, liar, 2*seed)
			n.link = &link{rate: 2}
			w.run(40 * time.Second)
			n.link = nil
			if !w.until(5*time.Second, func() bool { return n.life.votes && n.tip+3 >= w.sealed }) {
				w.failf("beside %T, the dealer is at %d of %d", liar, n.tip, w.sealed)
			}
		}
	}
}

// rivalBudgets has f+1 dealers time out, and returns what another is asked for, as long as it is asked.
func rivalBudgets(t *testing.T, outcome catchup.Outcome, took func(budget int) time.Duration) (budgets []int) {
	w := newWorld(t, 4, 0, 0)
	p, view := catchup.New(w.nodes[0].Key, w.random, w.now), catchup.View{Committee: &w.committee, Pools: w.pools, Dealer: true}
	now := w.now
	for i, dealer := range w.nodes[1:3] {
		p.Hint(now, dealer.Node)
		pull := p.Step(now, view).Pulls[0]
		if pull.Budget != catchup.FullBudget {
			t.Errorf("after %d timeouts a pull asks for %d bytes", i, pull.Budget)
		}
		p.Pulled(now.Add(pullTimeout), pull, catchup.Failed, pullTimeout, 0)
		now = now.Add(2 * pullTimeout)
	}
	p.Hint(now, w.nodes[3].Node)
	for range 8 {
		for _, pull := range p.Step(now, view).Pulls {
			budgets = append(budgets, pull.Budget>>10)
			p.Pulled(now, pull, outcome, took(pull.Budget), 0)
		}
	}
	return budgets
}

func TestARivalEarnsItsBudget(t *testing.T) {
	always := func(d time.Duration) func(int) time.Duration { return func(int) time.Duration { return d } }
	narrow := func(budget int) time.Duration { return time.Duration(budget) * 4 * time.Microsecond }
	for _, c := range []struct {
		name    string
		outcome catchup.Outcome
		took    func(int) time.Duration
		want    []int // in KB
	}{
		{"near", catchup.More, always(time.Millisecond), []int{32, 2048, 2048, 2048, 2048, 2048, 2048, 2048}},
		{"far", catchup.More, always(time.Second), []int{32, 64, 128, 256, 512, 1024, 2048, 2048}},
		{"narrow", catchup.More, narrow, []int{32, 64, 64, 64, 64, 64, 64, 64}},
		{"overtaken by a drip", catchup.Overtaken, always(30 * time.Millisecond), []int{32, 320, 2048}},
		{"overtaken on a narrow link", catchup.Overtaken, narrow, []int{32, 64}},
		{"overtaken on a full link", catchup.Overtaken, always(time.Second), []int{32}},
	} {
		if got := rivalBudgets(t, c.outcome, c.took); !slices.Equal(got, c.want) {
			t.Errorf("%s: it was asked for %v KB, want %v", c.name, got, c.want)
		}
	}
}

func TestLiarsCannotRaiseTheLag(t *testing.T) {
	w := newWorld(t, 7, 7, 0)
	p, view := catchup.New(w.nodes[0].Key, w.random, w.now), catchup.View{Committee: &w.committee}
	expect := func(when string, want time.Duration) {
		if lag := p.Lag(w.now, view); lag != want {
			t.Errorf("%s the lag is %v, want %v", when, lag, want)
		}
	}
	for _, liar := range w.nodes[5:] {
		p.Served(w.now, liar.Key, time.Hour)
	}
	expect("with f dealers and every standby late", 0)
	p.Served(w.now, w.nodes[1].Key, time.Second)
	expect("with one more", time.Second)
	p.Served(w.now, w.nodes[1].Key, time.Millisecond)
	expect("once that one is prompt", time.Millisecond)
	w.now = w.now.Add(time.Minute)
	expect("a minute later", 0)
}

// A trickler sends one true block at a time, more slowly than the ledger grows.
type trickler struct{ boaster }

func (trickler) serve(w *world, had uint64, _ time.Duration, reply func(uint64, bool)) {
	w.after(250*time.Millisecond, func() { reply(min(had+1, w.sealed), true) })
}

// They overtake every small reply of the honest.
func TestNearLiarsCannotKeepAFarNodeBehind(t *testing.T) {
	t.Parallel()
	for seed := range uint64(40) {
		w, n := behind(t, trickler{}, seed)
		n.far = 600 * time.Millisecond
		if !w.until(15*time.Second, func() bool { return n.life.votes && n.tip+10 >= w.sealed }) {
			w.failf("%s is at %d of %d", n.Name, n.tip, w.sealed)
		}
	}
}
