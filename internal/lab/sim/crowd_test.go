//go:build overlaid && !race

// This file times saves among twenty gateways. Run `make test-crowd` after changing the beat or what a block waits for.
// journal/the-beat-and-the-block.md has the figures.

package sim

import (
	"context"
	"flag"
	"math/rand/v2"
	"net/netip"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"tidewater.example/sealed/client"
	"tidewater.example/sealed/internal/base/wire"
	"tidewater.example/sealed/internal/net/peer"
	"tidewater.example/sealed/internal/net/remote"
	"tidewater.example/sealed/internal/protocol/batch"
)

var (
	crowdSeats    = flag.Int("crowd-seats", 16, "the seats of the test of a crowd; 64 take ten minutes")
	crowdGateways = flag.Int("crowd-gateways", 20, "its gateways")
	crowdRate     = flag.Int("crowd-rate", 20, "the saves of each gateway in a second")
	crowdDead     = flag.Int("crowd-dead", 0, "how many of its dealers are dead")
	crowdMute     = flag.Int("crowd-mute", 0, "how many keep their links, and take no part in ordering")
	crowdStall    = flag.Duration("crowd-stall", 6*time.Millisecond, "how late most of its hosts answer, as a mean")
	crowdSync     = flag.Duration("crowd-sync", 4*time.Millisecond, "how long its syncs take")
	crowdLength   = flag.Duration("crowd-length", 6*time.Second, "for how long it times saves")
)

// A batchLog holds when each batch's first certificate left its gateway. It also drops the votes of a mute dealer.
type batchLog struct {
	peer.Network
	certified *sync.Map // by batch.ID, a time.Time
	mute      func() bool
}

func (n batchLog) Send(to peer.Addr, m peer.Method, data []byte) {
	var o batch.Offer
	if m == remote.Certify && wire.Unmarshal(data, &o) == nil {
		n.certified.LoadOrStore(o.Certificate.Batch, time.Now())
	}
	if m != remote.Vote || !n.mute() {
		n.Network.Send(to, m, data)
	}
}

type durations []time.Duration

// spread gives the mean, the median, the 90th and the 99th percentile, in ms.
func (d durations) spread() [4]int64 {
	var sum time.Duration
	for _, each := range d {
		sum += each
	}
	slices.Sort(d)
	return [...]int64{sum.Milliseconds() / int64(len(d)), d[len(d)/2].Milliseconds(), d[len(d)*9/10].Milliseconds(), d[len(d)*99/100].Milliseconds()}
}

