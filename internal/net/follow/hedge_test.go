package follow

import (
	"context"
	"sync/atomic"
	"testing"
	"time"

	"tidewater.example/sealed/internal/base/retry"
	"tidewater.example/sealed/internal/base/testkit/bubble"
	"tidewater.example/sealed/internal/net/remote"
)

// search asks sources that each answer after a delay, and returns how many it asked and how long it took.
func search(s Search, delays ...time.Duration) (int32, time.Duration) {
	for _, delay := range delays {
		s.Sources = append(s.Sources, remote.Node{Name: delay.String()})
	}
	var asked atomic.Int32
	began, wanted := time.Now(), s.Width
	Ask(context.Background(), s, func(ctx context.Context, from remote.Node) (bool, error) {
		asked.Add(1)
		delay, err := time.ParseDuration(from.Name)
		return retry.Sleep(ctx, delay), err
	}, func(remote.Node, bool, error) (useful, enough bool) {
		wanted--
		return true, wanted == 0
	})
	return asked.Load(), time.Since(began)
}

func TestHasteSparesTheWaitForAMuteSource(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		s := Search{Width: 2, Hedge: time.Second, Hasty: true}
		if _, took := search(s, 0, time.Hour); took != 2*time.Second {
			t.Errorf("with one answer in hand, waited %v for the other", took)
		}
		if _, took := search(s, time.Minute, time.Minute); took != time.Minute {
			t.Errorf("with no answer in hand, gave up after %v", took)
		}
	})
}
