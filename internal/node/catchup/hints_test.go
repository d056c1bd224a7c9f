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

// A dealer restarts five minutes behind, on a link without limit, beside 21 lying dealers.
// Lying standbys claim a later epoch, which node.ballot takes as a hint, and then stall.
func TestLyingStandbysCannotKeepADealerBehind(t *testing.T) {
	t.Parallel()
	for _, c := range []struct {
		standbys   int
		replyLimit uint64
		allowed    time.Duration
	}{
		// Real nodes put up to 256 blocks into a reply, and F3 allows 10 s on such a link.
		{0, 256, 10 * time.Second}, {536, 256, 10 * time.Second},
		// Replies that are shorter than a range must be asked for one after another.
		{0, replyBlocks, 15 * time.Second}, {536, replyBlocks, 15 * time.Second},
	} {
		t.Run(fmt.Sprint(c.standbys, " lying standbys, and replies of ", c.replyLimit), func(t *testing.T) {
			t.Parallel()
			for seed := range uint64(8) {
				w := newWorld(t, 64, 1, seed)
				w.blockBytes, w.sealed, w.idle, w.hints = 16<<10, 1500, true, false
				w.replyLimit = c.replyLimit
				n, stalling := w.nodes[0], w.nodes[64]
				stalling.liar, stalling.life = staller{}, bystander
				for _, seat := range w.random.Perm(63)[:w.size.Faulty()] {
					w.nodes[1+seat].liar = shortener{new(uint64)}
				}
				w.start(n)
				var tick func()
				tick = func() {
					w.sealed++
					for _, other := range w.dealers()[1:] {
						other.tip, other.life = w.sealed, bystander
					}
					for i := range c.standbys {
						alias := stalling.Node
						alias.Key[3], alias.Key[4] = byte(i), byte(i>>8)
						n.life.planner.Hint(w.now, alias)
					}
					w.step(n)
					w.after(blockEvery, tick)
				}
				tick()
				began := w.now
				level := w.until(5*time.Minute, func() bool { return n.life.votes && n.tip+8 >= w.sealed })
				if took := w.now.Sub(began); took > c.allowed {
					t.Errorf("seed %d: after %v the dealer is at block %d of %d; level: %v", seed, took, n.tip, w.sealed, level)
				} else {
					t.Logf("seed %d: level after %v", seed, took)
				}
			}
		})
	}
}
