package client

import (
	"context"
	"math/rand/v2"
	"sync"
	"testing"
	"time"

	"tidewater.example/sealed/internal/base/testkit/bubble"
)

// Trades stand back, give up and end at random. One that was left waiting with
// none under way would deadlock the bubble.
func TestALineStrandsNobody(t *testing.T) {
	for seed := range uint64(200) {
		bubble.Test(t, func(t *testing.T) {
			var l line
			var trades sync.WaitGroup
			for i := range uint64(50) {
				trades.Go(func() {
					random := rand.New(rand.NewPCG(seed, i))
					while := func() time.Duration { return time.Duration(random.IntN(10)) * time.Second }
					time.Sleep(while())
					ctx, cancel := context.WithCancel(t.Context())
					defer cancel()
					if random.IntN(2) == 0 {
						time.AfterFunc(2*while(), cancel)
					}
					for turn := (&turn{line: &l}); turn.wait(ctx) == nil; {
						if time.Sleep(while()); random.IntN(2) == 0 || !turn.standsBack() {
							time.Sleep(while())
							turn.end()
							return
						}
					}
				})
			}
			if trades.Wait(); l.scout != nil || l.waiting.Len() > 0 {
				t.Fatalf("seed %d: the line is not empty", seed)
			}
		})
	}
}

func TestALineDoublesOnceItsScoutIsThrough(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		const rounds = 8
		var l line
		var trades sync.WaitGroup
		scout := &turn{line: &l}
		scout.standsBack()
		for range 2<<rounds - 2 {
			trades.Go(func() {
				turn := &turn{line: &l}
				turn.wait(t.Context())
				time.Sleep(time.Second)
				turn.end()
			})
		}
		time.Sleep(time.Minute)
		began := time.Now()
		scout.end()
		if trades.Wait(); time.Since(began) != rounds*time.Second {
			t.Errorf("it took %v rounds, not %d", time.Since(began).Seconds(), rounds)
		}
	})
}
