package client_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"reflect"
	"sync/atomic"
	"testing"
	"time"

	"tidewater.example/sealed/api"
	"tidewater.example/sealed/client"
	"tidewater.example/sealed/deal"
	"tidewater.example/sealed/internal/protocol/read/readtest"
)

func proposal(start string, expires time.Time) []byte {
	return fmt.Appendf(nil, `{"to": "bob", "side": "sell", "amount_wh": 1, "price_millionths_per_kwh": 1, "note": "confidential",
		"start": %q, "end": "2030-01-02T00:00:00Z", "expires": %q}`, start, expires.UTC().Format(time.RFC3339))
}

func TestAnAgentSignsOneOfferForAKey(t *testing.T) {
	t.Parallel()
	g, expires := newGrid(t), time.Now().Add(time.Hour)
	call, afterLostDisk := g.serveAgent(g.install(1)), g.serveAgent(g.install(1))
	var first, quoted, inUTC, lost, other deal.Offer
	call("POST /v1/offers", "k", proposal("2030-01-01T02:00:00+02:00", expires), &first)
	call("POST /v1/offers", `"k"`, proposal("2030-01-01T02:00:00+02:00", expires), &quoted)
	call("POST /v1/offers", "k", proposal("2030-01-01T00:00:00Z", expires), &inUTC)
	afterLostDisk("POST /v1/offers", "k", proposal("2030-01-01T00:00:00Z", expires), &lost)
	for how, again := range map[string]deal.Offer{"in quotes": quoted, "in UTC": inUTC, "after a lost disk": lost} {
		if again.Deal != first.Deal {
			t.Errorf("a repeat %s does not get the first offer", how)
		}
	}
	if call("POST /v1/offers", "other", proposal("2030-01-01T00:00:00Z", expires), &other); other.Deal == first.Deal {
		t.Error("another key gets the same deal")
	}
	for _, changed := range [][]byte{proposal("2030-01-01T01:00:00Z", expires), proposal("2030-01-01T00:00:00Z", expires.Add(time.Minute))} {
		if status := call("POST /v1/offers", `"k"`, changed, nil); status != 422 {
			t.Errorf("other terms under the key get %d", status)
		}
	}
}

func TestAnAgentSignsOneOfferWithNoExpiryAfterALostDisk(t *testing.T) {
	t.Parallel()
	for _, key := range []string{"k", client.NewKey()} {
		g := newGrid(t)
		var offers [2]deal.Offer
		for i := range offers {
			time.Sleep(time.Second)
			if status := g.serveAgent(g.install(1))("POST /v1/offers", key, proposal("2030-01-01T00:00:00Z", time.Time{}), &offers[i]); status != 200 {
				t.Fatalf("the offer gets %d", status)
			}
		}
		if offers[0].Deal != offers[1].Deal {
			t.Errorf("under %q the repeat got a second offer", key)
		}
	}
}

func TestAnAgentErasesTheTermsOfAnExpiredOffer(t *testing.T) {
	t.Parallel()
	g := newGrid(t)
	profile := g.install(1)
	call := g.serveAgent(profile)
	var first, again deal.Offer
	var request []byte
	repeatUntil(t, "an offer was signed before it expired", func() bool {
		request = proposal("2030-01-01T00:00:00Z", time.Now().Add(2*time.Second))
		return call("POST /v1/offers", "k", request, &first) == 200
	})
	time.Sleep(time.Until(first.Expires))
	profile = g.backUp(profile)
	records, _ := filepath.Glob(filepath.Join(profile, "agent", "keys", "*"))
	lastWeek := time.Now().Add(-7 * 24 * time.Hour).Truncate(time.Second)
	g.must(os.Chtimes(records[0], lastWeek, lastWeek))
	call = g.serveAgent(profile)
	repeatUntil(t, "the terms were erased", func() bool {
		content, err := os.ReadFile(records[0])
		return err == nil && !bytes.Contains(content, []byte("confidential"))
	})
	repeatUntil(t, "the file had its age again", func() bool {
		info, err := os.Stat(records[0])
		return err == nil && info.ModTime().Equal(lastWeek)
	})
	if call("POST /v1/offers", "k", request, &again); !reflect.DeepEqual(again, first) {
		t.Errorf("the repeat gets %+v", again)
	}
}

