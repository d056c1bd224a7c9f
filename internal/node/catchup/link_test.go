package catchup_test

import (
	"math"
	"slices"
	"testing"
	"time"

	"tidewater.example/sealed/internal/net/peer"
)

// A link is shared evenly by the replies on it, even those that nobody waits for now.
type link struct {
	rate      float64               // bytes a second
	queue     float64               // if not zero, a reply that finds more bytes than this on the link is dropped, and sent again
	roundTrip time.Duration         // added to every call, half of it each way
	tcp       map[route]*connection // if not nil, calls pay for handshakes and slow start
	received  int
	replies   []*transfer
	since     time.Time // when the replies were last brought up to date
	changes   int
}

type transfer struct {
	left   float64
	arrive func()
}

// A route names one of a node's connections, as in package peer.
type route struct {
	to   *node
	lane peer.Lane
}

// A connection takes three round trips to come up. It then sends 14 KiB in a round trip, and in each
// later one as much more as it has just sent. Replies leave in order.
type connection struct {
	up, round    time.Time // when the handshake ends, and the latest round trip begins
	window, sent int       // in that round trip
}

// dial returns how long a call must wait for its connection.
func (l *link) dial(w *world, r route) time.Duration {
	if l == nil || l.tcp == nil {
		return 0
	}
	if l.tcp[r] == nil {
		l.tcp[r] = &connection{up: w.now.Add(3 * l.roundTrip), window: 14 << 10}
	}
	return max(l.tcp[r].up.Sub(w.now), 0)
}

// slowStart returns how long the end of a reply waits at its sender.
func (l *link) slowStart(w *world, r route, bytes int) time.Duration {
	if l == nil || l.tcp == nil {
		return 0
	}
	c := l.tcp[r]
	if w.now.Sub(c.round) >= l.roundTrip {
		c.round, c.window, c.sent = w.now, c.window+c.sent, 0
	}
	for c.sent += bytes; c.sent > c.window; c.window *= 2 {
		c.round, c.sent = c.round.Add(l.roundTrip), c.sent-c.window
	}
	return max(c.round.Sub(w.now), 0)
}

// request sends a request once its connection is up, and returns how long that takes.
func (w *world) request(n *node, r route, arrive func()) (dialling time.Duration) {
	dialling = n.link.dial(w, r)
	w.unlessZero(dialling, func() { w.send(n, r.to, arrive) })
	return dialling
}

// reply sends the answer to a request.
func (w *world) reply(n *node, r route, bytes int, arrive func()) {
	w.unlessZero(n.link.slowStart(w, r, bytes), func() {
		w.send(r.to, n, func() { n.link.carry(w, bytes, arrive) })
	})
}

// unlessZero is after, but acts at once if there is nothing to wait for.
func (w *world) unlessZero(d time.Duration, do func()) {
	if d == 0 {
		do()
	} else {
		w.after(d, do)
	}
}

// blocksPerSecond returns a link that carries so many of the blocks that behind makes.
func blocksPerSecond(rate float64) *link { return &link{rate: rate * (64 << 10)} }

// latency is how long a message takes to cross the link, apart from its bytes.
func (l *link) latency() time.Duration {
	if l == nil {
		return 0
	}
	return l.roundTrip / 2
}

func (l *link) carry(w *world, bytes int, arrive func()) {
	if l == nil || bytes == 0 {
		arrive()
		return
	}
	l.offer(w, bytes, arrive, retransmission)
}

// retransmission is TCP's shortest timeout on Linux, which doubles with each loss.
const retransmission = 200 * time.Millisecond

func (l *link) offer(w *world, bytes int, arrive func(), timeout time.Duration) {
	l.advance(w)
	waiting := 0.0
	for _, t := range l.replies {
		waiting += t.left
	}
	if l.queue > 0 && waiting > l.queue {
		w.after(timeout, func() { l.offer(w, bytes, arrive, 2*timeout) })
		return
	}
	l.replies = append(l.replies, &transfer{float64(bytes), func() { l.received += bytes; arrive() }})
	l.advance(w)
}

// advance hands over the replies that are through, and is called again when the next will be.
func (l *link) advance(w *world) {
	share, least := l.rate*w.now.Sub(l.since).Seconds()/float64(len(l.replies)), math.Inf(1)
	l.replies = slices.DeleteFunc(l.replies, func(t *transfer) bool {
		t.left -= share
		if t.left < 1 {
			w.after(0, t.arrive)
			return true
		}
		least = min(least, t.left)
		return false
	})
	l.since = w.now
	l.changes++
	if change := l.changes; len(l.replies) > 0 {
		w.after(time.Duration(least*float64(len(l.replies))/l.rate*1e9), func() {
			if l.changes == change {
				l.advance(w)
			}
		})
	}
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
					n.link, w.idle = blocksPerSecond(c.rate), c.idle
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
			n.link = blocksPerSecond(2)
			w.run(40 * time.Second)
			n.link = nil
			if !w.until(5*time.Second, func() bool { return n.life.votes && n.tip+3 >= w.sealed }) {
				w.failf("beside %T, the dealer is at %d of %d", liar, n.tip, w.sealed)
			}
		}
	}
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

// What a node has learned on a slow link must not cost it much once the link has mended.
func TestNearLiarsAfterASlowSpell(t *testing.T) {
	t.Parallel()
	for seed := uint64(40); seed < 80; seed++ {
		w, n := behind(t, trickler{}, seed)
		n.link = blocksPerSecond(2)
		w.run(30 * time.Second)
		n.link, n.far = nil, 600*time.Millisecond
		if !w.until(15*time.Second, func() bool { return n.life.votes && n.tip+10 >= w.sealed }) {
			w.failf("%s is at %d of %d", n.Name, n.tip, w.sealed)
		}
	}
}
