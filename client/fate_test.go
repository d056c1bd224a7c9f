package client_test

import (
	"crypto/sha256"
	"crypto/tls"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"testing"
	"time"

	"tidewater.example/sealed/api"
	"tidewater.example/sealed/client"
	"tidewater.example/sealed/deal"
	"tidewater.example/sealed/internal/base/quorum"
	"tidewater.example/sealed/internal/net/pin"
	"tidewater.example/sealed/internal/protocol/ledger"
	"tidewater.example/sealed/internal/protocol/read"
	"tidewater.example/sealed/internal/protocol/read/readtest"
	"tidewater.example/sealed/internal/service/agent"
	"tidewater.example/sealed/office"
)

// officeSaying returns an office that gives one answer to every call. Ann runs it, so that the roster needs no other member.
func (g *grid) officeSaying(answer string) client.Office {
	server := httptest.NewUnstartedServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { io.WriteString(w, answer+"\n") }))
	server.TLS = pin.Server(readtest.Author.Signer())
	server.TLS.ClientAuth = tls.RequireAnyClientCert
	server.Config.ErrorLog = slog.NewLogLogger(slog.DiscardHandler, 0)
	server.StartTLS()
	g.t.Cleanup(server.Close)
	return client.Office{Address: server.Listener.Addr().String(), Member: "ann"}
}

// idleOffice returns one that lacks nothing, and knows of no acceptance.
func (g *grid) idleOffice() client.Office { return g.officeSaying(`{"end":{"losses":[]}}`) }

// installWith is install for ann, with some offices in the order in which they are to be asked.
func (g *grid) installWith(offices ...client.Office) string {
	profile := g.install(1)
	var text []byte
	for i, o := range offices {
		text = fmt.Appendf(text, "[[office]]\naddress = %q\nmember = %q\npriority = %d\n", o.Address, o.Member, i)
	}
	g.must(os.WriteFile(filepath.Join(profile, office.ContactFile), text, 0o600))
	return profile
}

func (g *grid) realOffice() client.Office {
	contact, _ := g.runOffice()
	return client.Office(contact)
}

// acceptShortOffer returns an offer that was accepted under a dated key, and has expired since. On a busy machine the acceptance may
// be late, and then waits for a block past the deadline, which this ledger seals only when it is told to. The next offer lasts longer.
func (g *grid) acceptShortOffer(o *client.Outbox) (*deal.Offer, *client.Receipt) {
	for life := 2 * time.Second; life < ample; life *= 2 {
		offer, key := g.offerToAnn(time.Now().Add(life)), client.NewKey()
		first, _, err := deal.AcceptUnder(within(g.t, time.Until(offer.Deadline())), o, offer, key)
		g.expireNow(offer)
		if err != nil {
			first, _, err = deal.AcceptUnder(within(g.t, ample), o, offer, key) // the first attempt may have been saved
		}
		if err == nil {
			return offer, first
		}
	}
	g.t.Fatal("no offer was accepted in time")
	return nil, nil
}

// definitely repeats an acceptance while no office has answered, as one on a busy machine may not in time.
func (g *grid) definitely(o *client.Outbox, offer *deal.Offer, key string) (receipt *client.Receipt, err error) {
	repeatUntil(g.t, "an office has answered", func() bool {
		receipt, _, err = deal.AcceptUnder(within(g.t, ample), o, offer, key)
		return !errors.Is(err, client.ErrUnknownFate)
	})
	return receipt, err
}

