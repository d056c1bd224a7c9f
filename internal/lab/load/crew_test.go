package load

import (
	"context"
	"sync/atomic"
	"testing"
	"time"

	"tidewater.example/sealed/internal/base/testkit/bubble"
)

func TestACrewWaitsOnlyAtItsLimit(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		var done atomic.Int32
		c := newCrew(t.Context(), 10, func(_ context.Context, d time.Duration) {
			time.Sleep(d)
			done.Add(1)
		})
		began := time.Now()
		for i := range 25 {
			c.assign(time.Second)
			if got, want := time.Since(began), time.Duration(i/10)*time.Second; got != want {
				t.Fatalf("job %d began after %v, want %v", i, got, want)
			}
		}
		if c.finish(); done.Load() != 25 {
			t.Errorf("%d jobs were done", done.Load())
		}
	})
}
