package read

import (
	"context"
	"sync"
	"testing"
	"time"

	"tidewater.example/sealed/internal/base/testkit/bubble"
	"tidewater.example/sealed/internal/crypto/share"
)

func TestTheOldestEntryIsOpenedFirstAndOnAllCores(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		const eachTrade, full = 100 * time.Microsecond, 1024
		c, oldest := cores{free: 8}, time.Now()
		open := func(ctx context.Context, since time.Time) error {
			return c.openEach(ctx, since, make([]share.Attempt, full), func(run []share.Attempt) { time.Sleep(time.Duration(len(run)) * eachTrade) })
		}
		var later sync.WaitGroup
		ctx, cancel := context.WithCancel(t.Context())
		for range 100 {
			later.Go(func() { open(ctx, oldest.Add(time.Second)) })
		}
		time.Sleep(time.Millisecond)
		if err := open(t.Context(), oldest); err != nil || time.Since(oldest) != 2*full/8*eachTrade {
			t.Errorf("behind a hundred later entries it took %v: %v", time.Since(oldest), err)
		}
		cancel()
		later.Wait()
		if c.free != 8 || len(c.waiting) > 0 {
			t.Errorf("%d cores are free, and %d runs wait", c.free, len(c.waiting))
		}
	})
}
