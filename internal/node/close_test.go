package node_test

import (
	"context"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"tidewater.example/sealed/client"
	"tidewater.example/sealed/internal/base/code"
	"tidewater.example/sealed/internal/base/retry"
	"tidewater.example/sealed/internal/base/wire"
	"tidewater.example/sealed/internal/crypto/sign"
	"tidewater.example/sealed/internal/net/peer"
	"tidewater.example/sealed/internal/net/remote"
	"tidewater.example/sealed/internal/node"
	"tidewater.example/sealed/internal/ops/devnet"
	"tidewater.example/sealed/internal/protocol/committee"
	"tidewater.example/sealed/internal/protocol/ledger"
	"tidewater.example/sealed/internal/storage/disk"
	"tidewater.example/sealed/internal/storage/disk/disktest"
)

// A hoarder is the network of a node that can be made to refuse deliveries, and to keep its
// columns to itself. Doing both until an epoch closes has the effect of a batch that reaches a
// bare quorum just in time for the closing block.
type hoarder struct {
	peer.Network
	refuses, withholds func() bool
}

func (h hoarder) Handle(m peer.Method, honestly peer.Handler) {
	h.Network.Handle(m, func(ctx context.Context, from peer.Caller, request []byte) ([]byte, error) {
		if m == remote.Deliver && h.refuses() || (m == remote.Columns || m == remote.Repair) && h.withholds() {
			return nil, code.Unavailable
		}
		data, err := honestly(ctx, from, request)
		var reply remote.BlocksReply
		if m != remote.Blocks || !h.withholds() || wire.Unmarshal(data, &reply) != nil {
			return data, err
		}
		for i := range reply.Batches {
			reply.Batches[i].Columns = nil
		}
		return wire.Marshal(&reply), nil
	})
}

// enact has a decree ordered, and waits until every node has it.
func (c *cluster) enact(d ledger.Decree) {
	c.t.Helper()
	for {
		s, err := c.Remote(c.Nodes()[0]).Status(c.ctx, remote.StatusRequest{})
		ok(c.t, err)
		if s.Decrees >= d.Number {
			break
		}
		ok(c.t, c.Decree(c.ctx, d))
		retry.Sleep(c.ctx, 200*time.Millisecond)
	}
	for _, p := range c.Nodes() {
		c.until(p, "got the decree", func(s *remote.StatusReply) bool { return s.Decrees >= d.Number })
	}
}

func (c *cluster) replace(p devnet.Process, number uint64) {
	old, _, _ := c.Genesis.Node(p.Key)
	heir := committee.Node{Name: "heir", Operator: old.Operator, Address: "127.0.0.1:1", Key: sign.NewKey().Public(), OperatorKey: old.OperatorKey}
	c.enact(ledger.Decree{Number: number, Act: ledger.ReplaceNode, Old: p.Key, Node: heir})
}

func (c *cluster) dealerOf(seat int) devnet.Process {
	dealers := c.dealers()
	return dealers[slices.IndexFunc(dealers, func(p devnet.Process) bool { return p.Seat == seat })]
}

// When the epoch closes, a batch is held by a liar, by one more dealer, and by a dealer that the
// authority has replaced. No registry lists that one, but nothing can be rebuilt without it.
func TestAReplacedDealerIsAskedForItsColumn(t *testing.T) {
	c := newCluster(t, 4, 8)
	c.spareBytes = 1 // or the other holder would supply the column alone
	const replacedSeat, liarSeat, missedSeat = 1, 2, 3
	var closed atomic.Bool
	c.network = func(p devnet.Process, n peer.Network) peer.Network {
		return hoarder{n, func() bool { return p.Seat == missedSeat }, func() bool { return p.Seat == liarSeat || !closed.Load() }}
	}
	c.up()
	c.replace(c.dealerOf(replacedSeat), 1)
	c.save(1)
	c.enact(ledger.Decree{Number: 2, Act: ledger.CallRound})
	for _, p := range c.Nodes() {
		c.until(p, "saw the close", func(s *remote.StatusReply) bool { return s.Epoch == 2 })
	}
	closed.Store(true)
	c.until(c.Nodes()[0], "saw the new committee sign", func(s *remote.StatusReply) bool { return s.TipEpoch >= 2 })
	c.readAll(client.VaultRoad)
}

func TestAPoolCopiesColumnsFromItsReplacedDealer(t *testing.T) {
	c := newCluster(t, 4, 8)
	c.network = func(_ devnet.Process, n peer.Network) peer.Network {
		// A column can only come with its block.
		return sieve{n, func(_ peer.Addr, m peer.Method, _ []byte) bool { return m != remote.Columns && m != remote.Repair }}
	}
	c.up()
	replaced := c.dealerOf(1)
	mate := c.Where(func(p devnet.Process) bool { return p.Seat == replaced.Seat && p != replaced })[0]
	c.replace(replaced, 1)
	asked := remote.Node{Network: c.impersonate(c.gateways()[0], peer.Options{}), Addr: c.Remote(mate).Addr}
	// The mate may get a block from another node first, so one batch proves nothing.
	for range 20 {
		c.save(1)
		c.until(mate, "got the block", func(s *remote.StatusReply) bool { return s.Trades == uint64(len(c.saved)) })
		reply, err := c.Remote(mate).Blocks(c.ctx, remote.BlocksRequest{Position: uint64(len(c.saved))})
		ok(t, err)
		if _, err := asked.Columns(c.ctx, reply.Blocks[0].Body.Entries[0].Certificate.Batch); err == nil {
			return
		}
	}
	t.Error("no column came from the replaced dealer")
}

// The last committee may vanish once the new one has signed a block, and a loss of power may follow.
func TestANewDealerDoesNotVoteBeforeItsColumnIsDurable(t *testing.T) {
	c := newCluster(t, 4, 4)
	victim := c.Nodes()[0]
	var released atomic.Bool
	syncing, resume := make(chan struct{}), make(chan struct{})
	began, finish := sync.OnceFunc(func() { close(syncing) }), sync.OnceFunc(func() { close(resume) })
	defer finish()
	c.fs = func(p devnet.Process) disk.FS {
		return disktest.Intercept(disk.OS, func(op, path string, do func() error) error {
			if p == victim && op == "sync" && released.Load() && strings.Contains(path, node.HistoryDir) {
				began()
				<-resume
			}
			return do()
		})
	}
	c.network = func(p devnet.Process, n peer.Network) peer.Network {
		return hoarder{n, func() bool { return p == victim }, func() bool { return !released.Load() }}
	}
	c.up()
	c.save(1)
	c.stop(c.Nodes()[1]) // from now on every block needs the victim's vote
	for s := new(remote.StatusReply); s.Epoch < 2; {
		ok(t, c.CallRound(c.ctx, 1))
		retry.Sleep(c.ctx, 200*time.Millisecond)
		var err error
		s, err = c.Remote(victim).Status(c.ctx, remote.StatusRequest{})
		ok(t, err)
	}

	released.Store(true)
	select {
	case <-syncing:
	case <-c.ctx.Done():
		t.Fatal("the victim never synced its column")
	}
	// A dealer reconsiders four times a second whether it may vote.
	for range 10 {
		retry.Sleep(c.ctx, 100*time.Millisecond)
		s, err := c.Remote(victim).Status(c.ctx, remote.StatusRequest{})
		ok(t, err)
		if s.Voting {
			t.Fatal("the victim votes while its column is being synced")
		}
	}
	finish()
	c.until(victim, "helped to seal a block", func(s *remote.StatusReply) bool { return s.TipEpoch >= 2 })
}
