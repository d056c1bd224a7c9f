package api

import (
	"context"
	"errors"
	"log/slog"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"tidewater.example/sealed/internal/base/testkit/bubble"
	"tidewater.example/sealed/internal/crypto/sign"
)

// A slowGateway has fallbacks wait for a set time, and counts the calls that reach it.
type slowGateway struct {
	*Server
	client      *Client
	wait, calls atomic.Int64
}

func newSlowGateway(t *testing.T, wait time.Duration) *slowGateway {
	g, key := new(slowGateway), sign.NewKey()
	count := func(ctx context.Context, _ Call, serve func(context.Context) error) error {
		g.calls.Add(1)
		return serve(ctx)
	}
	g.wait.Store(int64(wait))
	g.Server = NewServer(key, fixedStatus{status: &StatusResponse{}}, count, slog.New(slog.DiscardHandler))
	g.DelayFallbacks(func(Fallback) time.Duration { return time.Duration(g.wait.Load()) })
	dial := func(context.Context, string) (net.Conn, error) {
		near, far := net.Pipe()
		go g.greet(g.Connections.add(far, g.Server), nil)
		return near, nil
	}
	g.client = NewClientOver(dial, Audience{Gateway: key.Public()}, "gateway:1")
	t.Cleanup(func() { g.client.HangUp(); g.Close() })
	return g
}

func (g *slowGateway) call(ctx context.Context) (time.Duration, error) {
	began := time.Now()
	_, err := g.client.Status(ctx)
	return time.Since(began), err
}

func TestOnlyAFallbackWaitsForItsHandshake(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		const wait = 2500 * time.Millisecond
		g := newSlowGateway(t, wait)
		if took, err := g.call(AsFallback(t.Context())); err != nil || took != wait {
			t.Errorf("a fallback took %v: %v", took, err)
		}
		if took, err := g.call(AsFallback(t.Context())); err != nil || took > 0 {
			t.Errorf("a call on its connection took %v: %v", took, err)
		}
		if took, err := newSlowGateway(t, DeclineFallbacks).call(t.Context()); err != nil || took > 0 {
			t.Errorf("a member's first choice took %v: %v", took, err)
		}
	})
}

func TestAFallbackThatIsNoLongerNeededCostsNoCallAndNoConnection(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		g := newSlowGateway(t, 3*time.Second)
		ctx, cancel := context.WithTimeout(AsFallback(t.Context()), 1500*time.Millisecond)
		defer cancel()
		g.call(ctx)
		time.Sleep(time.Millisecond)
		if open := g.Connections.Count(); open > 0 || g.calls.Load() > 0 {
			t.Errorf("%d connections are open, and %d calls were made", open, g.calls.Load())
		}
	})
}

func TestAWaitingFallbackFollowsItsGateway(t *testing.T) {
	for wait, want := range map[time.Duration]error{0: nil, DeclineFallbacks: ErrDeclined} {
		bubble.Test(t, func(t *testing.T) {
			g := newSlowGateway(t, 3*time.Second)
			time.AfterFunc(fallbackReview/2, func() { g.wait.Store(int64(wait)) })
			if took, err := g.call(AsFallback(t.Context())); !errors.Is(err, want) || took != fallbackReview {
				t.Errorf("it ended after %v with %v, not %v", took, err, want)
			}
		})
	}
}

func TestAGatewayLearnsWhyAFallbackIsDialled(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		waits := map[Fallback]time.Duration{FromSlowness: time.Second / 2, FromSilence: time.Second / 4}
		for kind, want := range waits {
			g := newSlowGateway(t, 0)
			g.DelayFallbacks(func(kind Fallback) time.Duration { return waits[kind] })
			if took, err := g.call(kind.Mark(t.Context())); err != nil || took != want {
				t.Errorf("a fallback of kind %d took %v: %v", kind, took, err)
			}
		}
	})
}

// The connection opens, as it does at a proxy or at a process that is paused, but the hello has no answer.
func TestAnUnansweredHelloIsSilenceUnlessAGatewayMayHoldIt(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		for kind, want := range map[Fallback]bool{noFallback: true, FromSilence: true, FromSlowness: false} {
			c := NewClientOver(func(context.Context, string) (net.Conn, error) {
				near, _ := net.Pipe()
				return near, nil
			}, Audience{}, "gateway:1")
			ctx, cancel := context.WithTimeout(kind.Mark(t.Context()), time.Second)
			c.Status(ctx)
			cancel()
			if since, _ := c.Pulse(); since.IsZero() == want {
				t.Errorf("after a dial of kind %d, the gateway has owed a sign of life since %v", kind, since)
			}
			c.HangUp()
		}
	})
}
