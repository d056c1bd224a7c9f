package client_test

import (
	"bufio"
	"bytes"
	"context"
	"crypto/tls"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"testing"
	"time"

	"tidewater.example/sealed/client"
	"tidewater.example/sealed/internal/base/quorum"
	"tidewater.example/sealed/internal/net/officeapi"
	"tidewater.example/sealed/internal/net/pin"
	"tidewater.example/sealed/internal/ops/salvage"
	"tidewater.example/sealed/internal/protocol/ledger"
	"tidewater.example/sealed/internal/protocol/read"
	"tidewater.example/sealed/internal/protocol/read/readtest"
	"tidewater.example/sealed/office"
)

// callOffice returns the body of an answer once its first byte has come.
func (g *grid) callOffice(contact office.Contact, caller *client.Keys, path string, request any) *bufio.Reader {
	settings := pin.Client(func(client.PublicKey) bool { return true })
	settings.Certificates = []tls.Certificate{pin.Certificate(caller.Signer())}
	web := http.Client{Transport: &http.Transport{TLSClientConfig: settings}}
	text, _ := json.Marshal(request)
	response, err := web.Post("https://"+contact.Address+path, "application/json", bytes.NewReader(text))
	g.must(err)
	g.t.Cleanup(func() { response.Body.Close() })
	return bufio.NewReader(response.Body)
}

func TestACallThatWaitsTellsARetiredKeyOfNoLaterTrade(t *testing.T) {
	t.Parallel()
	g := newMarket(t)
	contact, _ := g.runOffice()
	ahead := officeapi.Request[office.Query]{Ledger: g.Genesis.ID(), Through: 1, WaitMs: ample.Milliseconds()}
	retired := g.callOffice(contact, readtest.Counterparty, officeapi.InboxPath, ahead) // the first byte is a heartbeat of the wait
	author := g.callOffice(contact, readtest.Author, officeapi.InboxPath, ahead)
	g.replaceKeys("bob", newBob)
	_, err := g.member(1).Submit(within(t, ample), addressOf(newBob), body)
	g.must(err)
	for waiting, want := range map[*bufio.Reader]string{retired: `{"code":"unknown_member"`, author: `{"item":`} {
		if answer, err := io.ReadAll(waiting); err != nil || !strings.HasPrefix(strings.TrimSpace(string(answer)), want) {
			t.Errorf("want %s, and got %s and %v", want, answer, err)
		}
	}
}

func TestAClosingMayNameAsManySpansAsAreWrittenOff(t *testing.T) {
	t.Parallel()
	g := newMarket(t)
	contact, _ := g.runOffice()
	var spans []string
	for position := 1; position < 8000; position += 2 {
		spans = append(spans, fmt.Sprint(position))
	}
	p := someDay
	p.Member, p.Without = "eve", office.Positions(strings.Join(spans, ","))
	p.StillWithout = p.Without
	ask := func() string {
		answer, _ := io.ReadAll(g.callOffice(contact, readtest.Stranger, officeapi.CorrectionsPath, officeapi.Request[office.Period]{Ledger: g.Genesis.ID(), Query: p}))
		return strings.TrimSpace(string(answer))
	}
	if answer := ask(); !strings.HasPrefix(answer, `{"code":"too_large"`) {
		t.Errorf("with nothing written off, the answer is %s", answer)
	}
	g.Decree(&ledger.Decree{Act: ledger.WriteOff, Lost: ledger.Spans{{First: 1, Last: 8000}}})
	if answer := ask(); !strings.HasPrefix(answer, `{"end":`) {
		t.Errorf("the answer is %s", answer)
	}
}