func TestAnOfferThatAnotherKeyHasAcceptedIsNeverRefused(t *testing.T) {
	t.Parallel()
	g := newMarket(t)
	_, o := g.start(g.installWith(g.realOffice()))
	expired, first := g.acceptShortOffer(o)
	outdated := g.offerToAnn(time.Now().Add(time.Hour))
	second, err := g.definitely(o, outdated, client.NewKey())
	g.must(err)
	g.replaceKeys("bob", newBob)
	for offer, want := range map[*deal.Offer]*client.Receipt{expired: first, outdated: second} {
		dated, undated := client.NewKey(), fmt.Sprint("buy-", want.Position)
		for _, key := range []string{"", dated, dated, undated, undated} {
			if again, err := g.definitely(o, offer, key); err != nil || again.ID != want.ID {
				t.Errorf("under %q the repeat of trade %d gives %v", key, want.Position, err)
			}
		}
	}
	if r, err := g.definitely(o, g.offerToAnn(time.Now().Add(-time.Minute)), client.NewKey()); r != nil || !errors.Is(err, deal.ErrExpiredOffer) {
		t.Errorf("an offer that nobody has accepted gives %v", err)
	}
}

func TestNoOfferIsCalledExpiredWithoutTheWordOfAnOfficeThatLacksNothing(t *testing.T) {
	t.Parallel()
	g := newGrid(t)
	offer, stranger := g.offerToAnn(time.Now().Add(-time.Minute)), g.order(g.install(1), "plain", body)
	g.HandoverAgo(0)
	lacking := g.officeSaying(`{"end":{"losses":[{"from":"2020-01-01T00:00:00Z","until":"2020-01-01T00:00:00Z"}]}}`)
	lying := g.officeSaying(fmt.Sprintf(`{"item":{"deal":"%v","position":1,"id":"%v"}}`+"\n"+`{"end":{"losses":[]}}`, offer.Deal, stranger.ID))
	for name, profile := range map[string]string{
		"none": g.install(1), "a silent one": g.installWith(g.officeSaying("")), "one that lacks trades": g.installWith(lacking), "a liar": g.installWith(lying),
	} {
		_, o := g.start(profile)
		r, err := deal.Accept(within(t, ample), o, offer)
		if r != nil || !errors.Is(err, client.ErrUnknownFate) || client.IsFinal(err) || len(g.listed(o)) > 0 {
			t.Errorf("with %s for an office, the acceptance gives %v", name, err)
		}
	}
	_, o := g.start(g.installWith(lacking, lying, g.idleOffice()))
	if _, err := g.definitely(o, offer, ""); !errors.Is(err, deal.ErrExpiredOffer) {
		t.Errorf("with a sound office after those, it gives %v", err)
	}
}

func TestAnOfferDoesNotLapseAtAnOfficeThatLacksATradeOfItsLife(t *testing.T) {
	t.Parallel()
	g := newMarket(t)
	g.HandoverAgo(0)
	g.Trade(1, 100)
	lost := g.Blocks()[len(g.Blocks())-1].Header.TimeMs
	at := time.UnixMilli(int64(lost))
	time.Sleep(time.Until(at.Add(10 * time.Millisecond)))
	g.Decree(&ledger.Decree{Act: ledger.WriteOff, Lost: ledger.Spans{{First: 1, Last: 1}}})
	hiding := vice{relays: func(*read.Query) quorum.Seats { return 1 }}
	g.bad.set(hiding)
	g.good.set(hiding)
	contact, _ := g.runOffice()
	after := at.Add(2 * time.Millisecond)
	fates, err := office.New(g.member(1), contact).Fates(within(t, ample),
		office.Offered{Deadline: after}, office.Offered{Deadline: after, Made: at}, office.Offered{Deadline: after, Made: at.Add(time.Millisecond)},
		office.Offered{Deadline: at}, office.Offered{Deadline: at, Ledger: [32]byte{1}})
	g.must(err)
	for i, want := range []office.State{office.OfferUnknown, office.OfferUnknown, office.OfferLapsed, office.OfferLapsed, office.OfferUnknown} {
		if fates[i].State != want {
			t.Errorf("offer %d is %s, not %s", i, fates[i].State, want)
		}
	}
}

