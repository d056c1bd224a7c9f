package client_test

import (
	"context"
	"errors"
	"testing"
	"time"

	"tidewater.example/sealed/api"
	"tidewater.example/sealed/client"
	"tidewater.example/sealed/internal/base/code"
	"tidewater.example/sealed/internal/protocol/read/readtest"
)

const leaseTerm = 5 * time.Minute

// waysToSave each save a new trade.
var waysToSave = map[string]func(context.Context, *client.Member) error{
	"Submit": func(ctx context.Context, m *client.Member) error {
		_, err := m.Submit(ctx, counterparty, body)
		return err
	},
	"SaveSplit": func(ctx context.Context, m *client.Member) error {
		sp, err := m.Splitter(ctx)
		if err != nil {
			return err
		}
		d, err := m.Prepare(counterparty, body)
		if err != nil {
			return err
		}
		_, err = m.SaveSplit(ctx, sp.Split(d))
		return err
	},
}

// idleMember returns a member that has saved a trade through the bad gateway, and has since been idle for so long.
func idleMember(t *testing.T, idle time.Duration) (*site, *client.Member) {
	s := newSite(t, 4)
	m := s.through(t, s.bad).Member(readtest.Author)
	if _, err := m.Submit(within(t, ample), counterparty, body); err != nil {
		t.Fatal(err)
	}
	m.Ledger().Idle(idle)
	return s, m
}

func TestAnIdleMemberSplitsNothingForAReplacedAuditKey(t *testing.T) {
	t.Parallel()
	for name, save := range waysToSave {
		s, m := idleMember(t, leaseTerm)
		s.SetAuditKey()
		s.Handover()
		s.Handover()
		before := s.bad.count(api.GatewayServiceSubmitProcedure)
		if err := save(within(t, ample), m); err != nil {
			t.Fatal(name, err)
		}
		if s.bad.count(api.GatewayServiceSubmitProcedure) > before+1 {
			t.Errorf("%s: the trade was split for the old committee too", name)
		}
	}
}

func TestAGatewayThatWithholdsTheTipGetsNoSplitFromAnIdleMember(t *testing.T) {
	t.Parallel()
	for name, save := range waysToSave {
		s, m := idleMember(t, leaseTerm)
		s.bad.set(vice{gate: func(_ context.Context, procedure string) error {
			if procedure == api.GatewayServiceTipProcedure {
				return code.Unavailable.Errorf("no proof today")
			}
			return nil
		}})
		before := s.bad.count(api.GatewayServiceSubmitProcedure)
		err := save(within(t, 300*time.Millisecond), m)
		if splits := s.bad.count(api.GatewayServiceSubmitProcedure) - before; splits > 0 || !errors.Is(err, context.DeadlineExceeded) {
			t.Errorf("%s: the gateway got %d splits, and the call ended with %v", name, splits, err)
		}
	}
}

func TestEachNewReceiptRenewsTheLease(t *testing.T) {
	t.Parallel()
	s, m := idleMember(t, 0)
	for range 3 {
		m.Ledger().Idle(leaseTerm / 2)
		if _, err := m.Submit(within(t, ample), counterparty, body); err != nil {
			t.Fatal(err)
		}
	}
	if proofs := s.bad.count(api.GatewayServiceTipProcedure); proofs != 1 {
		t.Errorf("a member that kept trading proved the tip %d times", proofs)
	}
}
