package client_test

import (
	"context"
	"encoding/json"
	"errors"
	"strings"
	"sync"
	"testing"
	"time"

	"tidewater.example/sealed/api"
	"tidewater.example/sealed/client"
	"tidewater.example/sealed/deal"
	"tidewater.example/sealed/energy"
	"tidewater.example/sealed/internal/storage/profiles"
)

func TestBindsGoesByTheKeysThatATradeNames(t *testing.T) {
	t.Parallel()
	for _, replaced := range []string{"ann", "bob"} {
		g, ctx := newGrid(t), within(t, ample)
		profile := g.install(1)
		m, _ := g.start(profile)
		inTime, err := m.Prepare(counterparty, body)
		g.must(err)
		late, err := m.Prepare(counterparty, body)
		g.must(err)
		_, err = m.Save(ctx, inTime)
		g.must(err)
		g.inFlight(func() { g.replaceKeysOf(replaced, profile) })
		_, err = m.Save(ctx, late)
		g.must(err)

		m, _ = g.start(profile)
		to, err := m.Resolve(ctx, "bob")
		g.must(err)
		for draft, want := range map[*client.Draft]client.Code{inTime: "", late: client.ErrUnknownMember} {
			saved, err := m.Save(ctx, draft)
			g.must(err)
			found, err := m.Lookup(ctx, draft.ID())
			g.must(err)
			for _, receipt := range []*client.Receipt{saved, found} {
				if err := m.Binds(ctx, receipt, to); client.CodeOf(err) != want {
					t.Errorf("after %s's keys were replaced, trade %d gets %v, and not %q", replaced, receipt.Position, err, want)
				}
			}
		}
	}
}

// offerToAnn returns bob's offer. It looks at no clock.
func (g *grid) offerToAnn(expires time.Time) *deal.Offer {
	start := time.Unix(1_900_000_000, 0).UTC()
	o := &deal.Offer{Kind: deal.KindDeal, Ledger: g.Genesis.ID(), Maker: "bob", Terms: deal.Terms{
		Seller: "bob", Buyer: "ann", AmountWh: 1, Start: start, End: start.Add(time.Hour), Expires: expires.Truncate(time.Second).UTC(), Nonce: deal.Nonce{1},
	}}
	g.must(o.Sign(client.NewKeys([32]byte{2})))
	return o
}

// saveOffer saves an acceptance as a call does that comes before the deadline.
func (g *grid) saveOffer(profile string, offer *deal.Offer) *client.Receipt {
	accepted, err := offer.Body()
	g.must(err)
	_, o := g.start(profile)
	receipt, err := o.Submit(within(g.t, ample), offer.Reference(), counterparty, accepted)
	g.must(err)
	return receipt
}

func TestASavedDealIsNotRefusedWhileANewKeyAwaitsItsDecree(t *testing.T) {
	t.Parallel()
	g := newGrid(t)
	profile, offer := g.install(1), g.offerToAnn(time.Now().Add(time.Hour))
	g.saveOffer(profile, offer)
	p, err := profiles.Load(profile)
	g.must(err)
	g.must(p.ReplaceKey([32]byte{newAnn}))
	_, o := g.start(profile)
	if receipt, err := deal.Accept(within(t, ample), o, offer); receipt == nil && client.IsFinal(err) {
		t.Errorf("a saved deal is refused for good: %v", err)
	}
}

// holdTrades has both gateways hold every trade until release is called.
func (g *grid) holdTrades() (release func()) {
	released := make(chan struct{})
	v := vice{gate: func(ctx context.Context, _ string) error {
		select {
		case <-released:
		case <-ctx.Done():
		}
		return ctx.Err()
	}}
	g.bad.set(v)
	g.good.set(v)
	return sync.OnceFunc(func() { close(released) })
}

func TestAnAgentAcceptsAnOfferUnderOneKey(t *testing.T) {
	t.Parallel()
	g := newGrid(t)
	call := g.serveAgent(g.install(1))
	offer, err := json.Marshal(g.offerToAnn(time.Now().Add(time.Hour)))
	g.must(err)
	accepts := func(key, wait string, want int) {
		t.Helper()
		if got := call("POST /v1/deals?wait="+wait, key, offer, nil); got != want {
			t.Errorf("under the key %q the answer is %d, and not %d", key, got, want)
		}
	}
	release := g.holdTrades()
	accepts("first", "0", 202)
	accepts("second", "0", 409)
	accepts("", "0", 409)
	release()
	for range 2 {
		accepts("first", "300", 200)
		accepts("second", "300", 409)
	}
}

func TestOfCallsThatOverlapOneIsTheFirst(t *testing.T) {
	t.Parallel()
	g, ctx := newGrid(t), within(t, ample)
	profile := g.install(1)
	g.leavePending(profile, false)
	_, o := g.start(profile)
	overtake := sync.OnceFunc(func() {
		if _, repeated, err := o.SubmitOrRepeat(ctx, client.Order{Reference: "order", To: "bob", Body: always(body)}); repeated || err != nil {
			t.Errorf("the call that ends first is taken for a repeat, or fails: %v", err)
		}
	})
	_, repeated, err := o.SubmitOrRepeat(ctx, client.Order{Reference: "order", To: "bob", Body: func(_, _ client.Address) ([]byte, error) {
		overtake()
		return body, nil
	}})
	if !repeated || err != nil {
		t.Errorf("the call that it overtook is taken for the first, or fails: %v", err)
	}
}

