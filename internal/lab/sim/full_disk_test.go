//go:build !race

package sim

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"io"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"tidewater.example/sealed/client"
	"tidewater.example/sealed/internal/base/wire"
	"tidewater.example/sealed/internal/crypto/sign"
	"tidewater.example/sealed/internal/net/peer"
	"tidewater.example/sealed/internal/net/remote"
	"tidewater.example/sealed/internal/node"
	"tidewater.example/sealed/internal/protocol/batch"
	"tidewater.example/sealed/internal/protocol/ledger"
	"tidewater.example/sealed/internal/storage/disk"
	"tidewater.example/sealed/internal/storage/store"
)

// Something other than the ledger fills every disk at once, reserve and all. A trade then
// meets the full disks, and every node is restarted.
func readAfterTheDisksFill(t *testing.T, roomIsMade bool) {
	Run(t, Options{Seats: 4, Exited: func(*Process, error) {}}, func(t *testing.T, c *Cluster) {
		r := newHandoverRig(t, c)
		must(t, r.save(time.Minute))
		for _, p := range c.Nodes() {
			p.Full.Store(true)
		}
		if r.save(10*time.Second) == nil {
			t.Fatal("a trade was saved on full disks")
		}
		for _, p := range c.Nodes() {
			p.Crash()
			p.Full.Store(!roomIsMade)
			p.Start()
		}
		if err := r.read(r.trades[0], time.Minute); err != nil {
			t.Errorf("a saved trade cannot be read since the disks filled: %v", err)
		}
	})
}

func TestTradesAreReadOnceFullDisksHaveRoom(t *testing.T) {
	t.Parallel()
	readAfterTheDisksFill(t, true)
}

func TestTradesAreReadWhileEveryDiskIsFull(t *testing.T) {
	t.Parallel()
	readAfterTheDisksFill(t, false)
}

// leave sets the size of a node's disk so that a share of it is free. The reserve is an eighth.
func leave(p *Process, free float64) { p.Size.Store(sizeThatLeaves(p, free)) }

func sizeThatLeaves(p *Process, free float64) int64 {
	v := p.running.Load().disk
	return int64(float64(v.used(v.dir)) / (1 - free))
}

// saveLarge saves trades of 64 KB, one a second, and returns the first error.
func (r *handoverRig) saveLarge(trades int) error {
	for range trades {
		body := bytes.Repeat([]byte{byte(len(r.trades))}, 64_000)
		receipt, err := r.member.WithTimeout(10*time.Second).Submit(r.Context(), r.member.Address(), body)
		if err != nil {
			return err
		}
		r.trades = append(r.trades, sentTrade{receipt, body})
		time.Sleep(time.Second)
	}
	return nil
}

func (r *handoverRig) readsFirstAndLast(when string) {
	r.t.Helper()
	for _, trade := range []sentTrade{r.trades[0], r.trades[len(r.trades)-1]} {
		if err := r.read(trade, time.Minute); err != nil {
			r.t.Fatalf("%s, a saved trade cannot be read: %v\n%s", when, err, r.describe())
		}
	}
}

func (r *handoverRig) blackOut() {
	all := slices.Concat(r.Nodes(), r.Gateways)
	for _, p := range all {
		p.Crash()
	}
	for _, p := range all {
		p.Start()
	}
}

// resumes enlarges every disk, and restarts nothing.
func (r *handoverRig) resumes() {
	r.t.Helper()
	for _, p := range r.Nodes() {
		p.Size.Store(1 << 30)
	}
	if err := r.save(2 * time.Minute); err != nil {
		r.t.Fatalf("with room again, no trade is saved: %v\n%s", err, r.describe())
	}
	r.readsFirstAndLast("with room again")
}

func TestDisksThatTradesFillStopOnlySaving(t *testing.T) {
	t.Parallel()
	Run(t, Options{Seats: 4, Pool: 2}, func(t *testing.T, c *Cluster) {
		r := newHandoverRig(t, c)
		for _, p := range c.Nodes() {
			p.Size.Store(4 << 20)
		}
		err := r.saveLarge(200)
		if !errors.Is(err, client.ErrUnavailable) || !strings.Contains(err.Error(), "disks are full") {
			t.Fatalf("after %d trades, the member is told: %v", len(r.trades), err)
		}
		r.readsFirstAndLast("once the disks are full")

		epoch := r.furthest().Status().Epoch
		r.callRound()
		r.require("the next committee", func() bool { return r.furthest().Status().TipEpoch > epoch })
		r.readsFirstAndLast("after a handover")
		r.blackOut()
		r.readsFirstAndLast("after a loss of power")
		r.resumes()
	})
}

