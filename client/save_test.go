package client_test

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"tidewater.example/sealed/api"
	"tidewater.example/sealed/client"
	"tidewater.example/sealed/internal/base/code"
	"tidewater.example/sealed/internal/base/wire"
	"tidewater.example/sealed/internal/protocol/genesis"
	"tidewater.example/sealed/internal/protocol/read/readtest"
	"tidewater.example/sealed/internal/storage/profiles"
)

const (
	ample = time.Minute
	brief = 20 * patience

	submits    = api.GatewayServiceSubmitProcedure
	committees = api.GatewayServiceCommitteeProcedure
	reads      = api.GatewayServiceReadProcedure
)

var (
	counterparty = readtest.Counterparty.Address()
	body         = []byte("40 kWh at 7 cents")
)

func submit(t testing.TB, m *client.Member) *client.Receipt {
	t.Helper()
	r, err := m.Submit(within(t, ample), counterparty, body)
	if err != nil {
		t.Fatal(err)
	}
	return r
}

func TestProfileToTrade(t *testing.T) {
	s, dir := newSite(t, 64), t.TempDir()
	roster := &client.Roster{Ledger: s.Genesis.ID(), Gateways: []client.Gateway{s.good.Gateway}, Cards: []client.Card{
		{Name: "ann", Address: readtest.Author.Address()}, {Name: "bob", Address: counterparty},
	}}
	roster.Endorsements = []genesis.Endorsement{genesis.Endorse(readtest.Authority, roster.Digest())}
	if err := errors.Join(roster.Save(filepath.Join(dir, "roster")), os.WriteFile(filepath.Join(dir, "genesis"), s.Genesis.JSON(), 0o600)); err != nil {
		t.Fatal(err)
	}
	open := func(name string, seed byte) *client.Member {
		p, err := profiles.Create(filepath.Join(dir, name), [32]byte{seed}, "../genesis", "../roster")
		if err != nil {
			t.Fatal(err)
		}
		m, err := client.Open(p.Dir)
		if err != nil {
			t.Fatal(err)
		}
		t.Cleanup(m.Close)
		return m
	}
	ann, bob := open("ann", 1), open("bob", 2)
	if _, err := ann.Resolve(within(t, ample), "eve"); !errors.Is(err, client.ErrUnknownMember) {
		t.Errorf("resolving a stranger: %v", err)
	}
	to, err := ann.Resolve(within(t, ample), "bob")
	if err != nil {
		t.Fatal(err)
	}
	receipt, err := ann.Submit(within(t, ample), to, body)
	if err != nil {
		t.Fatal(err)
	}
	id, _ := client.ParseID(receipt.ID.String())
	got, err := bob.Read(within(t, ample), id)
	if err != nil || !bytes.Equal(got.Body, body) || got.Author != ann.Address().Sign || got.To != to || got.Position != 1 || got.ID != id {
		t.Fatalf("%+v, %v", got, err)
	}
	if _, err := ann.Submit(t.Context(), to, make([]byte, client.MaxBody+1)); !errors.Is(err, client.ErrTooLarge) {
		t.Errorf("an oversized trade: %v", err)
	}
}

