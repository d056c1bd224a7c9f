package client_test

// These tests read a real office's frames, to see what it sends when its files, its database or the ledger have changed.

import (
	"bytes"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"os"
	"path/filepath"
	"sync"
	"testing"
	"time"

	"tidewater.example/sealed/client"
	"tidewater.example/sealed/internal/base/quorum"
	"tidewater.example/sealed/internal/base/testkit/knownbug"
	"tidewater.example/sealed/internal/net/officeapi"
	"tidewater.example/sealed/internal/net/pin"
	"tidewater.example/sealed/internal/protocol/ledger"
	"tidewater.example/sealed/internal/protocol/read"
	"tidewater.example/sealed/internal/protocol/read/readtest"
	"tidewater.example/sealed/internal/service/books"
	"tidewater.example/sealed/internal/service/books/markettest"
	"tidewater.example/sealed/office"
)

// A streamingOffice is an office that a test stops and starts on the same files.
type streamingOffice struct {
	*grid
	database string
	watching books.Watching
	address  string
	stop     func()
}

func (g *grid) streamingOffice(database string) *streamingOffice {
	return &streamingOffice{grid: g, database: database, watching: books.Watching{Proofs: filepath.Join(g.t.TempDir(), "proofs"), Keep: time.Hour}}
}

func (o *streamingOffice) start() {
	ctx, cancel := context.WithCancel(o.t.Context())
	b, err := books.Open(ctx, o.database, o.Genesis.ID())
	o.must(err)
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	o.must(err)
	m := o.member(settlementSeed)
	var running sync.WaitGroup
	running.Go(func() {
		defer b.Close()
		if err := books.Run(ctx, m, b, listener, o.watching, slog.New(slog.NewTextHandler(o.t.Output(), nil))); ctx.Err() == nil {
			o.t.Errorf("the office stopped: %v", err)
		}
	})
	o.address, o.stop = listener.Addr().String(), func() {
		cancel()
		running.Wait()
	}
	o.t.Cleanup(o.stop)
}

// fill gives the books the whole ledger and the files nothing, as a build that kept no proofs did.
func (o *streamingOffice) fill(source books.Source) {
	b, err := books.Open(o.t.Context(), o.database, o.Genesis.ID())
	o.must(err)
	o.must(b.Follow(o.t.Context(), source))
	o.must(b.Close())
}

// A frameStream is a watch that dials again, from the same cursor, if the office is not ready.
type frameStream struct {
	*streamingOffice
	keys    *client.Keys
	request officeapi.Watch
	conn    *tls.Conn
	began   time.Time
}

func (o *streamingOffice) watch(keys *client.Keys, request officeapi.Watch) *frameStream {
	request.Ledger, request.Through = o.Genesis.ID(), o.trades()
	return &frameStream{streamingOffice: o, keys: keys, request: request, began: time.Now()}
}

func (s *frameStream) send(m officeapi.Message) {
	_, err := s.conn.Write(officeapi.AppendFrame(nil, m))
	s.must(err)
}

func (s *frameStream) frame() officeapi.Message {
	s.t.Helper()
	if s.conn == nil {
		settings := pin.Client(func(client.PublicKey) bool { return true })
		settings.Certificates, settings.NextProtos = []tls.Certificate{pin.Certificate(s.keys.Signer())}, []string{officeapi.WatchProtocol}
		conn, err := pin.Dial(s.t.Context(), s.address, settings)
		s.must(err)
		s.t.Cleanup(func() { conn.NetConn().Close() })
		conn.SetDeadline(s.began.Add(2 * ample))
		s.conn = conn
		s.send(&s.request)
	}
	m, err := officeapi.ReadFromOffice(s.conn)
	s.must(err)
	switch m := m.(type) {
	case *officeapi.Refusal:
		if m.Reason == client.ErrUnavailable {
			s.conn = nil
			return s.frame()
		}
	case *officeapi.Record:
		s.request.After = max(s.request.After, m.Position)
	}
	return m
}

// expect reads the next records, or a refusal, and holds each proof against the ledger.
func (s *frameStream) expect(wanted ...string) {
	s.t.Helper()
	for len(wanted) > 0 {
		var got string
		switch f := s.frame().(type) {
		case *officeapi.Refusal:
			got = string(f.Reason)
		case *officeapi.Record:
			got = s.describe(f)
		default:
			continue
		}
		if got != wanted[0] {
			s.t.Fatalf("%s came in the place of %s", got, wanted[0])
		}
		wanted = wanted[1:]
	}
}

