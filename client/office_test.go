package client_test

import (
	"context"
	"crypto/tls"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net"
	"net/http"
	"net/http/httptest"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"tidewater.example/sealed/client"
	"tidewater.example/sealed/deal"
	"tidewater.example/sealed/internal/base/quorum"
	"tidewater.example/sealed/internal/base/wire"
	"tidewater.example/sealed/internal/net/officeapi"
	"tidewater.example/sealed/internal/net/pin"
	"tidewater.example/sealed/internal/protocol/ledger"
	"tidewater.example/sealed/internal/protocol/read"
	"tidewater.example/sealed/internal/protocol/read/readtest"
	"tidewater.example/sealed/internal/service/books"
	"tidewater.example/sealed/office"
)

// These tests of the office are here for the gateways that lie and the ledger in memory.

// The seeds of readtest.Settlement and readtest.Stranger.
const settlementSeed, eveSeed = 3, 5

func newMarket(t *testing.T) *grid { return marketOn(newGrid(t)) }

func marketOn(g *grid) *grid {
	g.replaceKeys(deal.Office, settlementSeed)
	g.replaceKeys("eve", eveSeed)
	return g
}

func (g *grid) member(seed byte) *client.Member {
	return g.connect(g.t, client.Options{Roster: g.inForce}).Member(client.NewKeys([32]byte{seed}))
}

// A meteredListener counts the bytes that its connections send.
type meteredListener struct {
	net.Listener
	sent, open atomic.Int64
	slow       atomic.Bool // a connection has lasted long enough to carry a heartbeat
}

type meteredConn struct {
	net.Conn
	sent   *atomic.Int64
	closed func()
}

func (l *meteredListener) Accept() (net.Conn, error) {
	conn, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	l.open.Add(1)
	began := time.Now()
	return &meteredConn{conn, &l.sent, sync.OnceFunc(func() {
		if time.Since(began) >= officeapi.Heartbeat {
			l.slow.Store(true)
		}
		l.open.Add(-1)
	})}, nil
}

// take waits for the connections to end, and returns what they have sent since it was last called.
func (l *meteredListener) take(ctx context.Context) (sent int64, mayHaveHeartbeats bool) {
	for l.open.Load() > 0 && ctx.Err() == nil {
		time.Sleep(time.Millisecond)
	}
	return l.sent.Swap(0), l.slow.Swap(false) || ctx.Err() != nil
}

func (c *meteredConn) Write(p []byte) (int, error) {
	c.sent.Add(int64(len(p)))
	return c.Conn.Write(p)
}

func (c *meteredConn) Close() error {
	c.closed()
	return c.Conn.Close()
}

// runOffice starts a real office.
func (g *grid) runOffice() (office.Contact, *meteredListener) {
	return g.runOfficeOn(filepath.Join(g.t.TempDir(), "books.db"))
}

func (g *grid) runOfficeOn(database string) (office.Contact, *meteredListener) {
	return g.runOfficeAs(g.member(settlementSeed), database)
}

func (g *grid) runOfficeAs(m *client.Member, database string) (office.Contact, *meteredListener) {
	ctx := g.t.Context()
	b, err := books.Open(ctx, database, g.Genesis.ID())
	g.must(err)
	raw, err := net.Listen("tcp", "127.0.0.1:0")
	g.must(err)
	listener := &meteredListener{Listener: raw}
	proofs := g.t.TempDir()
	var running sync.WaitGroup
	running.Go(func() {
		defer b.Close()
		err := books.Run(ctx, m, b, listener, books.Watching{Proofs: proofs, Keep: time.Hour}, slog.New(slog.NewTextHandler(g.t.Output(), nil)))
		if ctx.Err() == nil {
			g.t.Errorf("the office stopped: %v", err)
		}
	})
	g.t.Cleanup(running.Wait)
	return office.Contact{Address: raw.Addr().String()}, listener
}

func inbox(ctx context.Context, o *office.Client) (items []*office.Item, _ error) {
	for item, err := range o.Inbox(ctx, office.Query{}) {
		if err != nil {
			return items, err
		}
		items = append(items, item)
	}
	return items, nil
}

var someDay = office.Days(time.Unix(0, 0), 0, 1, time.UTC)