// Each process has a gateway of its own, which holds its trade until the other's has come too.
func TestOfAcceptancesThatOverlapOneIsTheFirst(t *testing.T) {
	t.Parallel()
	g, ctx := newGrid(t), within(t, ample)
	dir, offer := t.TempDir(), g.offerToAnn(time.Now().Add(time.Hour))
	var arriving sync.WaitGroup
	arriving.Add(2)
	codes := make(chan client.Code)
	for _, gateway := range []*fake{g.bad, g.good} {
		arrive := sync.OnceFunc(arriving.Done)
		gateway.set(vice{gate: func(_ context.Context, procedure string) error {
			if procedure == submits {
				arrive()
				arriving.Wait()
			}
			return nil
		}})
		o := g.outboxAt(t, dir, gateway)
		go func() {
			receipt, err := deal.Accept(ctx, o, offer)
			arrive()
			if receipt == nil || receipt.Position != 1 {
				t.Errorf("an acceptance does not get the one receipt: %v", err)
			}
			codes <- client.CodeOf(err)
		}()
	}
	if one, other := <-codes, <-codes; one+other != client.ErrReplayed {
		t.Errorf("the two acceptances get %q and %q", one, other)
	}
}

func always(body []byte) func(_, _ client.Address) ([]byte, error) {
	return func(_, _ client.Address) ([]byte, error) { return body, nil }
}

func TestAnOfferThatWasCalledExpiredIsNeverSent(t *testing.T) {
	t.Parallel()
	g, ctx := newGrid(t), within(t, ample)
	_, o := g.start(g.install(1))
	offer := g.offerToAnn(time.Now().Add(-time.Minute))
	receipt, err := o.SubmitTo(ctx, offer.Reference(), "bob", func(_, _ client.Address) ([]byte, error) {
		if _, err := deal.Accept(ctx, o, offer); !errors.Is(err, deal.ErrExpiredOffer) {
			t.Errorf("the later call gives %v", err)
		}
		return offer.Body()
	})
	if receipt != nil || !errors.Is(err, deal.ErrExpiredOffer) {
		t.Errorf("the call that was under way gives %v", err)
	}
}

func TestASaleWhoseKeysWereRetiredUnsentIsMadeWithTheNewOnes(t *testing.T) {
	t.Parallel()
	g, ctx := newGrid(t), within(t, ample)
	m, o := g.start(g.install(1))
	saleTo := func(buyer client.Address) []byte {
		sale := energy.Trade{Seller: m.Address().Sign, Buyer: buyer.Sign, AmountWh: 1, Start: time.Unix(0, 0), End: time.Unix(900, 0)}
		body, err := sale.MarshalBinary()
		g.must(err)
		return body
	}
	crashing, crash := context.WithCancel(ctx)
	defer crash()
	g.atSubmit(func() error {
		crash()
		return client.ErrUnavailable
	})
	o.SubmitTo(crashing, "order", "bob", always(saleTo(counterparty)))
	g.replaceKeys("bob", newBob)
	g.atSubmit(func() error { return nil })
	for range 2 {
		if r, err := o.SubmitTo(ctx, "order", "bob", always(saleTo(addressOf(newBob)))); err != nil || r.Position != 1 {
			t.Fatalf("the sale is not made once: %v", err)
		}
	}
}

// atSubmit has both gateways call a function before they take a trade.
func (g *grid) atSubmit(do func() error) {
	g.bad.set(beforeSubmit(do))
	g.good.set(beforeSubmit(do))
}

func beforeSubmit(do func() error) vice {
	return vice{gate: func(_ context.Context, procedure string) error {
		if procedure != api.GatewayServiceSubmitProcedure {
			return nil
		}
		return do()
	}}
}

func TestAVoidThatMeetsANewKeyIsSavedAgain(t *testing.T) {
	t.Parallel()
	g, ctx := newGrid(t), within(t, ample)
	g.replaceKeys(deal.Office, 20)
	_, o := g.start(g.install(20))
	decree := sync.OnceFunc(func() { g.replaceKeys("bob", newBob) })
	g.atSubmit(func() error {
		decree()
		return nil
	})
	terms := &g.offerToAnn(time.Now()).Terms
	for range 2 {
		if receipts, err := deal.Void(ctx, o, terms, "stolen key"); err != nil || receipts[0].Position != 2 || receipts[1].Position != 3 {
			t.Fatalf("the void is not saved once to each party: %v", err)
		}
	}
	if _, err := deal.Void(ctx, o, terms, "Stolen key"); err == nil || strings.Contains(err.Error(), "stands") {
		t.Errorf("with another reason the void gives %v", err)
	}
}
