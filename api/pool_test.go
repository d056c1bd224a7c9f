package api

import (
	"context"
	"net"
	"net/http"
	"sync"
	"testing"
	"time"

	"tidewater.example/sealed/internal/base/testkit/bubble"
)

func TestCallsWaitInThePoolWhileAGatewayTakesNoConnections(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		p := newPool(&http.Transport{MaxConnsPerHost: 1, DialContext: func(context.Context, string, string) (net.Conn, error) {
			<-ctx.Done()
			return nil, ctx.Err()
		}})
		var calls sync.WaitGroup
		for range 2 * maxDials * callsPerConnection {
			calls.Go(func() {
				r, _ := http.NewRequestWithContext(ctx, http.MethodPost, "https://gateway", nil)
				p.Do(r)
			})
		}
		if calls.Wait(); len(p.connections) != maxDials {
			t.Errorf("%d connections were tried", len(p.connections))
		}
		if !p.room.TryAcquire(maxDials * callsPerConnection) {
			t.Error("calls that gave up have kept their room")
		}
	})
}