// Each trade is so large that its batch makes both trips, as every batch does under load.
func TestSavesInACrowd(t *testing.T) {
	const warmUp = 6 * time.Second
	var syncs atomic.Int64
	var votes voteCount
	var certified sync.Map
	Run(t, Options{
		Seats: *crowdSeats, Gateways: *crowdGateways, Writing: slowSyncs(&syncs), Latency: acrossFourSites,
		Wrap: func(_ context.Context, p *Process, links peer.Network) peer.Network {
			mute := func() bool { return syncs.Load() > 0 && p.Seat > 0 && p.Seat <= *crowdMute }
			return batchLog{countedVotes{links, &votes}, &certified, mute}
		},
	}, func(t *testing.T, c *Cluster) {
		g := startGrid(t, c, 20**crowdGateways)
		members := g.atOwnGateways()
		dice := rand.New(rand.NewPCG(1, 2))
		offerSaves(t, members, dice, 5**crowdGateways, time.Second)
		nodes := c.Nodes()
		for _, p := range nodes[len(nodes)-*crowdDead:] {
			p.Crash()
		}
		ctx, calm := context.WithCancel(t.Context())
		defer time.Sleep(5 * time.Second)
		defer calm()
		c.stall(ctx, *crowdStall)
		syncs.Store(int64(*crowdSync))
		defer syncs.Store(0)

		var mu sync.Mutex
		var whole, toBlock, toProposal, toReceipt durations
		byTurn := make(map[bool]durations) // toProposal, by whether the height lost a turn
		var saving sync.WaitGroup
		var first uint64
		var messages int64
		for from := time.Now().Add(warmUp); time.Since(from) < *crowdLength; {
			time.Sleep(time.Duration(dice.ExpFloat64() * float64(time.Second) / float64(*crowdRate**crowdGateways)))
			m, began := members[dice.IntN(len(members))], time.Now()
			if began.After(from) && first == 0 {
				first, messages = nodes[0].Status().Height, votes.messages.Load()
			}
			saving.Go(func() {
				receipt, err := m.Submit(t.Context(), m.Address(), make([]byte, 33_000))
				must(t, err)
				mu.Lock()
				defer mu.Unlock()
				if began.After(from) {
					whole, toReceipt = append(whole, time.Since(began)), append(toReceipt, time.Since(receipt.Time))
					toBlock = append(toBlock, receipt.Time.Sub(began))
				}
			})
		}
		last := nodes[0].Status().Height
		messages = votes.messages.Load() - messages
		saving.Wait()
		for height := first + 1; height <= last; height++ {
			skipped := headerAt(t, nodes[0], height).Turn.Number > headerAt(t, nodes[0], height-1).Turn.Number+1
			reply, err := nodes[0].Probe().Blocks(t.Context(), remote.BlocksRequest{Height: height, Limit: 1})
			must(t, err)
			for _, e := range reply.Blocks[0].Body.Entries {
				at, _ := certified.Load(e.Certificate.Batch)
				wait := time.UnixMilli(int64(reply.Blocks[0].Header.TimeMs)).Sub(at.(time.Time))
				toProposal, byTurn[skipped] = append(toProposal, wait), append(byTurn[skipped], wait)
			}
		}
		perSecond := func(count int) int { return int(float64(count) / crowdLength.Seconds()) }
		t.Logf("mean, median, p90 and p99 in ms: a save %v; until its certificate %d; from there to the proposal %v; from there to the receipt %v. A second has %.1f blocks, %d batches and %d votes",
			whole.spread(), toBlock.spread()[0]-toProposal.spread()[0], toProposal.spread(), toReceipt.spread(),
			float64(last-first)/crowdLength.Seconds(), perSecond(len(toProposal)), perSecond(int(messages)))
		if len(byTurn[true]) > 0 {
			t.Logf("in ms: to the proposal, %d batches took %v after a lost turn, and %d took %v otherwise", len(byTurn[true]), byTurn[true].spread(), len(byTurn[false]), byTurn[false].spread())
		}
	})
}

// atOwnGateways deals the members out to one client for each gateway, at its site.
func (g *controllerGrid) atOwnGateways() (members []*client.Member) {
	roster, err := client.LoadRoster(g.RosterPath(), g.Genesis)
	must(g.t, err)
	var ledgers []*client.Ledger
	for i := range g.Gateways {
		l, err := client.Connect(g.Genesis, client.Options{Roster: roster, Dial: g.sockets(i).Dial, Gateways: g.Genesis.Gateways[i : i+1]})
		must(g.t, err)
		context.AfterFunc(g.ctx, l.Close)
		ledgers = append(ledgers, l)
	}
	for i, keys := range g.keys {
		members = append(members, ledgers[i%len(ledgers)].Member(keys).WithTimeout(time.Minute))
	}
	return members
}

// stall is disturb for gateways too, by a given mean. Three hosts in ten are late by thrice that, and one by ten times.
func (c *Cluster) stall(ctx context.Context, usual time.Duration) {
	const spell = 150 * time.Millisecond
	for i, p := range slices.Concat(c.Nodes(), c.Gateways) {
		dice, mean := rand.New(rand.NewPCG(uint64(i), 1)), usual*[...]time.Duration{1, 3, 1, 3, 1, 1, 3, 1, 1, 10}[i%10]
		go func(host netip.Addr) {
			for ctx.Err() == nil {
				c.Network.Slow(host, time.Duration(dice.ExpFloat64()*float64(mean)))
				time.Sleep(time.Duration(dice.ExpFloat64() * float64(spell)))
			}
			c.Network.Slow(host, 0)
		}(p.IP)
	}
}
