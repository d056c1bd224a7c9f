package client_test

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"tidewater.example/sealed/api"
	"tidewater.example/sealed/internal/protocol/read/readtest"
)

// Gateways that are short of CPU answer every call late, however small it is. A new stream's window is far too small for a full batch.
func TestASettlementThatStartsInAFloodSoonTakesWholeBatches(t *testing.T) {
	const roundTrip, trades = 2 * time.Second, 1024
	onALink(t, 4, func(t *testing.T, s *narrowSite) {
		s.trade(1, trades, 2000)
		for _, f := range s.gateways {
			f.set(vice{gate: func(ctx context.Context, _ string) error {
				return delaying(roundTrip).gate(ctx, api.GatewayServiceBlocksProcedure)
			}})
		}
		took, reads := s.settle(t, func(int) {}), 0
		for _, f := range s.gateways {
			reads += f.count(api.GatewayServiceReadProcedure)
		}
		if took > 16*roundTrip || reads > trades/2 {
			t.Errorf("one batch took %v and %d reads", took, reads)
		}
	})
}

// holdingProofs holds the nth proof of the tip for as long as wait says.
func holdingProofs(wait func(nth int32) time.Duration) vice {
	var proofs atomic.Int32
	return vice{gate: func(ctx context.Context, procedure string) error {
		if procedure != api.GatewayServiceTipProcedure {
			return nil
		}
		return delaying(wait(proofs.Add(1))).gate(ctx, api.GatewayServiceBlocksProcedure)
	}}
}

// When a flood begins, no proof has yet shown the member that they are slow.
func TestABusyMemberAsksForNoMoreProofsWhileOneIsOverdue(t *testing.T) {
	onALink(t, 1, func(t *testing.T, s *narrowSite) {
		s.trade(1, 1, 10)
		s.gateways[0].set(holdingProofs(func(int32) time.Duration { return 3 * time.Second }))
		m := s.member(t, readtest.Author)
		var calls sync.WaitGroup
		for range 300 {
			calls.Go(func() {
				if _, _, err := m.RosterInForce(t.Context()); err != nil {
					t.Error(err)
				}
			})
			time.Sleep(10 * time.Millisecond)
		}
		calls.Wait()
		if proofs := s.gateways[0].count(api.GatewayServiceTipProcedure); proofs > 15 {
			t.Errorf("the calls of 3 s asked for %d proofs", proofs)
		}
	})
}

func TestAProofThatNeverComesHoldsLaterCallsOnlyBriefly(t *testing.T) {
	onALink(t, 1, func(t *testing.T, s *narrowSite) {
		s.trade(1, 1, 10)
		s.gateways[0].set(holdingProofs(func(nth int32) time.Duration {
			if nth == 1 {
				return time.Hour
			}
			return 0
		}))
		m := s.member(t, readtest.Author)
		go m.RosterInForce(t.Context())
		time.Sleep(time.Second)
		go m.RosterInForce(t.Context())
		time.Sleep(time.Millisecond)
		for _, c := range []struct{ timeout, wait time.Duration }{
			{time.Second, time.Second / 4}, // it joins the batch of a call that has a minute
			{time.Second, time.Second / 4},
			{time.Minute, 4 * time.Second},
			{time.Minute, time.Second / 10}, // the first proof is taken to be stuck by now
		} {
			began := time.Now()
			_, _, err := m.WithTimeout(c.timeout).RosterInForce(t.Context())
			if took := time.Since(began); err != nil || took > c.wait {
				t.Errorf("a call that had %v ended after %v with %v", c.timeout, took, err)
			}
		}
	})
}