func TestAKeyThatIsToldOfAnEarlierAcceptanceAcceptsNoOtherOffer(t *testing.T) {
	t.Parallel()
	g, ctx := newGrid(t), within(t, ample)
	offer, other := g.offerToAnn(time.Now().Add(time.Hour)), g.offerToAnn(time.Now().Add(2*time.Hour))
	first := g.saveOffer(g.install(1), offer)
	_, o := g.start(g.install(1))
	for range 2 {
		if again, _, err := deal.AcceptUnder(ctx, o, offer, "buy-17"); err != nil || again.ID != first.ID {
			t.Errorf("the repeat gives %v", err)
		}
	}
	if _, _, err := deal.AcceptUnder(ctx, o, other, "buy-17"); !errors.Is(err, client.ErrReplayed) {
		t.Errorf("another offer under the key gives %v", err)
	}
}

func TestAnOfferThatItsMakerSignsAgainIsTheSameOrder(t *testing.T) {
	t.Parallel()
	g, ctx, key := newGrid(t), within(t, ample), client.NewKey()
	_, o := g.start(g.install(1))
	offer := g.offerToAnn(time.Now().Add(time.Hour))
	first, _, err := deal.AcceptUnder(ctx, o, offer, key)
	g.must(err)
	g.replaceKeys("bob", newBob)
	g.must(offer.Sign(client.NewKeys([32]byte{newBob})))
	if again, repeated, err := deal.AcceptUnder(ctx, o, offer, key); err != nil || !repeated || again.ID != first.ID {
		t.Errorf("the repeat gives %v", err)
	}
}

func TestAnAcceptanceThatCameTooLateDoesNotStandInAWithdrawalsWay(t *testing.T) {
	t.Parallel()
	g := newGrid(t)
	m, _ := g.start(g.installWith(g.idleOffice()))
	for expiry, want := range map[time.Duration]error{-time.Minute: nil, time.Hour: client.ErrReplayed} {
		offer := g.offerToAnn(time.Now().Add(expiry))
		g.saveOffer(g.install(1), offer)
		if _, err := g.withdrawDefinitely(m, offer.Reference()); !errors.Is(err, want) {
			t.Errorf("with an offer that expires in %v, the withdrawal gives %v", expiry, err)
		}
	}
}

func TestAnOfferWhoseDealWasCancelledIsNotAccepted(t *testing.T) {
	t.Parallel()
	g, ctx := newMarket(t), within(t, ample)
	contact, offer := g.realOffice(), g.offerToAnn(time.Now().Add(time.Hour))
	m, o := g.start(g.installWith(contact))
	cancellation, err := deal.ProposeCancel(ctx, g.member(2), &offer.Terms, offer.Expires)
	g.must(err)
	_, err = deal.Accept(ctx, o, cancellation)
	g.must(err)
	if r, err := g.definitely(o, offer, client.NewKey()); r != nil || !errors.Is(err, deal.ErrBadOffer) {
		t.Errorf("the acceptance gives %v", err)
	}
	fates, err := office.New(m, office.Contact(contact)).Fates(ctx, office.Offered{Deal: offer.Deal, Deadline: offer.Expires})
	if err != nil || fates[0].State != office.OfferEnded {
		t.Errorf("the offer's fate is %v: %v", fates, err)
	}
}

// cancelledElsewhere returns an open offer whose deal has been cancelled, by a copy of the taker's profile that the test does not keep.
func (g *grid) cancelledElsewhere(life time.Duration) *deal.Offer {
	ctx, offer := within(g.t, ample), g.offerToAnn(time.Now().Add(life))
	_, outbox := g.start(g.install(1))
	cancellation, err := deal.ProposeCancel(ctx, g.member(2), &offer.Terms, offer.Expires)
	g.must(err)
	_, err = deal.Accept(ctx, outbox, cancellation)
	g.must(err)
	return offer
}

