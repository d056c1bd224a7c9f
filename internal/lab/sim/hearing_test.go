//go:build !race

package sim

// This file times how an office gets trades, at four sites. CPU, bandwidth and disks take no time here, so every wait is the protocol's.

import (
	"context"
	"flag"
	"fmt"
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
	"tidewater.example/sealed/internal/ops/devnet"
)

var (
	hearingSeats    = flag.Int("hearing-seats", 16, "the seats of the tests of hearing; 64 takes minutes")
	hearingGateways = flag.Int("hearing-gateways", 4, "their gateways")
	hearingRate     = flag.Int("hearing-rate", 60, "their trades in a second")
	hearingLength   = flag.Duration("hearing-length", 3*time.Second, "for how long they measure")
	// hearingNoise turns on a measurement, which is off because one short run says little. Turn it on after a change to
	// how manifests or batches are fetched. journal/hearing-a-block.md has the figures for 10 ms.
	hearingNoise = flag.Duration("hearing-noise", 0, "by how much most hosts are late in the measurement of hearing")
)

// officeHost is at the first site.
var officeHost = netip.MustParseAddr("10.4.0.0")

// A hearing is a cluster whose trades an office's stream follows.
type hearing struct {
	*controllerGrid
	members []*client.Member

	reads, manifests   atomic.Int64 // the gateways' calls to dealers
	manifestsElsewhere atomic.Int64 // those that went to a dealer from which no block had come at that moment

	mu           sync.Mutex
	saved        []time.Duration // each of these runs from the time of a trade's block
	listed, read []time.Duration
}

type countedReads struct {
	peer.Network
	of       *hearing
	answered *sync.Map // when each dealer last answered a call for blocks
}

func (n countedReads) Call(ctx context.Context, to peer.Addr, m peer.Method, request []byte) ([]byte, error) {
	switch m.ID {
	case remote.Read.ID:
		n.of.reads.Add(1)
	case remote.Manifest.ID:
		n.of.manifests.Add(1)
		if at, _ := n.answered.Load(to.Key); at != time.Now() {
			n.of.manifestsElsewhere.Add(1)
		}
	case remote.Blocks.ID:
		defer func() { n.answered.Store(to.Key, time.Now()) }()
	}
	return n.Network.Call(ctx, to, m, request)
}

// runHearing has the office begin with the named gateway, or else choose.
func runHearing(t *testing.T, via string, test func(t *testing.T, h *hearing)) {
	h := new(hearing)
	wrap := func(_ context.Context, p *Process, links peer.Network) peer.Network {
		if !p.IsGateway() {
			return links
		}
		return countedReads{links, h, new(sync.Map)}
	}
	Run(t, Options{Seats: *hearingSeats, Gateways: *hearingGateways, Sites: crestSites, Latency: acrossFourSites, Wrap: wrap}, func(t *testing.T, c *Cluster) {
		h.controllerGrid = startGrid(t, c, 10*len(c.Gateways), devnet.Settlement)
		for i, keys := range h.keys {
			gateway := i % len(c.Gateways)
			h.members = append(h.members, h.connect(h.sockets(i), c.Genesis.Gateways[gateway:gateway+1]).Member(keys).WithTimeout(time.Minute))
		}
		var following sync.WaitGroup
		defer following.Wait()
		ctx, stop := context.WithCancel(c.Context())
		defer stop()
		following.Go(func() { h.follow(ctx, via) })
		test(t, h)
	})
}

func (h *hearing) connect(sockets *Sockets, gateways []client.Gateway) *client.Ledger {
	roster, err := client.LoadRoster(h.RosterPath(), h.Genesis)
	must(h.t, err)
	l, err := client.Connect(h.Genesis, client.Options{Roster: roster, Dial: sockets.Dial, Gateways: gateways})
	must(h.t, err)
	context.AfterFunc(h.ctx, l.Close)
	return l
}

func (h *hearing) note(ages *[]time.Duration, blockTime time.Time) {
	h.mu.Lock()
	defer h.mu.Unlock()
	*ages = append(*ages, time.Since(blockTime))
}

func (h *hearing) follow(ctx context.Context, via string) {
	seed, err := h.Seed()
	must(h.t, err)
	sockets := h.Network.Sockets(officeHost)
	defer sockets.Close()
	office := h.connect(sockets, nil).Member(seed.Keys(devnet.Settlement)).Via(via).WithTimeout(0)
	listed := func(blockTime time.Time) { h.note(&h.listed, blockTime) }
	for trade, err := range office.SettleRange(ctx, client.Range{Follow: true, Listed: listed}) {
		if ctx.Err() != nil {
			return
		}
		must(h.t, err)
		h.note(&h.read, trade.Time)
	}
}