func TestAStatementWithAWrittenOffTradeIsIncomplete(t *testing.T) {
	t.Parallel()
	g := newMarket(t)
	_, lost := g.Trade(1, 100)
	until := time.UnixMilli(int64(lost.Header.TimeMs) + 1)
	time.Sleep(2 * time.Millisecond) // so that the decree's block ends the period
	g.Decree(&ledger.Decree{Act: ledger.WriteOff, Lost: ledger.Spans{{First: 1, Last: 1}}})
	hiding := vice{relays: func(*read.Query) quorum.Seats { return 1 }}
	g.bad.set(hiding)
	g.good.set(hiding)
	contact, _ := g.runOffice()
	o, p := office.New(g.member(settlementSeed), contact), someDay
	for _, want := range []error{client.ErrWrittenOff, nil} {
		summary, err := o.Statement(within(t, ample), p, nil)
		if !errors.Is(err, want) || summary.Lost != 1 {
			t.Errorf("without %q, the statement ends with %+v and %v", p.Without, summary, err)
		}
		p.Without = summary.Lacks
	}
	var listing error
	for _, err := range o.List(within(t, ample), office.Query{Until: until}) {
		listing = err
	}
	if !errors.Is(listing, client.ErrWrittenOff) {
		t.Errorf("a listing of the period ends with %v", listing)
	}
}

func TestAnInboxCostsTheSameWhenOthersTradeAHundredTimesAsMuch(t *testing.T) {
	t.Parallel()
	const own = 4
	cost := func(others int) (fromOffice, fromGateways int64) {
		g := newMarket(t)
		ctx, eve := within(t, ample), g.member(eveSeed)
		for range own {
			g.Trade(others, 100)
			_, err := eve.Submit(ctx, counterparty, body)
			g.must(err)
		}
		contact, meter := g.runOffice()
		for ctx := within(t, ample); ; { // heartbeats are the cost of a wait, as for an office that is still catching up
			var received atomic.Int64
			metered := g.connect(t, client.Options{Roster: g.inForce, Patience: time.Minute, Dial: func(ctx context.Context, address string) (net.Conn, error) {
				conn, err := new(net.Dialer).DialContext(ctx, "tcp", address)
				counted := pin.Limit(conn, 0)
				counted.Lift()
				counted.Count(&received)
				return counted, err
			}})
			items, err := inbox(ctx, office.New(metered.Member(readtest.Stranger), contact))
			if err != nil || len(items) != own || string(items[0].Data) != string(body) {
				t.Fatalf("the inbox has %v, and ends with %v", items, err)
			}
			if sent, waited := meter.take(ctx); !waited {
				return sent, received.Load()
			}
		}
	}
	quietOffice, quietGateways := cost(1)
	busyOffice, busyGateways := cost(100)
	t.Logf("bytes from the office: %d and %d; from the gateways: %d and %d", quietOffice, busyOffice, quietGateways, busyGateways)
	// Positions have more digits, and a gateway may be dialled once more. Others' commitments alone would take 40 KB.
	if busyOffice > quietOffice+64 || busyGateways > quietGateways+8<<10 {
		t.Error("the inbox costs more among busy neighbours")
	}
}

func TestAnOfficeCannotForgeAnInbox(t *testing.T) {
	t.Parallel()
	g := newMarket(t)
	ctx, eve := within(t, ample), g.member(eveSeed)
	others, err := g.member(1).Submit(ctx, counterparty, body)
	g.must(err)
	own, err := eve.Submit(ctx, counterparty, body)
	g.must(err)
	entry := func(position uint64, id client.ID, at time.Time) string {
		text, _ := json.Marshal(office.Entry{Position: position, ID: id, Time: at})
		return fmt.Sprintf(`{"item":%s}`+"\n", text)
	}
	serving := func(keys *client.Keys, page string) office.Contact {
		server := httptest.NewUnstartedServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { io.WriteString(w, page) }))
		server.TLS = pin.Server(keys.Signer())
		server.Config.ErrorLog = slog.NewLogLogger(slog.DiscardHandler, 0)
		server.StartTLS()
		t.Cleanup(server.Close)
		return office.Contact{Address: server.Listener.Addr().String()}
	}
	const end = `{"end":{}}`
	good := entry(2, own.ID, own.Time)
	for page, want := range map[string]error{
		good + end:                                    nil,
		entry(2, client.ID{1}, own.Time) + end:        office.ErrBadInbox,
		entry(1, others.ID, others.Time) + end:        office.ErrBadInbox,
		entry(1, own.ID, own.Time) + end:              office.ErrBadInbox,
		entry(2, own.ID, own.Time.Add(1e6)) + end:     office.ErrBadInbox,
		good + good + end:                             office.ErrBadInbox,
		good + entry(3, own.ID, own.Time) + end:       office.ErrBadInbox,
		good:                                          client.ErrUnavailable,
		"<html>":                                      client.ErrMalformed,
		`{"code":"too_old","message":"stop trading"}`: client.ErrUnavailable,
	} {
		if _, err := inbox(ctx, office.New(eve, serving(readtest.Settlement, page))); !errors.Is(err, want) {
			t.Errorf("%s gives %v, not %v", page, err, want)
		}
	}
	if _, err := inbox(ctx, office.New(g.member(settlementSeed), serving(readtest.Settlement, good+end))); !errors.Is(err, office.ErrBadInbox) {
		t.Errorf("another's trade in a grant holder's inbox gives %v", err)
	}
	if items, err := inbox(ctx, office.New(eve, serving(readtest.Settlement, good+`{"code":"unconfirmed"}`))); len(items) != 1 || !errors.Is(err, client.ErrUnconfirmed) {
		t.Errorf("an inbox that the office does not confirm has %d trades, and ends with %v", len(items), err)
	}
	if _, err := inbox(ctx, office.New(eve, serving(readtest.Author, end))); !errors.Is(err, client.ErrUnauthenticated) {
		t.Errorf("an impostor's empty inbox gives %v", err)
	}
}

