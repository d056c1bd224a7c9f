//go:build typescript

// Here both clients place orders under the same keys, and must give the same answers.

package client_test

import (
	"bytes"
	"context"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"tidewater.example/sealed/api"
	"tidewater.example/sealed/client"
	"tidewater.example/sealed/internal/base/code"
	"tidewater.example/sealed/internal/base/quorum"
	"tidewater.example/sealed/internal/base/wire"
	"tidewater.example/sealed/internal/protocol/committee"
	"tidewater.example/sealed/internal/protocol/ledger"
	"tidewater.example/sealed/internal/protocol/read"
	"tidewater.example/sealed/internal/protocol/read/readtest"
	"tidewater.example/sealed/internal/storage/oldrefs"
	"tidewater.example/sealed/internal/storage/profiles"
)

func placing(profile, key string) task {
	return task{Profile: profile, Verb: "place", Key: key, To: "bob", Body: body}
}

func withdrawing(profile, key string) task {
	return task{Profile: profile, Verb: "withdraw", Key: key}
}

// sameOrder is what placing asks for, as Go takes it.
func sameOrder(key string) client.Order {
	return client.Order{Reference: key, To: "bob", Body: func(_, _ client.Address) ([]byte, error) { return body, nil }}
}

// answers expects the position of a call's receipt, or 0 for none, and the code of its error.
func (s *script) answers(g *grid, r task, position uint64, want code.Code) reply {
	s.Helper()
	got, at := s.expect(want, r), uint64(0)
	if got.Receipt != nil {
		receipt, err := client.VerifyReceipt(g.Genesis, got.Receipt)
		must(s.T, err)
		at = receipt.Position
	}
	if at != position {
		s.Fatalf("%s of %q gets position %d, in place of %d", r.Verb, r.Key, at, position)
	}
	return got
}

func scriptedGrid(t *testing.T) (*grid, *script) {
	t.Parallel()
	return newGrid(t), newScript(t)
}

// withFormerKey makes a profile of ann's new key that has kept her old one.
func (g *grid) withFormerKey() string {
	p, err := profiles.Load(g.install(ann))
	g.must(err)
	g.must(p.ReplaceKey([32]byte{newAnn}))
	return p.Dir
}

func TestTypeScriptAndGoGiveAKeyOneID(t *testing.T) {
	g, ts := scriptedGrid(t)
	profile := g.install(ann)
	gopher, _ := g.start(profile)
	keys := []string{
		"order-17", "0190a8c4-7b1e-7000-8000-000000000000", "größe", "gro\u0308\u00dfe", "a b", "a\u200db", "😀", "AT:x", "at", "",
		gopher.NewKey(), ts.expect("", task{Profile: profile, Verb: "newKey"}).Key,
		"at:1970-01-01T00:00:00Z/", "at:2999-12-31T23:59:59Z/x", "at:2028-02-29T00:00:07Z/x/y", "at:2027-02-29T00:00:00Z/x", "at:2027-06-01T24:00:00Z/x",
		"at:1969-12-31T23:59:59Z/x", "at:3000-01-01T00:00:00Z/x", "at:2027-06-01T12:00:00Z", "at:2027-06-01T12:00:60Z/x", "at:2027-06-01T12:00:00.5Z/x", "at:",
		" a", "a\n", "\ufeffa", "a\u0085", "a\u00a0", "a\u200d", "a\u200bb", "a\tb", "a\x7fb", strings.Repeat("é", 512), strings.Repeat("é", 512) + "a",
		`"a"`, `""`, `"`, `"a"b"`, `"a\"`, `"a\n"`, `"\q"`, `"\'"`, `"\x41"`, `"\400"`, `"\u00e9"`, `"\ud800"`, `"\U0010ffff"`, `"\U00110000"`, `'a'`, "`a`",
	}
	for _, key := range keys {
		id, err := gopher.OrderID(key)
		if got := ts.call(task{Profile: profile, Verb: "orderId", Key: key}); got.Code != client.CodeOf(err) || got.ID != id {
			t.Errorf("%+q: TypeScript gives %v and %q, and Go %v and %v", key, got.ID, got.Message, id, err)
		}
	}
}