// trade has random members save at random times, and waits until the office has had time to read all.
func (h *hearing) trade(length time.Duration) {
	var saving sync.WaitGroup
	dice := rand.New(rand.NewPCG(1, 2))
	for end := time.Now().Add(length); time.Now().Before(end); {
		time.Sleep(time.Duration(dice.ExpFloat64() * float64(time.Second) / float64(*hearingRate)))
		m := h.members[dice.IntN(len(h.members))]
		saving.Go(func() {
			receipt, err := m.Submit(h.Context(), m.Address(), make([]byte, 2048))
			must(h.t, err)
			h.note(&h.saved, receipt.Time)
		})
	}
	saving.Wait()
	h.require("the office's reading", func() bool {
		h.mu.Lock()
		defer h.mu.Unlock()
		return len(h.read) >= len(h.saved)
	})
}

func (h *hearing) require(what string, done func() bool) {
	for deadline := time.Now().Add(time.Minute); !done(); time.Sleep(100 * time.Millisecond) {
		if time.Now().After(deadline) {
			h.t.Fatalf("%s has taken a minute", what)
		}
	}
}

// A spread is the mean, the median, the p90 and the p99 of some times.
type spread struct{ mean, p50, p90, p99 time.Duration }

func spreadOf(times []time.Duration) spread {
	slices.Sort(times)
	at := func(percent int) time.Duration { return times[len(times)*percent/100].Round(time.Millisecond) }
	var sum time.Duration
	for _, t := range times {
		sum += t
	}
	return spread{(sum / time.Duration(len(times))).Round(time.Millisecond), at(50), at(90), at(99)}
}

func (s spread) String() string { return fmt.Sprintf("%v (%v/%v/%v)", s.mean, s.p50, s.p90, s.p99) }

// measure warms up, and then returns how long after their blocks' times the trades were listed and read.
func (h *hearing) measure(scene string) (listed, read spread) {
	for _, length := range []time.Duration{*hearingLength / 2, *hearingLength} {
		time.Sleep(200 * time.Millisecond)
		h.mu.Lock()
		h.saved, h.listed, h.read = nil, nil, nil
		h.mu.Unlock()
		h.reads.Store(0)
		h.manifests.Store(0)
		h.manifestsElsewhere.Store(0)
		h.trade(length)
	}
	h.mu.Lock()
	defer h.mu.Unlock()
	listed, read = spreadOf(h.listed), spreadOf(h.read)
	h.t.Logf("%s: mean (p50/p90/p99) until the receipt %v, listed %v, read %v; %d trades, %d reads of dealers, %d manifests",
		scene, spreadOf(h.saved), listed, read, len(h.read), h.reads.Load(), h.manifests.Load())
	return listed, read
}

// stall has the host of each node and gateway answer late by a time that changes every so often, until ctx ends. A tenth are ten times as late as most.
func (h *hearing) stall(ctx context.Context, usual time.Duration) {
	const spell = 150 * time.Millisecond
	for i, p := range slices.Concat(h.Nodes(), h.Gateways) {
		dice, mean := rand.New(rand.NewPCG(uint64(i), 1)), usual
		switch i % 10 {
		case 0:
			mean *= 10
		case 1, 2, 3:
			mean *= 3
		}
		go func() {
			for ctx.Err() == nil {
				h.Network.Slow(p.IP, time.Duration(dice.ExpFloat64()*float64(mean)))
				time.Sleep(time.Duration(dice.ExpFloat64() * float64(spell)))
			}
			h.Network.Slow(p.IP, 0)
		}()
	}
}

// The office's gateway is at its site, and a threshold of dealers is at most 30 ms away.
func TestAnOfficeHasABlocksTradesOneRoundTripAfterItsGateway(t *testing.T) {
	t.Parallel()
	runHearing(t, "g0", func(t *testing.T, h *hearing) {
		check := func(scene string) {
			if listed, read := h.measure(scene); read.p50-listed.p50 > 35*time.Millisecond {
				t.Errorf("%s: a read takes over one round trip", scene)
			}
			if elsewhere := h.manifestsElsewhere.Load(); elsewhere > h.manifests.Load()/10 {
				t.Errorf("%s: %d manifests were asked of a dealer that had not just brought a block", scene, elsewhere)
			}
		}
		check("calm")
		for _, p := range h.Nodes()[:h.Genesis.Size().Faulty()] {
			p.Crash()
		}
		check("beside a dead third")
	})
}

func TestHearingOnNoisyHosts(t *testing.T) {
	if *hearingNoise == 0 {
		t.Skip("only with -hearing-noise")
	}
	runHearing(t, "", func(t *testing.T, h *hearing) {
		h.stall(h.Context(), *hearingNoise)
		h.measure("noisy")
		lost := func(host netip.Addr) bool { return host.As4()[3]%crestSites == crestSites-1 }
		h.members = slices.DeleteFunc(h.members, func(m *client.Member) bool {
			return slices.ContainsFunc(h.Gateways, func(p *Process) bool { return p.Name == m.Gateway() && lost(p.IP) })
		})
		time.AfterFunc(*hearingLength/2+2*time.Second, func() {
			h.Network.Cut(func(from, to netip.Addr) bool { return lost(from) != lost(to) })
		})
		h.measure("as a site is lost")
	})
}
