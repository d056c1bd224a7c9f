package agenda

import (
	"testing"
	"time"

	"tidewater.example/sealed/internal/batch"
	"tidewater.example/sealed/internal/sign"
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
	g.Certified(batch.ID{2}, at(60))
	expect(60, 60*time.Millisecond, "two certificates are to come")
	g.Certified(batch.ID{3}, at(70))
	expect(70, 50*time.Millisecond, "the full batch's is to come")
	g.Delivered(batch.ID{4}, b, at(71))
	g.Certified(batch.ID{1}, at(72))
	expect(72, 0, "only a batch of the next beat is open")

	for id := range byte(3) {
		g.Ordered(batch.ID{id + 1})
	}
	g.Delivered(batch.ID{5}, a, at(2000))
	g.Certified(batch.ID{5}, at(2020))
	expect(2020, 0, "a batch that got no certificate is long past")
}

// The liar delivers batches all the time, certifies each as late as is remembered, and always has one open.
func TestALyingGatewayDelaysABlockOnlySoLong(t *testing.T) {
	var g Gathering
	liar, id := sign.PublicKey{1}, func(ms int) batch.ID { return batch.ID{byte(ms), byte(ms >> 8)} }
	const first = 901
	for ms := range 3000 {
		g.Delivered(id(ms), liar, at(ms))
		if ms >= first && ms%2 == 1 {
			g.Certified(id(ms-900), at(ms))
		}
		waits, may := g.Wait(at(ms)) > 0, ms >= first && at(ms).Sub(at(first)) < mostPatience
		if waits != may || len(g.arrivals) > maxArrivals {
			t.Fatalf("after %d ms, with %d batches remembered, the block waits: %v", ms, len(g.arrivals), waits)
		}
	}
}
