package client_test

import (
	"context"
	"crypto/tls"
	"errors"
	"math"
	"net"
	"slices"
	"testing"
	"time"

	"tidewater.example/sealed/client"
	"tidewater.example/sealed/deal"
	"tidewater.example/sealed/internal/base/code"
	"tidewater.example/sealed/internal/net/officeapi"
	"tidewater.example/sealed/internal/net/pin"
	"tidewater.example/sealed/internal/protocol/read/readtest"
	"tidewater.example/sealed/office"
)

// These tests hold a watch against offices that send what a script says.

type frames = []officeapi.Message

// scriptedOffice answers each watch with some frames. It then answers only pings, with the position that it
// has reached, since a member that was slow to read the frames pings before it is current. With no frames it is silent.
func (g *grid) scriptedOffice(priority int, script func(*officeapi.Watch) frames) office.Contact {
	return g.pacedOffice(priority, script, nil)
}

// pacedOffice is scriptedOffice, but goes on to send what it is given later.
func (g *grid) pacedOffice(priority int, script func(*officeapi.Watch) frames, later <-chan frames) office.Contact {
	settings := pin.Server(readtest.Settlement.Signer())
	settings.ClientAuth, settings.NextProtos = tls.RequireAnyClientCert, []string{officeapi.WatchProtocol}
	listener, err := tls.Listen("tcp", "127.0.0.1:0", settings)
	g.must(err)
	g.t.Cleanup(func() { listener.Close() })
	serve := func(conn net.Conn) {
		defer conn.Close()
		request, err := officeapi.ReadFromMember(conn)
		if err != nil {
			return
		}
		pings := make(chan struct{}, 1)
		watch := request.(*officeapi.Watch)
		next := script(watch)
		if len(next) > 0 {
			go notePings(conn, pings)
		}
		answer := officeapi.Pong{Position: watch.After, TimeMs: 1}
		for {
			var out []byte
			for _, frame := range next {
				out = officeapi.AppendFrame(out, frame)
				switch frame := frame.(type) {
				case *officeapi.Record:
					answer.Position = max(answer.Position, frame.Position)
				case *officeapi.Pong:
					answer.Position, answer.StaleMs = frame.Position, frame.StaleMs
				}
			}
			conn.Write(out)
			select {
			case next = <-later:
			case <-pings:
				next = frames{&answer}
			case <-g.t.Context().Done():
				return
			}
		}
	}
	go func() {
		for conn, err := listener.Accept(); err == nil; conn, err = listener.Accept() {
			go serve(conn)
		}
	}()
	return office.Contact{Address: listener.Addr().String(), Priority: priority}
}

// notePings keeps a mark in a channel for the pings that a member sends, until the connection ends.
func notePings(conn net.Conn, pings chan<- struct{}) {
	for _, err := officeapi.ReadFromMember(conn); err == nil; _, err = officeapi.ReadFromMember(conn) {
		select {
		case pings <- struct{}{}:
		default:
		}
	}
}

// records returns, by position less one, the frames with which an honest office would begin a stream at each trade.
func (g *grid) records() (each []frames) {
	trades, proofs := g.proved()
	for i, t := range trades {
		each = append(each, frames{
			&officeapi.Committee{Proven: g.handoverTo(proofs[i].Epoch).Committee},
			&officeapi.Block{Shared: proofs[i].Block}, &officeapi.Batch{Shared: proofs[i].Batch},
			&officeapi.Record{Position: t.Position, ID: t.ID, TimeMs: uint64(t.Time.UnixMilli()), Proof: proofs[i].Trade},
		})
	}
	return each
}

func withRecord(honest frames, change func(*officeapi.Record)) frames {
	record := *honest[3].(*officeapi.Record)
	change(&record)
	return append(slices.Clone(honest[:3]), &record)
}

// A hearing is what a watch gave until it was current.
type hearing struct {
	items   []*office.Item
	outages []error
	last    *office.News
	err     error
}

func (h hearing) positions() (positions []uint64) {
	for _, item := range h.items {
		positions = append(positions, item.Position)
	}
	return positions
}

func hearUntil(t *testing.T, w *office.Watch, enough func(hearing) bool) (h hearing) {
	for news, err := range w.Follow(within(t, ample)) {
		if err != nil {
			h.err = err
			break
		}
		h.items, h.last = append(h.items, news.Items...), news
		if news.Outage != nil {
			h.outages = append(h.outages, news.Outage)
		}
		if enough(h) {
			break
		}
	}
	return h
}

func current(h hearing) bool { return h.last.Current }
func never(hearing) bool     { return false }

