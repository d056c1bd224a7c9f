//go:build typescript

// Here both clients make, accept and judge deals, and must agree.

package client_test

import (
	"encoding/hex"
	"encoding/json"
	"os"
	"os/exec"
	"path/filepath"
	"reflect"
	"slices"
	"testing"
	"time"

	"tidewater.example/sealed/client"
	"tidewater.example/sealed/deal"
	"tidewater.example/sealed/internal/base/code"
	"tidewater.example/sealed/internal/ops/devnet"
	"tidewater.example/sealed/internal/service/books/markettest"
	"tidewater.example/sealed/office"
)

// A verdict is the part of TypeScript's that the tests look at.
type verdict struct {
	Kind, Refusal, Author, To, Reason string
	Deal                              deal.ID
	Alone                             bool
	Revision, AmountWh                uint64
}

func accepting(profile, key string, offer *deal.Offer) task {
	return task{Profile: profile, Verb: "accept", Key: key, Offer: offer}
}

// offers makes a call, and has Go check the offer that it gives.
func (s *script) offers(r task) *deal.Offer {
	s.Helper()
	offer, err := deal.ParseOffer(s.expect("", r).Offer)
	must(s.T, err)
	return offer
}

// saleOf returns the terms of a sale in the past, with no expiry.
func saleOf(seller, buyer string, wh uint64) deal.Terms {
	start := time.Date(2025, time.June, 1, 12, 0, 0, 0, time.UTC)
	return deal.Terms{Seller: seller, Buyer: buyer, Price: 70_000, AmountWh: wh, Start: start, End: start.Add(15 * time.Minute)}
}

func TestTypeScriptJudgesAlteredBodiesAsGoDoes(t *testing.T) {
	t.Parallel()
	m, terms := markettest.New(t, "ann", "bob"), markettest.Terms("ann", "bob", 5000)
	terms.Price, terms.Note = -70_000, "\ufeffé"
	terms.Extensions = []byte("\xa4\x0a\x62ok\x0b\x40\x0c\x3b\x7f\xff\xff\xff\xff\xff\xff\xff\x1b\x7f\xff\xff\xff\xff\xff\xff\xff\x00")
	var vectors []map[string]any
	note := func(saved client.Trade, body []byte) {
		saved.Body = body
		v, err := deal.Judge(&saved, m.Roster)
		must(t, err)
		vector := map[string]any{
			"Ledger": m.Roster.Ledger, "Author": v.Author, "To": v.To, "AuthorKey": saved.Author, "ToKey": saved.To.Sign, "Time": saved.Time,
			"Body": hex.EncodeToString(body), "Verdict": v.Refusal,
		}
		if v.Refusal == "" {
			vector["Verdict"] = v.Kind
		}
		if v.Terms != nil {
			vector["Deal"] = v.Deal
		}
		vectors = append(vectors, vector)
	}
	vary := func(saved *client.Trade, values ...byte) {
		for i, was := range saved.Body {
			note(*saved, saved.Body[:i+1])
			note(*saved, slices.Delete(slices.Clone(saved.Body), i, i+1))
			for _, value := range append(values, was^0x80) {
				changed := slices.Clone(saved.Body)
				changed[i] = value
				note(*saved, changed)
			}
		}
	}
	// No party signs the office's bodies, so many of their variants are valid. The values are heads of CBOR's types.
	heads := []byte{0, 1, 9, 0x17, 0x18, 0x1a, 0x1b, 0x1c, 0x20, 0x3a, 0x40, 0x41, 0x4c, 0x5f, 0x60, 0x61, 0x80, 0xa0, 0xa1, 0xbf, 0xc2, 0xf4, 0xf6, 0xf9}
	vary(m.Void(terms, "ann"), heads...)
	vary(m.Adjust(terms, "bob", 2, 600), heads...)
	vary(m.Deal(terms))
	vary(m.Cancel(terms))
	vary(m.OneSided(terms))

	path := filepath.Join(t.TempDir(), "verdicts.json")
	text, err := json.Marshal(vectors)
	must(t, err, os.WriteFile(path, text, 0o600))
	cmd := exec.CommandContext(t.Context(), "node", typescriptDir+"/dist/test/deals.test.js")
	cmd.Env = append(os.Environ(), "SEALED_VERDICTS="+path)
	if out, err := cmd.CombinedOutput(); err != nil {
		t.Errorf("of %d bodies: %v: %s", len(vectors), err, out)
	}
}

