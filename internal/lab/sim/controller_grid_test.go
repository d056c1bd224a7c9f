//go:build !race

package sim

import (
	"context"
	"flag"
	"fmt"
	"net"
	"net/netip"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"tidewater.example/sealed/client"
	"tidewater.example/sealed/internal/crypto/share"
	"tidewater.example/sealed/internal/ops/devnet"
	"tidewater.example/sealed/internal/protocol/genesis"
	"tidewater.example/sealed/internal/storage/member"
)

// -overloads runs the cases that first showed bugs 29, 30 and 63, with thousands of clients. They take minutes and
// gigabytes, so they are off by default. Run them after changing what a gateway admits. See
// journal/bugs/30-late-blocks.md.
var overloads = flag.Bool("overloads", false, "run the full forms of the tests of overload, which take minutes")

// fullForm skips a test that only `make test-overloads` has time for.
func fullForm(t *testing.T) {
	if !*overloads {
		t.Skip("run make test-overloads")
	}
}

// A controllerGrid is a cluster whose controllers each have an SDK client and an address of their own.
type controllerGrid struct {
	*Cluster
	keys        []*share.Keys
	dials, open atomic.Int64 // of controllers' connections
	setbacks    sync.Map     // client.Code to *atomic.Int64
}

// startGrid enrols so many members and any others that are named, starts every process, and waits until the ledger takes trades.
func startGrid(t *testing.T, c *Cluster, members int, others ...string) *controllerGrid {
	seed, err := c.Seed()
	must(t, err)
	g := &controllerGrid{Cluster: c, keys: seed.Members(members)}
	roster := &member.Roster{Ledger: c.Genesis.ID(), Number: 1}
	for i, keys := range g.keys {
		roster.Cards = append(roster.Cards, member.Card{Name: devnet.MemberName(i), Address: keys.Address()})
	}
	for _, name := range others {
		roster.Cards = append(roster.Cards, member.Card{Name: name, Address: seed.Keys(name).Address()})
	}
	roster.Endorsements, err = c.Endorse(roster.Digest())
	must(t, err)
	must(t, c.HandOut(roster))
	for _, p := range slices.Concat(c.Nodes(), c.Gateways) {
		p.Start()
	}
	m := g.controller(0)
	_, err = m.WithTimeout(time.Minute).Submit(t.Context(), m.Address(), []byte("trade"))
	must(t, err)
	time.Sleep(5 * time.Second)
	return g
}

func (g *controllerGrid) sockets(i int) *Sockets {
	s := g.Network.Sockets(netip.AddrFrom4([4]byte{10, 3, byte(i >> 8), byte(i)}))
	context.AfterFunc(g.ctx, s.Close)
	return s
}

func (g *controllerGrid) controller(i int) *client.Member {
	sockets := g.sockets(i)
	l, err := client.Connect(g.Genesis, client.Options{
		Gateways: slices.Clone[[]genesis.Gateway](g.Genesis.Gateways),
		Dial: func(ctx context.Context, address string) (net.Conn, error) {
			conn, err := sockets.Dial(ctx, address)
			if err != nil {
				return nil, err
			}
			g.dials.Add(1)
			g.open.Add(1)
			return &countedConn{Conn: conn, open: &g.open}, nil
		},
	})
	must(g.t, err)
	context.AfterFunc(g.ctx, l.Close)
	return l.Member(g.keys[i]).OnSetback(func(_ string, err error) {
		n, _ := g.setbacks.LoadOrStore(client.CodeOf(err), new(atomic.Int64))
		n.(*atomic.Int64).Add(1)
	})
}

func (g *controllerGrid) setbacksSoFar() (text string) {
	for c, n := range g.setbacks.Range {
		text += fmt.Sprintf(" %v=%d", c, n.(*atomic.Int64).Load())
	}
	return text
}

type countedConn struct {
	net.Conn
	open *atomic.Int64
	once sync.Once
}

func (c *countedConn) Close() error {
	c.once.Do(func() { c.open.Add(-1) })
	return c.Conn.Close()
}

// A waitTally is the waits of honest trades.
type waitTally struct {
	mu      sync.Mutex
	running sync.WaitGroup
	waits   []time.Duration
	unsaved map[int]int // by controller
	saved   atomic.Int64
}

func (r *waitTally) trade(ctx context.Context, i int, m *client.Member) {
	r.running.Go(func() {
		began := time.Now()
		_, err := m.Submit(ctx, m.Address(), []byte("trade"))
		r.mu.Lock()
		defer r.mu.Unlock()
		if err != nil {
			if r.unsaved == nil {
				r.unsaved = make(map[int]int)
			}
			r.unsaved[i]++
			return
		}
		r.saved.Add(1)
		r.waits = append(r.waits, time.Since(began))
	})
}

// finish waits for every trade, and returns how many got no receipt and the waits of the others.
func (r *waitTally) finish() (unsaved int, median, p99, slowest time.Duration) {
	r.running.Wait()
	for _, n := range r.unsaved {
		unsaved += n
	}
	slices.Sort(r.waits)
	if len(r.waits) == 0 {
		return unsaved, 0, 0, 0
	}
	at := func(percent int) time.Duration { return r.waits[(len(r.waits)-1)*percent/100].Round(time.Millisecond) }
	return unsaved, at(50), at(99), at(100)
}
