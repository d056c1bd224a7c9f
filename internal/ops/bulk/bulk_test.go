package bulk

import (
	"context"
	"errors"
	"sync/atomic"
	"testing"
	"time"

	"tidewater.example/sealed/client"
	"tidewater.example/sealed/internal/base/testkit/bubble"
)

type ledger struct{ err error }

func (l ledger) RosterInForce(context.Context) (*client.Roster, client.RosterRef, error) {
	return nil, client.RosterRef{}, l.err
}

func numbered(n int) (deals []int) {
	for i := range n {
		deals = append(deals, i)
	}
	return deals
}

func TestBadDealsHoldUpNoOther(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		const bad = 5 * atOnce
		outcomes, err := Each(t.Context(), ledger{}, numbered(2*bad), time.Minute, func(ctx context.Context, i int) error {
			switch {
			case i >= bad:
				return ctx.Err()
			case i%2 == 0:
				return client.ErrWrittenOff
			}
			<-ctx.Done() // as for a trade whose archives are down
			return client.ErrUnavailable
		})
		for i, outcome := range outcomes {
			if err != nil || (outcome != nil) != (i < bad) {
				t.Fatalf("deal %d gives %v, and the whole %v", i, outcome, err)
			}
		}
	})
}

func TestALedgerThatIsDownEndsTheLoop(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		var tried atomic.Int64
		outcomes, err := Each(t.Context(), ledger{client.ErrUnavailable}, numbered(100*atOnce), time.Minute, func(ctx context.Context, _ int) error {
			tried.Add(1)
			<-ctx.Done()
			return ctx.Err()
		})
		if !errors.Is(err, client.ErrUnavailable) || tried.Load() > 2*atOnce || outcomes[len(outcomes)-1] == nil {
			t.Errorf("%d deals were tried, and the whole gives %v", tried.Load(), err)
		}
	})
}
