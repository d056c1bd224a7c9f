package client_test

import (
	"context"
	"errors"
	"slices"
	"testing"
	"time"

	"tidewater.example/sealed/api"
	"tidewater.example/sealed/client"
	"tidewater.example/sealed/internal/base/code"
	"tidewater.example/sealed/internal/base/testkit/knownbug"
	"tidewater.example/sealed/internal/crypto/digest"
	"tidewater.example/sealed/internal/protocol/attest"
	"tidewater.example/sealed/internal/protocol/read/readtest"
)

func saveALargeTrade(t *testing.T, gateways int, kbits int64) {
	simulate(t, gateways, func(t *testing.T, s *narrowSite) {
		s.upward = true
		s.rate.Store(kbits * 125)
		if _, err := s.member(t, readtest.Author).Submit(t.Context(), counterparty, make([]byte, client.MaxBody)); err != nil {
			t.Errorf("at %d kbit/s it was not saved in a minute: %v", kbits, err)
		}
	})
}

func TestALargeTradeIsSavedOverASlowLinkThroughManyGateways(t *testing.T) {
	t.Parallel()
	saveALargeTrade(t, 12, 116)
}

func TestALargeTradeIsSavedOverAVerySlowLinkThroughManyGateways(t *testing.T) {
	t.Parallel()
	knownbug.Fails(t, 458, `not saved in a minute`, func(t *testing.T) { saveALargeTrade(t, 6, 48) })
}

func TestAFollowerDoesNotTakeWithheldBlocksForAnIdleLedger(t *testing.T) {
	onALink(t, 3, func(t *testing.T, s *narrowSite) {
		m := s.member(t, readtest.Counterparty)
		for _, g := range s.gateways {
			g.set(vice{blocks: func(r *api.BlocksResponse) { r.Blocks = nil }})
		}
		time.AfterFunc(2*time.Minute, func() { s.Trade(1, 100) })
		began, ctx := time.Now(), within(t, 5*time.Minute)
		for _, err := range m.Find(ctx, 1, true) {
			if !errors.Is(err, code.Unavailable) || ctx.Err() != nil || time.Since(began) < 2*time.Minute {
				t.Errorf("after %v the stream gives %v", time.Since(began), err)
			}
		}
	})
}

func TestAStreamBesideHungDealersEndsAsUnconfirmedAtManyGateways(t *testing.T) {
	t.Parallel()
	knownbug.Fails(t, 459, `ended as unavailable`, streamBesideHungDealers)
}

func streamBesideHungDealers(t *testing.T) {
	simulate(t, 30, func(t *testing.T, s *narrowSite) {
		s.trade(1, 1, 100)
		m := s.member(t, readtest.Counterparty).WithTimeout(30 * time.Second)
		for _, g := range s.gateways {
			g.set(vice{tip: func(digest.Hash) (*attest.TipProof, error) {
				m.Ledger().SpendAllTokens()
				time.Sleep(6 * time.Second)
				return nil, code.Unconfirmed
			}})
		}
		var err error
		for _, err = range m.Find(t.Context(), 1, false) {
		}
		if code.Of(err) != code.Unconfirmed {
			t.Errorf("the stream ended as %v", err)
		}
	})
}

func TestGatewaysThatPleadOverloadHoldARosterForATurnEach(t *testing.T) {
	t.Parallel()
	knownbug.Fails(t, 460, `no gateway has served it in time`, rosterBesidePleasOfOverload)
}

func rosterBesidePleasOfOverload(t *testing.T) {
	const liars = 7
	withRoster(t, liars+1, 20_000, func(t *testing.T, s *rosterSite) {
		s.liars = slices.Repeat([]pager{func(context.Context, uint64, *api.RosterResponse) (*api.RosterResponse, error) {
			return nil, code.Overloaded.After(30*time.Second, "full")
		}}, liars)
		s.fetchWithin(t, (15+6*liars)*time.Second)
	})
}