func (s *frameStream) describe(r *officeapi.Record) string {
	text := fmt.Sprint(r.Position)
	if r.Returned {
		text += " returned"
	}
	if len(r.Proof) == 0 {
		return text + " unproved"
	}
	for saved, err := range s.member(settlementSeed).SettleRange(within(s.t, ample), client.Range{From: r.Position, To: r.Position, Proofs: true}) {
		s.must(err)
		if saved.ID != r.ID || !bytes.Equal(saved.Proof.Trade, r.Proof) {
			return text + " falsely proved"
		}
	}
	return text
}

// pong reads up to a Pong that meets a condition, and fails if a record comes first.
func (s *frameStream) pong(meets func(*officeapi.Pong) bool) {
	s.t.Helper()
	for {
		switch f := s.frame().(type) {
		case *officeapi.Record, *officeapi.Refusal:
			s.t.Fatalf("%+v came in the place of a Pong", f)
		case *officeapi.Pong:
			if meets(f) {
				return
			}
		}
	}
}

func (s *frameStream) caughtUp() *frameStream {
	s.t.Helper()
	s.pong(func(p *officeapi.Pong) bool { return p.Position == s.request.Through && p.TimeMs > 0 })
	return s
}

func sqlite(t *testing.T) string { return markettest.Databases["SQLite"](t) }

func TestAnOfficeMendsItsProofsWhateverBecameOfItsFilesAndItsDatabase(t *testing.T) {
	t.Parallel()
	for name, newDatabase := range markettest.Databases {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			g := marketOn(newEarlierGrid(t))
			g.Trade(2, 100)
			g.rise()
			g.Trade(1, 100)
			o := g.streamingOffice(newDatabase(t))
			o.fill(endingNow{g.member(settlementSeed)})
			o.start()
			bob := o.watch(readtest.Counterparty, officeapi.Watch{})
			bob.expect("1", "2", "3")
			g.Trade(1, 100)
			bob.expect("4")

			o.must(os.RemoveAll(o.watching.Proofs))
			o.watch(readtest.Author, officeapi.Watch{After: 1}).expect("2", "3", "4")

			o.stop()
			files, _ := filepath.Glob(filepath.Join(o.watching.Proofs, "*.proofs"))
			info, err := os.Stat(files[0])
			o.must(err)
			o.must(os.Truncate(files[0], info.Size()-1)) // as a power cut does
			g.Trade(1, 100)
			o.start()
			o.watch(readtest.Counterparty, officeapi.Watch{}).expect("1", "2", "3", "4", "5")

			o.stop()
			o.database = sqlite(t) // so the files are ahead
			g.Trade(1, 100)
			o.start()
			o.watch(readtest.Counterparty, officeapi.Watch{After: 4}).expect("5", "6")
			o.watch(readtest.Stranger, officeapi.Watch{}).caughtUp()
		})
	}
}

func TestACursorIsRefusedOnlyIfAProofAfterItHasExpired(t *testing.T) {
	t.Parallel()
	g := newMarket(t)
	g.Trade(1, 100)
	o := g.streamingOffice(sqlite(t))
	o.fill(endingNow{g.member(settlementSeed)})
	o.watching.Keep = time.Millisecond
	time.Sleep(10 * o.watching.Keep)
	g.Trade(1, 100)
	o.start()
	o.watch(readtest.Counterparty, officeapi.Watch{}).expect("expired_cursor")
	o.watch(readtest.Counterparty, officeapi.Watch{Unproved: true}).expect("1 unproved", "2")
	o.watch(readtest.Counterparty, officeapi.Watch{After: 1}).expect("2")
	o.watch(readtest.Stranger, officeapi.Watch{}).caughtUp()
}

func TestAKeyThatIsRetiredLosesItsWatchWhetherOrNotATradeFollows(t *testing.T) {
	t.Parallel()
	g := newMarket(t)
	g.Trade(1, 100)
	o := g.streamingOffice(sqlite(t))
	o.start()
	o.watch(client.NewKeys([32]byte{99}), officeapi.Watch{}).expect("unknown_member")
	bob, eve := o.watch(readtest.Counterparty, officeapi.Watch{After: 1}).caughtUp(), o.watch(readtest.Stranger, officeapi.Watch{}).caughtUp()

	g.replaceKeys("bob", newBob)
	_, err := g.member(1).Submit(within(t, ample), addressOf(newBob), body)
	g.must(err)
	bob.expect("unknown_member")
	o.watch(readtest.Counterparty, officeapi.Watch{}).expect("unknown_member")
	o.watch(client.NewKeys([32]byte{newBob}), officeapi.Watch{After: 1}).expect("2")
	eve.pong(func(p *officeapi.Pong) bool { return p.Roster == g.inForce.Ref() })

	g.replaceKeys("eve", 98)
	eve.expect("unknown_member")
}