func TestOneOfficesWordOnAnEndingGivesWayToTheLedgerAndToAnother(t *testing.T) {
	t.Parallel()
	g := newMarket(t)
	honest, cancelled := g.realOffice(), g.cancelledElsewhere(time.Hour)
	open := g.offerToAnn(time.Now().Add(2 * time.Hour))
	liar := client.Office(g.fakeOffice(`{"end":{"losses":[],"endings":[{"deal":"` + open.Deal.String() + `","position":1}]}}`))
	denier, dead := client.Office(g.fakeOffice(`{"end":{"losses":[]}}`)), client.Office(g.fakeOffice(""))
	older := client.Office(g.fakeOffice(`{"end":{}}`))
	for i, c := range []struct {
		offer         *deal.Offer
		first, second client.Office
		want          error
	}{{cancelled, honest, denier, deal.ErrBadOffer}, {open, liar, dead, deal.ErrBadOffer}, {open, liar, older, deal.ErrBadOffer}, {open, liar, honest, nil}} {
		m, _ := g.start(g.install(1))
		m.NoteCancellation(c.offer.Deal)
		c.second.Priority = 1
		o, err := m.WithOffices(c.first, c.second).Outbox(t.TempDir())
		g.must(err)
		if _, err := g.definitely(o, c.offer, client.NewKey()); !errors.Is(err, c.want) {
			t.Errorf("acceptance %d gives %v", i, err)
		}
	}
}

func TestACopyThatHasHeardOfACancellationDoesNotAcceptItsOffer(t *testing.T) {
	t.Parallel()
	g, ctx := newMarket(t), within(t, ample)
	contact, offer := g.realOffice(), g.cancelledElsewhere(time.Hour)
	for way, hear := range map[string]func(*office.Client){
		"a listing": func(o *office.Client) {
			for _, err := range o.Inbox(ctx, office.Query{}) {
				g.must(err)
			}
		},
		"a watch": func(o *office.Client) {
			for news, err := range o.Watch(office.Cursor{}).Follow(ctx) {
				if g.must(err); len(news.Items) > 0 {
					break
				}
			}
		},
		"its fate": func(o *office.Client) {
			_, err := o.Fates(ctx, office.Offered{Deal: offer.Deal, Deadline: offer.Expires})
			g.must(err)
		},
	} {
		m, outbox := g.start(g.installWith(contact))
		hear(office.New(m, office.Contact(contact)))
		if _, err := g.definitely(outbox, offer, client.NewKey()); !errors.Is(err, deal.ErrBadOffer) {
			t.Fatalf("after %s the acceptance gives %v", way, err)
		}
	}
}

// Both gateways hold the call's own trade, while another process sends the same entry through one that comes to serve.
func TestAnAcceptanceThatAFlushHasSentIsNoRepeat(t *testing.T) {
	simulated(t, func(t *testing.T, g *grid, p *post) {
		dir, offer := t.TempDir(), g.offerToAnn(time.Now().Add(time.Hour))
		open := func() *client.Outbox {
			o, err := p.member(g, readtest.Author).Outbox(dir)
			g.must(err)
			return o
		}
		flusher, flushed := open(), false
		p.set(beforeSubmit(func() error {
			if !flushed {
				flushed = true
				p.set(vice{})
				time.Sleep(5 * time.Second)
				_, err := flusher.Flush(t.Context())
				g.must(err)
			}
			return nil
		}))
		if _, err := deal.Accept(t.Context(), open(), offer); err != nil {
			t.Errorf("the only acceptance gives %v", err)
		}
		if _, err := deal.Accept(t.Context(), open(), offer); !errors.Is(err, client.ErrReplayed) {
			t.Errorf("its repeat gives %v", err)
		}
	})
}

func TestTheOrderOfARemovedMemberStaysQueued(t *testing.T) {
	t.Parallel()
	g, ctx := newGrid(t), within(t, ample)
	m, o := g.start(g.install(1))
	entry, err := o.Add(ctx, request("order"))
	g.must(err)
	g.removeMember("ann")
	_, _, err = m.RosterInForce(ctx)
	g.must(err)
	if _, _, err := o.Send(ctx, entry); !errors.Is(err, client.ErrBadConfig) || g.listed(o)[0].Failure != nil {
		t.Errorf("the order gives %v, and the outbox has %+v", err, g.listed(o))
	}
}

