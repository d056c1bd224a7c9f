package client_test

import (
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"time"

	"tidewater.example/sealed/client"
	"tidewater.example/sealed/deal"
	"tidewater.example/sealed/internal/base/testkit/knownbug"
	"tidewater.example/sealed/internal/protocol/read/readtest"
	"tidewater.example/sealed/internal/service/agent"
	"tidewater.example/sealed/office"
)

// A gateway holds one call's trade, while something else accepts the same offer. Exactly one caller may be told that it was the first.
func TestOnlyOneOfTwoAcceptancesWithNoKeyIsTheFirst(t *testing.T) {
	accept := func(g *grid, o *client.Outbox, offer *deal.Offer) (first bool) {
		_, err := deal.Accept(g.t.Context(), o, offer)
		if !errors.Is(err, client.ErrReplayed) {
			g.must(err)
		}
		return err == nil
	}
	send := func(g *grid, o *client.Outbox, offer *deal.Offer) (first bool) { // as an agent does
		r, err := offer.Request(o.Member(), "")
		g.must(err)
		waiter := o.NewWaiter(r)
		defer waiter.Close()
		entry, err := o.Add(g.t.Context(), r)
		g.must(err)
		receipt, repeated, err := o.Send(g.t.Context(), entry)
		if errors.Is(err, client.ErrNotQueued) {
			receipt, err = o.Outcome(g.t.Context(), r)
			repeated = true
		}
		g.must(err)
		return !repeated || waiter.Owns(receipt)
	}
	type caller func(*grid, *client.Outbox, *deal.Offer) bool
	for name, c := range map[string]struct {
		slow, quick caller
		apart       bool
	}{
		"a command and a copy": {accept, accept, true}, "a command and an agent": {accept, send, false},
		"an agent and a command": {send, accept, false}, "two commands": {accept, accept, false},
	} {
		t.Run(name, func(t *testing.T) {
			simulated(t, func(t *testing.T, g *grid, p *post) {
				dir, offer := t.TempDir(), g.offerToAnn(time.Now().Add(time.Hour))
				open := func() *client.Outbox {
					o, err := p.member(g, readtest.Author).Outbox(dir)
					g.must(err)
					return o
				}
				slow := open()
				if c.apart {
					dir = t.TempDir()
				}
				quick, began, quickIsFirst := open(), false, make(chan bool, 1)
				p.set(beforeSubmit(func() error {
					if !began {
						began = true
						p.set(vice{})
						time.Sleep(5 * time.Second)
						quickIsFirst <- c.quick(g, quick, offer)
					}
					return nil
				}))
				if one, other := c.slow(g, slow, offer), <-quickIsFirst; one == other {
					t.Errorf("each of the two is told that its being the first is %v", one)
				}
			})
		})
	}
}

// withdrawDefinitely repeats a withdrawal while no office has answered.
func (g *grid) withdrawDefinitely(m *client.Member, key string) (receipt *client.Receipt, err error) {
	repeatUntil(g.t, "an office has answered", func() bool {
		receipt, err = m.Withdraw(within(g.t, ample), key)
		return !errors.Is(err, client.ErrUnknownFate)
	})
	return receipt, err
}

func TestAKeyThatWasGivenAnotherKeysReceiptIsNotWithdrawn(t *testing.T) {
	t.Parallel()
	g, key := newMarket(t), client.NewKey()
	m, o := g.start(g.installWith(g.realOffice()))
	offer, first := g.acceptShortOffer(o)
	_, err := g.definitely(o, offer, key)
	g.must(err)
	if r, err := g.withdrawDefinitely(m, key); !errors.Is(err, client.ErrReplayed) || r.ID != first.ID {
		t.Errorf("the withdrawal gives %v", err)
	}
	alone, _ := g.start(g.install(1))
	if _, err := alone.Withdraw(within(t, ample), key); !errors.Is(err, client.ErrUnknownFate) {
		t.Errorf("with no office it gives %v", err)
	}
}

func TestAnAcceptanceStaysListedWhileItsFateIsUnknown(t *testing.T) {
	t.Parallel()
	g, key := newGrid(t), client.NewKey()
	call, offer := g.serveAgent(g.install(1)), g.offerText(-time.Minute)
	for range 2 {
		var outbox agent.Outbox
		status := call("POST /v1/deals?wait=300", key, offer, nil)
		call("GET /v1/outbox", "", nil, &outbox)
		if status != 503 || len(outbox.Entries) != 1 {
			t.Errorf("with no office the acceptance gets %d, and the outbox has %+v", status, outbox.Entries)
		}
	}
}

// The command may have signed the same offer before the agent was asked, and a trade that is lost may have accepted it then.
func TestAPledgeDoesNotDateAnOfferThatMayBeOlder(t *testing.T) {
	t.Parallel()
	g, now := newGrid(t), time.Now().UTC().Truncate(time.Second)
	for key, latest := range map[string]time.Time{"k": {}, fmt.Sprintf("at:%s/k", now.Format(time.RFC3339)): now.Add(-10 * time.Minute)} {
		profile := g.install(1)
		status := g.serveAgent(profile)("POST /v1/offers", key, proposal("2030-01-01T00:00:00Z", now.Add(time.Hour)), nil)
		notes, err := filepath.Glob(filepath.Join(profile, "agent", "offers", "????????????????*"))
		if status != 200 || len(notes) != 1 {
			t.Fatalf("the offer gets %d, and has the notes %v: %v", status, notes, err)
		}
		file, err := os.Open(notes[0])
		g.must(err)
		var noted office.Offered
		g.must(json.NewDecoder(file).Decode(&noted), file.Close())
		if !noted.Made.Equal(latest) {
			t.Errorf("under %q the offer is taken to be made after %v", key, noted.Made)
		}
	}
}

// withEarlierOffer returns a profile whose agent, in an earlier build, has signed an offer under the key "k", and the request for that.
func (g *grid) withEarlierOffer() (profile string, request []byte) {
	profile, request = g.install(1), proposal("2030-01-01T00:00:00Z", time.Now().Add(time.Hour))
	var p agent.Proposal
	g.must(json.Unmarshal(request, &p))
	terms := deal.Terms{Seller: "ann", Buyer: p.To, Price: *p.Price, AmountWh: p.AmountWh, Start: p.Start, End: p.End, Expires: p.Expires, Note: p.Note}
	if p.Side == "buy" {
		terms.Seller, terms.Buyer = terms.Buyer, terms.Seller
	}
	offer, err := deal.ProposeOnce(within(g.t, ample), g.member(1), "k", terms)
	g.must(err)
	g.writeAgentRecord(profile, "offer", "k", map[string]any{"request": "any", "offer": offer})
	return profile, request
}

func (g *grid) refusesOtherTerms(t *testing.T) {
	other := proposal("2030-01-01T01:00:00Z", time.Now().Add(time.Hour))
	if status := g.serveAgent(g.install(1))("POST /v1/offers", "k", other, nil); status != 422 {
		t.Errorf("after a lost disk other terms get %d", status)
	}
}

func TestAnEarlierBuildsOfferKeepsItsKey(t *testing.T) {
	t.Parallel()
	knownbug.Fails(t, 1656, `other terms get 200`, func(t *testing.T) {
		g := newGrid(t)
		profile, _ := g.withEarlierOffer()
		g.serveAgent(profile)("GET /v1/outbox", "", nil, nil)
		g.refusesOtherTerms(t)
	})
}