func TestTypeScriptAndGoShareOneTradeForAKey(t *testing.T) {
	g, ts := scriptedGrid(t)
	profile := g.install(ann)
	gopher, _ := g.start(g.install(ann))
	for i, key := range []string{gopher.NewKey(), "order-17"} {
		ours, theirs := uint64(2*i+1), uint64(2*i+2)
		first, again := ts.answers(g, placing(profile, key), ours, ""), ts.answers(g, placing(g.install(ann), key), ours, "")
		if first.Repeated || !again.Repeated || !g.places(gopher, sameOrder(key), ours, "") {
			t.Errorf("%q: a new order is called a repeat, or a repeat new", key)
		}
		g.places(gopher, sameOrder(key+"/go"), theirs, "")
		order := placing(profile, key+"/go")
		ts.answers(g, order, theirs, "")
		order.Body = []byte("another body")
		ts.answers(g, order, theirs, code.Replayed)
		for _, to := range []string{"ann", "nobody"} {
			order.To, order.Body = to, body
			ts.answers(g, order, theirs, code.Replayed)
		}
	}
	order := placing(profile, "new")
	order.To = "nobody"
	ts.answers(g, order, 0, code.UnknownMember)
	ts.answers(g, placing(profile, "new"), 5, "")
}

func TestTypeScriptSavesInOneCall(t *testing.T) {
	g, ts := scriptedGrid(t)
	g.enact(g.withGateways(g.good))
	profile := g.install(ann)
	first := placing(profile, "first")
	first.PatienceMs = ample.Milliseconds() // so that a slow machine causes no second call
	ts.answers(g, first, 1, "")
	for i, r := range []task{placing(profile, client.NewKey()), placing(profile, "order-17"), {Profile: profile, Verb: "submit", To: "bob", Body: body}} {
		if calls := g.good.callsDuring(func() { ts.answers(g, r, uint64(2+i), "") }); calls != "1 Submit" {
			t.Errorf("%s of %q makes %s", r.Verb, r.Key, calls)
		}
	}
}

func TestTypeScriptWithdraws(t *testing.T) {
	g, ts := scriptedGrid(t)
	profile := g.install(ann)
	gopher, _ := g.start(g.install(ann))
	ts.answers(g, withdrawing(profile, "given up"), 1, "")
	ts.answers(g, withdrawing(profile, "given up"), 1, "")
	ts.answers(g, placing(profile, "given up"), 1, code.Ended)
	g.places(gopher, sameOrder("given up"), 1, code.Ended)

	g.places(gopher, sameOrder("won"), 2, "")
	ts.answers(g, withdrawing(profile, "won"), 2, code.Replayed)
}

func TestTypeScriptOrdersOutlastTheKeysOfEitherParty(t *testing.T) {
	g, ts := scriptedGrid(t)
	before, dated := g.install(ann), client.NewKey()
	ts.answers(g, placing(before, dated), 1, "")
	ts.answers(g, placing(before, "order-17"), 2, "")

	// The member's header names a roster that has been replaced, and its trade must reach the new keys.
	g.replaceKeys("bob", newBob)
	heir, _ := g.start(g.install(newBob))
	_, err := heir.Read(within(t, ample), ts.saves(g.Genesis, placing(before, "order-18")).ID)
	must(t, err)

	g.replaceKeys("ann", newAnn)
	ts.answers(g, placing(before, "by the old key"), 0, code.UnknownMember)
	after := g.withFormerKey()
	ts.answers(g, placing(after, dated), 1, "")
	ts.answers(g, placing(after, "order-17"), 2, "")
	ts.answers(g, placing(after, "by the old key"), 4, "")
	gopher, _ := g.start(g.withFormerKey())
	g.places(gopher, sameOrder("by the old key"), 4, "")
}

func TestTypeScriptStopsAtACardThatItCannotAsk(t *testing.T) {
	g, ts := scriptedGrid(t)
	earlier := client.NewKey()
	ts.answers(g, placing(g.install(ann), earlier), 1, "")
	g.replaceKeys("ann", newAnn)
	retired := time.UnixMilli(int64(g.Blocks()[len(g.Blocks())-1].Header.TimeMs))
	for range 5 {
		g.Grant(readtest.Stranger, 1) // so that the time of the retirement must be searched for
	}
	profile := g.install(newAnn)
	ts.answers(g, placing(profile, earlier), 0, code.LostKey)
	ts.answers(g, withdrawing(profile, earlier), 0, code.LostKey)
	ts.answers(g, placing(profile, "order-17"), 0, code.LostKey)
	ts.answers(g, placing(profile, keyAt(retired.Add(10*time.Minute), "just in time")), 0, code.LostKey)

	// A new key is dated past the limit, so it needs a later block. The dealers seal one only once they are asked again.
	time.Sleep(time.Until(retired.Add(time.Second)))
	tips := g.calls(api.GatewayServiceTipProcedure)
	seal := sync.OnceFunc(func() { emptyBlock(g.World) })
	g.setBoth(vice{gate: func(context.Context, string) error {
		if g.calls(api.GatewayServiceTipProcedure) > tips+2 {
			seal()
		}
		return nil
	}})
	ts.answers(g, placing(profile, ts.expect("", task{Profile: profile, Verb: "newKey"}).Key), 2, "")

	gopher, _ := g.start(profile)
	_, err := gopher.SetFirstCard(within(t, ample))
	must(t, err)
	ts.answers(g, placing(profile+"/.", "order-17"), 3, "")
	ts.answers(g, placing(profile+"/.", earlier), 0, code.LostKey)
}

