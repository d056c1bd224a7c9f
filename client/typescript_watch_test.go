//go:build typescript

// These tests hold TypeScript's watch against real offices, and against offices that send what a script says.

package client_test

import (
	"bytes"
	"fmt"
	"io"
	"math"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"tidewater.example/sealed/client"
	"tidewater.example/sealed/deal"
	"tidewater.example/sealed/internal/base/code"
	"tidewater.example/sealed/internal/net/officeapi"
	"tidewater.example/sealed/internal/protocol/read"
	"tidewater.example/sealed/office"
)

// news and item are the parts of TypeScript's that the tests look at.
type news struct {
	Items          []item
	Gap            []uint64
	Cursor         office.Cursor
	Time           time.Time
	Current        bool
	Outage, Office string
	Calls          int // to gateways, since the driver started
}

type item struct {
	verdict
	Position, Repeats, EndedBy uint64
	Live, Returned, Amended    bool
	Body                       []byte
}

func (i item) String() string {
	text := fmt.Sprint(i.Position, " ", i.Kind)
	for _, mark := range []struct {
		shown bool
		text  string
	}{{i.Live, "live"}, {i.Repeats > 0, fmt.Sprint("repeats ", i.Repeats)}, {i.EndedBy > 0, fmt.Sprint("ended by ", i.EndedBy)}, {i.Returned, "returned"}, {i.Amended, "amended"}} {
		if mark.shown {
			text += " " + mark.text
		}
	}
	return text
}

// A scriptedWatch is the watch of one profile.
type scriptedWatch struct {
	*script
	profile string
	last    news
	outages []string
}

// watch lists the offices in a profile, and starts its watch.
func (s *script) watch(r task, offices ...office.Contact) *scriptedWatch {
	var file []byte
	for _, o := range offices {
		file = fmt.Appendf(file, "[[office]]\naddress = %q\npriority = %d\n", o.Address, o.Priority)
	}
	must(s.T, os.WriteFile(filepath.Join(r.Profile, office.ContactFile), file, 0o600))
	r.Verb = "watch"
	s.expect("", r)
	return &scriptedWatch{script: s, profile: r.Profile}
}

// until returns the items that come until there is enough, or else the error that ends the watch.
func (w *scriptedWatch) until(enough func() bool) (items []item, _ code.Code) {
	for ctx := within(w.T, ample); ; must(w.T, ctx.Err()) {
		got := w.call(task{Profile: w.profile, Verb: "news"})
		if got.Code != "" {
			w.Log(got.Message)
			return items, got.Code
		}
		w.last, items = got.News, append(items, got.News.Items...)
		if w.last.Outage != "" {
			w.outages = append(w.outages, w.last.Outage)
			w.Log(w.last.Outage)
		}
		if enough() {
			return items, ""
		}
	}
}

// hears expects these items, by the time that the watch is current at a position.
func (w *scriptedWatch) hears(position uint64, want ...string) []item {
	w.Helper()
	items, failure := w.until(func() bool { return w.last.Current && w.last.Cursor.Position >= position })
	if failure != "" || fmt.Sprintf("%q", items) != fmt.Sprintf("%q", want) {
		w.Fatalf("the watch gives %q and %q, in place of %q", items, failure, want)
	}
	return items
}

// endsWith expects these items, and then an error.
func (w *scriptedWatch) endsWith(why code.Code, want ...string) {
	w.Helper()
	if items, failure := w.until(func() bool { return false }); failure != why || fmt.Sprintf("%q", items) != fmt.Sprintf("%q", want) {
		w.Errorf("the watch gives %q and %q, in place of %q and %q", items, failure, want, why)
	}
}

func scriptedMarket(t *testing.T) (*grid, *script) {
	g, ts := scriptedGrid(t)
	return marketOn(g), ts
}

func textOf(c office.Cursor) string {
	text, _ := c.MarshalText()
	return string(text)
}