func TestABadGatewayCostsOnlyTime(t *testing.T) {
	s := newSite(t, 4)
	other := submit(t, s.as(readtest.Author)).Proof()
	vices := map[string]vice{
		"hangs":                hung,
		"loses receipts":       {receipt: func([]byte) ([]byte, error) { return nil, code.Unavailable.Errorf("lost") }},
		"another receipt":      {receipt: func([]byte) ([]byte, error) { return other, nil }},
		"forges receipts":      {receipt: func(r []byte) ([]byte, error) { r[len(r)/2] ^= 1; return r, nil }},
		"forges committees":    forgesCommittees,
		"withholds committees": {committee: func(r *api.CommitteeResponse) { r.Committee = nil }},
		"asks for an hour":     refusing(code.Overloaded.After(time.Hour, "later")),
	}
	for _, c := range []code.Code{code.BadShare, code.Malformed, code.UnknownMember, code.UnknownID, code.Throttled,
		code.StaleEpoch, code.NotAuthorized, code.Unconfirmed, code.MalformedTrade, "unheard_of"} {
		vices["says "+string(c)] = vice{gate: func(_ context.Context, procedure string) error {
			if procedure == committees {
				return nil
			}
			return c.Errorf("no")
		}}
	}
	position := uint64(1)
	for name, v := range vices {
		s.bad.set(v)
		s.ledger = s.connect(t, client.Options{})
		r := submit(t, s.as(readtest.Author))
		if position++; r.Position != position {
			t.Fatalf("%s: position %d, want %d", name, r.Position, position)
		}
		if got, err := s.as(readtest.Counterparty).Read(within(t, ample), r.ID); err != nil || !bytes.Equal(got.Body, body) || got.ID != r.ID {
			t.Fatalf("%s: %+v, %v", name, got, err)
		}
	}
	s.bad.stop()
	submit(t, s.as(readtest.Author))
}

func TestAHungGatewayIsShunned(t *testing.T) {
	s := newSite(t, 4)
	for s.ledger.Member(readtest.Author).Gateway() != "bad" {
		s.ledger = s.connect(t, client.Options{})
	}
	s.ledger.NeverMoveOn()
	submit(t, s.as(readtest.Author))
	s.bad.set(hung)
	submit(t, s.as(readtest.Author))
	before, began := s.bad.count(submits), time.Now()
	for range 30 {
		submit(t, s.ledger.Member(readtest.Author))
	}
	// On a stalled machine a probe may fall due, or the good gateway may seem hung too.
	if sent, allowed := s.bad.count(submits)-before, 1+int(time.Since(began)/(2*patience)); sent > allowed {
		t.Errorf("%d of 30 trades went to the hung gateway", sent)
	}
}

func TestRefusals(t *testing.T) {
	t.Parallel()
	s := newSite(t, 4)
	m := s.as(readtest.Author)
	submit(t, m)
	if _, err := m.Read(within(t, ample), client.ID{1}); client.CodeOf(err) != client.ErrUnknownID {
		t.Errorf("an unknown ID: %v", err)
	}

	unknown := refusingOnly(submits, 1<<30, code.UnknownMember.Errorf("who?"))
	s.bad.set(unknown)
	s.good.set(unknown)
	_, err := m.Submit(within(t, ample), counterparty, body)
	if client.CodeOf(err) != client.ErrUnknownMember {
		t.Errorf("refused by all: %v", err)
	}

	// A gateway that is only busy, or briefly down, still remains.
	for _, excuse := range []error{code.Overloaded.After(patience, "busy"), code.Unavailable.Errorf("down")} {
		s.good.set(refusingOnly(submits, 3, excuse))
		submit(t, m)
	}

	s.good.stop()
	s.bad.set(refusing(client.ErrUnknownID))
	if _, err := m.Read(within(t, brief), client.ID{1}); client.CodeOf(err) != client.ErrUnavailable {
		t.Errorf("reading on one gateway's word: %v", err)
	}
	s.bad.set(vice{})
	if _, err := m.Lookup(within(t, ample), client.ID{1}); client.CodeOf(err) != client.ErrUnknownID {
		t.Errorf("looking up with a gateway gone for good: %v", err)
	}
}

// A caller that took the refusal as final would set its clock, submit again, and have traded twice.
func TestAGatewayMaySaveWhatItRefuses(t *testing.T) {
	s := newSite(t, 4)
	s.good.set(refusingOnly(submits, 1<<30, code.Unauthenticated))
	s.bad.set(vice{receipt: func([]byte) ([]byte, error) { return nil, code.Unauthenticated }})
	m := s.as(readtest.Author)
	_, err := m.Submit(within(t, ample), counterparty, body)
	pending, ok := errors.AsType[*client.PendingError](err)
	if !ok || client.CodeOf(err) != client.ErrUnauthenticated {
		t.Fatal(err)
	}
	if _, err := m.Lookup(within(t, ample), pending.ID); err != nil {
		t.Fatal(err)
	}
}

