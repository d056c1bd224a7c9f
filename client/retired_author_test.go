package client_test

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"testing"

	"tidewater.example/sealed/api"
	"tidewater.example/sealed/client"
	"tidewater.example/sealed/internal/base/testkit/knownbug"
)

// retiredInFlight has ann submit a trade, while a change is made from which on the gateways refuse her some procedures.
func retiredInFlight(t *testing.T, replaced string, want client.Code, refused ...string) {
	g := newGrid(t)
	m, _ := g.start(g.install(1))
	var retired atomic.Bool
	retire := sync.OnceFunc(func() {
		g.replaceKeys(replaced, newAnn)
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
		t.Errorf("the verdict is %s, in place of %s; it has a receipt: %v, and came in time: %v", client.CodeOf(err), want, receipt != nil, ctx.Err() == nil)
	}
}

func TestAnAuthorThatIsRetiredInFlightGetsItsVerdict(t *testing.T) {
	t.Parallel()
	retiredInFlight(t, "ann", client.ErrUnknownMember, api.GatewayServiceTipProcedure)
}

func TestARetiredAuthorThatIsRefusedTheRosterGetsItsVerdict(t *testing.T) {
	t.Parallel()
	knownbug.Fails(t, 318, `the verdict is stale_roster, .* receipt: true, and came in time: true`, func(t *testing.T) {
		retiredInFlight(t, "ann", client.ErrUnknownMember, api.GatewayServiceTipProcedure, api.GatewayServiceRosterProcedure)
	})
}

// These refusals are the same, as if a later roster had retired ann. But her trade binds.
func TestRefusalsAloneCallNoTradeVoid(t *testing.T) {
	t.Parallel()
	retiredInFlight(t, "carl", client.ErrStaleRoster, api.GatewayServiceTipProcedure, api.GatewayServiceRosterProcedure)
}