func TestTypeScriptShowsNoRepeatedOrEndedDealAsLive(t *testing.T) {
	g, ts := scriptedMarket(t)
	cancel := func(o *deal.Offer) {
		g.accept(deal.ProposeCancel(within(t, ample), g.member(bob), &o.Terms, time.Time{}))
	}
	tell := func(to client.Address, body []byte, err error) {
		g.must(err)
		_, err = g.member(settlementSeed).Submit(within(t, ample), to, body)
		g.must(err)
	}
	cancel(g.accept(g.propose()))
	second, err := g.propose()
	cancel(second)
	contact, _ := g.runOffice() // which has yet to read any of that
	w := ts.watch(task{Profile: g.install(bob)}, contact)
	w.hears(3, "1 deal ended by 2", "2 cancel ended by 2", "3 cancel ended by 3")

	g.accept(second, err)
	third := g.accept(g.accept(g.propose()), nil)
	if items := w.hears(6, "4 deal ended by 3", "5 deal live", "6 deal repeats 5"); items[1].Deal != third.Deal || items[1].Author != "ann" {
		t.Errorf("the live deal is %+v", items[1].verdict)
	}
	adjustment, err := deal.AdjustBody(&third.Terms, deal.Adjustment{Revision: 1}, "short")
	tell(counterparty, adjustment, err)
	void, err := deal.VoidBody(&third.Terms, "stolen")
	tell(counterparty, void, err)
	w.hears(8, "7 adjust", "8 void")
	tell(addressOf(ann), void, nil)
	w.hears(9, "8 void ended by 9 amended")

	// The author hears of them too.
	ts.watch(task{Profile: g.install(ann), Cursor: "4"}, contact).hears(9, "5 deal ended by 9", "6 deal repeats 5 ended by 9", "9 void ended by 9")
}

func TestTypeScriptFollowsItsInboxThroughHandoversAndSharesCursorsWithGo(t *testing.T) {
	g, ts := scriptedMarket(t)
	g.Handover()
	g.Trade(1, 100)
	contact, _ := g.runOffice()
	cursor := textOf(hearUntil(t, office.New(g.member(bob), contact).Watch(office.Cursor{}), current).last.Cursor)
	for _, trades := range []int{0, 1, 0, 0, 1, 0, 0, 1} {
		g.Handover()
		if trades > 0 {
			g.Trade(trades, 100)
		}
	}
	w := ts.watch(task{Profile: g.install(bob), Cursor: cursor}, contact)
	w.hears(4, "2 other", "3 other", "4 other")
	before := w.last.Cursor
	g.Handover()
	drafts, _ := g.Trade(1, 60_000)
	if items := w.hears(5, "5 other"); !bytes.Equal(items[0].Body, drafts[0].Body) {
		t.Error("the body is not the one that was saved")
	}
	if h := hearUntil(t, office.New(g.member(bob), contact).Watch(before), current); h.err != nil || !slices.Equal(h.positions(), []uint64{5}) {
		t.Errorf("from TypeScript's cursor Go hears %v and %v", h.positions(), h.err)
	}
	ts.watch(task{Profile: g.install(ann), Cursor: cursor}, contact).endsWith(code.BadConfig)
	ts.watch(task{Profile: g.install(bob), Cursor: "6"}, contact).endsWith(code.Malformed)
}

// A call at the moment of a trade would show a gateway whose trade that is.
func TestTypeScriptHearsThroughHandoversWithNoCallToAGateway(t *testing.T) {
	g, ts := scriptedMarket(t)
	g.Handover()
	g.Trade(1, 100)
	contact, _ := g.runOffice()
	w := ts.watch(task{Profile: g.install(bob)}, contact)
	w.hears(1, "1 other")
	calls := w.last.Calls
	for position, handovers := range []int{1, 3} {
		for range handovers {
			g.Handover()
		}
		g.Trade(1, 100)
		w.hears(uint64(position+2), fmt.Sprint(position+2, " other"))
	}
	if w.last.Calls != calls || w.last.Cursor.Epoch() == 0 {
		t.Errorf("the watch has made %d calls, and its cursor has the committee of epoch %d", w.last.Calls-calls, w.last.Cursor.Epoch())
	}
}

func TestTypeScriptWatchesByNameThroughReplacedKeys(t *testing.T) {
	t.Parallel()
	g, ts := marketOn(newEarlierGrid(t)), newScript(t)
	g.saveWithSpoiledTag()
	g.Trade(1, 100)
	g.rise()
	g.Trade(1, 100)
	contact, _ := g.runOffice()
	ts.watch(task{Profile: g.install(bob), Cursor: "1"}, contact).hears(3, "2 other", "3 other")
	g.replaceKeys("ann", newAnn)
	ts.watch(task{Profile: g.withFormerKey()}, contact).hears(3, "1 unreadable", "2 other", "3 other")
	ts.watch(task{Profile: g.install(newAnn)}, contact).hears(3, "1 unreadable", "2 unreadable", "3 unreadable")
	ts.watch(task{Profile: g.install(ann)}, contact).endsWith(code.UnknownMember)
}