func TestAnOfficeCannotForgeAWatch(t *testing.T) {
	t.Parallel()
	g := newMarket(t)
	g.Trade(2, 100)
	_, err := g.member(eveSeed).Submit(within(t, ample), addressOf(1), body) // which is nothing to the watcher
	g.must(err)
	r := g.records()
	for name, lie := range map[string]frames{
		"a repeat":           r[0],
		"another position":   withRecord(r[1], func(r *officeapi.Record) { r.Position++ }),
		"another ID":         withRecord(r[1], func(r *officeapi.Record) { r.ID[5]++ }),
		"another time":       withRecord(r[1], func(r *officeapi.Record) { r.TimeMs++ }),
		"a short proof":      withRecord(r[1], func(r *officeapi.Record) { r.Proof = r.Proof[:len(r.Proof)-1] }),
		"no proof":           withRecord(r[1], func(r *officeapi.Record) { r.Proof = nil }),
		"another batch":      {r[2][3]},
		"after a later pong": slices.Concat(frames{&officeapi.Pong{Position: 2}}, r[1]),
		"a false committee":  {&officeapi.Committee{Proven: []byte{1}}},
		"a false step":       {&officeapi.Step{Encoded: []byte{1}}},
		"a member's frame":   {&officeapi.Ping{}},
	} {
		contact := g.scriptedOffice(0, func(*officeapi.Watch) frames { return slices.Concat(r[0], lie) })
		h := hearUntil(t, office.New(g.member(2), contact).Watch(office.Cursor{}), never)
		if !errors.Is(h.err, office.ErrBadInbox) || !slices.Equal(h.positions(), []uint64{1}) {
			t.Errorf("%s gives %v and %v", name, h.positions(), h.err)
		}
	}
}

func TestAWatchCountsADealOnceThoughTheOfficeHidesTheRepeat(t *testing.T) {
	t.Parallel()
	g := newMarket(t)
	first := g.accept(g.propose())
	g.accept(g.propose())
	g.accept(first, nil)
	r := g.records() // none of which says that it repeats another
	for name, repeat := range map[string]frames{"in order": r[2], "as returned": withRecord(r[2], func(r *officeapi.Record) { r.Returned = true })} {
		contact := g.scriptedOffice(0, func(*officeapi.Watch) frames {
			return append(slices.Concat(r[0], r[1], repeat), &officeapi.Pong{Position: 3})
		})
		h := hearUntil(t, office.New(g.member(2), contact).Watch(office.Cursor{}), current)
		if len(h.items) != 3 || h.items[0].Repeats+h.items[1].Repeats != 0 || h.items[2].Repeats != 1 {
			t.Errorf("%s: the watch gives %v and %v, and does not mark the third alone", name, h.positions(), h.err)
		}
	}
}

func TestAWatchLeavesAnOfficeThatFailsAndMissesNothing(t *testing.T) {
	t.Parallel()
	g := newMarket(t)
	g.Trade(3, 100)
	r := g.records()
	honest := g.scriptedOffice(1, func(w *officeapi.Watch) frames {
		return append(slices.Concat(r[min(w.After, 3):]...), &officeapi.Pong{Position: w.Through})
	})
	stopping := &officeapi.Refusal{Reason: code.Unavailable}
	for name, fault := range map[string]frames{
		"it stops":              {stopping},
		"it lies":               r[0],
		"its proofs are gone":   {&officeapi.Refusal{Reason: code.ExpiredCursor}},
		"it is stale":           {&officeapi.Pong{Position: 1, StaleMs: 60_000}},
		"it skips past the end": {&officeapi.Pong{Position: math.MaxUint64}, stopping},
	} {
		first := g.scriptedOffice(0, func(*officeapi.Watch) frames { return slices.Concat(r[0], fault) })
		h := hearUntil(t, office.New(g.member(2), honest, first).Watch(office.Cursor{}), func(h hearing) bool {
			return h.last.Current && h.last.Office.Address == honest.Address
		})
		if h.err != nil || !slices.Equal(h.positions(), []uint64{1, 2, 3}) || len(h.outages) == 0 {
			t.Errorf("%s: the watch gives %v, the outages %v, and %v", name, h.positions(), h.outages, h.err)
		}
	}
}

