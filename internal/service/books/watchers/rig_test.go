package watchers

import (
	"context"
	"crypto/tls"
	"fmt"
	"io"
	"log/slog"
	"net"
	"os"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"tidewater.example/sealed/internal/crypto/digest"
	"tidewater.example/sealed/internal/crypto/share"
	"tidewater.example/sealed/internal/crypto/sign"
	"tidewater.example/sealed/internal/net/officeapi"
	"tidewater.example/sealed/internal/net/pin"
	"tidewater.example/sealed/internal/protocol/push"
	"tidewater.example/sealed/internal/service/books/proofs"
)

func TestMain(m *testing.M) {
	RunIfWorker()
	os.Exit(m.Run())
}

// ample is how long a test waits for what is bound to happen.
const ample = 2 * time.Minute

var testLedger = digest.Hash{1}

func keyOf(name string) *sign.PrivateKey {
	var seed [32]byte
	copy(seed[:], name)
	return sign.KeyFromSeed(seed)
}

// An office is a Source in memory, with a real pool and real files. Its members are ann, bob and cho.
type office struct {
	t       *testing.T
	pool    *Pool
	address string
	files   *proofs.Writer
	wanted  chan uint64
	missed  chan uint64

	mu       sync.Mutex
	changed  *sync.Cond
	horizon  Horizon
	epoch    uint64 // of the next trades
	bulk     int    // the size of their proofs
	entries  []*Entry
	news     []*News
	members  map[sign.PublicKey]string
	admitted func() // unless nil, it runs once, between an admission and its answer
}

func newOffice(t *testing.T, capacity, workers int) *office {
	o := &office{t: t, wanted: make(chan uint64, 1), missed: make(chan uint64, 1), epoch: 1, members: make(map[sign.PublicKey]string)}
	o.changed = sync.NewCond(&o.mu)
	for _, name := range []string{"ann", "bob", "cho"} {
		o.members[keyOf(name).Public()] = name
	}
	settings := Settings{Ledger: testLedger, Seed: keyOf("office").Seed(), Proofs: t.TempDir(), Capacity: capacity}
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	o.must(err)
	o.files, err = proofs.NewWriter(settings.Proofs)
	o.must(err)
	o.pool = NewPool(listener, settings, Limits{Workers: workers, WorkersLog: os.Stderr}, o, slog.New(slog.NewTextHandler(t.Output(), nil)))
	o.address = listener.Addr().String()
	o.publish(func(*News) {})
	var running sync.WaitGroup
	running.Go(func() {
		defer o.files.Close()
		o.pool.Run(t.Context())
	})
	t.Cleanup(running.Wait)
	return o
}

func (o *office) must(err error) {
	o.t.Helper()
	if err != nil {
		o.t.Fatal(err)
	}
}

// publish makes the next news. fill may change the office.
func (o *office) publish(fill func(*News)) {
	o.mu.Lock()
	defer o.mu.Unlock()
	news := &News{Number: 1}
	if len(o.news) > 0 {
		news.Number += o.news[len(o.news)-1].Number
	}
	fill(news)
	news.Horizon = o.horizon
	o.news = append(o.news, news)
	o.changed.Broadcast()
}

// trade commits one block, with a trade from cho to each of some members.
func (o *office) trade(to ...string) {
	o.publish(func(news *News) {
		o.horizon.TimeMs++
		var items []proofs.Item
		for _, name := range to {
			o.horizon.Through++
			e := &Entry{Position: o.horizon.Through, TimeMs: o.horizon.TimeMs, ID: share.ID{1}, Author: "cho", Counterparty: name}
			p := &push.Proof{Epoch: o.epoch, Height: e.TimeMs, Block: fmt.Append(nil, e.TimeMs), Batch: []byte("b"), Trade: make([]byte, 1+o.bulk)}
			news.Entries, items = append(news.Entries, e), append(items, proofs.Item{Position: e.Position, ID: e.ID, Proof: p})
		}
		o.entries = append(o.entries, news.Entries...)
		o.must(o.files.Put(items))
	})
}

func (o *office) retire(name string) {
	o.publish(func(news *News) {
		o.horizon.Roster.Number++
		news.Retired = []sign.PublicKey{keyOf(name).Public()}
		delete(o.members, news.Retired[0])
	})
}

func (o *office) Next(ctx context.Context, after uint64) ([]*News, error) {
	defer context.AfterFunc(ctx, func() {
		o.mu.Lock()
		defer o.mu.Unlock()
		o.changed.Broadcast()
	})()
	o.mu.Lock()
	defer o.mu.Unlock()
	for ; ctx.Err() == nil; o.changed.Wait() {
		if after == 0 {
			return o.news[len(o.news)-1:], nil
		}
		if i := slices.IndexFunc(o.news, func(n *News) bool { return n.Number > after }); i >= 0 {
			return o.news[i:], nil
		}
	}
	return nil, ctx.Err()
}

