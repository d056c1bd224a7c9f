package gateway

import (
	"context"
	"testing"

	"tidewater.example/sealed/internal/base/code"
	"tidewater.example/sealed/internal/net/peer"
	"tidewater.example/sealed/internal/net/remote"
)

// sheddingDealers is dealers that take and order batches, but shed look-ups, as busy ones do.
type sheddingDealers struct{ *fakeDealers }

func (n sheddingDealers) Call(ctx context.Context, to peer.Addr, m peer.Method, request []byte) ([]byte, error) {
	if m == remote.Lookup || m == remote.Deny {
		return nil, code.Overloaded
	}
	return n.fakeDealers.Call(ctx, to, m, request)
}

// docs/spec/gateway.md says that overloaded means "This call did not send the trade on".
func TestASavedTradeIsNotAnsweredAsOverloaded(t *testing.T) {
	simulate(t, 4, func(t *testing.T, r *rig) {
		s := r.split(r.draft(0))
		r.saved(r.submit(r.client, 0, s))
		r.trade(1)
		later := r.startGatewayOn(sheddingDealers{r.fakeDealers}) // which has not seen the first block
		_, err := r.submit(later, 0, s)()
		r.delivery(0, 3)
		if code.Of(err) != code.Unavailable {
			t.Errorf("a trade that is saved, and that this gateway has just sent on, is answered with %v", err)
		}
	})
}
