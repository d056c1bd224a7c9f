package client_test

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"testing"
	"time"

	"tidewater.example/sealed/api"
	"tidewater.example/sealed/client"
	"tidewater.example/sealed/deal"
	"tidewater.example/sealed/internal/base/quorum"
	"tidewater.example/sealed/internal/protocol/ledger"
	"tidewater.example/sealed/internal/protocol/read"
	"tidewater.example/sealed/internal/protocol/read/readtest"
	"tidewater.example/sealed/internal/storage/profiles"
)

func TestAWholeDealTakesOneCall(t *testing.T) {
	t.Parallel()
	g, ctx := newGrid(t), within(t, ample)
	open := func(keys *client.Keys) *client.Outbox {
		o, err := g.connect(t, client.Options{Roster: g.first, Patience: ample}).Member(keys).Via("bad").Outbox(t.TempDir())
		g.must(err)
		return o
	}
	taker, maker := open(readtest.Author), open(readtest.Counterparty).Member()
	terms := g.offerToAnn(time.Now()).Terms
	terms.Expires = time.Time{}
	calls := func() (n int) {
		for _, procedure := range []string{submits, api.GatewayServiceTipProcedure, api.GatewayServiceLookupProcedure, api.GatewayServiceReadProcedure, api.GatewayServiceRosterProcedure} {
			n += g.calls(procedure)
		}
		return n
	}
	for i := range 3 {
		before := calls()
		offer, err := deal.ProposeOnce(ctx, maker, maker.NewKey(), terms)
		g.must(err)
		_, _, err = deal.AcceptUnder(ctx, taker, offer, taker.Member().NewKey())
		g.must(err)
		if n := calls() - before; i > 0 && n != 1 {
			t.Errorf("deal %d took %d calls", i, n)
		}
	}
}

func TestAnOfferUnderAKeyIsOneDealAfterItsMakersKeyIsReplaced(t *testing.T) {
	t.Parallel()
	g, ctx, key := newGrid(t), within(t, ample), client.NewKey()
	terms := g.offerToAnn(time.Now()).Terms
	terms.Expires = time.Time{}
	before, _ := g.start(g.install(1))
	first, err := deal.ProposeOnce(ctx, before, key, terms)
	g.must(err)
	g.replaceKeys("ann", newAnn)
	after, _ := g.start(g.install(newAnn))
	again, err := deal.ProposeOnce(ctx, after, `"`+key+`"`, terms)
	g.must(err)
	other, err := deal.ProposeOnce(ctx, after, key+"2", terms)
	g.must(err)
	made, _, _ := client.KeyTime(key)
	if again.Deal != first.Deal || other.Deal == first.Deal || !first.Expires.Equal(made.Add(deal.DefaultValidity)) {
		t.Errorf("the offers are %v, %v and %v, until %v", first.Deal, again.Deal, other.Deal, first.Expires)
	}
	if _, err := deal.ProposeOnce(ctx, after, "auction-9", terms); !errors.Is(err, client.ErrMalformed) {
		t.Errorf("a key with no time and no expiry gives %v", err)
	}
}

// expireNow has the ledger seal a block after the deadline of an offer.
func (g *grid) expireNow(offer *deal.Offer) {
	time.Sleep(time.Until(offer.Deadline()))
	g.HandoverAgo(0)
}

func TestNoCopyIsToldThatASavedOfferExpiredUnsaved(t *testing.T) {
	t.Parallel()
	g, ctx := newGrid(t), within(t, ample)
	g.HandoverAgo(0)
	expired, outdated := g.offerToAnn(time.Now().Add(-time.Minute)), g.offerToAnn(time.Now().Add(2*time.Hour))
	for _, offer := range []*deal.Offer{g.offerToAnn(time.Now().Add(time.Hour)), expired, outdated} {
		first := g.saveOffer(g.install(1), offer)
		if offer == outdated {
			g.replaceKeys("bob", newBob)
		}
		_, o := g.start(g.installWith(g.idleOffice()))
		if again, err := deal.Accept(ctx, o, offer); again == nil || again.ID != first.ID || err == nil {
			t.Errorf("the repeat of trade %d is not answered as one: %v", first.Position, err)
		}
		if offer != outdated {
			continue
		}
		if again, repeated, err := deal.AcceptUnder(ctx, o, offer, client.NewKey()); err != nil || !repeated || again.ID != first.ID {
			t.Errorf("under a dated key it gives %v", err)
		}
	}
}

