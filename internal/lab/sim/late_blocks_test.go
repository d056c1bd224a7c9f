//go:build !race

package sim

import (
	"context"
	"math"
	"math/rand/v2"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"tidewater.example/sealed/client"
	"tidewater.example/sealed/internal/base/wire"
	"tidewater.example/sealed/internal/net/peer"
	"tidewater.example/sealed/internal/net/remote"
	"tidewater.example/sealed/internal/protocol/batch"
)

// A lateOffers holds back a gateway's certificates, so that each waits that much longer for its
// block whatever the load, as it does behind the turns of dead, slow or lying proposers.
type lateOffers struct {
	peer.Network
	by *atomic.Int64
}

func (n lateOffers) Send(to peer.Addr, m peer.Method, message []byte) {
	if late := time.Duration(n.by.Load()); m.ID == remote.Certify.ID && late > 0 {
		time.AfterFunc(late, func() { n.Network.Send(to, m, message) })
		return
	}
	n.Network.Send(to, m, message)
}

// A busyDealer checks so many trades a second, one batch after another.
type busyDealer struct {
	peer.Network
	perSecond int
	turn      chan struct{}
	dealt     *atomic.Int64
}

func (n busyDealer) Handle(m peer.Method, h peer.Handler) {
	n.Network.Handle(m, func(ctx context.Context, from peer.Caller, request []byte) ([]byte, error) {
		var d batch.Delivery
		if m.ID == remote.Deliver.ID && wire.Unmarshal(request, &d) == nil {
			n.dealt.Add(int64(d.Manifest.Count))
			if n.perSecond > 0 {
				n.turn <- struct{}{}
				time.Sleep(time.Duration(d.Manifest.Count) * time.Second / time.Duration(n.perSecond))
				<-n.turn
			}
		}
		return h(ctx, from, request)
	})
}

// A lateSpell is a steady load on a ledger whose blocks come late: always by usual, and for a while by more.
type lateSpell struct {
	gateways, controllers, rate int
	capacity                    int // trades a second; zero for no limit
	usual, late                 time.Duration
	before, lasts, after        time.Duration
	p99                         time.Duration // the most that is allowed
}

func (s lateSpell) run(t *testing.T) {
	const seats, drain = 4, 30 * time.Second // the drain is that of sealed-lab
	var by, dealt atomic.Int64
	wrap := func(_ context.Context, p *Process, links peer.Network) peer.Network {
		if p.IsGateway() {
			return lateOffers{links, &by}
		}
		return busyDealer{links, s.capacity, make(chan struct{}, 1), &dealt}
	}
	Run(t, Options{Seats: seats, Gateways: s.gateways, Wrap: wrap}, func(t *testing.T, c *Cluster) {
		g := startGrid(t, c, s.controllers)
		members := make([]*client.Member, s.controllers)
		for i := range members {
			members[i] = g.controller(i)
		}
		start, load := time.Now(), s.before+s.lasts+s.after
		ctx, cancel := context.WithTimeout(t.Context(), load+drain)
		defer cancel()
		by.Store(int64(s.usual))
		time.AfterFunc(s.before, func() { by.Store(int64(s.late)) })
		time.AfterFunc(s.before+s.lasts, func() { by.Store(int64(s.usual)) })

		var tally waitTally
		go func() {
			for last := int64(0); ctx.Err() == nil; {
				time.Sleep(5 * time.Second)
				saved := tally.saved.Load()
				if ctx.Err() == nil {
					t.Logf("%3.0f s: %5d saved and %5d dealt a second, %5d connections, %6d dials,%s",
						time.Since(start).Seconds(), (saved-last)/5, dealt.Swap(0)/5/seats, g.open.Load(), g.dials.Load(), g.setbacksSoFar())
				}
				last = saved
			}
		}()
		random, sent := rand.New(rand.NewPCG(1, 2)), 0
		for ; time.Since(start) < load; time.Sleep(20 * time.Millisecond) {
			for range s.rate / 50 {
				i := int(math.Pow(float64(s.controllers+1), random.Float64())) - 1 // nearly Zipf's law, as in the workloads
				tally.trade(ctx, i, members[i])
				sent++
			}
		}
		unsaved, median, p99, slowest := tally.finish()
		t.Logf("%d of %d trades got no receipt, %d of them the busiest controller's; the others waited %v, p99 %v, at most %v",
			unsaved, sent, tally.unsaved[0], median, p99, slowest)
		if unsaved > 0 || p99 > s.p99 {
			t.Errorf("%d trades got no receipt, and the slowest 1%% of the rest waited %v, where %v is allowed", unsaved, p99, s.p99)
		}
	})
}

// Work takes no time here, so the ledger can save any number of trades a second. For a while each
// block merely comes late. That should add its delay to each trade, and no more.
func TestLateBlocksCostOnlyTheirDelay(t *testing.T) {
	t.Parallel()
	const late = 2500 * time.Millisecond
	lateSpell{gateways: 1, controllers: 50, rate: 650, late: late, before: time.Second, lasts: 14 * time.Second, p99: 2 * late}.run(t)
}

// The same on two gateways and 2,000 controllers, beside a control whose blocks are within the window's target.
func TestLateBlocksCostAGridOnlyTheirDelay(t *testing.T) {
	fullForm(t)
	for name, late := range map[string]time.Duration{"control": 1500 * time.Millisecond, "late": 2500 * time.Millisecond} {
		t.Run(name, lateSpell{
			gateways: 2, controllers: 2000, rate: 2400,
			late: late, before: 3 * time.Second, lasts: 30 * time.Second, after: 2 * time.Second, p99: 2 * late,
		}.run)
	}
}

// A tenth of the grid's controllers, with a tenth of its room for connections. Blocks take as long
// as they did under siege. It needs 8 GB and ten minutes.
func TestASmallSiege(t *testing.T) {
	fullForm(t)
	var files syscall.Rlimit
	must(t, syscall.Getrlimit(syscall.RLIMIT_NOFILE, &files))
	must(t, syscall.Setrlimit(syscall.RLIMIT_NOFILE, &syscall.Rlimit{Cur: 1900 + 1024, Max: files.Max}))
	defer syscall.Setrlimit(syscall.RLIMIT_NOFILE, &files)
	const late = 2200 * time.Millisecond
	lateSpell{gateways: 6, controllers: 4000, rate: 6000, usual: late, late: late, lasts: 70 * time.Second, p99: 10 * time.Second}.run(t)
}
