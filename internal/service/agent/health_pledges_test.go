package agent

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"tidewater.example/sealed/client"
	"tidewater.example/sealed/internal/base/testkit/bubble"
)

func TestHealthFollowsThePledgesWithNoFurtherOffer(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		const gap = 30 * time.Second
		var tried, saved atomic.Int64
		var isUp atomic.Bool
		var running sync.WaitGroup
		defer running.Wait()
		ctx, cancel := context.WithCancel(t.Context())
		defer cancel()
		h, down := pledgeHealth{doubted: make(chan struct{}, 1)}, client.ErrUnavailable.Errorf("no gateway answers")
		running.Go(func() {
			h.keepChecking(ctx, func() time.Duration { return gap }, client.NewKey, func(context.Context, string) error {
				tried.Add(1)
				if !isUp.Load() {
					return down
				}
				saved.Add(1)
				return nil
			})
		})
		h.note(client.ErrReplayed.Errorf("the key is taken"), false)
		time.Sleep(time.Hour)
		h.note(down, true)
		if h.fault() != nil || tried.Load() != 0 {
			t.Errorf("a refusal and a caller who left give %v, and %d attempts", h.fault(), tried.Load())
		}
		time.Sleep(100 * gap)
		if h.fault() == nil || tried.Load() > 100 {
			t.Errorf("an outage gives %v, and %d attempts", h.fault(), tried.Load())
		}
		isUp.Store(true)
		time.Sleep(time.Hour)
		if h.fault() != nil || saved.Load() != 1 {
			t.Errorf("its end gives %v, and %d trades", h.fault(), saved.Load())
		}
	})
}
