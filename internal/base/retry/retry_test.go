package retry

import (
	"context"
	"math"
	"testing"
	"time"

	"tidewater.example/sealed/internal/base/testkit/bubble"
)

func TestAPauseDoublesUpToTheLongest(t *testing.T) {
	for _, c := range []struct {
		first, longest time.Duration
		failures       int
		want           time.Duration
	}{
		{20, 1000, 0, 20}, {20, 1000, 1, 40}, {20, 1000, 5, 640}, {20, 1000, 6, 1000}, {20, 1000, math.MaxInt, 1000},
		{20, 10, 0, 10}, {0, 10, math.MaxInt, 0}, {3, math.MaxInt64, 100, math.MaxInt64},
	} {
		if got := Pause(c.first, c.longest, c.failures); got != c.want {
			t.Errorf("%+v: got %d", c, got)
		}
	}
}

func TestASleepEndsWithItsContext(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithTimeout(t.Context(), 3*time.Second)
		defer cancel()
		began := time.Now()
		if !Sleep(ctx, time.Second) || time.Since(began) != time.Second {
			t.Errorf("a sleep of a second ended after %v", time.Since(began))
		}
		if Sleep(ctx, time.Hour) || Sleep(ctx, 0) || time.Since(began) != 3*time.Second {
			t.Errorf("a context of three seconds passed for live, or held a sleep for %v", time.Since(began))
		}
	})
}
