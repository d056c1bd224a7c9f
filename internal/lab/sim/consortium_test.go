//go:build !race

package sim

import (
	"context"
	"net/netip"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"tidewater.example/sealed/internal/base/code"
	"tidewater.example/sealed/internal/base/wire"
	"tidewater.example/sealed/internal/net/peer"
	"tidewater.example/sealed/internal/net/remote"
	"tidewater.example/sealed/internal/protocol/ledger"
)

// noColumns is a network on which a node gets blocks, but no column while held is set.
type noColumns struct {
	peer.Network
	held *atomic.Bool
}

func (n noColumns) Call(ctx context.Context, to peer.Addr, m peer.Method, request []byte) ([]byte, error) {
	if m.Lane == peer.Repair && n.held.Load() {
		return nil, code.Unavailable.Errorf("the request timed out")
	}
	var blocks remote.BlocksRequest
	if m.ID == remote.Blocks.ID && n.held.Load() && wire.Unmarshal(request, &blocks) == nil {
		blocks.Columns = false
		request = wire.Marshal(&blocks)
	}
	return n.Network.Call(ctx, to, m, request)
}

// Every node of genesis is retired and destroyed. The newcomers must hold all that those held.
func TestNewcomersTakeOverEveryPool(t *testing.T) {
	t.Parallel()
	var held atomic.Bool
	held.Store(true)
	wrap := func(_ context.Context, p *Process, links peer.Network) peer.Network {
		if p.Name[len(p.Name)-1] != 'b' {
			return links
		}
		return noColumns{links, &held}
	}
	Run(t, Options{Seats: 4, Wrap: wrap}, func(t *testing.T, c *Cluster) {
		rig, founders := newHandoverRig(t, c), c.Nodes()
		trade := func() {
			for range 3 {
				must(t, rig.save(2*time.Minute))
			}
		}
		round := func() {
			epoch := rig.furthest().Status().Epoch
			rig.callRound()
			rig.require("the handover", func() bool { return rig.furthest().Status().Epoch > epoch })
			trade()
		}
		trade()
		add, retire := ledger.Decree{Act: ledger.AddNodes}, ledger.Decree{Act: ledger.RetireNodes}
		var newcomers []*Process
		for _, old := range founders {
			p, entry := c.Successor(old)
			listed, seat, _ := c.Genesis.Node(old.Key)
			add.Nodes, retire.Nodes = append(add.Nodes, ledger.SeatedNode{Seat: seat, Node: entry}), append(retire.Nodes, ledger.SeatedNode{Seat: seat, Node: listed})
			newcomers = append(newcomers, p)
			p.Start()
		}
		rig.decree(add)
		for range 4 {
			round()
			for _, p := range newcomers {
				if s := p.Status(); s.Dealer || !s.Joining && s.Decrees == rig.furthest().Status().Decrees {
					t.Fatalf("%s has joined without its columns\n%s", p.Name, rig.describe())
				}
			}
		}
		early, err := c.Endorsed(retire, rig.furthest())
		must(t, err)
		must(t, c.Post(t.Context(), early, c.Gateways[0]))
		if rig.within(30*time.Second, func() bool { return rig.furthest().Status().Decrees >= early.Number }) {
			t.Fatal("the only nodes with columns were retired")
		}

		held.Store(false)
		if !rig.within(20*time.Minute, func() bool {
			return !slices.ContainsFunc(newcomers, func(p *Process) bool { return p.Status().Joining })
		}) {
			t.Fatalf("the newcomers never join\n%s", rig.describe())
		}
		rig.decree(retire)
		round()
		for _, old := range founders {
			old.Wipe()
		}
		trade()

		// A gateway that restarts finds nobody at the addresses of genesis.
		gateway := c.Gateways[0]
		gateway.Crash()
		gateway.Start()
		trade()
		for _, p := range newcomers[2:] {
			p.Crash()
		}
		for i, trade := range rig.trades {
			if err := rig.read(trade, 2*time.Minute); err != nil {
				t.Fatalf("trade %d: %v", i, err)
			}
		}
	})
}

// Every dealer moves in turn, with its disk, while the ledger needs all the others.
func TestEveryDealerMoves(t *testing.T) {
	t.Parallel()
	Run(t, Options{Seats: 4}, func(t *testing.T, c *Cluster) {
		rig := newHandoverRig(t, c)
		for _, p := range c.Nodes() {
			must(t, rig.save(2*time.Minute))
			entry, seat, _ := c.Genesis.Node(p.Key)
			entry.Address = netip.AddrPortFrom(p.IP, 7777).String()
			epoch := p.Status().Epoch
			p.Crash()
			p.Address = entry.Address
			p.Start()
			must(t, rig.save(2*time.Minute))
			rig.decree(ledger.Decree{Act: ledger.MoveNodes, Nodes: []ledger.SeatedNode{{Seat: seat, Node: entry}}})
			began := time.Now()
			rig.require("its vote", func() bool { s := p.Status(); return s.Epoch == epoch+1 && s.Voting && s.Vault })
			if took := time.Since(began); took > 30*time.Second || p.Status().Round != 1 {
				t.Errorf("%s votes again after %v, in round %d", p.Name, took, p.Status().Round)
			}
		}
		must(t, rig.save(2*time.Minute))
		for _, trade := range rig.trades {
			must(t, rig.read(trade, 2*time.Minute))
		}
	})
}