// recoverAt returns once an office has posted its written-off trades.
func (g *grid) recoverAt(o *streamingOffice) {
	settlement := office.New(g.member(settlementSeed), office.Contact{Address: o.address})
	for ctx, err := within(g.t, ample), error(client.ErrWrittenOff); errors.Is(err, client.ErrWrittenOff) || errors.Is(err, client.ErrUnavailable) && ctx.Err() == nil; {
		_, err = settlement.Statement(ctx, someDay, nil) // which has the office try again
		time.Sleep(50 * time.Millisecond)
	}
}

func TestAWatcherIsSentATradeThatReturnsBehindItsCursorByAnyOffice(t *testing.T) {
	t.Parallel()
	g := newMarket(t)
	g.Trade(1, 100)
	early := g.streamingOffice(sqlite(t)) // it reads the trade before that is lost
	early.start()
	early.watch(readtest.Counterparty, officeapi.Watch{}).expect("1")

	g.Decree(&ledger.Decree{Act: ledger.WriteOff, Lost: ledger.Spans{{First: 1, Last: 1}}})
	hiding := vice{relays: func(*read.Query) quorum.Seats { return 1 }}
	g.bad.set(hiding)
	g.good.set(hiding)
	late := g.streamingOffice(sqlite(t))
	late.start()
	bob := late.watch(readtest.Counterparty, officeapi.Watch{}).caughtUp()

	g.bad.set(vice{})
	g.good.set(vice{})
	g.recoverAt(late)
	bob.expect("1 returned")
	late.watch(readtest.Counterparty, officeapi.Watch{After: 1}).expect("1 returned")
	g.Trade(1, 100)
	early.watch(readtest.Counterparty, officeapi.Watch{After: 2}).expect("1 returned")
	early.watch(readtest.Stranger, officeapi.Watch{After: 2}).caughtUp()
}

func TestAWatchGoesPastATradeThatHasNoProofAndGetsTheProofOnceItReturns(t *testing.T) {
	t.Parallel()
	g := newMarket(t)
	g.Trade(1, 100)
	o := g.streamingOffice(sqlite(t))
	o.fill(endingNow{g.member(settlementSeed)})
	g.Decree(&ledger.Decree{Act: ledger.WriteOff, Lost: ledger.Spans{{First: 1, Last: 1}}})
	g.setBoth(vice{relays: func(*read.Query) quorum.Seats { return 1 }})
	o.start()
	o.watch(readtest.Counterparty, officeapi.Watch{}).expect("1 returned unproved")
	o.stop()

	g.setBoth(vice{})
	o.start()
	for ctx := within(t, ample); ; time.Sleep(50 * time.Millisecond) {
		bob := o.watch(readtest.Counterparty, officeapi.Watch{})
		var record *officeapi.Record
		for record == nil {
			record, _ = bob.frame().(*officeapi.Record)
		}
		bob.conn.NetConn().Close()
		if got := bob.describe(record); got == "1" {
			return
		} else if ctx.Err() != nil {
			t.Fatalf("the watch still gives %s", got)
		}
	}
}

func TestAClosedPeriodIsRepeatedWithoutAQuorum(t *testing.T) {
	t.Parallel()
	knownbug.Fails(t, 890, `the closed period is not repeated`, func(t *testing.T) {
		g := newMarket(t)
		g.Trade(1, 100)
		contact, _ := g.runOffice()
		m, closed := g.member(settlementSeed), someDay
		closed.AsOf = 1
		_, err := office.New(m, contact).Statement(within(t, ample), closed, nil)
		g.must(err)
		g.Break(readtest.Faults{Down: 0b11})
		if _, err := office.New(m.WithTimeout(time.Second), contact).Statement(within(t, ample), closed, nil); err != nil {
			t.Errorf("the closed period is not repeated: %v", err)
		}
	})
}