func TestAnAgentThatHasLostItsDiskSignsNoOtherTermsUnderAKey(t *testing.T) {
	t.Parallel()
	g := newGrid(t)
	for _, key := range []string{"k", client.NewKey()} {
		for i, start := range []string{"2030-01-01T00:00:00Z", "2030-01-01T01:00:00Z"} { // each agent has a disk of its own
			if status := g.serveAgent(g.install(1))("POST /v1/offers", key, proposal(start, time.Time{}), nil); status != []int{200, 422}[i] {
				t.Errorf("offer %d under %q gets %d", i, key, status)
			}
		}
	}
	for trade, err := range g.as(readtest.Author).Find(within(t, ample), 1, false) {
		t.Errorf("a pledge passes for the member's trade %d: %v", trade.Position, err)
	}
}

func TestAnAgentSignsARepeatedOfferWithItsPresentKey(t *testing.T) {
	t.Parallel()
	g, request := newGrid(t), proposal("2030-01-01T00:00:00Z", time.Now().Add(time.Hour))
	profile := g.install(1)
	var first, again deal.Offer
	g.serveAgent(profile)("POST /v1/offers", "k", request, &first)
	profile = g.backUp(profile)
	g.replaceKeysOf("ann", profile)
	g.serveAgent(profile)("POST /v1/offers", "k", request, &again)
	if _, err := again.Body(); err != nil || again.Deal != first.Deal || again.Key == first.Key {
		t.Errorf("the repeat is %+v: %v", again, err)
	}
}

func TestAnAgentCancelsOneDealUnderAKey(t *testing.T) {
	t.Parallel()
	g := newGrid(t)
	call := g.serveAgent(g.install(1))
	for i, want := range []int{200, 422} { // the deals differ only in their expiries
		trade := g.saveOffer(g.install(1), g.offerToAnn(time.Now().Add(time.Duration(i+1)*time.Hour)))
		if status := call(fmt.Sprintf("POST /v1/trades/%v/cancellation", trade.ID), "cancel", nil, nil); status != want {
			t.Errorf("the cancellation of deal %d gets %d", i, status)
		}
	}
}

func (g *grid) offerText(open time.Duration) []byte {
	text, err := json.Marshal(g.offerToAnn(time.Now().Add(open)))
	g.must(err)
	return text
}

func TestAnAgentGivesAnAcceptanceItsOwnReceiptAfterASecondKey(t *testing.T) {
	t.Parallel()
	g, key := newGrid(t), client.NewKey()
	call, offer := g.serveAgent(g.install(1)), g.offerText(time.Hour)
	var first, again agent.Receipt
	call("POST /v1/deals?wait=300", key, offer, &first)
	call("POST /v1/deals?wait=300", "", offer, nil)
	var status int
	repeatUntil(t, "the ledger has answered in time", func() bool {
		status = call("POST /v1/deals?wait=300", key, offer, &again)
		return status != 503
	})
	if status != 200 || again.ID != first.ID {
		t.Errorf("the repeat gets %d and trade %v", status, again.ID)
	}
}

func TestAnOrderThatWaitsUnderOneKeyKeepsNoOfferFromAnother(t *testing.T) {
	t.Parallel()
	g := newGrid(t)
	call, offer := g.serveAgent(g.install(1)), g.offerText(time.Hour)
	defer g.holdTrades()()
	plain, slip := call("POST /v1/trades?to=bob&wait=0", "order", body, nil), call("POST /v1/deals?wait=0", "order", offer, nil)
	if fresh := call("POST /v1/deals?wait=0", client.NewKey(), offer, nil); plain != 202 || slip != 503 || fresh != 202 {
		t.Errorf("the requests get %d, %d and %d", plain, slip, fresh)
	}
}

