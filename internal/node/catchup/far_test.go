package catchup_test

import (
	"testing"
	"time"

	"tidewater.example/sealed/internal/base/testkit/knownbug"
)

// returnFromAfar is the case of bug 115 on real nodes. A standby has missed 4.5 MB in small batches, and
// returns over 2 MB/s with no connection to anyone. Nobody lies, and the ledger is idle.
func returnFromAfar(t *testing.T, roundTrip time.Duration, seed uint64) {
	const rate, missed = 2e6, 160
	c := contents{batches: 2, manifestBytes: 4500, columnBytes: 6500, syncTime: 20 * time.Millisecond}
	w := newWorld(t, 64, 1, seed)
	w.blockBytes, w.steps = 6<<10, true
	w.sealed, w.idle, w.hints, w.contents = missed, true, false, c
	for _, dealer := range w.dealers() {
		dealer.tip, dealer.life = w.sealed, bystander
	}
	n := w.nodes[64]
	n.link = &link{rate: rate, roundTrip: roundTrip, tcp: make(map[route]*connection)}
	w.start(n)
	backlog := float64(missed * (w.blockBytes + c.attached(true, true)))
	began, limit := w.now, 10*time.Second+time.Duration(3*backlog/rate*1e9)
	w.until(2*time.Minute, func() bool { return n.complete() == w.sealed })
	took, taken := w.now.Sub(began), float64(n.link.received)/backlog
	if took > limit || taken > 1.25 {
		t.Errorf("seed %d: the node took %v where %v are allowed, and took in %.2f times its backlog", seed, took, limit, taken)
	}
}

func TestANodeWithNoConnectionsReturnsOverALongLink(t *testing.T) {
	t.Parallel()
	for _, roundTrip := range []time.Duration{300 * time.Millisecond, 600 * time.Millisecond} {
		t.Run(roundTrip.String(), func(t *testing.T) {
			for seed := range uint64(8) {
				returnFromAfar(t, roundTrip, seed)
			}
		})
	}
}

func TestANodeWithNoConnectionsOvertakesALedgerOverALongLink(t *testing.T) {
	t.Parallel()
	c := farAt500.contents
	c.tcp = true
	for _, speed := range []float64{1.25, 2, 5, 20} {
		catchUpOver(t, c, speed, func() liar { return nil }, false, 0)
	}
}

// F3 allows 13 s for 85 MB here. Handshakes take four of them, and the pool mate's one connection must open from 14 KiB.
func TestANodeWithNoConnectionsFillsALongAndFastLink(t *testing.T) {
	t.Parallel()
	c := farAtPeak.contents
	c.tcp = true
	knownbug.Fails(t, 115, `and the columns of`, func(t *testing.T) {
		catchUpOver(t, c, 20, func() liar { return nil }, false, 0)
	})
}

// A slowMate sends what is true, and just in time for a long link.
type slowMate struct{ dripper }

func (slowMate) serve(w *world, had uint64, _ time.Duration, reply func(uint64, bool)) {
	w.after(700*time.Millisecond, func() { reply(min(had+1, w.sealed), true) })
}

// This is rule 7. The node has the time that F3 allows for rebuilding every column.
func TestAFarNodeRebuildsBesideASlowMate(t *testing.T) {
	t.Parallel()
	const rate, missed = 2e6, 100
	c := contents{batches: 2, manifestBytes: 4500, columnBytes: 96 << 10, syncTime: 20 * time.Millisecond}
	for seed := range uint64(16) {
		w := newWorld(t, 13, 1, seed)
		w.blockBytes, w.steps = 6<<10, true
		w.sealed, w.idle, w.hints, w.contents = missed, true, false, c
		for _, dealer := range w.dealers() {
			dealer.tip, dealer.life = w.sealed, bystander
		}
		n := w.nodes[13]
		w.nodes[n.seat].liar = slowMate{}
		n.link = &link{rate: rate, roundTrip: 600 * time.Millisecond, tcp: make(map[route]*connection)}
		w.start(n)
		backlog := float64(missed * (w.blockBytes + c.attached(true, true) + w.size.Faulty()*c.attached(false, true)))
		limit := 10*time.Second + time.Duration(3*backlog/rate*1e9)
		if !w.until(limit, func() bool { return n.complete() == w.sealed }) {
			w.failf("after %v the node has %d of %d blocks, and the columns of %d", limit, n.tip, w.sealed, n.complete())
		}
	}
}

// A standby follows over a short link, and has timed every dealer as quick. Its round trip then grows to a second or more.
func TestANodeKeepsUpOnceItsLinkHasBecomeVeryLong(t *testing.T) {
	t.Parallel()
	for seed, kind := range []liar{nil, staller{}, boaster{}, trickler{}} {
		linkBecomesLong(t, farAt500.contents, 1500*time.Millisecond, kind, uint64(seed))
		linkBecomesLong(t, farAtPeak.contents, time.Second, kind, uint64(seed))
	}
}

func linkBecomesLong(t *testing.T, c contents, roundTrip time.Duration, kind liar, seed uint64) {
	w := newWorld(t, 64, 1, seed)
	w.blockBytes, w.steps, w.idle, w.hints, w.contents = 16<<10, true, true, false, c
	for _, dealer := range w.dealers()[1:][:w.size.Faulty()] {
		dealer.liar = kind
	}
	var grow func()
	grow = func() {
		w.sealed++
		for _, dealer := range w.dealers() {
			dealer.tip, dealer.life = w.sealed, bystander
		}
		w.after(blockEvery, grow)
	}
	grow()
	n, growth := w.nodes[64], float64(w.blockBytes+c.attached(true, true))/blockEvery.Seconds()
	n.link = &link{rate: 5 * growth, tcp: make(map[route]*connection)}
	w.start(n)
	w.run(5 * time.Second)
	n.link.roundTrip = roundTrip
	w.run(70 * time.Second)
	if lag := time.Duration(w.sealed-n.complete()) * blockEvery; lag > 10*time.Second {
		w.failf("beside %T, over a round trip of %v, the node is %v behind", kind, roundTrip, lag)
	}
}