func TestAnOfferThatWasAcceptedInTimeIsNotExpiredUnderADatedKey(t *testing.T) {
	t.Parallel()
	g, ctx := newGrid(t), within(t, ample)
	_, o := g.start(g.install(1))
	var offer *deal.Offer
	var first *client.Receipt
	repeatUntil(t, "an offer was accepted in time", func() bool {
		offer = g.offerToAnn(time.Now().Add(2 * time.Second))
		first = g.saveOffer(g.install(1), offer)
		return first.Time.Before(offer.Deadline())
	})
	g.expireNow(offer)
	if again, repeated, err := deal.AcceptUnder(ctx, o, offer, client.NewKey()); err != nil || !repeated || again.ID != first.ID {
		t.Errorf("the late call gives %v", err)
	}
}

// A gateway holds an acceptance from before the deadline, and saves it after a second call was told that the offer had expired.
func TestAnOfferThatWasCalledExpiredNeverCounts(t *testing.T) {
	t.Parallel()
	g, ctx := newGrid(t), within(t, ample)
	offer := g.offerToAnn(time.Now().Add(-time.Minute))
	g.HandoverAgo(0)
	accepted, err := offer.Body()
	g.must(err)
	late, err := g.outboxAt(t, t.TempDir(), g.good).Member().WithOffices(g.idleOffice()).Outbox(t.TempDir())
	g.must(err)
	refuse := sync.OnceFunc(func() {
		if r, err := deal.Accept(ctx, late, offer); r != nil || !errors.Is(err, deal.ErrExpiredOffer) || !client.IsFinal(err) || len(g.listed(late)) > 0 {
			t.Errorf("the later call gives %v", err)
		}
	})
	g.bad.set(beforeSubmit(func() error {
		refuse()
		return nil
	}))
	held, err := g.outboxAt(t, t.TempDir(), g.bad).SubmitTo(ctx, offer.Reference(), "bob", always(accepted))
	g.must(err)
	if _, v, err := deal.Read(ctx, late.Member(), held.ID); err != nil || v.Refusal != deal.Expired {
		t.Errorf("the held acceptance is judged %+v: %v", v, err)
	}
}

// Only a block at or past the deadline proves that no earlier attempt can still be saved in time.
func TestNoOfferIsCalledExpiredWhileTheLedgerStandsBeforeItsDeadline(t *testing.T) {
	t.Parallel()
	g := newGrid(t)
	g.HandoverAgo(time.Minute)
	_, o := g.start(g.install(1))
	g.atSubmit(func() error { return client.ErrUnavailable })
	_, err := deal.Accept(within(t, 2*time.Second), o, g.offerToAnn(time.Now().Add(-time.Second)))
	if err == nil || client.IsFinal(err) || client.IsRefusal(err) {
		t.Errorf("the acceptance gives %v", err)
	}
}

func TestAnOfferOfANewKeyIsNotRefusedByAnOldRoster(t *testing.T) {
	t.Parallel()
	g, ctx := newGrid(t), within(t, ample)
	_, o := g.start(g.installWith(g.idleOffice()))
	g.answers(o, body, 1, "")
	outdated, offer := g.offerToAnn(time.Now().Add(2*time.Hour)), g.offerToAnn(time.Now().Add(time.Hour))
	g.replaceKeys("bob", newBob)
	g.must(offer.Sign(client.NewKeys([32]byte{newBob})))
	_, err := deal.Accept(ctx, o, offer)
	g.must(err)
	if r, err := deal.Accept(ctx, o, outdated); r != nil || !errors.Is(err, deal.ErrBadOffer) {
		t.Errorf("an offer of the retired key gives %v", err)
	}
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
	for _, reason := range []string{"stolen key", "stolen key", "another reason"} {
		if receipts, err := deal.Void(ctx, o, terms, reason); err != nil || receipts[0].Position != 1 || receipts[1].Position != 2 {
			t.Fatalf("the void is not saved once to each party: %v", err)
		}
	}
}

