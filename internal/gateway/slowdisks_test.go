package gateway

import (
	"context"
	"testing"
	"time"

	"tidewater.example/sealed/internal/base/retry"
	"tidewater.example/sealed/internal/net/peer"
	"tidewater.example/sealed/internal/net/remote"
)

// slowDisks are dealers that take seconds over any batch.
type slowDisks struct{ *fakeDealers }

func (n slowDisks) Call(ctx context.Context, to peer.Addr, m peer.Method, request []byte) ([]byte, error) {
	if m == remote.Deliver {
		retry.Sleep(ctx, 5*time.Second)
	}
	return n.fakeDealers.Call(ctx, to, m, request)
}

func TestTradesWaitForSlowDisks(t *testing.T) {
	simulate(t, 4, func(t *testing.T, r *rig) {
		client := r.startGatewayOn(slowDisks{r.fakeDealers})
		var outcomes []outcome
		for range 40 {
			outcomes = append(outcomes, r.submit(client, 0, r.split(r.draft(0))))
			time.Sleep(250 * time.Millisecond)
		}
		shed := 0
		for _, o := range outcomes {
			if _, err := o(); err != nil {
				shed++
			}
		}
		if shed > 0 {
			t.Errorf("%d trades were shed", shed)
		}
	})
}