func TestAnOfficeRefusesBadRequests(t *testing.T) {
	t.Parallel()
	g := newMarket(t)
	contact, _ := g.runOffice()
	g.replaceKeys("ann", newAnn)
	request := func(change func(*officeapi.Request[office.Period])) string {
		secret, _ := readtest.Settlement.GrantKey()
		claim := read.NewGrantClaim(g.Genesis.ID(), readtest.Settlement.Address().Sign, &secret)
		r := &officeapi.Request[office.Period]{Ledger: g.Genesis.ID(), Query: someDay, Grant: wire.Marshal(claim)}
		change(r)
		text, _ := json.Marshal(r)
		return string(text)
	}
	type r = officeapi.Request[office.Period]
	good := request(func(*r) {})
	for _, c := range []struct {
		caller     *client.Keys
		body, want string
	}{
		{readtest.Settlement, good, `{"end":`},
		{readtest.Settlement, "", `{"code":"malformed"`},
		{readtest.Settlement, good + good, `{"code":"malformed"`},
		{readtest.Settlement, strings.Replace(good, "through", "thru", 1), `{"code":"malformed"`},
		{readtest.Settlement, request(func(r *r) { r.Query.Interval = 1 }), `{"code":"malformed"`},
		{readtest.Settlement, request(func(r *r) { r.Query.To = r.Query.To.AddDate(8000, 0, 0) }), `{"code":"malformed"`},
		{readtest.Settlement, request(func(r *r) { r.Query.Member = "\x00" }), `{"code":"unknown_member"`},
		{readtest.Settlement, request(func(r *r) { r.Through, r.WaitMs = 1<<64-1, -1 }), `{"code":"unavailable"`},
		{readtest.Settlement, request(func(r *r) { r.Ledger[0]++ }), `{"code":"bad_config"`},
		{readtest.Stranger, good, `{"code":"not_authorized"`}, // with another's claim to a grant
		{readtest.Author, good, `{"code":"unknown_member"`},   // retired
		{readtest.Regulator, good, `{"code":"unknown_member"`},
	} {
		settings := pin.Client(func(client.PublicKey) bool { return true })
		settings.Certificates = []tls.Certificate{pin.Certificate(c.caller.Signer())}
		web := http.Client{Transport: &http.Transport{TLSClientConfig: settings}}
		response, err := web.Post("https://"+contact.Address+officeapi.StatementPath, "application/json", strings.NewReader(c.body))
		g.must(err)
		answer, err := io.ReadAll(response.Body)
		// An answer that takes over a second begins with the empty lines of the office's heartbeat.
		if err != nil || !strings.HasPrefix(strings.TrimLeft(string(answer), "\n"), c.want) {
			t.Errorf("%s gives %s and %v", c.body, answer, err)
		}
	}
}

// The office once took 4,096 connections and no more. It must answer before any stranger's time is up.
func TestSilentStrangersKeepNoMemberOutOfTheOffice(t *testing.T) {
	g := newMarket(t)
	contact, _ := g.runOffice()
	strangers := make([]net.Conn, 4096+8)
	for i := range strangers {
		conn, err := net.Dial("tcp", contact.Address)
		g.must(err)
		defer conn.Close()
		strangers[i] = conn
	}
	o := office.New(g.member(eveSeed), contact)
	o.Wait = 7 * time.Second
	_, err := inbox(within(t, ample), o)
	g.must(err)
}
