//go:build overlaid && !race

package sim

// This file times a batch from its sending until a quorum has acknowledged it. journal/spares-from-next-door.md has the figures.

import (
	"context"
	"flag"
	"math/rand/v2"
	"net/netip"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"tidewater.example/sealed/internal/base/retry"
	"tidewater.example/sealed/internal/base/wire"
	"tidewater.example/sealed/internal/crypto/digest"
	"tidewater.example/sealed/internal/net/peer"
	"tidewater.example/sealed/internal/net/remote"
	"tidewater.example/sealed/internal/protocol/batch"
)

var (
	stagesDead    = flag.Int("stages.dead", 0, "how many dealers are down")
	stagesLiars   = flag.Bool("stages.liars", false, "21 dealers sign, and then give no spares")
	stagesLost    = flag.Bool("stages.lost", false, "a whole site is down")
	stagesStolen  = flag.Float64("stages.stolen", 0.17, "the mean share of the time for which a host stalls")
	stagesSeed    = flag.Uint64("stages.seed", 1, "for the stalls and the load")
	stagesSeconds = flag.Int("stages.seconds", 5, "of load that is timed")
)

// freeze stops each node's host now and then, for 60 ms on average, until ctx ends. What it sends meanwhile leaves when it wakes.
// A tenth of the hosts lose 2.6 times the mean share, and three tenths lose 1.3 times.
func (c *Cluster) freeze(ctx context.Context, stolen float64, seed uint64) {
	const mean, step = 60 * time.Millisecond, 4 * time.Millisecond
	for i, p := range c.Nodes() {
		dice := rand.New(rand.NewPCG(uint64(i), seed))
		share := stolen * []float64{2.6, 0.6, 0.6, 1.3, 0.6, 1.3, 0.6, 0.6, 0.6, 1.3}[i%10]
		go func() {
			for share > 0 && retry.Sleep(ctx, time.Duration(dice.ExpFloat64()*float64(mean)*(1-share)/share)) {
				for left := time.Duration(dice.ExpFloat64() * float64(mean)); left > 0; left -= step {
					c.Network.Slow(p.IP, left)
					time.Sleep(min(left, step))
				}
				c.Network.Slow(p.IP, 0)
			}
		}()
	}
}

// A stageLog watches the calls of batches.
type stageLog struct {
	on                atomic.Bool
	spares, farSpares atomic.Int64
	gatewayBytes      atomic.Int64

	mu      sync.Mutex
	batches map[digest.Hash]*batchTimes
}

type batchTimes struct {
	sent, delivered, acked time.Time
	acks, unsigned, trades int
}

type stagedLinks struct {
	peer.Network
	log  *stageLog
	from *Process
}

func (l *stageLog) with(m *batch.Manifest, do func(*batchTimes)) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.batches[m.ManifestRoot] == nil {
		l.batches[m.ManifestRoot] = &batchTimes{sent: time.Now(), trades: m.Count}
	}
	do(l.batches[m.ManifestRoot])
}

func (n stagedLinks) Call(ctx context.Context, to peer.Addr, m peer.Method, request []byte) ([]byte, error) {
	var part batch.PublicPart
	var d batch.Delivery
	on := n.log.on.Load()
	switch {
	case on && m == remote.Store && wire.Unmarshal(request, &part) == nil:
		n.log.with(&part.Manifest, func(*batchTimes) {})
	case on && m == remote.Deliver && wire.Unmarshal(request, &d) == nil:
		n.log.with(&d.Manifest, func(b *batchTimes) {
			if b.delivered.IsZero() {
				b.delivered, b.unsigned = time.Now(), 63-len(d.Cover.Signed)
			}
		})
	}
	if *stagesLiars && m == remote.Spare && hostOf(to).As4()[3]%3 == 1 {
		<-ctx.Done()
		return nil, ctx.Err()
	}
	reply, err := n.Network.Call(ctx, to, m, request)
	switch {
	case !on || err != nil:
	case m == remote.Spare, m == remote.Gathered:
		n.log.spares.Add(1)
		if quarterOf(hostOf(to)) != quarterOf(n.from.IP) {
			n.log.farSpares.Add(1)
		}
	case m == remote.Store:
		n.log.gatewayBytes.Add(int64(len(request)))
	case m == remote.Deliver:
		n.log.gatewayBytes.Add(int64(len(request)))
		n.log.with(&d.Manifest, func(b *batchTimes) {
			if b.acks++; b.acks == 43 {
				b.acked = time.Now()
			}
		})
	}
	return reply, err
}