func TestAnOfferCountsFromTheLedgersTime(t *testing.T) {
	t.Parallel()
	for _, ahead := range []time.Duration{time.Hour, -9 * time.Minute} {
		g := newGrid(t)
		seal := func() { g.HandoverAgo(-ahead) }
		seal()
		var tips atomic.Int32
		g.bad.set(vice{gate: func(_ context.Context, procedure string) error {
			if procedure == api.GatewayServiceTipProcedure && tips.Add(1)%3 == 0 { // which asks for a block
				time.Sleep(2 * time.Millisecond)
				seal()
			}
			return nil
		}})
		m := g.connect(t, client.Options{Roster: g.first, Patience: ample}).Member(readtest.Author).Via("bad")
		terms := g.offerToAnn(time.Now()).Terms
		terms.Expires = time.Time{}
		offer, err := deal.Propose(t.Context(), m, terms)
		g.must(err)
		if open := time.Until(offer.Expires) - ahead; (open - deal.DefaultValidity).Abs() > 2*time.Minute {
			t.Errorf("with the ledger %v ahead, the offer is open for %v", ahead, open)
		}

		g.bad.set(refusing(client.ErrUnauthenticated))
		g.good.set(refusing(client.ErrUnauthenticated))
		m = g.connect(t, client.Options{Roster: g.first, Patience: ample}).Member(readtest.Author) // which has yet to learn the ledger's time
		if _, err := deal.Propose(t.Context(), m, terms); !errors.Is(err, client.ErrUnauthenticated) {
			t.Errorf("with a clock that no gateway takes, the offer gives %v", err)
		}
	}
}

func TestACancellationTakesItsExpiryFromTheBodyToo(t *testing.T) {
	t.Parallel()
	g, expires := newGrid(t), time.Now().Add(time.Hour).Truncate(time.Second)
	profile := g.install(1)
	operation := fmt.Sprintf("POST /v1/trades/%v/cancellation", g.saveOffer(profile, g.offerToAnn(expires)).ID)
	call := g.serveAgent(profile)
	var offer deal.Offer
	if call(operation, "", fmt.Appendf(nil, `{"expires": %q}`, expires.Format(time.RFC3339)), &offer); !offer.CancelBy.Equal(expires) {
		t.Errorf("it is open until %v", offer.CancelBy)
	}
	for _, body := range []string{"", "{}", "null"} {
		if status := call(operation, "", []byte(body), nil); status != 200 {
			t.Errorf("with the body %q it gets %d", body, status)
		}
	}
}

func TestOnlyAGoodOfferSavesAPledge(t *testing.T) {
	t.Parallel()
	g := newGrid(t)
	call, request := g.serveAgent(g.install(1)), proposal("2030-01-01T00:00:00Z", time.Time{})
	dated := call("POST /v1/offers", client.NewKey(), request, nil)
	expiring := call("POST /v1/offers", "expiring", proposal("2030-01-01T00:00:00Z", time.Now().Add(time.Hour)), nil)
	wrong := call("POST /v1/offers", "k", proposal("2031-01-01T00:00:00Z", time.Time{}), nil)
	if dated != 200 || expiring != 200 || wrong != 400 || g.trades() != 2 {
		t.Fatalf("the offers get %d, %d and %d, and save %d trades", dated, expiring, wrong, g.trades())
	}
	var first, again deal.Offer
	call("POST /v1/offers", "k", request, &first)
	time.Sleep(time.Second)

	lost := g.install(1)
	g.replaceKeysOf("ann", lost)
	status := g.serveAgent(lost)("POST /v1/offers", `"k"`, request, &again)
	if open := time.Until(first.Expires); status != 200 || again.Deal != first.Deal || g.trades() != 3 || (open-deal.DefaultValidity).Abs() > ample {
		t.Errorf("after a lost disk and a new key the repeat gets %d, the ledger has %d trades, and the offer is open for %v", status, g.trades(), open)
	}
}

// A block was proposed just before an outage of an hour, and is sealed as the ledger comes back.
func TestABlockFromBeforeAnOutageDoesNotSetTheClock(t *testing.T) {
	t.Parallel()
	g := newGrid(t)
	g.HandoverAgo(time.Hour + time.Second)
	var tips atomic.Int32
	g.bad.set(vice{gate: func(_ context.Context, procedure string) error {
		if procedure != api.GatewayServiceTipProcedure {
			return nil
		}
		switch tips.Add(1) { // every third asks for a block
		case 3:
			g.HandoverAgo(time.Hour)
		case 6:
			g.Handover()
		}
		return nil
	}})
	m := g.connect(t, client.Options{Roster: g.first, Patience: ample}).Member(readtest.Author).Via("bad")
	now, err := m.Now(t.Context())
	g.must(err)
	if clock, _ := m.Clock(); time.Since(now) > 30*time.Minute || time.Since(clock) > 30*time.Minute {
		t.Errorf("the ledger's time is taken to be %v ago, and new keys are dated %v ago", time.Since(now), time.Since(clock))
	}
}
