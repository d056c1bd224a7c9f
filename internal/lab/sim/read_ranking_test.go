//go:build !race

package sim

import (
	"bytes"
	"context"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"tidewater.example/sealed/api"
	"tidewater.example/sealed/client"
	"tidewater.example/sealed/internal/base/wire"
	"tidewater.example/sealed/internal/net/peer"
	"tidewater.example/sealed/internal/net/remote"
	"tidewater.example/sealed/internal/protocol/read"
)

// A readLie answers a request in place of a dealer's honest code.
type readLie func(ctx context.Context, seat int, m peer.Method, request []byte, truth func() ([]byte, error)) ([]byte, error)

type readLiar struct {
	peer.Network
	seat int
	lie  *atomic.Pointer[readLie]
}

func (l readLiar) Handle(m peer.Method, h peer.Handler) {
	l.Network.Handle(m, func(ctx context.Context, from peer.Caller, request []byte) ([]byte, error) {
		truth := func() ([]byte, error) { return h(ctx, from, request) }
		if lie := l.lie.Load(); lie != nil {
			return (*lie)(ctx, l.seat, m, request, truth)
		}
		return truth()
	})
}

// A readWorld has saved one trade from author to counterparty. All its gateways are honest.
type readWorld struct {
	*Cluster
	author, counterparty, other, office *client.Keys
	receipt                             *client.Receipt
	body                                []byte
	lie                                 *atomic.Pointer[readLie]
}

// runReadWorld makes the first so many seats liars. They behave until the test stores a lie.
func runReadWorld(t *testing.T, seats, liars int, test func(t *testing.T, w *readWorld)) {
	lie := new(atomic.Pointer[readLie])
	wrap := func(_ context.Context, p *Process, links peer.Network) peer.Network {
		if p.IsGateway() || p.Seat >= liars {
			return links
		}
		return readLiar{links, p.Seat, lie}
	}
	Run(t, Options{Seats: seats, Gateways: 2, Wrap: wrap}, func(t *testing.T, c *Cluster) {
		for _, p := range slices.Concat(c.Nodes(), c.Gateways) {
			p.Start()
		}
		seed, err := c.Seed()
		must(t, err)
		members := seed.Members(3)
		w := &readWorld{Cluster: c, author: members[0], counterparty: members[1], other: members[2], office: seed.Keys("settlement"), lie: lie}
		w.body = bytes.Repeat([]byte("42 kWh. "), 256)
		time.Sleep(10 * time.Second)
		w.receipt = w.save(t)
		test(t, w)
	})
}

func (w *readWorld) save(t *testing.T) *client.Receipt {
	receipt, err := w.Client().Member(w.author).WithTimeout(time.Minute).Submit(t.Context(), w.counterparty.Address(), w.body)
	must(t, err)
	return receipt
}

// age leaves the trade out of the gateways' memory, as 13 s at the peak would.
func (w *readWorld) age(t *testing.T) {
	w.save(t)
	for _, g := range w.Gateways {
		g.Crash()
		g.Start()
	}
	time.Sleep(5 * time.Second)
}

// pester has a member ask each gateway, 50 times a second, about a block that does not exist.
// One query in five is for all dealers, and the others are for the first f seats.
func (w *readWorld) pester() {
	n := w.Genesis.Size()
	_, key := w.other.GrantKey()
	query := wire.Marshal(&read.Query{Epoch: w.receipt.Epoch, Height: 1 << 60, Trades: []int{0}, Reader: key, Ephemeral: key})
	credential := api.NewCredential(w.other.Signer())
	for _, g := range w.Gateways {
		gateway := api.NewClientOver(w.members.Dial, api.Audience{Ledger: w.Genesis.ID(), Gateway: g.Key}, g.Address)
		context.AfterFunc(w.ctx, gateway.Close)
		go func() {
			for i := 0; w.ctx.Err() == nil; i++ {
				request := &api.ReadRequest{Query: query, Want: uint32(n)}
				if i%5 > 0 {
					request.Avoid = uint64(n.All()) >> n.Faulty() << n.Faulty()
				}
				go gateway.Read(w.ctx, credential, request)
				time.Sleep(20 * time.Millisecond)
			}
		}()
	}
	time.Sleep(3 * time.Second)
}

// Honest dealers take half a second to refuse the member's queries, and the gateway adds half a second
// for the refusal. Liars answer them at once. So the liars rank first for everything, and the usual
// delay suggests a wait of 2 s before the next dealer is asked, which is all the time that a look-up has.
func TestOneMemberCannotHideTheHonestDealers(t *testing.T) {
	t.Parallel()
	for _, c := range []struct {
		name   string
		liars  int
		pester bool
	}{{"control: only the liars", 5, false}, {"control: only the member", 0, true}, {"both", 5, true}} {
		t.Run(c.name, func(t *testing.T) {
			t.Parallel()
			runReadWorld(t, 16, c.liars, func(t *testing.T, w *readWorld) {
				w.age(t)
				w.lie.Store(new(readLie(func(ctx context.Context, _ int, m peer.Method, _ []byte, truth func() ([]byte, error)) ([]byte, error) {
					switch m.ID {
					case remote.Read.ID:
						return []byte("junk"), nil
					case remote.Lookup.ID, remote.Registry.ID:
						<-ctx.Done()
						return nil, ctx.Err()
					}
					return truth()
				})))
				if c.pester {
					w.pester()
				}
				const patience = time.Minute
				for name, keys := range map[string]*client.Keys{"author": w.author, "counterparty": w.counterparty, "grant holder": w.office} {
					ctx, cancel := context.WithTimeout(t.Context(), patience)
					began := time.Now()
					trade, err := w.Client().Member(keys).Read(ctx, w.receipt.ID)
					cancel()
					if err != nil || !bytes.Equal(trade.Body, w.body) {
						t.Errorf("the %s has not read the trade after %v: %v", name, time.Since(began), err)
					}
				}
				settled := 0
				for _, err := range w.Client().Member(w.office).WithTimeout(patience).Settle(t.Context(), 1, false) {
					if err != nil {
						t.Errorf("settlement gave %d of 2 trades: %v", settled, err)
					}
					settled++
				}
			})
		})
	}
}
