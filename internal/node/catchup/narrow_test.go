package catchup_test

import (
	"testing"
	"time"
)

// returnOverANarrowLink is `make test-narrow` in the simulator. A node has missed 20 s at 500 trades a second, and
// returns over 250 KB/s with a queue of so many bytes, or one without limit. Nobody lies, and the ledger is idle.
func returnOverANarrowLink(t *testing.T, queue float64, batchBytes int) {
	returnOnSeeds(t, queue, batchBytes, 0, 16)
}

func returnOnSeeds(t *testing.T, queue float64, batchBytes int, first, end uint64) {
	const rate = 250e3
	c := contents{batches: 4, manifestBytes: batchBytes * 4 / 7, columnBytes: batchBytes * 3 / 7, syncTime: 20 * time.Millisecond}
	missed := 700 << 10 / batchBytes
	for seed := first; seed < end; seed++ {
		w := newWorld(t, 64, 65, seed)
		w.blockBytes, w.steps = 10<<10, true
		w.sealed, w.idle, w.hints, w.contents = uint64(missed), true, false, c
		n := w.nodes[64]
		for _, other := range append(w.dealers()[:64:64], w.nodes[128]) {
			other.tip, other.life = w.sealed, bystander
		}
		n.link = &link{rate: rate, queue: queue}
		w.start(n)
		backlog := float64(missed * (w.blockBytes + c.attached(true, true)))
		began, limit := w.now, 10*time.Second+time.Duration(3*backlog/rate*1e9)
		inTime := w.until(limit, func() bool { return n.complete() == w.sealed })
		taken := float64(n.link.received) / backlog
		if !inTime || taken > 2 {
			t.Errorf("seed %d: in %v the node took in %.1f times its backlog, and has the columns of %d blocks of %d", seed, w.now.Sub(began), taken, n.complete(), w.sealed)
		}
	}
}

func TestANodeReturnsOverANarrowLink(t *testing.T) {
	t.Parallel()
	returnOverANarrowLink(t, 0, 7<<10)
}

func TestANodeReturnsOverANarrowLinkThatDropsPackets(t *testing.T) {
	t.Parallel()
	returnOverANarrowLink(t, 30e3, 7<<10)
}

// On some of these seeds the link loses a request for a copy until that times out.
func TestOneLostCopyDoesNotRebuildEveryColumn(t *testing.T) {
	t.Parallel()
	returnOnSeeds(t, 30e3, 7<<10, 32, 64)
}

// Batches are this large when few blocks are made. A few pieces at once then make every answer late.
func TestLargeBatchesCrossANarrowLink(t *testing.T) {
	t.Parallel()
	returnOverANarrowLink(t, 0, 42<<10)
	returnOverANarrowLink(t, 30e3, 42<<10)
}
