package client_test

import (
	"context"
	"log/slog"
	"net"
	"sync"
	"testing"
	"time"

	"tidewater.example/sealed/api"
	"tidewater.example/sealed/client"
	"tidewater.example/sealed/internal/base/wire"
	"tidewater.example/sealed/internal/crypto/share"
	"tidewater.example/sealed/internal/crypto/sign"
	"tidewater.example/sealed/internal/protocol/ledger"
	"tidewater.example/sealed/internal/protocol/read/readtest"
)

// A passage is what becomes of a trade that is sent. Unless it arrives, its sender crashes.
type passage string

const (
	arrives    passage = "arrives"
	dropped    passage = "is dropped"
	unanswered passage = "is saved, and not answered"
	delayed    passage = "stays in flight"
)

// A post is a gateway on connections in memory, which gives trades the passage that a test chooses.
type post struct {
	*fake
	accepted chan net.Conn
	open     context.Context

	mu       sync.Mutex
	passage  passage
	crash    func()
	inFlight [][]byte
}

// newSimulatedGrid returns a grid that needs no socket, and so can run in simulated time. Both of its gateways are the post.
func newSimulatedGrid(t *testing.T) (*grid, *post) {
	return newSimulatedGridOn(t, readtest.New(t, 4))
}

func newSimulatedGridOn(t *testing.T, w *readtest.World) (*grid, *post) {
	key := sign.NewKey()
	p := &post{passage: arrives, accepted: make(chan net.Conn), open: t.Context()}
	p.fake = &fake{Gateway: client.Gateway{Name: "post", Address: p.Addr().String(), Key: key.Public()}, world: w, calls: map[string]int{}, fullPages: true}
	server := api.NewServer(key, p, p.gate, slog.New(slog.DiscardHandler))
	go api.Serve(server, p)
	t.Cleanup(func() { server.Close() })

	g := &grid{site: &site{World: w, bad: p.fake, good: p.fake}, t: t}
	g.first = &client.Roster{
		Ledger: w.Genesis.ID(), Number: 1, Gateways: []client.Gateway{p.Gateway},
		Cards: []client.Card{{Name: "ann", Address: readtest.Author.Address()}, {Name: "bob", Address: counterparty}},
	}
	g.enact(g.first)
	return g, p
}

// expect sets the passage of the next trades, and returns what was set before.
func (p *post) expect(next passage, crash func()) (passage, func()) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.passage, p.crash, next, crash = next, crash, p.passage, p.crash
	return next, crash
}

// member returns one in a new process, which has the first roster and no file.
func (p *post) member(g *grid, keys *client.Keys) *client.Member {
	return g.connect(g.t, client.Options{Roster: g.first, Dial: p.dial, Patience: time.Second}).Member(keys)
}

// Tip has an empty block sealed if a member wants a later one, as dealers do.
func (p *post) Tip(ctx context.Context, r *api.TipRequest) (*api.TipResponse, error) {
	blocks := p.world.Blocks()
	if wanted := r.WantedTimeMs; wanted > blocks[len(blocks)-1].Header.TimeMs && wanted <= uint64(time.Now().UnixMilli()) {
		emptyBlock(p.world)
	}
	return p.fake.Tip(ctx, r)
}

// emptyBlock seals one that changes nothing.
func emptyBlock(w *readtest.World) {
	blocks := w.Blocks()
	w.Decree(&ledger.Decree{Act: ledger.ChangeMembers, Roster: blocks[len(blocks)-1].Header.Roster})
}

func (p *post) Submit(ctx context.Context, r *api.SubmitRequest) (*api.SubmitResponse, error) {
	p.mu.Lock()
	defer p.mu.Unlock()
	switch p.passage {
	case arrives:
		return p.fake.Submit(ctx, r)
	case unanswered:
		p.fake.Submit(ctx, r)
	case delayed:
		p.inFlight = append(p.inFlight, append([]byte(nil), r.Split...))
	}
	p.crash()
	return nil, client.ErrUnavailable
}

// deliver deals the trades in flight as a liar would, whatever has changed since. The ledger decides whether they count.
func (p *post) deliver() {
	p.mu.Lock()
	defer p.mu.Unlock()
	for _, split := range p.inFlight {
		if s := new(share.Split); wire.Unmarshal(split, s) == nil {
			p.world.Save(0, s)
		}
	}
	p.inFlight = nil
}

func (p *post) Addr() net.Addr { return &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1), Port: 1} }
func (p *post) Close() error   { return nil }

func (p *post) Accept() (net.Conn, error) {
	select {
	case conn := <-p.accepted:
		return conn, nil
	case <-p.open.Done():
		return nil, net.ErrClosed
	}
}

func (p *post) dial(ctx context.Context, _ string) (net.Conn, error) {
	near, far := net.Pipe()
	select {
	case p.accepted <- far:
		return near, nil
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}