func TestRetryAfterIsHonoured(t *testing.T) {
	t.Parallel()
	s := newSite(t, 4)
	const wait = 4 * patience
	s.bad.set(refusingOnly(submits, 1, code.Overloaded.After(wait, "busy")))
	s.good.set(refusingOnly(submits, 1, code.Throttled.After(wait, "calm down")))
	began := time.Now()
	submit(t, s.as(readtest.Author))
	if took := time.Since(began); took < wait {
		t.Errorf("came back after %v", took)
	}
}

// crowdOut has both gateways refuse a member, until it has trades waiting behind its closed windows. It counts the refusals.
func crowdOut(t *testing.T, s *site, trades int, save func(*client.Member)) (m *client.Member, refusals *atomic.Int32, saves *sync.WaitGroup) {
	full := refusingOnly(submits, 1<<30, code.Overloaded.After(time.Millisecond, "full"))
	s.bad.set(full)
	s.good.set(full)
	refusals, saves = new(atomic.Int32), new(sync.WaitGroup)
	m = s.connect(t, client.Options{Patience: ample}).Member(readtest.Author).Via("bad").OnSetback(func(string, error) { refusals.Add(1) })
	saves.Go(func() { save(m) })
	for refusals.Load() < 4 && !t.Failed() { // by its third refusal it has been to both gateways
		time.Sleep(time.Millisecond)
	}
	for range trades - 1 {
		saves.Go(func() { save(m) })
	}
	return m, refusals, saves
}

// No trade gives up here. The place of an abandoned attempt is kept for a new call for one Patience, which is this test's whole deadline.
func TestACrowdedOutMemberSendsOneTradeForAll(t *testing.T) {
	t.Parallel()
	s := newSite(t, 4)
	var began time.Time
	var first sync.Once
	_, refusals, saves := crowdOut(t, s, 22, func(m *client.Member) {
		first.Do(func() { began = time.Now() })
		if _, err := m.Submit(within(t, ample), counterparty, body); err != nil {
			t.Error(err)
		}
	})
	time.Sleep(patience)

	// One trade would try each of the two gateways at once, and again after waits that double from 20 ms to 1 s.
	got, byOneTrade := refusals.Load(), int32(0)
	for at, wait := time.Duration(0), 20*time.Millisecond; at <= time.Since(began); at, wait = at+wait, min(2*wait, time.Second) {
		byOneTrade += 2
	}
	if got > byOneTrade {
		t.Errorf("22 trades were refused %d times, and one alone would have been %d times", got, byOneTrade)
	}
	s.good.set(vice{}) // one gateway that stays full holds nobody back
	saves.Wait()
}

func TestATradeThatRunsOutOfTimeBehindAClosedWindowIsPending(t *testing.T) {
	t.Parallel()
	backlog, giveUp := context.WithCancel(t.Context())
	m, _, saves := crowdOut(t, newSite(t, 4), 21, func(m *client.Member) { m.Submit(backlog, counterparty, body) })
	defer saves.Wait()
	defer giveUp()
	_, err := m.WithTimeout(patience).Submit(t.Context(), counterparty, body)
	if _, pending := errors.AsType[*client.PendingError](err); !pending || client.CodeOf(err) != client.ErrOverloaded {
		t.Errorf("out of time behind a closed window: %v", err)
	}
}

func TestAfterADeadlineTheTradeCanBeTraced(t *testing.T) {
	s := newSite(t, 4)
	m := s.as(readtest.Author)
	ctx, expire := context.WithCancel(t.Context())
	mute := vice{receipt: func([]byte) ([]byte, error) { expire(); return nil, code.Unavailable.Errorf("lost") }}
	s.bad.set(mute)
	s.good.set(mute)
	_, err := m.Submit(ctx, counterparty, body)
	pending, ok := errors.AsType[*client.PendingError](err)
	if !ok || !errors.Is(err, context.Canceled) || client.CodeOf(err) != client.ErrUnavailable {
		t.Fatal(err)
	}

	// The controller crashes, and comes back after a handover with its stored draft.
	s.bad.set(vice{})
	s.good.set(vice{})
	s.Handover()
	m = s.connect(t, client.Options{}).Member(readtest.Author)
	found, err := m.Lookup(within(t, ample), pending.ID)
	if err != nil {
		t.Fatal(err)
	}
	draft, err := m.Ledger().UnmarshalDraft(client.MarshalDraft(pending.Draft))
	if err != nil {
		t.Fatal(err)
	}
	if again, err := m.Save(within(t, ample), draft); err != nil || again.Position != found.Position || again.Epoch != 1 {
		t.Fatalf("%+v, %v", again, err)
	}
}

