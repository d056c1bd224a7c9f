//go:build !race

package aging_test

import (
	"cmp"
	"context"
	"flag"
	"fmt"
	"net"
	"net/netip"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"tidewater.example/sealed/api"
	"tidewater.example/sealed/client"
	"tidewater.example/sealed/internal/base/code"
	"tidewater.example/sealed/internal/base/retry"
	"tidewater.example/sealed/internal/base/testkit/bubble"
	"tidewater.example/sealed/internal/base/wire"
	"tidewater.example/sealed/internal/crypto/digest"
	"tidewater.example/sealed/internal/crypto/share"
	"tidewater.example/sealed/internal/crypto/sign"
	"tidewater.example/sealed/internal/gateway"
	"tidewater.example/sealed/internal/lab/sim"
	"tidewater.example/sealed/internal/net/peer"
	"tidewater.example/sealed/internal/net/remote"
	"tidewater.example/sealed/internal/net/remote/remotetest"
	"tidewater.example/sealed/internal/protocol/attest"
	"tidewater.example/sealed/internal/protocol/genesis"
	"tidewater.example/sealed/internal/protocol/ledger"
	"tidewater.example/sealed/internal/protocol/ledger/ledgertest"
	"tidewater.example/sealed/internal/storage/member"
)

// -cost-table adds a third age, and the limits on memory and time, which need a quiet machine. Use it to renew the
// table in docs/performance.md, as `make test-age` does. See journal/committee-proofs.md.
var costTable = flag.Bool("cost-table", false, "measure all three ages, with the figures that need a quiet machine: memory and the time to check a receipt")

const (
	costSeats     = 64
	lyingStandbys = 60
	honestDelay   = 200 * time.Millisecond // liars answer at once
)

// costs is what a newcomer pays on a ledger of one age.
type costs struct {
	epochs                 uint64
	ready                  time.Duration // simulated, from a gateway's start
	gatewayDownload        int64         // from honest nodes, until then
	download               int64         // by a controller, up to its first receipt and with it
	checkpoint, rewritten  int           // bytes, before and at a handover
	memory                 int64         // of a controller that has been through that handover
	receiptBytes, jsonSize int
	check                  time.Duration // real, the best of many
}

// The gateway and the SDK are the real ones, in simulated time. The nodes are scripted, since real
// ones would need every handover's notes, but their seals, acks and certificates are real.
// The authority has just anchored the sitting committee.
func TestNewcomersPayTheSameAtAnyAge(t *testing.T) {
	ages := []uint64{10, 175_000}
	if *costTable {
		ages = []uint64{10, 3_000, 175_000}
	}
	var all []costs
	for _, epochs := range ages {
		all = append(all, measureCosts(t, epochs))
	}
	flat := func(a, b int64) bool { return 10*max(a, b) <= 11*min(a, b) }
	young := all[0]
	for _, c := range all {
		switch {
		case c.receiptBytes > 24_000:
			t.Errorf("at %d epochs a receipt takes %d bytes", c.epochs, c.receiptBytes)
		case c.download > 64_000:
			t.Errorf("at %d epochs a new controller downloads %d bytes", c.epochs, c.download)
		case !flat(int64(c.checkpoint), int64(young.checkpoint)) || !flat(int64(c.rewritten), int64(young.rewritten)):
			t.Errorf("at %d epochs the checkpoint has %d and then %d bytes", c.epochs, c.checkpoint, c.rewritten)
		case c.ready > 5*time.Second:
			t.Errorf("at %d epochs a gateway is ready after %v", c.epochs, c.ready)
		case *costTable && (c.check > 10*time.Millisecond || !flat(c.memory, young.memory)):
			t.Errorf("at %d epochs a receipt takes %v to check, and a controller holds %d bytes", c.epochs, c.check, c.memory)
		}
	}
	var table strings.Builder
	for _, c := range all {
		fmt.Fprintf(&table, "\n%d epochs: receipt %d B (JSON %d B), checked in %v; controller downloads %d B, holds %d B, keeps %d B and rewrites %d B; gateway ready in %v after %d B",
			c.epochs, c.receiptBytes, c.jsonSize, c.check, c.download, c.memory, c.checkpoint, c.rewritten, c.ready, c.gatewayDownload)
	}
	t.Log(table.String())
}