func (o *office) Admit(_ context.Context, key sign.PublicKey) (Admission, error) {
	o.mu.Lock()
	admission, hook := Admission{o.members[key], o.horizon.Roster.Number}, o.admitted
	o.admitted = nil
	o.mu.Unlock()
	if hook != nil {
		hook()
	}
	if admission.Member == "" {
		return admission, errStranger
	}
	return admission, nil
}

func (o *office) Page(_ context.Context, span Span) (Page, error) {
	o.mu.Lock()
	defer o.mu.Unlock()
	page := Page{Through: min(span.Through, span.After+1000)}
	for _, e := range o.entries[span.After:page.Through] {
		if e.Author == span.Member || e.Counterparty == span.Member {
			page.Entries = append(page.Entries, e)
		}
	}
	return page, nil
}

func (o *office) Returned(context.Context, Span) ([]*Entry, error) { return nil, nil }

func (o *office) Handover(_ context.Context, epoch uint64) (push.Handover, error) {
	return push.Handover{Step: fmt.Append(nil, epoch), Committee: fmt.Append(nil, epoch)}, nil
}

func (o *office) WantTime(timeMs uint64) { offer(o.wanted, timeMs) }
func (o *office) Missed(position uint64) { offer(o.missed, position) }

func offer(c chan uint64, value uint64) {
	select {
	case c <- value:
	default:
	}
}

// eventually waits for a condition.
func (o *office) eventually(what string, holds func() bool) {
	o.t.Helper()
	for began := time.Now(); !holds(); time.Sleep(5 * time.Millisecond) {
		if time.Since(began) > ample {
			o.t.Fatal("it never came about that", what)
		}
	}
}

// A member is the other end of a watch.
type member struct {
	*office
	conn *tls.Conn
}

func (o *office) dial(name string, protocols ...string) *member {
	settings := pin.Client(func(key sign.PublicKey) bool { return key == keyOf("office").Public() })
	settings.Certificates, settings.NextProtos = []tls.Certificate{pin.Certificate(keyOf(name))}, protocols
	conn, err := pin.Dial(o.t.Context(), o.address, settings)
	o.must(err)
	o.t.Cleanup(func() { conn.NetConn().Close() })
	conn.SetDeadline(time.Now().Add(ample))
	return &member{o, conn}
}

func (o *office) watch(name string, request officeapi.Watch) *member {
	m := o.dial(name, officeapi.WatchProtocol)
	request.Ledger = testLedger
	m.send(&request)
	return m
}

// watchFromNow returns a watch that has caught up.
func (o *office) watchFromNow(name string) *member {
	o.t.Helper()
	o.mu.Lock()
	through := o.horizon.Through
	o.mu.Unlock()
	m := o.watch(name, officeapi.Watch{After: through, Epoch: 1})
	m.expect(fmt.Sprintf("pong 0, pong %d", through))
	return m
}

func (m *member) send(message officeapi.Message) {
	_, err := m.conn.Write(officeapi.AppendFrame(nil, message))
	m.must(err)
}

// next describes the next frame.
func (m *member) next() string {
	m.t.Helper()
	message, err := officeapi.ReadFromOffice(m.conn)
	switch f := message.(type) {
	case *officeapi.Pong:
		return fmt.Sprint("pong ", f.Position)
	case *officeapi.Record:
		if len(f.Proof) == 0 {
			return fmt.Sprint("unproved ", f.Position)
		}
		return fmt.Sprint("trade ", f.Position)
	case *officeapi.Amended:
		return fmt.Sprint("void ", f.Position, " ended by ", f.EndedBy)
	case *officeapi.Block:
		return "block " + string(f.Shared)
	case *officeapi.Batch:
		return "batch"
	case *officeapi.Step:
		return "step " + string(f.Encoded)
	case *officeapi.Committee:
		return "committee " + string(f.Proven)
	case *officeapi.Refusal:
		return string(f.Reason)
	}
	if os.IsTimeout(err) {
		m.t.Fatal(err)
	}
	return "end"
}

// expect reads the frames of a list.
func (m *member) expect(frames string) {
	m.t.Helper()
	for want := range strings.SplitSeq(frames, ", ") {
		if got := m.next(); got != want {
			m.t.Fatalf("%s came in the place of %s, among %s", got, want, frames)
		}
	}
}

// echo serves the connections that are no watches, by saying back what they say.
func (o *office) echo() {
	go func() {
		conn, err := o.pool.Calls().Accept()
		if err == nil {
			defer conn.Close()
			secured := tls.Server(conn, pin.Server(keyOf("office")))
			io.Copy(secured, secured)
		}
	}()
}
