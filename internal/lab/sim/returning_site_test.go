//go:build !race

package sim

import (
	"context"
	"flag"
	"net/netip"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"tidewater.example/sealed/internal/base/testkit/knownbug"
	"tidewater.example/sealed/internal/base/wire"
	"tidewater.example/sealed/internal/crypto/sign"
	"tidewater.example/sealed/internal/net/peer"
	"tidewater.example/sealed/internal/net/remote"
)

// These flags enlarge the test of returning pools. Use them with -v to compare designs. See journal/a-site-returns.md.
var (
	returnSeats   = flag.Int("return-seats", 7, "the seats in the test of returning pools, of which every fourth is cut off")
	returnPool    = flag.Int("return-pool", 2, "its nodes for each seat")
	returnBatches = flag.Int("return-batches", 12, "the batches that those pools miss")
)

// imports counts the columns that a node's searches get from outside its pool.
type imports struct {
	peer.Network
	fromMate func(sign.PublicKey) bool
	columns  *atomic.Int64
}

func (n imports) Call(ctx context.Context, to peer.Addr, m peer.Method, request []byte) ([]byte, error) {
	reply, err := n.Network.Call(ctx, to, m, request)
	var list remote.ColumnList
	if err == nil && m == remote.Columns && !n.fromMate(to.Key) && wire.Unmarshal(reply, &list) == nil {
		n.columns.Add(int64(len(list)))
	}
	return reply, err
}

// Every dealer that acknowledged a batch can give an absent seat's column from its spares. So one column
// of each batch is all that a returning pool needs from the dealers who are busy saving, and not f + 1.
func TestAReturningPoolTakesInAboutWhatItMissed(t *testing.T) {
	t.Parallel()
	returnPools(t, func(*handoverRig) {})
}

// The spares are then with the last committee, and nobody asks it for them.
func TestAPoolThatMissedAHandoverTakesInAboutWhatItMissed(t *testing.T) {
	t.Parallel()
	knownbug.SometimesFails(t, 1320, `columns for each that they had missed`, func(t *testing.T) {
		returnPools(t, func(r *handoverRig) {
			epoch := r.furthest().Status().Epoch
			r.callRound()
			r.require("the handover", func() bool { return r.furthest().Status().Epoch > epoch })
		})
	})
}

func returnPools(t *testing.T, meanwhile func(*handoverRig)) {
	var cluster *Cluster
	var columns atomic.Int64
	wrap := func(_ context.Context, p *Process, links peer.Network) peer.Network {
		return imports{links, func(key sign.PublicKey) bool {
			return slices.ContainsFunc(cluster.Nodes(), func(n *Process) bool { return n.Key == key && n.Seat == p.Seat })
		}, &columns}
	}
	Run(t, Options{Seats: *returnSeats, Pool: *returnPool, Wrap: wrap}, func(t *testing.T, c *Cluster) {
		cluster = c
		r := newHandoverRig(t, c)
		away := slices.DeleteFunc(slices.Clone(c.Nodes()), func(p *Process) bool { return p.Seat%outageSites != 0 })
		isAway := func(host netip.Addr) bool {
			return slices.ContainsFunc(away, func(p *Process) bool { return netip.MustParseAddrPort(p.Address).Addr() == host })
		}
		heal := c.Network.Cut(func(from, to netip.Addr) bool { return isAway(from) != isAway(to) })
		time.Sleep(20 * time.Second) // until the links have broken, since one that lasts would bring the batches late
		for range *returnBatches {
			r.saveTogether(20)
		}
		height := r.trades[len(r.trades)-1].receipt.Height
		meanwhile(r)
		time.Sleep(20 * time.Second)
		heal()

		began := time.Now()
		r.require("the pools' columns", func() bool {
			return !slices.ContainsFunc(away, func(p *Process) bool { return !holdsUpTo(p, height) })
		})
		each := float64(columns.Load()) / float64(len(away) / *returnPool * *returnBatches)
		t.Logf("in %v, %.1f columns came for each batch and pool", time.Since(began), each)
		if each > 2 {
			t.Errorf("the pools took in %.1f columns for each that they had missed", each)
		}
	})
}

func holdsUpTo(p *Process, height uint64) bool {
	s := p.Status()
	return s.Height >= height && s.Missing == 0 && s.Stocked()
}
