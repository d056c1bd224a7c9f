package node_test

import (
	"bytes"
	"cmp"
	"context"
	"crypto/rand"
	"fmt"
	"log/slog"
	"os"
	"slices"
	"sync"
	"testing"
	"time"

	"tidewater.example/sealed/api"
	"tidewater.example/sealed/client"
	"tidewater.example/sealed/internal/base/retry"
	"tidewater.example/sealed/internal/crypto/share"
	"tidewater.example/sealed/internal/crypto/sign"
	"tidewater.example/sealed/internal/gateway"
	"tidewater.example/sealed/internal/net/follow"
	"tidewater.example/sealed/internal/net/peer"
	"tidewater.example/sealed/internal/net/remote"
	"tidewater.example/sealed/internal/node"
	"tidewater.example/sealed/internal/node/archiver"
	"tidewater.example/sealed/internal/ops/devnet"
	"tidewater.example/sealed/internal/protocol/committee"
	"tidewater.example/sealed/internal/protocol/handover"
	"tidewater.example/sealed/internal/storage/disk"
)

// A cluster runs nodes and gateways inside the test, on real sockets and files,
// so that the race detector sees them.
type cluster struct {
	*devnet.Cluster
	t                 *testing.T
	ctx               context.Context
	author, recipient *client.Member
	stops             map[string]func() error
	saved             []savedTrade

	// Tests may set these before they start a node.
	fs      func(devnet.Process) disk.FS
	archive func(devnet.Process) archiver.Options
	keyFS   disk.FS // nil for the real one
	network func(devnet.Process, peer.Network) peer.Network

	spareBytes int64 // each node's cap on spare columns, or 0 for the default
}

type savedTrade struct {
	*client.Receipt
	body []byte
}

func newCluster(t *testing.T, dealers, nodes int) *cluster {
	return newClusterOf(t, devnet.Options{Dealers: dealers, Nodes: nodes, Gateways: 1})
}

func newClusterOf(t *testing.T, o devnet.Options) *cluster {
	t.Parallel()
	layout, err := devnet.Create(t.TempDir(), o)
	ok(t, err)
	ctx, cancel := context.WithTimeout(t.Context(), 90*time.Second)
	c := &cluster{
		Cluster: layout, t: t, ctx: ctx, stops: make(map[string]func() error),
		fs:      func(devnet.Process) disk.FS { return disk.OS },
		archive: func(devnet.Process) archiver.Options { return archiver.Options{} },
		network: func(_ devnet.Process, n peer.Network) peer.Network { return n },
	}
	t.Cleanup(func() {
		cancel()
		c.stop(c.Processes...)
		c.Close()
	})
	return c
}

func ok(t *testing.T, err error) {
	if t.Helper(); err != nil {
		t.Fatal(err)
	}
}

// up starts everything and waits for what devnet's WaitReady does, with no grace
// for stragglers. It cannot call that, since no process here serves /readyz.
func (c *cluster) up() *cluster {
	c.start(c.Processes...)
	for _, p := range c.Nodes() {
		c.until(p, "saw the founding", func(s *remote.StatusReply) bool {
			return s.Epoch > 0 && s.TipEpoch == s.Epoch && s.CaughtUp && s.Dealing == s.Dealer && s.Vault == s.Dealer
		})
	}
	for _, p := range c.gateways() {
		c.untilReady(p)
	}
	for i, m := range []**client.Member{&c.author, &c.recipient} {
		var err error
		*m, err = client.Open(c.ProfileDir(devnet.MemberName(i)))
		ok(c.t, err)
		c.t.Cleanup((*m).Close)
	}
	return c
}

// quiet waits until the rekeys that follow the founding are over, and every node has their
// last block. Until then a copy of a key file can go stale, and nodes differ in height.
func (c *cluster) quiet() *cluster {
	c.t.Helper()
	rekeyed, height := make(map[sign.PublicKey]bool), uint64(0)
	for len(rekeyed) < len(c.Nodes()) {
		reply, err := c.Remote(c.Nodes()[0]).Blocks(c.ctx, remote.BlocksRequest{Height: height + 1, WaitMs: 1000})
		ok(c.t, err)
		for _, b := range reply.Blocks {
			height = b.Header.Height
			for _, note := range b.Body.Notes {
				if r := handover.RekeyIn(note.Handover); r != nil && r.Draws > 0 {
					rekeyed[r.Node] = true
				}
			}
		}
	}
	for _, p := range c.Nodes() {
		c.until(p, "saw the last rekey", func(s *remote.StatusReply) bool { return s.Height >= height })
	}
	return c
}

// keys returns what is in a process's key file now.
func (c *cluster) keys(p devnet.Process) []*sign.PrivateKey {
	keys, err := c.CopyKeys(p)
	ok(c.t, err)
	return keys
}

// nodeConfig returns the settings of a node, but for its network and its log.
func (c *cluster) nodeConfig(p devnet.Process) node.Config {
	return node.Config{
		Genesis: c.Genesis, ID: p.Key, Dir: c.DataDir(p), FS: c.fs(p), Archive: c.archive(p),
		KeyFile: c.KeyPath(p), FoundingKey: c.FoundingKeyPath(p), KeyFS: cmp.Or(c.keyFS, disk.OS),
	}
}