func TestAStatementTurnsToTheOfficeThatHasATradeWhichIsWrittenOff(t *testing.T) {
	t.Parallel()
	g := newMarket(t)
	g.Trade(1, 100)
	early := g.streamingOffice(sqlite(t))
	early.fill(endingNow{g.member(settlementSeed)})
	g.Decree(&ledger.Decree{Act: ledger.WriteOff, Lost: ledger.Spans{{First: 1, Last: 1}}})
	g.setBoth(vice{relays: func(*read.Query) quorum.Seats { return 1 }})
	early.start()
	lacking, _ := g.runOffice()
	closed := someDay
	closed.AsOf, closed.Without = 1, office.None
	for _, p := range []office.Period{closed, someDay} {
		o := office.New(g.member(settlementSeed), lacking, office.Contact{Address: early.address, Priority: 1})
		if summary, err := o.Statement(within(t, ample), p, nil); err != nil || summary.Lost != 0 {
			t.Errorf("the statement of %+v ends with %+v and %v", p, summary, err)
		}
	}
	o := office.New(g.member(1), lacking, office.Contact{Address: early.address, Priority: 1})
	o.OnLosses = func(losses []office.Loss) { t.Errorf("the listing lacks %v", losses) }
	var listed []office.Entry
	for page, err := range o.List(within(t, ample), office.Query{}) {
		g.must(err)
		listed = append(listed, page...)
	}
	if len(listed) != 1 {
		t.Errorf("the listing has %v", listed)
	}
}

// lackingOffice lists no trade, and says in a statement that it lacks some.
func (g *grid) lackingOffice(lacks, losses string) office.Contact {
	return g.fakeOffice(fmt.Sprintf(`{"end":{"without":"none","still_without":"none","lacks":%q,"losses":[%s]}}`, lacks, losses))
}

func TestAListingTurnsToNoOfficeThatHidesWhatItLacks(t *testing.T) {
	t.Parallel()
	g := newMarket(t)
	g.Trade(3, 100)
	g.Decree(&ledger.Decree{Act: ledger.WriteOff, Lost: ledger.Spans{{First: 1, Last: 2}, {First: 3, Last: 3}}})
	first := g.lackingOffice("1-2", `{"last":2,"from_ms":1}`)
	for _, c := range []struct {
		lacks, losses string // of the second office
		want          []office.Loss
	}{
		{"2", "", []office.Loss{{Last: 2, FromMs: 1}}}, // as one of 0.4.0 answers
		{"3", "", []office.Loss{{Last: 2, FromMs: 1}}},
		{"2", `{"last":2,"from_ms":2}`, []office.Loss{{Last: 2, FromMs: 2}}},
		{"none", "", nil},
	} {
		second := g.lackingOffice(c.lacks, c.losses)
		second.Priority = 1
		var told []office.Loss
		o := office.New(g.member(1), first, second)
		o.OnLosses = func(losses []office.Loss) { told = losses }
		if _, err := inbox(within(t, ample), o); err != nil || !slices.Equal(told, c.want) {
			t.Errorf("beside an office that lacks %s and names %q, the listing lacks %v, and ends with %v", c.lacks, c.losses, told, err)
		}
	}
}

func TestAListingThatHasItsAnswerGivesAHungOfficeOneShortTry(t *testing.T) {
	t.Parallel()
	g := newMarket(t)
	g.Trade(1, 100)
	g.Decree(&ledger.Decree{Act: ledger.WriteOff, Lost: ledger.Spans{{First: 1, Last: 1}}})
	const hung = "hung:1"
	o := office.New(g.member(1), g.lackingOffice("1", `{"last":1}`), office.Contact{Address: hung, Priority: 1})
	var allowed []time.Duration
	o.Dial = func(ctx context.Context, address string) (net.Conn, error) {
		if address != hung {
			return new(net.Dialer).DialContext(ctx, "tcp", address)
		}
		deadline, _ := ctx.Deadline()
		allowed = append(allowed, time.Until(deadline))
		return nil, context.DeadlineExceeded
	}
	if _, err := inbox(within(t, ample), o); err != nil || len(allowed) != 1 || allowed[0] > pin.DialTimeout {
		t.Errorf("the hung office is allowed %v, and the listing ends with %v", allowed, err)
	}
}

func TestAnOfficesOwnDatabaseIsNotTakenForAWholeHistory(t *testing.T) {
	t.Parallel()
	g, ctx := newMarket(t), within(t, ample)
	g.Trade(1, 100)
	o := g.streamingOffice(sqlite(t))
	o.start()
	_, err := office.New(g.member(settlementSeed), office.Contact{Address: o.address}).Statement(ctx, someDay, nil)
	g.must(err)
	o.stop()
	b, err := salvage.OpenBooks(ctx, o.database, g.Genesis.ID())
	g.must(err)
	defer b.Close()
	answer := func(through uint64) (*office.Summary, error) { return b.Statement(ctx, someDay, through, nil) }
	if _, err := b.Ask(ctx, someDay, false, answer); !errors.Is(err, client.ErrUnconfirmed) {
		t.Errorf("a new closing gives %v", err)
	}
}