// writeAgentRecord writes a file of agent/keys, as earlier builds did.
func (g *grid) writeAgentRecord(profile, operation, key string, record any) {
	name, err := json.Marshal([]string{operation, key})
	g.must(err)
	line, err := json.Marshal(record)
	sum, dir := sha256.Sum256(name), filepath.Join(profile, "agent", "keys")
	content := fmt.Appendf(nil, "%s\n%x\n", line, sha256.Sum256(line))
	g.must(err, os.MkdirAll(dir, 0o700), os.WriteFile(filepath.Join(dir, fmt.Sprintf("%x", sum[:16])), content, 0o600))
}

func TestAnAgentRepeatsAnEarlierBuildsAcceptanceUnderAKeyThatIsInvalidNow(t *testing.T) {
	t.Parallel()
	g := newGrid(t)
	profile, offer := g.install(1), g.offerToAnn(time.Now().Add(time.Hour))
	first := g.saveOffer(profile, offer)
	g.writeAgentRecord(profile, "acceptor", offer.Reference(), map[string]string{"key": "at:noon/17"})
	text, err := json.Marshal(offer)
	g.must(err)
	var again agent.Receipt
	if status := g.serveAgent(profile)("POST /v1/deals?wait=300", "at:noon/17", text, &again); status != 200 || again.ID != first.ID {
		t.Errorf("the repeat gets %d", status)
	}
}

func TestAnEarlierBuildsOfferThatExpiresAfter2106IsOpen(t *testing.T) {
	t.Parallel()
	g := newGrid(t)
	g.replaceKeys(deal.Office, settlementSeed)
	profile, offer := g.installWith(g.idleOffice()), g.offerToAnn(time.Unix(1<<32+1000, 0))
	g.writeAgentRecord(profile, "offer", "k", map[string]any{"request": "any", "offer": offer})
	var fate agent.Fate
	if g.serveAgent(profile)("GET /v1/offers/"+offer.Deal.String(), "", nil, &fate); fate.State != office.OfferOpen {
		t.Errorf("the offer is %+v", fate)
	}
}

func (g *grid) removeMember(name string) {
	r := g.withNewKeys(name, 0)
	r.Cards = r.Cards[:len(r.Cards)-1]
	g.enact(r)
}

func TestAGatewaySeesTheSameCallsWhateverAnOffersFate(t *testing.T) {
	t.Parallel()
	g := newMarket(t)
	accepted, open := g.offerToAnn(time.Now().Add(time.Hour)), g.offerToAnn(time.Now().Add(2*time.Hour))
	g.saveOffer(g.install(1), accepted)
	apart := newFake(t, g.World, "apart") // so that the office's own calls are not counted
	l, err := client.Connect(g.Genesis, client.Options{Roster: g.inForce, Gateways: []client.Gateway{apart.Gateway}})
	g.must(err)
	t.Cleanup(l.Close)
	contact, _ := g.runOfficeAs(l.Member(readtest.Settlement), filepath.Join(t.TempDir(), "books.db"))
	profile := g.installWith(client.Office(contact))
	g.must(os.WriteFile(filepath.Join(profile, agent.LimitsFile), []byte("max_days_past = 1\n"), 0o600)) // so that counting its deals is quick
	call := g.serveAgent(profile)
	tips := func(offer *deal.Offer) int {
		before := g.calls(api.GatewayServiceTipProcedure)
		if call("GET /v1/offers/"+offer.Deal.String(), "", nil, nil) != 200 {
			return 0
		}
		return g.calls(api.GatewayServiceTipProcedure) - before
	}
	// The agent also proves the tip while it counts its deals, which can make one pair equal by chance, but not five in a row.
	equal := 0
	repeatUntil(t, "both offers took as many proofs of the tip", func() bool {
		equal++
		if n := tips(accepted); n == 0 || n != tips(open) {
			equal = 0
		}
		return equal == 5
	})
}