func hostOf(to peer.Addr) netip.Addr { return netip.MustParseAddrPort(to.Address).Addr() }

func quarterOf(host netip.Addr) int { return int(host.As4()[3] % 4) }

// The four sites are 30 ms apart by round trip. The syncs stand for a dealer's work too, as the grid measured it.
func TestTheStagesOfABatch(t *testing.T) {
	const sites, perSecond = 4, 800
	log := &stageLog{batches: make(map[digest.Hash]*batchTimes)}
	var working atomic.Bool
	Run(t, Options{
		Seats: 64, Gateways: sites, Sites: sites,
		Wrap: func(_ context.Context, p *Process, links peer.Network) peer.Network {
			return stagedLinks{links, log, p}
		},
		Latency: func(from, to netip.Addr) time.Duration {
			if quarterOf(from) == quarterOf(to) {
				return 500 * time.Microsecond
			}
			return 15 * time.Millisecond
		},
		Writing: func(_ *Process, op, path string) {
			if op != "sync" || !working.Load() {
				return
			}
			switch dir := filepath.Dir(path); {
			case strings.Contains(dir, "keyshares"):
				time.Sleep(16 * time.Millisecond)
			case strings.Contains(dir, "pending"), strings.Contains(dir, "spares"):
				time.Sleep(6 * time.Millisecond)
			default:
				time.Sleep(3 * time.Millisecond)
			}
		},
	}, func(t *testing.T, c *Cluster) {
		members := startGrid(t, c, 300).atEachGateway(sites)
		dice := rand.New(rand.NewPCG(*stagesSeed, 2))
		for i, p := range c.Nodes() {
			if i >= 64-*stagesDead || *stagesLost && quarterOf(p.IP) == 3 {
				p.Crash()
			}
		}
		offerSaves(t, members, dice, 20, time.Second)
		ctx, calm := context.WithCancel(t.Context())
		defer calm()
		c.freeze(ctx, *stagesStolen, *stagesSeed)
		working.Store(true)
		offerSaves(t, members, dice, perSecond, 2*time.Second)
		log.on.Store(true)
		waits := offerSaves(t, members, dice, perSecond, time.Duration(*stagesSeconds)*time.Second)
		log.on.Store(false)
		calm()
		working.Store(false)
		time.Sleep(5 * time.Second)

		log.mu.Lock()
		defer log.mu.Unlock()
		var acks []time.Duration
		var signing, acking time.Duration
		var unsigned, trades int
		for _, b := range log.batches {
			trades += b.trades
			if b.delivered.After(b.sent) && !b.acked.IsZero() { // it made both trips
				acks = append(acks, b.acked.Sub(b.sent))
				signing, acking, unsigned = signing+b.delivered.Sub(b.sent), acking+b.acked.Sub(b.sent), unsigned+b.unsigned
			}
		}
		slices.Sort(acks)
		n := len(acks)
		t.Logf("%d batches: signatures %d ms, acks %d ms (p90 %d), %.1f unsigned, %d spare calls (%d far), %d KB a trade; saves: median %d ms, p99 %d",
			n, signing.Milliseconds()/int64(n), acking.Milliseconds()/int64(n), acks[n*9/10].Milliseconds(), float64(unsigned)/float64(n),
			log.spares.Load()/int64(n), log.farSpares.Load()/int64(n), log.gatewayBytes.Load()/int64(trades)/1000,
			waits[len(waits)/2].Milliseconds(), waits[len(waits)*99/100].Milliseconds())
		if faultless := *stagesDead == 0 && !*stagesLost && !*stagesLiars; faultless && 4*log.farSpares.Load() > log.spares.Load() {
			t.Error("over a quarter of the spares came from other sites")
		}
	})
}
