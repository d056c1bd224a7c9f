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

// retiredInFlight has ann submit a trade while a member's key is replaced, just before or just after
// the trade's block. From then on the gateways refuse her some procedures.
func retiredInFlight(t *testing.T, replaced string, saved bool, want client.Code, refused ...string) {
	g := newGrid(t)
	m, _ := g.start(g.install(1))
	var retired atomic.Bool
	retire := sync.OnceFunc(func() {
		g.replaceKeys(replaced, newAnn)
		retired.Store(true)
	})
	g.setBoth(vice{
		gate: func(_ context.Context, procedure string) error {
			if procedure == submits && !saved {
				retire()
			}
			if retired.Load() && slices.Contains(refused, procedure) {
				return client.ErrUnknownMember
			}
			return nil
		},
		receipt: func(honest []byte) ([]byte, error) {
			retire()
			return honest, nil
		},
	})
	ctx := within(t, ample)
	receipt, err := m.Submit(ctx, counterparty, body)
	if (receipt != nil) != saved || (g.end() > 0) != saved || client.CodeOf(err) != want || ctx.Err() != nil {
		t.Errorf("the verdict is %q, in place of %q; it has a receipt: %v, and came in time: %v", client.CodeOf(err), want, receipt != nil, ctx.Err() == nil)
	}
}

const tipCalls, rosterCalls = api.GatewayServiceTipProcedure, api.GatewayServiceRosterProcedure

func TestAnAuthorThatIsRetiredInFlightSavesNothing(t *testing.T) {
	t.Parallel()
	retiredInFlight(t, "ann", false, client.ErrUnknownMember, tipCalls)
	retiredInFlight(t, "ann", false, client.ErrUnknownMember, tipCalls, rosterCalls, submits)
	// Without the new roster she cannot tell this from TestRefusalsAloneCallNoTradeVoid.
	retiredInFlight(t, "ann", false, client.ErrStaleRoster, tipCalls, rosterCalls)
}

// A trade counts only under the roster that its author has, so its verdict needs no other.
func TestARetiredAuthorThatIsRefusedTheRosterGetsItsVerdict(t *testing.T) {
	t.Parallel()
	retiredInFlight(t, "ann", true, "", tipCalls, rosterCalls)
}

// These refusals are the same, as if the new roster had retired ann. But her trade can still be saved.
func TestRefusalsAloneCallNoTradeVoid(t *testing.T) {
	t.Parallel()
	retiredInFlight(t, "carl", false, client.ErrStaleRoster, tipCalls, rosterCalls)
}