func TestTypeScriptTakesNoForgedWatch(t *testing.T) {
	g, ts := scriptedMarket(t)
	g.Trade(2, 100)
	_, err := g.member(eveSeed).Submit(within(t, ample), addressOf(ann), body) // which is nothing to the watcher
	g.must(err)
	r, profile := g.records(), g.install(bob)
	flipped := func(data []byte, fromEnd int) []byte {
		data = slices.Clone(data)
		data[len(data)-fromEnd] ^= 1
		return data
	}
	for name, lie := range map[string]frames{
		"a repeat":           r[0],
		"another's trade":    r[2],
		"another position":   withRecord(r[1], func(r *officeapi.Record) { r.Position++ }),
		"another ID":         withRecord(r[1], func(r *officeapi.Record) { r.ID[5]++ }),
		"another time":       withRecord(r[1], func(r *officeapi.Record) { r.TimeMs++ }),
		"another ciphertext": withRecord(r[1], func(r *officeapi.Record) { r.Proof = flipped(r.Proof, 100) }),
		"a short proof":      withRecord(r[1], func(r *officeapi.Record) { r.Proof = r.Proof[:len(r.Proof)-1] }),
		"no proof":           withRecord(r[1], func(r *officeapi.Record) { r.Proof = nil }),
		"another batch":      {r[2][2], r[1][3]},
		"a false seal":       {&officeapi.Block{Shared: flipped(r[1][1].(*officeapi.Block).Shared, 40)}, r[1][3]},
		"after a later pong": slices.Concat(frames{&officeapi.Pong{Position: 2}}, r[1]),
		"a false committee":  {&officeapi.Committee{Proven: []byte{1}}, r[1][3]},
		"a false handover":   {&officeapi.Step{Encoded: []byte{1}}},
		"a member's frame":   {&officeapi.Ping{}},
	} {
		t.Log(name)
		contact := g.scriptedOffice(0, func(*officeapi.Watch) frames { return slices.Concat(r[0], lie) })
		ts.watch(task{Profile: profile}, contact).endsWith(code.BadInbox, "1 other")
	}
}

func TestTypeScriptCountsADealOnceThoughTheOfficeHidesTheRepeat(t *testing.T) {
	g, ts := scriptedMarket(t)
	first := g.accept(g.propose())
	g.accept(g.propose())
	g.accept(first, nil)
	r := g.records() // none of which says that it repeats another
	w := ts.watch(task{Profile: g.install(bob)}, g.scriptedOffice(0, func(w *officeapi.Watch) frames { return slices.Concat(r[w.After:]...) }))
	w.hears(3, "1 deal live", "2 deal live", "3 deal repeats 1")
}

func TestTypeScriptLeavesAnOfficeThatFailsAndMissesNothing(t *testing.T) {
	g, ts := scriptedMarket(t)
	g.Trade(3, 100)
	r, profile := g.records(), g.install(bob)
	honest := g.scriptedOffice(1, func(w *officeapi.Watch) frames {
		return append(slices.Concat(r[min(w.After, 3):]...), &officeapi.Pong{Position: w.Through})
	})
	stopping := &officeapi.Refusal{Reason: code.Unavailable}
	for name, fault := range map[string]frames{
		"it stops":              {stopping},
		"it lies":               r[0],
		"its proofs are gone":   {&officeapi.Refusal{Reason: code.ExpiredCursor}},
		"it is stale":           {&officeapi.Pong{Position: 1, StaleMs: 60_000}},
		"it skips past the end": {&officeapi.Pong{Position: 1 << 40}, stopping},
	} {
		w := ts.watch(task{Profile: profile}, honest, g.scriptedOffice(0, func(*officeapi.Watch) frames { return slices.Concat(r[0], fault) }))
		items, failure := w.until(func() bool { return w.last.Current && w.last.Office == honest.Address })
		if failure != "" || fmt.Sprint(items) != "[1 other 2 other 3 other]" || len(w.outages) == 0 {
			t.Errorf("%s: the watch gives %q, the outages %q, and %q", name, items, w.outages, failure)
		}
	}
}

func TestTypeScriptGivesAReturnedTradeOnceAndReadsThroughAGatewayOnlyIfAsked(t *testing.T) {
	g, ts := scriptedMarket(t)
	g.Trade(2, 100)
	r, profile := g.records(), g.install(bob)
	returned := withRecord(r[0], func(r *officeapi.Record) { r.Returned = true })
	expired := withRecord(r[1], func(r *officeapi.Record) { r.Returned, r.Proof = true, nil })
	contact := g.scriptedOffice(0, func(w *officeapi.Watch) frames {
		if w.After == 0 {
			return frames{&officeapi.Refusal{Reason: code.ExpiredCursor}}
		}
		return slices.Concat(returned, returned, expired, frames{&officeapi.Pong{Position: 2, TimeMs: math.MaxUint64}})
	})
	ts.watch(task{Profile: profile}, contact).endsWith(code.ExpiredCursor)
	var gap []uint64
	w := ts.watch(task{Profile: profile, Cursor: "1"}, contact)
	items, _ := w.until(func() bool {
		gap = append(gap, w.last.Gap...)
		return w.last.Current
	})
	if fmt.Sprint(items, gap) != "[1 other returned] [2]" || w.last.Time.After(time.Now().Add(time.Hour)) {
		t.Errorf("the watch gives %q, the gap %v and the time %v", items, gap, w.last.Time)
	}
	ts.watch(task{Profile: profile, Cursor: "1", ReadExpired: true}, contact).hears(2, "1 other returned", "2 other returned")
}

