//go:build overlaid && !race

// A sync can take simulated time only with the runtime of ../search/overlay.sh. Run `make test-far-sites`
// after changing what a save waits for. journal/votes-to-all.md has the figures.

package sim

import (
	"context"
	"math/rand/v2"
	"net/netip"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"tidewater.example/sealed/client"
	"tidewater.example/sealed/internal/net/peer"
	"tidewater.example/sealed/internal/net/remote"
)

// slowSyncs returns a hook by which every sync takes as long as a value says.
func slowSyncs(each *atomic.Int64) func(*Process, string, string) {
	return func(_ *Process, op, _ string) {
		if op == "sync" {
			time.Sleep(time.Duration(each.Load()))
		}
	}
}

func TestALoneSaveWaitsForFiveSyncsInARow(t *testing.T) {
	const eachSync = time.Millisecond
	var syncs atomic.Int64
	Run(t, Options{Seats: 7, Latency: everyHop, Writing: slowSyncs(&syncs)}, func(t *testing.T, c *Cluster) {
		m := startGrid(t, c, 1).controller(0)
		saveOnTheBeat(t, m, largeBody, func() {})
		syncs.Store(int64(eachSync))
		defer syncs.Store(0)
		if took := saveOnTheBeat(t, m, largeBody, func() {}).Round(eachSync); took != 11*hop+5*eachSync {
			t.Errorf("it took %v, where a delay is %v and a sync %v", took, hop, eachSync)
		}
	})
}

// The three sites are 40 ms apart by round trip. Each has a gateway, and controllers use all three.
func TestSavesAcrossThreeSites(t *testing.T) {
	t.Run("collected votes", func(t *testing.T) { savesAcrossSites(t, true) })
	t.Run("votes to all", func(t *testing.T) {
		if p99, limit := savesAcrossSites(t, false), 360*time.Millisecond; p99 > limit {
			t.Errorf("the p99 is %v, and the limit %v", p99, limit)
		}
	})
}

func savesAcrossSites(t *testing.T, collected bool) (p99 time.Duration) {
	const sites, perSecond, warmUp, length = 3, 100, 3 * time.Second, 10 * time.Second
	var syncs atomic.Int64
	var traffic voteCount
	Run(t, Options{
		Seats: 64, Gateways: sites, Writing: slowSyncs(&syncs),
		Collects: func(*Process) bool { return collected },
		Wrap: func(_ context.Context, _ *Process, links peer.Network) peer.Network {
			return countedVotes{links, &traffic}
		},
		Latency: func(from, to netip.Addr) time.Duration {
			if from.As4()[3]%sites == to.As4()[3]%sites {
				return 500 * time.Microsecond
			}
			return 20 * time.Millisecond
		},
	}, func(t *testing.T, c *Cluster) {
		members := startGrid(t, c, 300).atEachGateway(sites)
		syncs.Store(int64(3 * time.Millisecond))
		defer syncs.Store(0)
		dice := rand.New(rand.NewPCG(1, 2))
		offerSaves(t, members, dice, perSecond, warmUp)
		first, messages, bytes := c.Nodes()[0].Status().Height, traffic.messages.Load(), traffic.bytes.Load()
		waits := offerSaves(t, members, dice, perSecond, length)
		blocks := int64(c.Nodes()[0].Status().Height - first)
		p99 = waits[len(waits)*99/100]
		t.Logf("%d saves: median %v, p99 %v, longest %v; %d blocks, each of %d messages and %d KB",
			len(waits), waits[len(waits)/2], p99, waits[len(waits)-1],
			blocks, (traffic.messages.Load()-messages)/blocks, (traffic.bytes.Load()-bytes)/blocks/1000)
	})
	return p99
}

// atEachGateway deals the members out to one client for each pair of a site and a gateway.
func (g *controllerGrid) atEachGateway(sites int) (members []*client.Member) {
	roster, err := client.LoadRoster(g.RosterPath(), g.Genesis)
	must(g.t, err)
	var ledgers []*client.Ledger
	for i := range sites * len(g.Gateways) {
		gateway := i / sites
		l, err := client.Connect(g.Genesis, client.Options{Roster: roster, Dial: g.sockets(i).Dial, Gateways: g.Genesis.Gateways[gateway : gateway+1]})
		must(g.t, err)
		context.AfterFunc(g.ctx, l.Close)
		ledgers = append(ledgers, l)
	}
	for i, keys := range g.keys {
		members = append(members, ledgers[i%len(ledgers)].Member(keys).WithTimeout(time.Minute))
	}
	return members
}

// offerSaves has members save 2 KB at random times, and returns their waits in rising order.
func offerSaves(t *testing.T, members []*client.Member, dice *rand.Rand, perSecond int, length time.Duration) (waits []time.Duration) {
	var mu sync.Mutex
	var saving sync.WaitGroup
	for end := time.Now().Add(length); time.Now().Before(end); {
		time.Sleep(time.Duration(dice.ExpFloat64() * float64(time.Second) / float64(perSecond)))
		m, to := members[dice.IntN(len(members))], members[dice.IntN(len(members))].Address()
		saving.Go(func() {
			began := time.Now()
			_, err := m.Submit(t.Context(), to, make([]byte, 2048))
			must(t, err)
			mu.Lock()
			defer mu.Unlock()
			waits = append(waits, time.Since(began))
		})
	}
	saving.Wait()
	slices.Sort(waits)
	return waits
}

// A voteCount counts the messages of ordering.
type voteCount struct{ messages, bytes atomic.Int64 }

type countedVotes struct {
	peer.Network
	count *voteCount
}

func (n countedVotes) Send(to peer.Addr, m peer.Method, data []byte) {
	if m == remote.Vote {
		n.count.messages.Add(1)
		n.count.bytes.Add(int64(len(data)))
	}
	n.Network.Send(to, m, data)
}