// An idle ledger still writes in every round. Here the last of the room goes at each of several
// moments of a handover.
func TestHandoversDoNotUseUpTheLastOfTheRoom(t *testing.T) {
	t.Parallel()
	for _, delay := range []time.Duration{0, 300 * time.Millisecond, 600 * time.Millisecond, 900 * time.Millisecond} {
		t.Run(delay.String(), func(t *testing.T) {
			t.Parallel()
			Run(t, Options{Seats: 4, Pool: 2}, func(t *testing.T, c *Cluster) {
				r := newHandoverRig(t, c)
				must(t, r.saveLarge(40))
				time.Sleep(delay)
				for _, p := range c.Nodes() {
					leave(p, 0.07)
				}
				d, err := r.Endorsed(ledger.Decree{Act: ledger.CallRound}, r.furthest())
				must(t, err)
				go r.Post(r.Context(), d, r.Gateways[0])
				time.Sleep(2 * time.Second)
				for _, p := range c.Nodes() {
					leave(p, 0.06)
				}
				time.Sleep(5 * time.Second)
				height := r.furthest().Status().Height
				for _, p := range c.Nodes() {
					if p.Status().Dealer {
						r.ask(p)
					}
				}
				time.Sleep(time.Minute)
				r.readsFirstAndLast("once the dealers have stopped voting")
				// A node that has since removed an old epoch's files is just over half of its reserve, and may rightly vote after a start.
				// So that room is taken away again, but a node that has used room up gets none back.
				for _, p := range c.Nodes() {
					p.Size.Store(min(p.Size.Load(), sizeThatLeaves(p, 0.06)))
				}
				r.blackOut()
				r.readsFirstAndLast("after a loss of power")
				if now := r.furthest().Status().Height; now != height {
					t.Errorf("the ledger has gone on from block %d to %d", height, now)
				}
				r.resumes()
			})
		})
	}
}

// A dealer that answers readers must know of every revocation, so it adds blocks for as long as it runs.
func TestADealerThatIsShortOfRoomFollowsTheOrderOrStops(t *testing.T) {
	t.Parallel()
	var stopped atomic.Bool
	exited := func(_ *Process, err error) {
		stopped.Store(true)
		if !errors.Is(err, syscall.ENOSPC) {
			t.Errorf("the node stopped with: %v", err)
		}
	}
	Run(t, Options{Seats: 4, Exited: exited}, func(t *testing.T, c *Cluster) {
		r, short := newHandoverRig(t, c), c.Nodes()[0]
		must(t, r.saveLarge(40))
		leave(short, 0.06)
		r.require("the end of its voting", func() bool { s := short.Status(); return !s.Voting && s.Full })
		for !stopped.Load() {
			if len(r.trades) > 100 {
				t.Fatal("its disk never fills")
			}
			must(t, r.saveLarge(1))
			time.Sleep(2 * time.Second)
			switch has, tip := short.Status().Height, r.furthest().Status().Height; {
			case has == 0: // it answers no more
				r.require("its exit", stopped.Load)
			case has < tip:
				t.Fatalf("it answers at block %d of %d", has, tip)
			}
		}
	})
}

// With one dealer down, no block is sealed without the one whose room comes and goes.
func TestADealerVotesAgainWheneverItHasRoom(t *testing.T) {
	t.Parallel()
	Run(t, Options{Seats: 4}, func(t *testing.T, c *Cluster) {
		r, short := newHandoverRig(t, c), c.Nodes()[0]
		must(t, r.saveLarge(40))
		c.Nodes()[1].Crash()
		for i := range 12 {
			leave(short, 0.06)
			time.Sleep(900*time.Millisecond + time.Duration(i)*9*time.Millisecond)
			saved := make(chan error)
			go func() { saved <- r.save(time.Minute) }()
			r.require("the end of its voting", func() bool { return !short.Status().Voting })
			short.Size.Store(1 << 30)
			must(t, <-saved)
		}
		leave(short, 0.06)
		time.Sleep(2 * time.Second)
		if err := r.save(15 * time.Second); err == nil || !strings.Contains(err.Error(), "disks are full") {
			t.Errorf("with one dealer down and one full, the member is told: %v", err)
		}
	})
}

// A hoardingGateway has its batches acknowledged and, while it is lying, never offers them for ordering.
type hoardingGateway struct {
	peer.Network
	lying  *atomic.Bool
	victim *Process
	column *atomic.Pointer[[]byte] // the victim's, of the last such batch
}

