package catchup_test

import (
	"fmt"
	"testing"
	"time"
)

// A shortener serves true blocks in full and in time, but says that it has only one more.
type shortener struct{ said *uint64 }

func (s shortener) claim(w *world) (uint64, bool) {
	said := *s.said
	*s.said = 0
	if said == 0 {
		return w.sealed, true
	}
	return said, true
}

func (s shortener) serve(w *world, had uint64, _ time.Duration, reply func(uint64, bool)) {
	w.after(150*time.Millisecond, func() {
		last := min(had+w.replyLimit, w.sealed)
		*s.said = last + 1
		reply(last, true)
	})
}

// A dawdler is a shortener that sends only what it is asked for, and after a delay of its choice.
type dawdler struct {
	shortener
	delay time.Duration
}

func (d dawdler) serve(w *world, had uint64, _ time.Duration, reply func(uint64, bool)) {
	last := min(had+w.fit, w.sealed)
	w.after(d.delay, func() {
		*d.said = last + 1
		reply(last, true)
	})
}

func newShortener() liar { return shortener{new(uint64)} }

func dawdlers(delay time.Duration) func() liar {
	return func() liar { return dawdler{shortener{new(uint64)}, delay} }
}

const (
	// f3Time is what F3 allows on a link without limit.
	f3Time = 10 * time.Second
	// realReply is the most blocks that a real node puts into a reply.
	realReply = 256
)

// A restart is that of a dealer five minutes behind, on a link without limit, beside 21 lying dealers.
// Lying standbys claim a later epoch, which node.ballot takes as a hint.
type restart struct {
	dealer, standby func() liar
	standbys        int
	replyLimit      uint64
}

// within fails at the first of so many seeds on which the dealer is not level in time.
func (r restart) within(t *testing.T, allowed time.Duration, seeds uint64) {
	r.withinFrom(t, allowed, 0, seeds)
}

func (r restart) withinFrom(t *testing.T, allowed time.Duration, first, end uint64) {
	for seed := first; seed < end; seed++ {
		w := newWorld(t, 64, 1, seed)
		w.blockBytes, w.sealed, w.idle, w.hints = 16<<10, 1500, true, false
		w.replyLimit = r.replyLimit
		n, standby := w.nodes[0], w.nodes[64]
		standby.liar, standby.life = r.standby(), bystander
		for _, seat := range w.random.Perm(63)[:w.size.Faulty()] {
			w.nodes[1+seat].liar = r.dealer()
		}
		w.start(n)
		var tick func()
		tick = func() {
			w.sealed++
			for _, other := range w.dealers()[1:] {
				other.tip, other.life = w.sealed, bystander
			}
			for i := range r.standbys {
				alias := standby.Node
				alias.Key[3], alias.Key[4] = byte(i), byte(i>>8)
				n.life.planner.Hint(w.now, alias)
			}
			w.step(n)
			w.after(blockEvery, tick)
		}
		tick()
		began := w.now
		level := w.until(5*time.Minute, func() bool { return n.life.votes && n.tip+8 >= w.sealed })
		if took := w.now.Sub(began); took > allowed {
			t.Fatalf("seed %d: after %v the dealer is at block %d of %d; level: %v", seed, took, n.tip, w.sealed, level)
		}
	}
}

func newStaller() liar { return staller{} }

func TestLyingStandbysCannotKeepADealerBehind(t *testing.T) {
	t.Parallel()
	for _, standbys := range []int{0, 536} {
		t.Run(fmt.Sprint(standbys, " lying standbys"), func(t *testing.T) {
			t.Parallel()
			restart{newShortener, newStaller, standbys, realReply}.within(t, f3Time, 8)
			restart{dawdlers(150 * time.Millisecond), newStaller, standbys, realReply}.within(t, f3Time, 8)
			// This only keeps a miss from growing. TestShortRepliesDoNotKeepADealerBehind asks for F3's time.
			restart{newShortener, newStaller, standbys, replyBlocks}.within(t, 15*time.Second, 8)
		})
	}
}

// The replies are shorter than a range would be, and the liars claim only one block more.
func TestShortRepliesDoNotKeepADealerBehind(t *testing.T) {
	t.Parallel()
	restart{newShortener, newStaller, 536, replyBlocks}.within(t, f3Time, 64)
}

// Liars that are the first to answer set the patience, and become the peers that have lately served the
// node. It must ask other dealers all the same.
func TestLiarsThatAnswerJustInTimeCannotKeepADealerBehind(t *testing.T) {
	t.Parallel()
	slow := dawdlers(900 * time.Millisecond)
	restart{slow, slow, 536, realReply}.within(t, f3Time, 64)
}

// On a few of these seeds the liars deliver over 64 KiB a second, so that the link does not look idle.
func TestLiarsThatAnswerJustInTimeNeverKeepADealerBehind(t *testing.T) {
	t.Parallel()
	slow := dawdlers(900 * time.Millisecond)
	restart{slow, slow, 536, realReply}.withinFrom(t, f3Time, 64, 192)
}