func TestTypeScriptAndGoMakeOneOfferUnderAKey(t *testing.T) {
	g, ts := scriptedGrid(t)
	g.HandoverAgo(0)
	profile, key, terms := g.install(ann), client.NewKey(), saleOf("bob", "ann", 5000)
	terms.Price, terms.Note, terms.Extensions = -1, "<é>\x00", []byte("\xa1\x0a\x64wind")
	gopher, _ := g.start(g.install(ann))
	want, err := deal.ProposeOnce(within(t, ample), gopher, key, terms)
	must(t, err)
	if got := ts.offers(task{Profile: profile, Verb: "propose", Key: key, Terms: &terms}); !reflect.DeepEqual(got, want) {
		t.Errorf("TypeScript offers %+v, and Go %+v", got, want)
	}

	refuses := func(why code.Code, key string, terms deal.Terms) {
		t.Helper()
		ts.expect(why, task{Profile: profile, Verb: "propose", Key: key, Terms: &terms})
	}
	dated := func(ahead time.Duration) string {
		return "at:" + time.Now().Add(ahead).UTC().Format(time.RFC3339) + "/bid"
	}
	refuses(code.Malformed, "auction-9", terms)
	refuses(code.TooEarly, dated(time.Hour), terms)
	timed := terms
	timed.Expires = time.Now().Add(2 * time.Hour).Truncate(time.Second).UTC()
	refuses(code.TooEarly, dated(time.Hour), timed)
	timed.Expires = time.Unix(1<<32, 0).UTC()
	refuses(code.Malformed, key, timed)
	refuses(code.ExpiredOffer, dated(-time.Hour), terms)
	refuses(code.Malformed, key, saleOf("bob", "eve", 1))
	refuses(code.UnknownMember, key, saleOf("ann", "nobody", 1))
}

func TestTypeScriptAcceptsAnOfferOnce(t *testing.T) {
	g, ts := scriptedGrid(t)
	g.HandoverAgo(0)
	profile, key := g.installWith(g.idleOffice()), client.NewKey()
	offerFor := func(d time.Duration) *deal.Offer { return g.offerToAnn(time.Now().Add(d)) }
	first, second, third := offerFor(time.Hour), offerFor(2*time.Hour), offerFor(3*time.Hour)

	ts.answers(g, accepting(profile, key, first), 1, "")
	_, outbox := g.start(g.install(ann))
	if r, repeated, err := deal.AcceptUnder(within(t, ample), outbox, first, key); err != nil || !repeated || r.Position != 1 {
		t.Errorf("Go repeats the acceptance, and gets %v", err)
	}
	ts.answers(g, accepting(profile, key, second), 1, code.Replayed)
	g.saveOffer(g.install(ann), second)
	ts.answers(g, accepting(profile, "", second), 2, "")
	ts.answers(g, accepting(profile, "order-17", second), 2, "")
	ts.answers(g, accepting(profile, "order-17", third), 3, code.Replayed)

	ts.answers(g, accepting(g.install(bob), "", third), 0, code.ForeignOffer)
	altered, foreign := *third, *third
	altered.AmountWh++
	foreign.Ledger[0]++
	must(t, foreign.Sign(client.NewKeys([32]byte{bob})))
	ts.answers(g, accepting(profile, "", &altered), 0, code.BadOffer)
	ts.answers(g, accepting(profile, "", &foreign), 0, code.ForeignOffer)

	expired, savedLate := offerFor(-time.Minute), offerFor(-2*time.Minute)
	ts.answers(g, accepting(profile, client.NewKey(), expired), 0, code.ExpiredOffer)
	g.saveOffer(g.install(ann), savedLate)
	ts.answers(g, accepting(profile, "", savedLate), 4, code.ExpiredOffer)
	ts.answers(g, task{Profile: profile, Verb: "withdraw", Key: savedLate.Reference()}, 4, "")
	ts.answers(g, task{Profile: g.install(ann), Verb: "withdraw", Key: savedLate.Reference()}, 0, code.Unavailable)
	ts.answers(g, accepting(g.install(ann), client.NewKey(), expired), 0, code.Unavailable)

	// A replaced key ends its offers, and leaves its deals standing.
	g.replaceKeys("bob", newBob)
	ts.answers(g, accepting(profile, client.NewKey(), third), 0, code.BadOffer)
	ts.answers(g, accepting(profile, key, first), 1, "")
	ts.answers(g, accepting(profile, client.NewKey(), second), 2, "")
	must(t, third.Sign(client.NewKeys([32]byte{newBob})))
	ts.answers(g, accepting(profile, client.NewKey(), third), 6, "")
	must(t, first.Sign(client.NewKeys([32]byte{newBob})))
	ts.answers(g, accepting(profile, key, first), 1, "")
}

func TestTypeScriptRefusesNoOfferThatIsAccepted(t *testing.T) {
	g, ts := scriptedGrid(t)
	marketOn(g)
	profile := g.installWith(g.realOffice())
	_, outbox := g.start(profile)
	undated := accepting(profile, "order-17", g.offerToAnn(time.Now().Add(time.Hour)))
	ts.answers(g, undated, 1, "")
	expired, first := g.acceptShortOffer(outbox)
	_, err := g.definitely(outbox, expired, "") // so the office has caught up
	must(t, err)
	ts.answers(g, accepting(profile, "", expired), first.Position, "")
	ts.answers(g, accepting(profile, client.NewKey(), expired), first.Position, "")
	ts.answers(g, accepting(profile, client.NewKey(), g.offerToAnn(time.Now().Add(-time.Minute))), 0, code.ExpiredOffer)
	g.removeMember("bob")
	ts.answers(g, accepting(profile, client.NewKey(), g.offerToAnn(time.Now().Add(time.Minute))), 0, code.UnknownMember)
	ts.answers(g, undated, 1, "")
}