// fakeOffice ends every answer with one line.
func (g *grid) fakeOffice(line string) office.Contact {
	server := httptest.NewUnstartedServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { io.WriteString(w, line) }))
	server.TLS = pin.Server(readtest.Settlement.Signer())
	server.StartTLS()
	g.t.Cleanup(server.Close)
	return office.Contact{Address: server.Listener.Addr().String()}
}

func TestNoClosingLeavesOutATradeThatIsNotWrittenOff(t *testing.T) {
	t.Parallel()
	g := newMarket(t)
	g.Trade(1, 100)
	p := someDay
	p.Without = "1"
	o := office.New(g.member(settlementSeed), g.fakeOffice(`{"end":{"as_of":1,"without":"1","through":1,"still_without":"1","lacks":"1"}}`))
	if summary, err := o.Statement(within(t, ample), p, nil); !errors.Is(err, client.ErrUnconfirmed) {
		t.Errorf("the statement ends with %+v and %v", summary, err)
	}
}

func TestCallsLeaveAnOfficeThatHangsOrCannotConfirmAndStayWithTheNext(t *testing.T) {
	t.Parallel()
	g := newMarket(t)
	const hung = "hung:1"
	unsure, well := g.fakeOffice(`{"code":"unconfirmed"}`), g.fakeOffice(`{"end":{}}`)
	unsure.Priority, well.Priority = 1, 2
	var dialled []string
	var earlier *office.Client
	for range 2 {
		o := office.New(g.member(eveSeed), office.Contact{Address: hung}, unsure, well)
		o.GoOnFrom(earlier)
		o.Dial = func(ctx context.Context, address string) (net.Conn, error) {
			dialled = append(dialled, address)
			if address != hung {
				return new(net.Dialer).DialContext(ctx, "tcp", address)
			}
			near, far := net.Pipe()
			t.Cleanup(func() { far.Close() })
			return near, nil
		}
		_, err := inbox(within(t, ample), o)
		g.must(err)
		earlier = o
	}
	if want := []string{hung, unsure.Address, well.Address, well.Address}; len(dialled) < len(want) || !slices.Equal(dialled[:len(want)], want) {
		t.Errorf("the calls went to %v, and not to %v", dialled, want)
	}
}

func TestTheClosingOfAnEmptyLedgerRepeatsAndLeadsToCorrections(t *testing.T) {
	t.Parallel()
	g := newMarket(t)
	contact, _ := g.runOffice()
	ctx, o, p := within(t, ample), office.New(g.member(settlementSeed), contact), someDay
	closed, err := o.Statement(ctx, p, nil)
	g.must(err)
	g.Trade(1, 100)
	p.AsOf, p.Without = closed.AsOf, closed.Without
	if s, err := o.Review(ctx, p, nil); err != nil || s.AsOf != 0 || s.Through != 1 {
		t.Errorf("the corrections end with %+v and %v", s, err)
	}
	p.Through, p.StillWithout = closed.Through, closed.StillWithout
	if s, err := o.Review(ctx, p, nil); err != nil || *s != *closed {
		t.Errorf("the corrections to another empty closing end with %+v and %v", s, err)
	}
}

func TestACorrectionForTheLastHourOf9999CanBeWrittenInAnyZone(t *testing.T) {
	t.Parallel()
	g := newMarket(t)
	const far = `{"item":{"kind":"deal","seller":"ann","buyer":"bob","delivery_start":"9999-12-31T23:00:00Z","delivery_end":"9999-12-31T23:15:00Z"}}`
	o := office.New(g.member(settlementSeed), g.fakeOffice(far+"\n"+`{"end":{"without":"none","still_without":"none","lacks":"none"}}`))
	var written bytes.Buffer
	p := office.Days(time.Date(9999, time.December, 1, 0, 0, 0, 0, time.UTC), 2, 0, time.FixedZone("east", 3600))
	err := o.Corrections(within(t, ample), p, func(k *office.Correction) error { return json.NewEncoder(&written).Encode(k) })
	if err != nil || !strings.Contains(written.String(), "9999-12-31T23:15:00Z") {
		t.Errorf("the corrections are %s, and end with %v", &written, err)
	}
}