func (c *cluster) start(processes ...devnet.Process) {
	for _, p := range processes {
		log := slog.New(slog.NewTextHandler(c.t.Output(), nil)).With("at", p.Name)
		options, key := peer.Options{Listen: p.Address}, sign.NewKey()
		if p.IsGateway() {
			options.Listen, key = "", c.keys(p)[0]
		}
		links, err := peer.New(key, options)
		ok(c.t, err)
		ctx, cancel := context.WithCancel(c.ctx)
		done := make(chan error, 1)
		network, settings := c.network(p, links), c.nodeConfig(p)
		settings.Network, settings.Log, settings.SpareBytes = network, log, c.spareBytes
		go func() {
			defer close(done)
			defer links.Close()
			if p.IsGateway() {
				done <- gateway.Run(ctx, gateway.Config{Genesis: c.Genesis, Key: key, Listen: p.Address, Roster: c.OwnRosterPath(p), Network: network, Log: log})
			} else {
				done <- node.Run(ctx, settings)
			}
		}()
		c.stops[p.Name] = sync.OnceValue(func() error {
			cancel()
			defer func() { <-done }()
			return <-done
		})
	}
}

func (c *cluster) stop(processes ...devnet.Process) {
	for _, p := range processes {
		if stop := c.stops[p.Name]; stop != nil {
			if err := stop(); err != nil {
				c.t.Errorf("%s: %v", p.Name, err)
			}
		}
	}
}

func (c *cluster) wipe(p devnet.Process) { ok(c.t, os.RemoveAll(c.DataDir(p))) }

func (c *cluster) with(role devnet.Role, sitting *committee.Committee) []devnet.Process {
	return c.Where(func(p devnet.Process) bool { return p.Role(sitting) == role })
}

func (c *cluster) dealers() []devnet.Process { return c.with(devnet.Dealer, c.Committee(c.ctx)) }

// save saves some trades at once.
func (c *cluster) save(count int) {
	c.t.Helper()
	trades, errs := make([]savedTrade, count), make([]error, count)
	var saving sync.WaitGroup
	for i := range trades {
		trades[i].body = bytes.Repeat([]byte(rand.Text()), 1+i*20)
		saving.Go(func() { trades[i].Receipt, errs[i] = c.author.Submit(c.ctx, c.recipient.Address(), trades[i].body) })
	}
	saving.Wait()
	for _, err := range errs {
		ok(c.t, err)
	}
	c.saved = append(c.saved, trades...)
}

// readAll has the counterparty rebuild every trade saved so far.
func (c *cluster) readAll(road client.Road) {
	c.t.Helper()
	for _, want := range c.saved {
		got, err := c.recipient.By(road).Read(c.ctx, want.ID)
		if ok(c.t, err); got.Position != want.Position || !bytes.Equal(got.Body, want.body) {
			c.t.Fatalf("the trade at position %d came back changed", want.Position)
		}
	}
}

// until waits for a node's status to pass a test.
func (c *cluster) until(p devnet.Process, what string, test func(*remote.StatusReply) bool) {
	c.t.Helper()
	for {
		s, err := c.Remote(p).Status(c.ctx, remote.StatusRequest{})
		if err == nil && test(s) {
			return
		}
		if !retry.Sleep(c.ctx, 50*time.Millisecond) {
			c.t.Fatalf("%s never %s: %+v, %v", p.Name, what, s, err)
		}
	}
}

// untilReady waits for a gateway to take trades.
func (c *cluster) untilReady(p devnet.Process) {
	c.t.Helper()
	gateway := api.NewClient(api.Audience{Ledger: c.Genesis.ID(), Gateway: p.Key}, p.Address)
	defer gateway.Close()
	for {
		s, err := gateway.Status(c.ctx)
		if err == nil && s.Ready {
			return
		}
		if !retry.Sleep(c.ctx, 50*time.Millisecond) {
			c.t.Fatalf("%s never became ready: %v", p.Name, err)
		}
	}
}

// whole waits until the nodes hold every trade and column, and checks their order.
func (c *cluster) whole(nodes ...devnet.Process) {
	c.t.Helper()
	var want []string
	for _, trade := range c.saved {
		want = append(want, fmt.Sprintf("%6d %v", trade.Position, trade.ID))
	}
	slices.Sort(want)
	for _, p := range nodes {
		c.until(p, "held everything", func(s *remote.StatusReply) bool { return s.Trades == uint64(len(want)) && s.Missing == 0 })
		var got []string
		ok(c.t, follow.OrderTo(c.ctx, c.Remote(p), c.Genesis, follow.Tip{}, func(position uint64, id share.ID) error {
			got = append(got, fmt.Sprintf("%6d %v", position, id))
			return nil
		}))
		if !slices.Equal(got, want) {
			c.t.Fatalf("%s has the order %v, want %v", p.Name, got, want)
		}
	}
}