func TestTypeScriptNeedsNoOldBlockForANewOrder(t *testing.T) {
	g, ts := scriptedGrid(t)
	old := client.NewKey()
	ts.answers(g, placing(g.install(ann), old), 1, "")
	g.replaceKeys("ann", newAnn)
	for range 20 {
		emptyBlock(g.World)
	}
	recent := g.Blocks()[len(g.Blocks())-1].Header
	g.setBoth(vice{blocks: func(r *api.BlocksResponse) {
		if first := new(ledger.Block); wire.Unmarshal(r.Blocks[0].Block, first) == nil && first.Header.Height < recent.Height {
			r.Blocks = nil
		}
	}})

	// A key that is dated ten minutes ahead stands for one that is made ten minutes later.
	ripens := time.UnixMilli(int64(recent.TimeMs)).Truncate(time.Second).Add(time.Second)
	time.Sleep(time.Until(ripens))
	emptyBlock(g.World)
	profile := g.withFormerKey()
	ts.answers(g, placing(profile, keyAt(ripens.Add(10*time.Minute), "new")), 2, "")

	g.setBoth(vice{})
	ts.answers(g, placing(profile, old), 1, "") // what the first search stopped at is not taken for the retirement
}

func TestTypeScriptRefusesAKeyThatIsDatedAhead(t *testing.T) {
	g, ts := scriptedGrid(t)
	ts.answers(g, placing(g.install(ann), keyAt(time.Now().Add(time.Hour), "delivery")), 0, code.TooEarly)
	if calls := g.calls(submits) + g.calls(api.GatewayServiceLookupProcedure); calls > 0 {
		t.Errorf("it made %d calls about the order", calls)
	}
}

func TestTypeScriptRepeatsBesideFaults(t *testing.T) {
	g, ts := scriptedGrid(t)
	profile := g.install(ann)
	ts.answers(g, placing(profile, "order"), 1, "")
	g.Break(readtest.Faults{Down: 0b11})
	ts.answers(g, placing(g.install(ann), "order"), 1, "")

	g.Break(readtest.Faults{})
	g.setBoth(vice{relays: func(*read.Query) quorum.Seats { return 1 }})
	g.Decree(&ledger.Decree{Act: ledger.WriteOff, Lost: ledger.Spans{{First: 1, Last: 1}}})
	ts.answers(g, placing(profile, "order"), 1, code.WrittenOff)
	ts.answers(g, withdrawing(profile, "order"), 1, code.WrittenOff)
}

func TestTypeScriptHeedsNoUnprovenStaleRoster(t *testing.T) {
	g, ts := scriptedGrid(t)
	for raise := range uint64(2) {
		tip := g.Blocks()[len(g.Blocks())-1].Sealed()
		tip.Header.Roster.Number += raise
		g.setBoth(vice{submit: func() *api.SubmitResponse { return &api.SubmitResponse{StaleRoster: wire.Marshal(tip)} }})
		order := placing(g.install(ann), "order")
		order.TimeoutMs = 1000
		for before := g.calls(submits); g.calls(submits) < before+2; {
			ts.answers(g, order, 0, code.Unavailable)
		}
	}
	if n := g.calls(api.GatewayServiceRosterProcedure); n > 0 {
		t.Errorf("the lies caused %d calls for a roster", n)
	}
}