func TestTypeScriptAcceptsNoOfferThatItKnowsToBeCancelled(t *testing.T) {
	g, ts := scriptedGrid(t)
	marketOn(g)
	profile, ctx := g.installWith(g.realOffice()), within(t, ample)
	heard := g.cancelledElsewhere(time.Hour)
	ts.expect("", task{Profile: profile, Verb: "watch"})
	for len(ts.expect("", task{Profile: profile, Verb: "news"}).News.Items) == 0 {
	}
	ts.answers(g, accepting(profile, client.NewKey(), heard), 0, code.BadOffer)

	accepted := g.offerToAnn(time.Now().Add(2 * time.Hour))
	cancellation, err := deal.ProposeCancel(ctx, g.member(bob), &accepted.Terms, accepted.Expires)
	must(t, err)
	unwatched := g.installWith(g.realOffice())
	ts.answers(g, accepting(unwatched, client.NewKey(), cancellation), 2, "")
	ts.answers(g, accepting(unwatched, client.NewKey(), accepted), 0, code.BadOffer)

	// An offer to cancel that nobody has accepted ends nothing.
	signed := g.offerToAnn(time.Now().Add(3 * time.Hour))
	ts.offers(task{Profile: unwatched, Verb: "proposeCancel", Offer: signed})
	ts.answers(g, accepting(unwatched, client.NewKey(), signed), 3, "")
}

// Only a block at or past the deadline proves that no earlier attempt can still be saved in time.
func TestTypeScriptCallsNoOfferExpiredWhileTheLedgerStandsBeforeItsDeadline(t *testing.T) {
	g, ts := scriptedGrid(t)
	g.HandoverAgo(time.Minute)
	g.atSubmit(func() error { return client.ErrUnavailable })
	r := accepting(g.install(ann), "", g.offerToAnn(time.Now().Add(-time.Second)))
	r.TimeoutMs = 2000
	ts.answers(g, r, 0, code.Unavailable)
}

func TestTypeScriptDealsAreBilled(t *testing.T) {
	c := newCluster(t, devnet.Options{Dealers: 4, Office: true})
	ctx := within(t, 5*time.Minute)
	must(t, c.Up(ctx))
	gopher, ts, profile := openMember(t, c, "m0"), newScript(t), c.ProfileDir("m1")
	outbox, err := gopher.Outbox(t.TempDir())
	must(t, err)
	judges := func(id client.ID, want verdict) {
		t.Helper()
		if got := ts.expect("", task{Profile: profile, Verb: "judge", ID: id}).Verdict; got != want {
			t.Errorf("TypeScript's verdict is %+v, in place of %+v", got, want)
		}
	}
	goAccepts := func(r task) *deal.Offer {
		offer := ts.offers(r)
		receipt, err := deal.Accept(ctx, outbox, offer)
		must(t, err)
		judges(receipt.ID, verdict{Kind: string(offer.Kind), Author: "m0", To: "m1", Deal: offer.Deal})
		return offer
	}
	sells := func(wh uint64) *deal.Offer {
		return goAccepts(task{Profile: profile, Verb: "propose", Key: client.NewKey(), Terms: new(saleOf("m1", "m0", wh))})
	}
	scriptAccepts := func(offer *deal.Offer, err error) {
		must(t, err)
		ts.saves(c.Genesis, accepting(profile, client.NewKey(), offer))
	}

	adjusted, voided := sells(1000), sells(20_000)
	scriptAccepts(deal.Propose(ctx, gopher, saleOf("m0", "m1", 7)))
	goAccepts(task{Profile: profile, Verb: "proposeCancel", Offer: sells(300_000)})
	scriptAccepts(deal.ProposeCancel(ctx, gopher, &sells(4_000_000).Terms, time.Time{}))

	clerk := openMember(t, c, deal.Office)
	told, err := deal.Adjust(ctx, clerk, &adjusted.Terms, 0, 600, "short")
	must(t, err)
	judges(told[0].ID, verdict{Kind: "adjust", Author: deal.Office, To: "m1", Deal: adjusted.Deal, Reason: "short", Revision: 1, AmountWh: 600})
	clerksOutbox, err := clerk.Outbox(t.TempDir())
	must(t, err)
	told, err = deal.Void(ctx, clerksOutbox, &voided.Terms, "stolen")
	must(t, err)
	judges(told[0].ID, verdict{Kind: "void", Author: deal.Office, To: "m1", Deal: voided.Deal, Reason: "stolen"})

	books, err := office.Open(openMember(t, c, "m1"), profile)
	must(t, err)
	var lines []office.Line
	period := office.Period{From: adjusted.Start, To: adjusted.End, Member: "m1"}
	_, err = books.Statement(ctx, period, func(l *office.Line) error {
		lines = append(lines, *l)
		return nil
	})
	if err != nil || len(lines) != 1 || lines[0].SoldWh.String() != "600" || lines[0].BoughtWh.String() != "7" {
		t.Errorf("the statement is %+v: %v", lines, err)
	}
}
