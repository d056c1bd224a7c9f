//go:build !race

package sim

import (
	"context"
	"math/rand/v2"
	"net/netip"
	"slices"
	"sync"
	"testing"
	"time"

	"tidewater.example/sealed/client"
	"tidewater.example/sealed/internal/base/wire"
	"tidewater.example/sealed/internal/crypto/group"
	"tidewater.example/sealed/internal/crypto/share"
	"tidewater.example/sealed/internal/crypto/sign"
	"tidewater.example/sealed/internal/net/peer"
	"tidewater.example/sealed/internal/net/remote"
	"tidewater.example/sealed/internal/ops/devnet"
	"tidewater.example/sealed/internal/protocol/batch"
	"tidewater.example/sealed/internal/protocol/read"
	"tidewater.example/sealed/internal/storage/member"
)

// A gatewayRoute is the gateways by which one trade, or one reader's query, reached a dealer, in order.
type gatewayRoute []sign.PublicKey

func (r gatewayRoute) with(gateway sign.PublicKey) gatewayRoute {
	if slices.Contains(r, gateway) {
		return r
	}
	return append(r, gateway)
}

// likeness counts the places at which two routes agree.
func (r gatewayRoute) likeness(other gatewayRoute) (same int) {
	for i := range min(len(r), len(other)) {
		if r[i] == other[i] {
			same++
		}
	}
	return same
}

// A routeWatcher is one dealer that follows the protocol, and notes what gateways send it.
type routeWatcher struct {
	mu          sync.Mutex
	commitments map[share.ID]share.Commitment
	saves       map[share.ID]gatewayRoute
	reads       map[group.Encoded]gatewayRoute // by the query's one-time key
}

type routeWatchedLinks struct {
	peer.Network
	*routeWatcher
}

func (l routeWatchedLinks) Handle(m peer.Method, h peer.Handler) {
	l.Network.Handle(m, func(ctx context.Context, from peer.Caller, request []byte) ([]byte, error) {
		l.note(m, from.Key, request)
		return h(ctx, from, request)
	})
}

func (w *routeWatcher) note(m peer.Method, gateway sign.PublicKey, request []byte) {
	var delivery batch.Delivery
	var query read.Query
	var queries read.QueryList
	switch m.ID {
	case remote.Deliver.ID:
		_ = wire.Unmarshal(request, &delivery)
	case remote.Store.ID:
		var part batch.PublicPart
		_ = wire.Unmarshal(request, &part)
		delivery.Manifest = part.Manifest
	case remote.ReadList.ID:
		_ = wire.Unmarshal(request, &queries)
	case remote.Read.ID:
		_ = wire.Unmarshal(request, &query)
		queries = read.QueryList{query}
	}
	w.mu.Lock()
	defer w.mu.Unlock()
	for i := range len(delivery.Manifest.Commitments) / delivery.Manifest.Form.CommitmentSize() { // a short delivery has none
		c := delivery.Manifest.At(i)
		w.commitments[c.ID()], w.saves[c.ID()] = c, w.saves[c.ID()].with(gateway)
	}
	for _, q := range queries {
		w.reads[q.Reader] = w.reads[q.Reader].with(gateway)
	}
}

func (w *routeWatcher) authorsRoute(id share.ID) gatewayRoute {
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.saves[id]
}

func (w *routeWatcher) readersRoute(id share.ID) gatewayRoute {
	w.mu.Lock()
	defer w.mu.Unlock()
	for key, route := range w.reads {
		if w.commitments[id].Admits(key) {
			return route
		}
	}
	return nil
}

// likeliest returns the member whose known route is most like this one.
func likeliest(known []gatewayRoute, route gatewayRoute) (best int) {
	for i := range known {
		if route.likeness(known[i]) > route.likeness(known[best]) {
			best = i
		}
	}
	return best
}

// enrolMembers replaces the first roster, before anything has read it, by one with so many members.
func enrolMembers(t *testing.T, c *Cluster, members int) []*client.Keys {
	seed, err := c.Seed()
	must(t, err)
	keys, roster := seed.Members(members), &member.Roster{Ledger: c.Genesis.ID(), Number: 1}
	for i := range keys {
		roster.Cards = append(roster.Cards, member.Card{Name: devnet.MemberName(i), Address: keys[i].Address()})
	}
	roster.Endorsements, err = c.Endorse(roster.Digest())
	must(t, err)
	must(t, c.HandOut(roster))
	return keys
}

