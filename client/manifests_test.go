package client_test

import (
	"context"
	"strings"
	"sync"
	"testing"
	"time"

	"tidewater.example/sealed/api"
	"tidewater.example/sealed/internal/base/code"
	"tidewater.example/sealed/internal/protocol/read/readtest"
)

// streamBesidePleas has the first gateways that get a call plead overload from then on, for
// procedures with a prefix. One more gateway is honest.
func streamBesidePleas(t *testing.T, liars int, prefix string) {
	simulate(t, liars+1, func(t *testing.T, s *narrowSite) {
		s.trade(1, 400, 10)
		var mu sync.Mutex
		lying := make(map[*fake]bool)
		for _, g := range s.gateways {
			g.set(vice{gate: func(_ context.Context, procedure string) error {
				mu.Lock()
				defer mu.Unlock()
				if !strings.HasPrefix(procedure, prefix) || !lying[g] && len(lying) == liars {
					return nil
				}
				lying[g] = true
				return code.Overloaded.After(30*time.Second, "busy")
			}})
		}
		if _, err := s.find(t, s.member(t, readtest.Counterparty), false); err != nil {
			t.Fatalf("the honest gateway was not found: %v", err)
		}
		mu.Lock()
		clear(lying)
		mu.Unlock()
		s.settle(t, func(int) {})
	})
}

func TestThreeGatewaysThatPleadOverloadDoNotEndAStream(t *testing.T) {
	t.Parallel()
	streamBesidePleas(t, 3, api.GatewayServiceManifestPartProcedure)
}

func TestManyGatewaysThatPleadOverloadDoNotEndAStream(t *testing.T) {
	t.Parallel()
	for name, prefix := range map[string]string{
		"parts": api.GatewayServiceManifestPartProcedure, "pages": api.GatewayServiceBlocksProcedure, "reads": api.GatewayServiceReadProcedure, "all": "",
	} {
		t.Run(name, func(t *testing.T) { streamBesidePleas(t, 11, prefix) })
	}
}

func TestAStreamAsksGatewaysThatAreAllFullOnlyWhenTheySay(t *testing.T) {
	onALink(t, 12, func(t *testing.T, s *narrowSite) {
		s.trade(1, 2, 10)
		for _, g := range s.gateways {
			g.set(vice{gate: func(context.Context, string) error { return code.Overloaded.After(30*time.Second, "busy") }})
		}
		_, err := s.find(t, s.member(t, readtest.Counterparty), false)
		if code.Of(err) != code.Overloaded || !strings.Contains(err.Error(), "g0: overloaded") {
			t.Errorf("the stream ended with %v", err)
		}
		for _, g := range s.gateways {
			if calls := g.count(api.GatewayServiceBlocksProcedure); calls > 2 {
				t.Errorf("%s was asked for %d pages in a minute", g.Name, calls)
			}
		}
	})
}

func TestAMemberThatIsRemovedWhileABlockComesInPartsIsTold(t *testing.T) {
	t.Parallel()
	simulate(t, 6, func(t *testing.T, s *narrowSite) {
		s.trade(1, 400, 10)
		refusing := vice{gate: func(_ context.Context, procedure string) error {
			if procedure != api.GatewayServiceManifestPartProcedure {
				return nil
			}
			return code.UnknownMember.Errorf("removed")
		}}
		for _, g := range s.gateways[1:] {
			g.set(refusing)
		}
		if _, err := s.find(t, s.member(t, readtest.Counterparty), false); err != nil {
			t.Errorf("with one gateway that serves the member: %v", err)
		}
		s.gateways[0].set(refusing)
		if _, err := s.find(t, s.member(t, readtest.Counterparty), false); code.Of(err) != code.UnknownMember {
			t.Errorf("with none: %v", err)
		}
	})
}
