//go:build !race

package sim

import (
	"context"
	"crypto/rand"
	"path/filepath"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"tidewater.example/sealed/internal/base/code"
	"tidewater.example/sealed/internal/net/peer"
	"tidewater.example/sealed/internal/net/remote"
	"tidewater.example/sealed/internal/node"
	"tidewater.example/sealed/internal/protocol/ledger"
	"tidewater.example/sealed/internal/storage/disk"
)

// A pendingRig can keep batches between their acks and their blocks.
type pendingRig struct {
	*handoverRig
	uncertified atomic.Bool             // gateways' certificates are lost
	miser       atomic.Pointer[Process] // a dealer that votes, and gives no node a column
	noRepairs   atomic.Bool             // no node gives another a column
	noVotes     atomic.Bool
}

type pendingLinks struct {
	peer.Network
	rig *pendingRig
}

func (n pendingLinks) Send(to peer.Addr, m peer.Method, message []byte) {
	if lost := m == remote.Certify && n.rig.uncertified.Load() || m == remote.Vote && n.rig.noVotes.Load(); !lost {
		n.Network.Send(to, m, message)
	}
}

func (n pendingLinks) Call(ctx context.Context, to peer.Addr, m peer.Method, request []byte) ([]byte, error) {
	if miser := n.rig.miser.Load(); m == remote.Columns && (n.rig.noRepairs.Load() || miser != nil && miser.Key == to.Key) {
		return nil, code.Unavailable
	}
	return n.Network.Call(ctx, to, m, request)
}

func withPendingBatches(t *testing.T, o Options, test func(*pendingRig)) {
	t.Parallel()
	r := new(pendingRig)
	o.Wrap = func(_ context.Context, _ *Process, links peer.Network) peer.Network { return pendingLinks{links, r} }
	Run(t, o, func(t *testing.T, c *Cluster) {
		r.handoverRig = newHandoverRig(t, c)
		test(r)
	})
}

// submitLarge begins to save a trade whose batch makes a first trip, so that dealers keep no spares of it.
// The function that it returns waits for the outcome, and notes the trade if it has a receipt.
func (r *pendingRig) submitLarge(limit time.Duration) (saved func() bool) {
	trade, done := sentTrade{body: make([]byte, 40_000)}, make(chan error, 1)
	rand.Read(trade.body)
	go func() {
		var err error
		trade.receipt, err = r.member.WithTimeout(limit).Submit(r.Context(), r.member.Address(), trade.body)
		done <- err
	}()
	return func() bool {
		if <-done != nil {
			return false
		}
		r.trades = append(r.trades, trade)
		return true
	}
}

// isReady is what /readyz asks of a node.
func isReady(p *Process) bool {
	s := p.Status()
	return s.CaughtUp && !s.Owes && s.Damaged == 0 && s.Stuck.Count == 0
}

// restart starts a node, and waits until it is ready, and votes if it is a dealer.
func (r *pendingRig) restart(p *Process) {
	r.t.Helper()
	p.Start()
	r.require(p.Name+"'s return", func() bool { s := p.Status(); return isReady(p) && s.Voting == s.Dealer })
}

// losePending takes away what no watermark knows of.
func (r *pendingRig) losePending(p *Process) {
	p.Tamper(func(files disk.FS) {
		must(r.t, files.RemoveAll(filepath.Join(r.DataDir(p.Process), node.HistoryDir, "pending")))
	})
}

func (r *pendingRig) readAll() {
	r.t.Helper()
	for _, trade := range r.trades {
		if err := r.read(trade, time.Minute); err != nil {
			r.t.Fatalf("the trade at position %d has a receipt, and cannot be read: %v\n%s", trade.receipt.Position, err, r.describe())
		}
	}
}