// Every gateway is honest, and so is every node but one, which only takes notes. The attacker can delay
// messages, and has one member. Whatever is slow goes from one gateway to the next, so an order
// of gateways that a controller kept would be a name that dealers can read.
func TestNodesCannotNameThePartiesByTheirOrderOfGateways(t *testing.T) {
	const gateways, members, delay = 8, 40, 40 * time.Second
	w := &routeWatcher{commitments: map[share.ID]share.Commitment{}, saves: map[share.ID]gatewayRoute{}, reads: map[group.Encoded]gatewayRoute{}}
	wrap := func(_ context.Context, p *Process, links peer.Network) peer.Network {
		if p.IsGateway() || p.Seat != 0 {
			return links
		}
		return routeWatchedLinks{links, w}
	}
	Run(t, Options{Seats: 4, Gateways: gateways, Wrap: wrap}, func(t *testing.T, c *Cluster) {
		keys := enrolMembers(t, c, members+1)
		for _, p := range slices.Concat(c.Nodes(), c.Gateways) {
			p.Start()
		}
		controllers := make([]*client.Member, len(keys))
		for i := range keys {
			controllers[i] = c.Client().Member(keys[i]).WithTimeout(5 * time.Minute)
		}
		const spy = members
		time.Sleep(10 * time.Second)

		isNode := func(a netip.Addr) bool { return a.As4()[1] == 0 }
		watcher := nodeHost(slices.IndexFunc(c.Nodes(), func(p *Process) bool { return p.Seat == 0 }))
		votes := func(from, to netip.Addr) bool { return isNode(from) && isNode(to) }
		answers := func(from, to netip.Addr) bool { return isNode(from) && from != watcher && !isNode(to) }
		// each has every member do something, while some messages are late.
		each := func(late func(from, to netip.Addr) bool, do func(i int)) {
			if late != nil {
				time.AfterFunc(delay, c.Network.Cut(late))
			}
			var running sync.WaitGroup
			for i := range members {
				running.Go(func() { do(i) })
			}
			running.Wait()
			time.Sleep(time.Minute)
		}
		submit := func(from, to int) *client.Receipt {
			receipt, err := controllers[from].Submit(t.Context(), keys[to].Address(), []byte("42 kWh at 0.21"))
			must(t, err)
			return receipt
		}
		open := func(reader int, r *client.Receipt) {
			_, err := controllers[reader].Read(t.Context(), r.ID)
			must(t, err)
		}

		// The spy sends each member one trade, which that member reads. Now the dealer has a route for each name.
		baits, known := make([]*client.Receipt, members), make([]gatewayRoute, members)
		each(nil, func(i int) { submit(i, (i+1)%members) }) // every controller has met the committee
		each(nil, func(i int) { baits[i] = submit(spy, i) })
		each(answers, func(i int) { open(i, baits[i]) })
		for i := range members {
			known[i] = w.readersRoute(baits[i].ID)
		}

		// Later the members trade among themselves, and the spy has no part in it.
		partner, trades := rand.Perm(members), make([]*client.Receipt, members)
		each(votes, func(i int) { trades[i] = submit(i, partner[i]) })
		each(answers, func(i int) { open(partner[i], trades[i]) })

		var authors, counterparties, byFirst int
		for i, trade := range trades {
			route := w.authorsRoute(trade.ID)
			if likeliest(known, route) == i {
				authors++
			}
			if likeliest(known, w.readersRoute(trade.ID)) == partner[i] {
				counterparties++
			}
			if likeliest(known, route[:1]) == i {
				byFirst++
			}
		}
		t.Logf("the first gateway alone, which the threat model admits, names the author of %d of %d trades", byFirst, members)
		// The first gateway can name one member for each gateway. The bound leaves a wide margin for luck.
		if most := members / 2; authors > most || counterparties > most {
			t.Errorf("one dealer named the author of %d and the counterparty of %d of %d trades", authors, counterparties, members)
		} else {
			t.Logf("one dealer named the author of %d and the counterparty of %d of %d trades", authors, counterparties, members)
		}
	})
}