func measureCosts(t *testing.T, epochs uint64) costs {
	c, dir := costs{epochs: epochs}, t.TempDir()
	nodes := newScriptedNodes(t, epochs)
	var receipt *client.Receipt
	bubble.Test(t, func(t *testing.T) {
		defer time.Sleep(time.Minute) // for timers that outlive the gateway
		ctx, cancel := context.WithCancel(t.Context())
		var running sync.WaitGroup
		defer running.Wait()
		defer cancel()
		network := sim.NewNetwork(func(_, _ netip.Addr) time.Duration { return 10 * time.Millisecond })
		listed := client.Gateway{Name: "gateway", Address: "10.1.0.0:7420", Key: nodes.Gateway.Public()}
		config := gateway.Config{
			Genesis: nodes.Genesis, Key: nodes.Gateway, Listen: listed.Address, Roster: nodes.writeRoster(t, dir),
			Network: nodes, Sockets: network.Sockets(netip.MustParseAddr("10.1.0.0")),
			Service: func(real api.GatewayServiceHandler) api.GatewayServiceHandler { return savingAtOnce{real, nodes} },
		}
		members := network.Sockets(sim.MembersHost)
		defer members.Close()
		began := time.Now()
		running.Go(func() { check(t, gateway.Run(ctx, config)) })
		probe := api.NewClientOver(members.Dial, api.Audience{Ledger: nodes.Genesis.ID(), Gateway: listed.Key}, listed.Address)
		defer probe.Close()
		awaitReady := func(epoch uint64) {
			for s, _ := probe.Status(ctx); !s.GetReady() || s.Epoch != epoch; s, _ = probe.Status(ctx) {
				if time.Sleep(10 * time.Millisecond); time.Since(began) > time.Minute {
					t.Fatalf("the gateway is not ready in epoch %d: %v", epoch, s)
				}
			}
		}
		awaitReady(epochs)
		c.ready, c.gatewayDownload = time.Since(began), nodes.sent.Load()

		var received atomic.Int64
		controllers := make([]*client.Ledger, 8)
		for i := range controllers {
			l, err := client.Connect(nodes.Genesis, client.Options{
				Gateways: []client.Gateway{listed}, Checkpoint: filepath.Join(dir, fmt.Sprint("checkpoint", i)),
				Dial: func(ctx context.Context, address string) (net.Conn, error) {
					conn, err := members.Dial(ctx, address)
					return countingConn{conn, &received}, err
				},
			})
			check(t, err)
			controllers[i] = l
		}
		trade := func() (checkpoint int) {
			for _, l := range controllers {
				var err error
				receipt, err = l.Member(nodes.Member).WithTimeout(time.Minute).Submit(ctx, nodes.Member.Address(), make([]byte, 2048))
				check(t, err)
			}
			synctest.Wait() // for the checkpoints, which are written in the background
			data, err := os.ReadFile(filepath.Join(dir, "checkpoint0"))
			check(t, err)
			return len(data)
		}
		c.checkpoint = trade()
		c.download = received.Load() / int64(len(controllers))
		nodes.handOver()
		awaitReady(epochs + 1)
		c.rewritten = trade()

		with := liveHeap()
		for _, l := range controllers {
			l.Close()
		}
		clear(controllers)
		time.Sleep(time.Second)
		c.memory = (with - liveHeap()) / int64(len(controllers))
	})

	binary, err := receipt.MarshalBinary()
	check(t, err)
	text, err := receipt.MarshalJSON()
	check(t, err)
	c.receiptBytes, c.jsonSize, c.check = len(binary), len(text), time.Hour
	for range 30 {
		began := time.Now()
		got, err := client.VerifyReceipt(nodes.Genesis, binary)
		c.check = min(c.check, time.Since(began))
		if err != nil || got.Epoch != epochs+1 {
			t.Fatalf("the receipt: %+v, %v", got, err)
		}
	}
	return c
}

func check(t *testing.T, err error) {
	if err != nil {
		t.Helper()
		t.Fatal(err)
	}
}

func liveHeap() int64 {
	var stats runtime.MemStats
	runtime.GC()
	runtime.GC() // again, to empty the pools
	runtime.ReadMemStats(&stats)
	return int64(stats.HeapAlloc)
}

type countingConn struct {
	net.Conn
	received *atomic.Int64
}

func (c countingConn) Read(b []byte) (int, error) {
	n, err := c.Conn.Read(b)
	c.received.Add(int64(n))
	return n, err
}

// scriptedNodes is a peer.Network of nodes that serve an old ledger. Sixty standbys lie, the
// founders among them first. A third lead the asker through the true committees one at a time,
// a third forge the sitting one, and a third say that the ledger ends at its first block.
type scriptedNodes struct {
	peer.Network
	sent atomic.Int64 // bytes of honest answers

	mu sync.Mutex
	*ledgertest.Ledger
	liars  map[sign.PublicKey]int
	proven map[uint64][]byte
}

func newScriptedNodes(t *testing.T, epochs uint64) *scriptedNodes {
	n := &scriptedNodes{Ledger: ledgertest.Old(t, costSeats, epochs), liars: make(map[sign.PublicKey]int), proven: make(map[uint64][]byte)}
	n.Add(ledger.Proposal{Notes: []ledger.Note{n.Anchor(epochs)}})
	var candidates []sign.PublicKey
	for _, founder := range n.Genesis.Founders().Seats {
		candidates = append(candidates, founder.Key)
	}
	for _, node := range slices.Concat(n.Genesis.Pools...) {
		candidates = append(candidates, node.Key)
	}
	for _, key := range candidates {
		_, seated := n.State.Committee.SeatOf(key)
		_, lies := n.liars[key]
		if !seated && !lies && len(n.liars) < lyingStandbys {
			n.liars[key] = len(n.liars)
		}
	}
	return n
}

