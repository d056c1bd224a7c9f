package client_test

import (
	"context"
	"encoding/json"
	"errors"
	"sync"
	"testing"
	"time"

	"tidewater.example/sealed/client"
	"tidewater.example/sealed/deal"
	"tidewater.example/sealed/internal/storage/member"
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
		g.replaceKeysOf(replaced, profile)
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

func TestARestoredMemberIsNotToldThatASavedOfferExpiredUnsaved(t *testing.T) {
	t.Parallel()
	for _, recovers := range []bool{false, true} {
		g, ctx := newGrid(t), within(t, ample)
		profile, offer := g.install(1), g.offerToAnn(time.Now().Add(-time.Minute))
		restored := g.backUp(profile)
		first := g.saveOffer(profile, offer)
		_, o := g.start(restored)
		if recovers {
			_, err := o.Recover(ctx, 0)
			g.must(err)
		}
		if fate, _ := o.Fate(offer.Reference()); fate == client.Unsent {
			t.Error("a saved trade is called unsent")
		}
		if again, err := deal.Accept(ctx, o, offer); again == nil || again.ID != first.ID {
			t.Errorf("recovered %t: the repeat gives no first receipt: %v", recovers, err)
		}
		if r, err := deal.Accept(ctx, o, g.offerToAnn(time.Now().Add(-time.Hour))); r != nil || !errors.Is(err, deal.ErrExpiredOffer) {
			t.Errorf("an offer that did expire unsaved gives %v", err)
		}
	}
}

func TestASavedDealIsNotRefusedWhileANewKeyAwaitsItsDecree(t *testing.T) {
	t.Parallel()
	g := newGrid(t)
	profile, offer := g.install(1), g.offerToAnn(time.Now().Add(time.Hour))
	g.saveOffer(profile, offer)
	p, err := member.LoadProfile(profile)
	g.must(err)
	g.must(p.ReplaceKey([32]byte{newAnn}))
	_, o := g.start(profile)
	if receipt, err := deal.Accept(within(t, ample), o, offer); receipt == nil && client.IsFinal(err) {
		t.Errorf("a saved deal is refused for good: %v", err)
	}
}

// holdTrades has both gateways hold every trade until release is called. Each one is announced.
func (g *grid) holdTrades() (arrived <-chan struct{}, release func()) {
	arrivals, released := make(chan struct{}, 1000), make(chan struct{})
	v := vice{gate: func(ctx context.Context, _ string) error {
		arrivals <- struct{}{}
		select {
		case <-released:
		case <-ctx.Done():
		}
		return ctx.Err()
	}}
	g.bad.set(v)
	g.good.set(v)
	return arrivals, sync.OnceFunc(func() { close(released) })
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
	_, release := g.holdTrades()
	accepts("first", "0", 202)
	accepts("second", "0", 409)
	accepts("", "0", 409)
	release()
	for range 2 {
		accepts("first", "300", 200)
		accepts("second", "300", 409)
	}
}

func TestOfAcceptancesThatOverlapOneIsTheFirst(t *testing.T) {
	t.Parallel()
	g, ctx := newGrid(t), within(t, ample)
	profile, offer := g.install(1), g.offerToAnn(time.Now().Add(time.Hour))
	arrived, release := g.holdTrades()
	codes := make(chan client.Code)
	for range 2 {
		_, o := g.start(profile)
		go func() {
			_, err := deal.Accept(ctx, o, offer)
			codes <- client.CodeOf(err)
		}()
		<-arrived
	}
	release()
	if both := <-codes + <-codes; both != client.ErrReplayed {
		t.Errorf("the two calls' codes are %q", both)
	}
}
