package gateway

import (
	"context"
	"slices"
	"testing"
	"time"

	"tidewater.example/sealed/internal/base/wire"
	"tidewater.example/sealed/internal/net/follow"
	"tidewater.example/sealed/internal/net/peer"
	"tidewater.example/sealed/internal/net/remote"
)

// slowDisks are dealers that take seconds over any batch. The first few say that their disks are why.
type slowDisks struct {
	*fakeDealers
	saying int
}

func (n slowDisks) Call(ctx context.Context, to peer.Addr, m peer.Method, request []byte) ([]byte, error) {
	switch {
	case m == remote.SlowestWrite && slices.Contains(n.Signing[:n.saying], to.Key):
		return wire.Marshal(new(remote.Milliseconds(2500))), nil
	case m == remote.Deliver:
		follow.Sleep(ctx, 5*time.Second)
	}
	return n.fakeDealers.Call(ctx, to, m, request)
}

func TestTradesWaitForSlowDisks(t *testing.T) { tradeBesideSlowDisks(t, 2, false) }

func TestALiarsWordOnItsDiskLengthensNoQueue(t *testing.T) { tradeBesideSlowDisks(t, 1, true) }

func tradeBesideSlowDisks(t *testing.T, saying int, sheds bool) {
	simulate(t, 4, func(t *testing.T, r *rig) {
		client := r.startGatewayOn(slowDisks{r.fakeDealers, saying})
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
		if sheds != (shed > 0) {
			t.Errorf("%d dealers of 4 say that their disks are slow, and %d trades were shed", saying, shed)
		}
	})
}