func TestTypeScriptHearsNoOfficeWhoseKeyIsReplaced(t *testing.T) {
	g, ts := scriptedMarket(t)
	g.Trade(1, 100)
	later, profile := make(chan frames), g.install(bob)
	w := ts.watch(task{Profile: profile}, g.pacedOffice(0, func(*officeapi.Watch) frames { return frames{&officeapi.Pong{Position: 1}} }, later))
	w.hears(1)
	g.replaceKeys(deal.Office, 77)
	ts.expect("", task{Profile: profile, Verb: "submit", To: "ann", Body: body}) // which learns the roster
	select {
	case later <- frames{&officeapi.Pong{Position: 2}}:
	case <-within(t, ample).Done():
		t.Fatal("the watch has no connection")
	}
	w.until(func() bool { return strings.Contains(w.last.Outage, "lacks the office's key") })
	if w.last.Cursor.Position != 1 || !strings.Contains(fmt.Sprint(w.outages), "has been replaced") {
		t.Errorf("the thief has moved the cursor to %d, with the outages %q", w.last.Cursor.Position, w.outages)
	}
}

// Somebody on the way changes one byte of what the office sends, at a later place on each connection.
func TestTypeScriptNoticesAChangeToAnOfficesHandshake(t *testing.T) {
	g, ts := scriptedMarket(t)
	g.Trade(1, 100)
	real := g.scriptedOffice(0, func(*officeapi.Watch) frames { return frames{&officeapi.Pong{Position: 1}} })
	var offices []office.Contact
	for _, at := range []int{20, 60, 90, 110, 150, 200, 300, 450, 520} {
		listener, err := net.Listen("tcp", "127.0.0.1:0")
		g.must(err)
		t.Cleanup(func() { listener.Close() })
		go func() {
			for member, err := listener.Accept(); err == nil; member, err = listener.Accept() {
				go relayChanging(member, real.Address, at)
			}
		}()
		offices = append(offices, office.Contact{Address: listener.Addr().String()})
	}
	real.Priority = 1
	w := ts.watch(task{Profile: g.install(bob)}, append(offices, real)...)
	w.hears(1)
	if w.last.Office != real.Address || len(w.outages) < len(offices) {
		t.Errorf("the watch has gone on at %s, after the outages %q", w.last.Office, w.outages)
	}
}

func relayChanging(member net.Conn, address string, at int) {
	defer member.Close()
	server, err := net.Dial("tcp", address)
	if err != nil {
		return
	}
	go func() {
		defer server.Close()
		io.Copy(server, member)
	}()
	io.CopyN(member, server, int64(at))
	var one [1]byte
	io.ReadFull(server, one[:])
	member.Write([]byte{one[0] ^ 1})
	io.Copy(member, server)
}

func TestTypeScriptLeavesASilentOffice(t *testing.T) {
	g, ts := scriptedMarket(t)
	g.Trade(1, 100)
	r := g.records()
	silent := g.scriptedOffice(0, func(*officeapi.Watch) frames { return nil })
	honest := g.scriptedOffice(1, func(*officeapi.Watch) frames { return r[0] })
	w := ts.watch(task{Profile: g.install(bob)}, silent, honest)
	w.hears(1, "1 other")
	if len(w.outages) == 0 {
		t.Error("the watch has not told of the silent office")
	}
}

// Old shares of the chain key can forge any past committee, so the office's proof of one is not enough.
func TestTypeScriptHasTheDealersConfirmAnOfficesOldCommittee(t *testing.T) {
	g, ts := scriptedMarket(t)
	g.Handover()
	g.Trade(1, 100)
	c, err := g.Verifier.Committee(g.Epoch())
	g.must(err)
	for range 3 {
		g.Handover()
	}
	r := g.records()
	g.Queries() // which forgets those so far
	ts.watch(task{Profile: g.install(bob)}, g.scriptedOffice(0, func(*officeapi.Watch) frames { return r[0] })).hears(1, "1 other")
	for _, q := range g.Queries() {
		if q.Secret == read.Confirmation && q.Height == c.Proof.Last().Header.Height {
			return
		}
	}
	t.Error("no dealer was asked about the block that named the trade's committee")
}
