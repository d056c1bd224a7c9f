package client_test

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"testing"

	"tidewater.example/sealed/api"
	"tidewater.example/sealed/client"
)

func TestAnAuthorThatIsRetiredInFlightGetsItsVerdict(t *testing.T) {
	t.Parallel()
	// Refusals prove nothing. So gateways that withhold the roster, as earlier builds do, leave the verdict unknown.
	for want, refused := range map[client.Code][]string{
		client.ErrUnknownMember: {api.GatewayServiceTipProcedure},
		client.ErrStaleRoster:   {api.GatewayServiceTipProcedure, api.GatewayServiceRosterProcedure},
	} {
		g := newGrid(t)
		m, _ := g.start(g.install(1))
		var retired atomic.Bool
		retire := sync.OnceFunc(func() {
			g.replaceKeys("ann", newAnn)
			retired.Store(true)
		})
		g.setBoth(vice{gate: func(_ context.Context, procedure string) error {
			if procedure == submits {
				retire()
			}
			if retired.Load() && slices.Contains(refused, procedure) {
				return client.ErrUnknownMember
			}
			return nil
		}})
		ctx := within(t, ample)
		if receipt, err := m.Submit(ctx, counterparty, body); receipt == nil || client.CodeOf(err) != want || ctx.Err() != nil {
			t.Errorf("the verdict is %v, in place of %s; it has a receipt: %v, and came in time: %v", err, want, receipt != nil, ctx.Err() == nil)
		}
	}
}