func (n *scriptedNodes) writeRoster(t *testing.T, dir string) (path string) {
	roster := &member.Roster{Ledger: n.Genesis.ID(), Number: 1, Cards: []member.Card{{Name: "member", Address: n.Member.Address()}}}
	for _, key := range n.Authority {
		roster.Endorsements = append(roster.Endorsements, genesis.Endorse(key, roster.Digest()))
	}
	path = filepath.Join(dir, "roster.json")
	check(t, roster.Save(path))
	return path
}

// handOver also ends the lies, since the draw seats half of the liars.
func (n *scriptedNodes) handOver() {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.Handover()
	clear(n.liars)
}

func (n *scriptedNodes) Up(peer.Addr) bool                   { return true }
func (n *scriptedNodes) Send(peer.Addr, peer.Method, []byte) {}

func (n *scriptedNodes) Call(ctx context.Context, to peer.Addr, m peer.Method, request []byte) ([]byte, error) {
	n.mu.Lock()
	kind, lies := n.liars[to.Key]
	n.mu.Unlock()
	if !lies && !retry.Sleep(ctx, honestDelay) {
		return nil, ctx.Err()
	}
	n.mu.Lock()
	defer n.mu.Unlock()
	if lies {
		return n.lie(kind, m, request)
	}
	reply, err := n.answer(to.Key, m, request)
	n.sent.Add(int64(len(reply)))
	return reply, err
}

func (n *scriptedNodes) committee(epoch uint64) []byte {
	if n.proven[epoch] == nil {
		n.proven[epoch] = n.Proven(epoch).Encode()
	}
	return n.proven[epoch]
}

func (n *scriptedNodes) lie(kind int, m peer.Method, request []byte) ([]byte, error) {
	var r remote.TipRequest
	if m.ID != remote.Tip.ID || wire.Unmarshal(request, &r) != nil {
		return nil, code.Unavailable
	}
	var reply remote.TipReply
	switch sitting := n.State.Committee.Epoch; kind % 3 {
	case 0:
		reply.Later = n.committee(min(r.Epoch+1, sitting-1))
	case 1:
		reply.Later = slices.Clone(n.committee(sitting))
		reply.Later[len(reply.Later)-100] ^= 1
	case 2:
		reply.Tip = n.Block(1).Sealed()
	}
	return wire.Marshal(&reply), nil
}

func (n *scriptedNodes) answer(node sign.PublicKey, m peer.Method, request []byte) ([]byte, error) {
	sitting, tip := n.State.Committee, n.State.Tip.Height
	switch m.ID {
	case remote.Committee.ID:
		var epoch remote.Epoch
		err := wire.Unmarshal(request, &epoch)
		return n.committee(cmp.Or(uint64(epoch), sitting.Epoch)), err
	case remote.Anchor.ID, remote.Steps.ID:
		return remotetest.Handovers(n.Ledger, m, request)
	case remote.Blocks.ID:
		var r remote.BlocksRequest
		err := wire.Unmarshal(request, &r)
		reply := remote.BlocksReply{Tip: tip, CaughtUp: true}
		for height := r.Height; height <= tip && len(reply.Blocks) < remote.MaxBlocks; height++ {
			reply.Blocks = append(reply.Blocks, *n.Block(height))
		}
		return wire.Marshal(&reply), err
	case remote.Tip.ID:
		var r remote.TipRequest
		err := wire.Unmarshal(request, &r)
		if r.Epoch < sitting.Epoch {
			return wire.Marshal(&remote.TipReply{Later: n.committee(sitting.Epoch)}), err
		}
		reply := remote.TipReply{Tip: n.Block(tip).Sealed()}
		if seat, seated := sitting.SeatOf(node); seated {
			claim := attest.TipDigest(n.State.Ledger, sitting.Epoch, tip, attest.Combine([]digest.Hash{r.Challenge}).Root())
			reply.Claim = &attest.TipClaim{Seat: seat, Height: tip, Inclusion: attest.Inclusion{Count: 1}, Signature: n.Keys(seat).Signing.Sign(claim)}
		}
		return wire.Marshal(&reply), err
	}
	return nil, code.Unavailable
}

// savingAtOnce is a gateway whose trades go straight into a block of the scripted nodes.
type savingAtOnce struct {
	api.GatewayServiceHandler
	nodes *scriptedNodes
}

func (g savingAtOnce) Submit(_ context.Context, r *api.SubmitRequest) (*api.SubmitResponse, error) {
	split := new(share.Split)
	if err := wire.Unmarshal(slices.Clone(r.Split), split); err != nil {
		return nil, err
	}
	n := g.nodes
	n.mu.Lock()
	defer n.mu.Unlock()
	if split.Epoch != n.State.Committee.Epoch {
		return nil, code.StaleEpoch
	}
	offer := n.OfferSplits(nil, split)
	b := n.Add(ledger.Proposal{Offers: []ledger.Offer{offer}})
	return &api.SubmitResponse{Receipt: ledger.NewIssuer(n.State.Scope(split.Epoch), b, 0, offer.Manifest).Receipt(0)}, nil
}
