package agenda

import (
	"testing"
	"time"

	"tidewater.example/sealed/internal/crypto/sign"
	"tidewater.example/sealed/internal/protocol/batch"
)

func at(ms int) time.Time { return time.UnixMilli(int64(1e6 + ms)) }

func TestABlockWaitsForTheRestOfItsBeat(t *testing.T) {
	var g Gathering
	a, b := sign.PublicKey{1}, sign.PublicKey{2}
	expect := func(ms int, want time.Duration, why string) {
		t.Helper()
		if got := g.Wait(at(ms)); got != want {
			t.Errorf("%s: the block waits %v, want %v", why, got, want)
		}
	}
	g.Delivered(batch.ID{1}, a, at(-50)) // a full one, ahead of the beat
	g.Delivered(batch.ID{2}, a, at(0))
	g.Delivered(batch.ID{3}, b, at(5))
	g.Certified(batch.ID{2}, a, batch.ShortestBeat, at(60))
	expect(60, 50*time.Millisecond, "two certificates are to come")
	g.Certified(batch.ID{3}, b, batch.ShortestBeat, at(70))
	expect(70, 40*time.Millisecond, "the full batch's is to come")
	g.Delivered(batch.ID{4}, b, at(71))
	g.Certified(batch.ID{1}, a, batch.ShortestBeat, at(72))
	expect(72, 0, "only a batch of the next beat is open")

	for id := range byte(3) {
		g.Ordered(batch.ID{id + 1})
	}
	g.Delivered(batch.ID{5}, a, at(2000))
	g.Certified(batch.ID{5}, a, batch.ShortestBeat, at(2020))
	expect(2020, 0, "a batch that got no certificate is long past")
}

func TestBlocksKeepToTheShortestBeatAtHand(t *testing.T) {
	var g Gathering
	g.Proposed(at(0))
	g.Delivered(batch.ID{1}, sign.PublicKey{1}, at(0))
	g.Certified(batch.ID{1}, sign.PublicKey{1}, batch.LongestBeat, at(50))
	if wait := g.Wait(at(50)); wait != 250*time.Millisecond {
		t.Errorf("on the longest beat, a certificate that missed its block waits %v", wait)
	}
	g.Delivered(batch.ID{2}, sign.PublicKey{2}, at(60))
	g.Certified(batch.ID{2}, sign.PublicKey{2}, batch.ShortestBeat, at(90))
	if wait := g.Wait(at(90)); wait != 0 {
		t.Errorf("another gateway's long beat holds up a certificate for %v", wait)
	}
}

// The liar claims the longest beat, delivers batches all the time, and always leaves some without a certificate.
func TestALyingGatewayDelaysABlockByHalfABeat(t *testing.T) {
	var g Gathering
	liar, id := sign.PublicKey{1}, func(ms int) batch.ID { return batch.ID{byte(ms), byte(ms >> 8)} }
	const certified = 10
	g.Delivered(batch.ID{31: 1}, sign.PublicKey{2}, at(0))
	for ms := range 3000 {
		g.Delivered(id(ms), liar, at(ms))
		if ms == certified {
			g.Certified(batch.ID{31: 1}, sign.PublicKey{2}, batch.ShortestBeat, at(ms))
		}
		if ms >= certified && ms%2 == 1 {
			g.Certified(id(ms), liar, batch.LongestBeat, at(ms))
		}
		waits, may := g.Wait(at(ms)) > 0, ms >= certified && ms < certified+50
		if waits != may || len(g.arrivals) > maxArrivals+1 {
			t.Fatalf("after %d ms, with %d batches remembered, the block waits: %v", ms, len(g.arrivals), waits)
		}
	}
}

// The two waits used to add up, so a busy ledger made eight blocks for every ten beats.
func TestBlocksKeepUpWithTheBeatWhileBatchesAreAlwaysOnTheirWay(t *testing.T) {
	var g Gathering
	g.Proposed(at(0))
	g.Delivered(batch.ID{1}, sign.PublicKey{1}, at(0))
	g.Delivered(batch.ID{2}, sign.PublicKey{2}, at(0))
	g.Certified(batch.ID{1}, sign.PublicKey{1}, batch.ShortestBeat, at(10))
	if wait := g.Wait(at(100)); wait != 0 {
		t.Errorf("a beat after the last block, the next waits %v more", wait)
	}
}

func TestNotesWaitALittleForTheNextBlockOfTrades(t *testing.T) {
	var g Gathering
	expect := func(ms int, want time.Duration, why string) {
		t.Helper()
		if got := g.Wait(at(ms)); got != want {
			t.Errorf("%s: the block waits %v, want %v", why, got, want)
		}
	}
	expect(0, 0, "no trade has been ordered")
	g.Proposed(at(0))
	expect(40, 260*time.Millisecond, "trades have just been ordered")
	g.Delivered(batch.ID{1}, sign.PublicKey{1}, at(290))
	expect(300, 0, "a batch without a certificate adds nothing to the wait")

	g.Proposed(at(1000))
	g.Certified(batch.ID{1}, sign.PublicKey{1}, batch.ShortestBeat, at(1100))
	expect(1100, 0, "the next certificate has come")
}