func (g hoardingGateway) Send(to peer.Addr, m peer.Method, data []byte) {
	if m != remote.Certify || !g.lying.Load() {
		g.Network.Send(to, m, data)
	}
}

func (g hoardingGateway) Call(ctx context.Context, to peer.Addr, m peer.Method, request []byte) ([]byte, error) {
	var d batch.Delivery
	if m == remote.Deliver && to.Key == g.victim.Key && g.lying.Load() && wire.Unmarshal(slices.Clone(request), &d) == nil && !d.Short() {
		g.column.Store(&d.Column.Pieces)
	}
	return g.Network.Call(ctx, to, m, request)
}

// holdsBytes reports whether any file at or under a path has them.
func holdsBytes(t *testing.T, files disk.FS, path string, wanted []byte) bool {
	info, err := files.Stat(path)
	must(t, err)
	if info.IsDir() {
		names, err := files.List(path)
		must(t, err)
		return slices.ContainsFunc(names, func(name string) bool { return holdsBytes(t, files, files.PathJoin(path, name), wanted) })
	}
	f, err := files.Open(path)
	must(t, err)
	defer f.Close()
	data, err := io.ReadAll(f)
	must(t, err)
	return bytes.Contains(data, wanted)
}

// A batch can be ordered only in its own epoch. What a gateway leaves unordered must not take room for ever.
func TestABatchThatCanNeverBeOrderedLeavesTheDisk(t *testing.T) {
	t.Parallel()
	var lying atomic.Bool
	var column atomic.Pointer[[]byte]
	wrap := func(_ context.Context, p *Process, links peer.Network) peer.Network {
		if !p.IsGateway() {
			return links
		}
		return hoardingGateway{links, &lying, p.cluster.Nodes()[0], &column}
	}
	Run(t, Options{Seats: 4, Wrap: wrap}, func(t *testing.T, c *Cluster) {
		r, victim := newHandoverRig(t, c), c.Nodes()[0]
		kept := func() bool {
			return holdsBytes(t, victim.running.Load().disk.files.Tear(100, 0), c.DataDir(victim.Process), *column.Load())
		}
		lying.Store(true)
		if r.save(10*time.Second) == nil || column.Load() == nil || !kept() {
			t.Fatal("the batch was ordered, or was not stored")
		}
		c.Gateways[0].Crash()
		lying.Store(false)
		c.Gateways[0].Start()
		for range 3 {
			epoch := victim.Status().Epoch
			r.callRound()
			r.require("the next committee", func() bool { return victim.Status().TipEpoch > epoch })
			time.Sleep(time.Minute)
		}
		if victim.Status().Trades == 0 && kept() {
			t.Error("three rounds later, a dealer still keeps a batch that was never ordered")
		}
	})
}

// strand leaves on a dealer's disk as many unordered batches of a gateway as it takes. An honest gateway comes
// to that after hours in which no quorum acknowledged its batches, or in which cheaters alone filled them.
func strand(t *testing.T, dealer *Process, gateway sign.PublicKey) {
	m := &batch.Manifest{Header: batch.Header{Epoch: dealer.Status().Epoch, Gateway: gateway}}
	dealer.Crash()
	defer dealer.Start()
	history, err := store.Open(dealer.image.files, filepath.Join(dealer.cluster.DataDir(dealer.Process), node.HistoryDir))
	must(t, err)
	var id batch.ID
	for i := uint64(0); err == nil; i++ {
		binary.BigEndian.PutUint64(id[:], i)
		err = history.PutPending(id, m, []batch.Column{{}})
	}
	if !errors.Is(err, store.ErrTooMuchPending) {
		t.Fatal(err)
	}
	must(t, history.Close())
}

// The round lasts a day, and only the end of an epoch frees that room.
func TestAGatewayWhoseBatchesWereNeverOrderedIsNotShutOut(t *testing.T) {
	t.Parallel()
	Run(t, Options{Seats: 4}, func(t *testing.T, c *Cluster) {
		r := newHandoverRig(t, c)
		must(t, r.save(time.Minute))
		epoch := r.furthest().Status().Epoch
		for _, p := range c.Nodes()[:2] {
			strand(t, p, c.Gateways[0].Key)
		}
		if err := r.save(10 * time.Second); err != nil {
			t.Fatalf("the gateway is shut out: %v\n%s", err, r.describe())
		}
		time.Sleep(5 * time.Minute)
		if now := r.furthest().Status().Epoch; now != epoch+1 {
			t.Errorf("%d epochs have ended", now-epoch)
		}
		r.readsFirstAndLast("after the renewal")
	})
}