func TestTypeScriptAcrossTheSwitchToVersion4(t *testing.T) {
	t.Parallel()
	w, ts := readtest.AtSecondVersion(t, 4), newScript(t)
	g := &grid{site: &site{World: w, bad: newFake(t, w, "bad"), good: newFake(t, w, "good")}, t: t}
	g.first = &client.Roster{
		Ledger: w.Genesis.ID(), Number: 1, Gateways: []client.Gateway{g.bad.Gateway, g.good.Gateway},
		Cards: []client.Card{{Name: "ann", Address: readtest.Author.Address()}, {Name: "bob", Address: counterparty}},
	}
	g.enact(g.first)
	saved, _ := g.Trade(2, 100)
	profile := g.install(ann)
	inTime := task{Profile: profile, Verb: "save", Draft: wire.Marshal(saved[0])}
	late := task{Profile: profile, Verb: "save", Draft: wire.Marshal(g.Draft(100))}
	ts.answers(g, placing(profile, "order"), 0, code.OldLedger)
	ts.answers(g, task{Profile: profile, Verb: "submit", To: "bob", Body: body}, 0, code.OldLedger)
	ts.answers(g, late, 0, code.OldLedger)
	ts.reads(g.install(bob), saved[0].ID(), "keys", saved[0].Body)
	if sent := g.calls(submits); sent > 0 {
		t.Errorf("%d splits were sent to a ledger that takes none", sent)
	}

	g.Protocol = committee.KeyedVersion
	g.Handover()
	g.replaceKeys("dora", 31)
	ts.answers(g, inTime, 1, "")
	ts.answers(g, late, 0, code.ExpiredDraft)
	ts.reads(g.install(settlement), saved[0].ID(), "vault", saved[0].Body)
	for _, key := range []string{client.NewKey(), "at:noon", "at:2900-01-01T00:00:00Z/x"} {
		ts.answers(g, placing(profile, key), 0, code.NeedsUpgrade)
	}
	ts.answers(g, placing(g.install(31), "order"), 3, "")

	// An earlier build took each reference as it was written.
	references := []string{`größe "1"`, "order-17"}
	list := &oldrefs.List{Ledger: w.Genesis.ID(), Member: "ann", Entries: []oldrefs.Entry{
		{Mark: oldrefs.MarkOf(fmt.Sprintf("\ufeff%q\r\n", "gro\u0308\u00dfe \"1\"")), ID: saved[0].ID()}, {Mark: oldrefs.MarkOf(references[1]), ID: saved[1].ID()},
		{Mark: oldrefs.MarkOf("at:noon"), ID: saved[1].ID()},
		{Mark: oldrefs.MarkOf("freed"), ID: saved[1].ID(), Doubt: oldrefs.Freed},
		{Mark: oldrefs.OrderMark("bob", []byte("unnamed")), ID: saved[1].ID(), Doubt: oldrefs.Unnamed},
	}}
	slices.SortFunc(list.Entries, func(a, b oldrefs.Entry) int { return bytes.Compare(a.Mark[:], b.Mark[:]) })
	path := filepath.Join(profile, oldrefs.File)
	must(t, list.Create(path))
	for i, reference := range references {
		order := placing(profile, reference)
		ts.answers(g, order, uint64(i+1), code.Replayed)
		order.Body = saved[i].Body
		ts.answers(g, order, uint64(i+1), "")
	}
	ts.answers(g, placing(profile, "order"), 4, "")

	// An order that may be an old one, or may be new, is refused.
	freed, unnamed := placing(profile, "freed"), placing(profile, "unnamed")
	freed.Body, unnamed.Body = saved[1].Body, []byte("unnamed")
	ts.answers(g, freed, 2, code.Replayed)
	ts.answers(g, unnamed, 0, code.LostKey)
	partial := g.install(ann)
	must(t, (&oldrefs.List{Ledger: list.Ledger, Member: "ann", From: 2}).Create(filepath.Join(partial, oldrefs.File)))
	ts.answers(g, placing(partial, "unlisted"), 0, code.LostKey)
	ts.answers(g, placing(profile, `"PLANT\order"`), 0, code.Malformed)

	// It also took texts that are no keys now.
	ts.answers(g, placing(profile, "at:noon"), 2, code.Replayed)
	ts.answers(g, withdrawing(profile, "at:noon"), 2, code.Replayed)
	ts.answers(g, placing(profile, "at:dusk"), 0, code.Malformed)

	file, err := os.ReadFile(path)
	must(t, err)
	file[len(file)-10] ^= 1
	must(t, os.WriteFile(path, file, 0o600))
	ts.answers(g, placing(profile+"/.", references[1]), 0, code.Damaged)
}