// The ledger's clock is five minutes behind this machine's.
func TestAFastClockCallsNoOpenOfferExpired(t *testing.T) {
	t.Parallel()
	g, ctx := newGrid(t), within(t, ample)
	seal := func() { g.HandoverAgo(5 * time.Minute) }
	seal()
	g.bad.set(vice{gate: func(_ context.Context, procedure string) error {
		if procedure == api.GatewayServiceTipProcedure {
			time.Sleep(2 * time.Millisecond)
			seal()
		}
		return nil
	}})
	m := g.connect(t, client.Options{Roster: g.first, Patience: ample}).Member(readtest.Author).Via("bad")
	outbox, err := m.WithOffices(g.idleOffice()).Outbox(t.TempDir())
	g.must(err)
	if _, err := deal.Accept(ctx, outbox, g.offerToAnn(time.Now().Add(-time.Second))); err != nil && g.trades() == 0 {
		t.Errorf("an offer that is open is not sent: %v", err)
	}
	if _, err := deal.Accept(ctx, outbox, g.offerToAnn(time.Now().Add(-6*time.Minute))); !errors.Is(err, deal.ErrExpiredOffer) {
		t.Errorf("one that has expired gives %v", err)
	}
}

func TestAWithdrawnAcceptanceNeverBinds(t *testing.T) {
	t.Parallel()
	g, ctx := newGrid(t), within(t, ample)
	m, o := g.start(g.install(1))
	r, err := g.offerToAnn(time.Now().Add(time.Hour)).Request(m, "buy-18")
	g.must(err)
	_, err = o.Add(ctx, r)
	g.must(err)
	_, err = m.Withdraw(ctx, "buy-18")
	g.must(err)
	if receipts, err := o.Flush(ctx); len(receipts) > 0 || !errors.Is(err, client.ErrEnded) {
		t.Errorf("Flush gives %v, %v", receipts, err)
	}
}

func TestASavedDealIsNotRefusedWhenItsMakerSignsItAgain(t *testing.T) {
	t.Parallel()
	for _, key := range []string{client.NewKey(), ""} {
		g, ctx := newGrid(t), within(t, ample)
		_, o := g.start(g.install(1))
		var offer *deal.Offer
		var first *client.Receipt
		var used string
		attempts := 0
		repeatUntil(t, "an offer was accepted in time", func() bool {
			if attempts++; key != "" {
				used = fmt.Sprint(key, attempts)
			}
			var err error
			offer = g.offerToAnn(time.Now().Add(2 * time.Second))
			first, _, err = deal.AcceptUnder(ctx, o, offer, used)
			return err == nil
		})
		g.replaceKeys("bob", newBob)
		g.must(offer.Sign(client.NewKeys([32]byte{newBob})))
		g.expireNow(offer)
		if again, _, err := deal.AcceptUnder(ctx, o, offer, used); again == nil || again.ID != first.ID || errors.Is(err, deal.ErrExpiredOffer) {
			t.Errorf("under %q the repeat gives %v", used, err)
		}
	}
}

func TestAVoidThatIsWrittenOffIsSavedAgain(t *testing.T) {
	simulated(t, func(t *testing.T, g *grid, p *post) {
		g.replaceKeys(deal.Office, 20)
		o, err := p.member(g, client.NewKeys([32]byte{20})).Outbox(t.TempDir())
		g.must(err)
		terms := &g.offerToAnn(time.Now()).Terms
		_, err = deal.Void(t.Context(), o, terms, "stolen key")
		g.must(err)
		p.set(vice{relays: func(*read.Query) quorum.Seats { return 1 }})
		g.Decree(&ledger.Decree{Act: ledger.WriteOff, Lost: ledger.Spans{{First: 1, Last: 2}}})
		if receipts, err := deal.Void(t.Context(), o, terms, "stolen key"); err != nil || len(receipts) != 2 || receipts[0].Position != 3 {
			t.Errorf("the second void gives %v", err)
		}
	})
}