func TestTheLastOfficeHasAllOfTheWaitToConnect(t *testing.T) {
	t.Parallel()
	o := office.New(newMarket(t).member(2), office.Contact{Address: "near:1"}, office.Contact{Address: "far:1", Priority: 1})
	o.Wait = 24 * time.Hour
	var patient []bool
	o.Dial = func(ctx context.Context, _ string) (net.Conn, error) {
		deadline, _ := ctx.Deadline()
		patient = append(patient, time.Until(deadline) > time.Hour)
		return nil, errors.ErrUnsupported
	}
	if _, err := o.Fates(t.Context(), office.Offered{}); !errors.Is(err, client.ErrUnavailable) || !slices.Equal(patient, []bool{false, true}) {
		t.Errorf("the call gives %v, and its dials were patient: %v", err, patient)
	}
}

func TestOnlyItsCallerHasAWatchReadThroughAGateway(t *testing.T) {
	t.Parallel()
	g := newMarket(t)
	drafts, _ := g.Trade(1, 100)
	unproved := withRecord(g.records()[0], func(r *officeapi.Record) { r.Proof = nil })[3]
	contact := g.scriptedOffice(0, func(w *officeapi.Watch) frames {
		if w.Unproved {
			return frames{unproved, &officeapi.Pong{Position: 1}}
		}
		return frames{&officeapi.Refusal{Reason: code.ExpiredCursor}}
	})
	w := office.New(g.member(2), contact).Watch(office.Cursor{})
	g.Queries() // which forgets those so far
	if h := hearUntil(t, w, current); !errors.Is(h.err, office.ErrExpiredCursor) || len(g.Queries()) > 0 {
		t.Errorf("the watch ends with %v, or has read the trade", h.err)
	}
	w.ReadExpired = true
	if h := hearUntil(t, w, current); h.err != nil || len(h.items) != 1 || string(h.items[0].Data) != string(drafts[0].Body) {
		t.Errorf("the watch gives %v and %v", h.items, h.err)
	}
}

func TestAnOfficeCannotHaveAWatchCheckOneTradeAgainAndAgain(t *testing.T) {
	t.Parallel()
	g := newMarket(t)
	g.Trade(1, 100)
	unproved := *withRecord(g.records()[0], func(r *officeapi.Record) { r.Proof = nil })[3].(*officeapi.Record)
	returned, amended := unproved, officeapi.Amended{Record: unproved}
	returned.Returned, amended.EndedBy = true, 1
	for _, frame := range (frames{&returned, &amended}) {
		contact := g.scriptedOffice(0, func(*officeapi.Watch) frames {
			return append(slices.Repeat(frames{frame}, 20), &officeapi.Pong{Position: 1})
		})
		m, calls := g.counted(readtest.Counterparty)
		w := office.New(m, contact).Watch(office.Cursor{})
		w.ReadExpired = true
		if h := hearUntil(t, w, current); h.err != nil || calls.Load() >= 20 {
			t.Errorf("20 copies of one %T cost %d calls to gateways, and give %v", frame, calls.Load(), h.err)
		}
	}
}

func TestAWatchTakesNoTimeFromTheFutureNorACursorPastTheEnd(t *testing.T) {
	t.Parallel()
	g := newMarket(t)
	contact := g.scriptedOffice(0, func(*officeapi.Watch) frames { return frames{&officeapi.Pong{TimeMs: math.MaxUint64}} })
	o := office.New(g.member(2), contact)
	if h := hearUntil(t, o.Watch(office.Cursor{}), current); h.err != nil || h.last.Time.After(time.Now()) {
		t.Errorf("the watch gives %+v and %v", h.last, h.err)
	}
	if h := hearUntil(t, o.Watch(office.Cursor{Position: 1}), current); !errors.Is(h.err, client.ErrMalformed) {
		t.Errorf("a cursor past the end gives %v", h.err)
	}
}

func TestAWatchLeavesAnOfficeWhoseKeyIsReplaced(t *testing.T) {
	t.Parallel()
	g := newMarket(t)
	g.Trade(1, 100)
	later := make(chan frames)
	m := g.member(2)
	f := follow(t, office.New(m, g.pacedOffice(0, func(*officeapi.Watch) frames { return frames{&officeapi.Pong{Position: 1}} }, later)).Watch(office.Cursor{}))
	f.through(1)
	g.replaceKeys(deal.Office, 77)
	_, _, err := m.RosterInForce(within(t, ample)) // as a save would
	g.must(err)
	later <- frames{&officeapi.Pong{Position: 1, TimeMs: uint64(time.Now().UnixMilli())}}
	if news, err, _ := f.next(); err != nil || !errors.Is(news.Outage, client.ErrUnauthenticated) || !news.Time.IsZero() {
		t.Errorf("the thief's pong gives %+v and %v", news, err)
	}
}