func TestHandoversGoUnnoticed(t *testing.T) {
	s := newSite(t, 4)
	old := submit(t, s.as(readtest.Author))
	for range 5 {
		s.Handover()
	}

	// The fetch is held until every trade has been sent, so that all need it.
	const trades = 40
	sent, fetched := s.bad.count(submits), s.bad.count(committees)
	s.good.set(hung)
	s.bad.set(vice{gate: func(_ context.Context, procedure string) error {
		for procedure == committees && s.bad.count(submits) < sent+trades {
			time.Sleep(time.Millisecond)
		}
		return nil
	}})
	var all sync.WaitGroup
	for range trades {
		all.Go(func() {
			if r, err := s.as(readtest.Author).Submit(within(t, ample), counterparty, body); err != nil || r.Epoch != 6 {
				t.Errorf("%+v, %v", r, err)
			}
		})
	}
	all.Wait()
	if got := s.bad.count(committees) - fetched; got > trades/4 {
		t.Errorf("%d fetches of committees for %d trades", got, trades)
	}

	// A reader that slept through more handovers finds the sitting committee too.
	s.Handover()
	s.Handover()
	if got, err := s.as(readtest.Counterparty).ReadReceipt(within(t, ample), old); err != nil || !bytes.Equal(got.Body, body) {
		t.Fatalf("%+v, %v", got, err)
	}
}

func TestRawSplitsAndShares(t *testing.T) {
	s := newSite(t, 4)
	// A hedge that lost could otherwise bring news of the handover before the test expects it.
	m, ctx := s.connect(t, client.Options{Patience: ample}).Member(readtest.Author).Via("bad"), within(t, ample)
	draft, _ := m.Prepare(counterparty, body)
	shares, err := m.Shares(ctx, draft)
	if err != nil || len(shares) != 4 {
		t.Fatal(err)
	}
	good, _ := json.Marshal(shares[2])
	shares[2].Piece[0] ^= 1
	bad, _ := json.Marshal(shares[2])
	if err := client.CheckShare(good); err != nil || !errors.Is(client.CheckShare(bad), client.ErrBadShare) {
		t.Errorf("good: %v, bad: %v", err, client.CheckShare(bad))
	}
	if err := client.CheckShare(append([]byte(`{"Seat":3,`), good[1:]...)); !errors.Is(err, client.ErrMalformed) {
		t.Errorf("a share that names two seats: %v", err)
	}

	s.Handover()
	for _, want := range []client.Code{client.ErrStaleEpoch, ""} {
		sp, err := m.Splitter(ctx)
		if err != nil {
			t.Fatal(err)
		}
		if _, err := m.SaveSplit(ctx, sp.Split(draft)); client.CodeOf(err) != want {
			t.Fatalf("got %v, want %q", err, want)
		}
	}
	if s.bad.count(submits) != 2 || s.good.count(submits) != 0 {
		t.Error("SaveSplit did not keep to one attempt at the chosen gateway")
	}
}

// Such a draft would get a receipt, and nobody could ever read its trade.
func TestADamagedDraftIsRefused(t *testing.T) {
	s := newSite(t, 4)
	data := wire.Marshal(s.Draft(10))
	for at := range data {
		data[at] ^= 1
		if _, err := s.ledger.UnmarshalDraft(data); !errors.Is(err, client.ErrMalformed) {
			t.Fatalf("byte %d of %d: %v", at, len(data), err)
		}
		data[at] ^= 1
	}
}
