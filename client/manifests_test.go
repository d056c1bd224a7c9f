package client_test

import (
	"context"
	"sync"
	"testing"
	"time"

	"tidewater.example/sealed/api"
	"tidewater.example/sealed/internal/base/code"
	"tidewater.example/sealed/internal/base/testkit/knownbug"
	"tidewater.example/sealed/internal/protocol/read/readtest"
)

// findBesidePleas has the first gateways that are asked for a part of a manifest plead overload from then on. One more is honest.
func findBesidePleas(t *testing.T, liars int) {
	simulate(t, liars+1, func(t *testing.T, s *narrowSite) {
		s.trade(1, 400, 10)
		var mu sync.Mutex
		lying := make(map[*fake]bool)
		for _, g := range s.gateways {
			g.set(vice{gate: func(_ context.Context, procedure string) error {
				mu.Lock()
				defer mu.Unlock()
				if procedure != api.GatewayServiceManifestPartProcedure || !lying[g] && len(lying) == liars {
					return nil
				}
				lying[g] = true
				return code.Overloaded.After(30*time.Second, "busy")
			}})
		}
		if _, err := s.find(t, s.member(t, readtest.Counterparty), false); err != nil {
			t.Fatalf("the honest gateway was not found: %v", err)
		}
	})
}

func TestThreeGatewaysThatPleadOverloadDoNotEndAStream(t *testing.T) {
	t.Parallel()
	findBesidePleas(t, 3)
}

func TestManyGatewaysThatPleadOverloadDoNotEndAStream(t *testing.T) {
	knownbug.Fails(t, 212, `the honest gateway was not found`, func(t *testing.T) { findBesidePleas(t, 11) })
}