// Dealers lose an acknowledged batch in turn, each ready before the next. Then f others die, or withhold their columns.
func TestABatchThatCannotBeRebuiltGetsNoReceiptAndBlocksNothing(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		seats, losses, deaths int
		loss                  string
		miser, saved          bool
	}{
		"three wipes":                     {seats: 4, losses: 3, loss: "wipe"},
		"two old disks and a death":       {seats: 4, losses: 2, deaths: 1, loss: "old"},
		"two lost pending logs, a miser":  {seats: 4, losses: 2, miser: true},
		"three lost logs and two deaths":  {seats: 7, losses: 3, deaths: 2},
		"one wipe and a death are mended": {seats: 4, losses: 1, deaths: 1, loss: "wipe", saved: true},
		"four lost logs of seven, too":    {seats: 7, losses: 4, saved: true},
	} {
		t.Run(name, func(t *testing.T) {
			withPendingBatches(t, Options{Seats: c.seats}, func(r *pendingRig) {
				must(r.t, r.save(time.Minute))
				time.Sleep(time.Second)
				var backups []*Backup
				for _, p := range r.Nodes()[:c.losses] {
					backups = append(backups, p.Backup())
				}
				r.uncertified.Store(true)
				outcome := r.submitLarge(time.Minute)
				time.Sleep(time.Second)
				for i, p := range r.Nodes()[:c.losses] {
					switch c.loss {
					case "wipe":
						p.Wipe()
					case "old":
						p.Restore(backups[i])
					default:
						r.losePending(p)
					}
					r.restart(p)
				}
				for _, p := range r.Nodes()[c.seats-c.deaths:] {
					p.Crash()
				}
				if c.miser {
					r.miser.Store(r.Nodes()[c.seats-1])
				}
				r.uncertified.Store(false)
				for range 10 {
					time.Sleep(time.Second)
					must(r.t, r.save(3*time.Second))
				}
				if saved := outcome(); saved != c.saved {
					r.t.Fatalf("the trade has a receipt: %v\n%s", saved, r.describe())
				}
				r.readAll()

				time.Sleep(3 * time.Minute) // the gateway gives up
				height := r.furthest().Status().Height
				time.Sleep(10 * time.Second)
				if more := r.furthest().Status().Height - height; more > 0 {
					r.t.Errorf("an idle ledger made %d blocks", more)
				}
				r.draw(r.Nodes()[0])
				must(r.t, r.save(time.Minute))
			})
		})
	}
}

// The loss of power takes the last height from the watermark, so that alone shows no rollback.
func TestNoNodeIsReadyWithoutAColumnThatItHeldBeforeItsStart(t *testing.T) {
	withPendingBatches(t, Options{Seats: 4, Pool: 2}, func(r *pendingRig) {
		for _, dealer := range []bool{true, false} {
			p := r.Nodes()[slices.IndexFunc(r.Nodes(), func(p *Process) bool { return p.Status().Dealer == dealer })]
			backup := p.Backup()
			if !r.submitLarge(time.Minute)() {
				r.t.Fatal("the trade was not saved")
			}
			time.Sleep(5 * time.Second)
			r.noRepairs.Store(true)
			mate := r.Nodes()[slices.IndexFunc(r.Nodes(), func(q *Process) bool { return q != p && q.Seat == p.Seat })]
			mate.Crash() // or it would send the column with the block
			p.Restore(backup)
			p.Start()
			r.require("its block", func() bool { return p.Status().CaughtUp })
			if r.within(10*time.Second, func() bool { return isReady(p) || p.Status().Voting }) {
				r.t.Errorf("%s is ready or votes without its column\n%s", p.Name, r.describe())
			}
			r.noRepairs.Store(false)
			r.restart(mate)
			r.restart(p)
			time.Sleep(5 * time.Second)
		}
	})
}

// A block can be sealed on a vote from before a loss, and neither need leave a trace.
func TestADealerIsReadyOnlyAfterTheBlockThatItMayHavePrepared(t *testing.T) {
	withPendingBatches(t, Options{Seats: 4}, func(r *pendingRig) {
		p := r.Nodes()[0]
		must(r.t, r.save(time.Minute))
		time.Sleep(time.Second)
		r.noVotes.Store(true)
		r.losePending(p)
		p.Start()
		r.require("its vote", func() bool { return p.Status().Voting })
		if r.within(10*time.Second, func() bool { return isReady(p) }) {
			r.t.Error("it is ready, and no block has been decided since its start")
		}
		r.noVotes.Store(false)
		r.restart(p) // with no trade to call for a block
	})
}

// Each wiped dealer's first searches reach nobody.
func TestWipesLoseNoHealthyTradeThatWasWrittenOff(t *testing.T) {
	withPendingBatches(t, Options{Seats: 4}, func(r *pendingRig) {
		if !r.submitLarge(time.Minute)() {
			r.t.Fatal("the trade was not saved")
		}
		r.decree(ledger.Decree{Act: ledger.WriteOff, Lost: ledger.Spans{{First: 1, Last: 1}}})
		for _, p := range r.Nodes() {
			p.Wipe()
			r.noRepairs.Store(true)
			p.Start()
			time.Sleep(15 * time.Second)
			r.noRepairs.Store(false)
			r.restart(p)
		}
		r.readAll()
	})
}

// They fill the only gateway's room for unordered batches.
func TestManyLostBatchesDoNotStopTheirGateway(t *testing.T) {
	withPendingBatches(t, Options{Seats: 4}, func(r *pendingRig) {
		r.uncertified.Store(true)
		var outcomes []func() bool
		for range 50 {
			outcomes = append(outcomes, r.submitLarge(time.Second))
			time.Sleep(400 * time.Millisecond)
		}
		for _, saved := range outcomes {
			saved()
		}
		for _, p := range r.Nodes()[:3] {
			r.losePending(p)
			r.restart(p)
		}
		r.uncertified.Store(false)
		must(r.t, r.save(15*time.Second))
		time.Sleep(5 * time.Second)
		for range 20 {
			must(r.t, r.save(2*time.Second))
		}
	})
}
