package node_test

import (
	"bytes"
	"context"
	"crypto/tls"
	"encoding/binary"
	"flag"
	"slices"
	"sync"
	"sync/atomic"
	"testing"

	"tidewater.example/sealed/internal/crypto/sign"
	"tidewater.example/sealed/internal/net/peer"
	"tidewater.example/sealed/internal/net/pin"
	"tidewater.example/sealed/internal/net/remote"
	"tidewater.example/sealed/internal/ops/devnet"
)

var impostorStarts = flag.Int("impostor-starts", 3, "how often a dealer starts beside a stranger that states a gateway's ID")

// deliveryWitness tells who a node is given as the sender of each delivery.
type deliveryWitness struct {
	peer.Network
	heard func(peer.Caller)
}

func (n deliveryWitness) Handle(m peer.Method, h peer.Handler) {
	n.Network.Handle(m, func(ctx context.Context, from peer.Caller, request []byte) ([]byte, error) {
		if m == remote.Deliver {
			n.heard(from)
		}
		return h(ctx, from, request)
	})
}

// unprovenDelivery states an ID with no proof of any key, and then sends an empty delivery.
func unprovenDelivery(id sign.PublicKey) []byte {
	const message, introduction = 1, 8
	frame := func(kind, method byte, payload []byte) []byte {
		return append(binary.BigEndian.AppendUint32([]byte{kind, method, 0, 0, 0, 0}, uint32(len(payload))), payload...)
	}
	return slices.Concat(frame(introduction, 0, slices.Concat(id[:], make([]byte, 4))), frame(message, remote.Deliver.ID, nil))
}

// floodWithIDs goes back and forth between two IDs on one link, from when all links are up until ctx ends.
func floodWithIDs(ctx context.Context, address string, one, other sign.PublicKey, all *sync.WaitGroup) {
	linked := sync.OnceFunc(all.Done)
	defer linked()
	config := pin.Client(func(sign.PublicKey) bool { return true })
	config.NextProtos = []string{"sealed/1"}
	conn, err := tls.Dial("tcp", address, config)
	if err != nil {
		return
	}
	defer conn.Close()
	defer context.AfterFunc(ctx, func() { conn.NetConn().Close() })()
	err = peer.Introduce(conn, other, sign.NewKey())
	linked()
	all.Wait()
	for frames := bytes.Repeat(slices.Concat(unprovenDelivery(one), unprovenDelivery(other)), 100); err == nil; {
		_, err = conn.Write(frames)
	}
}

// A stranger with no key keeps stating a gateway's ID while a dealer starts. The dealer listens
// while it opens its history, and must never take the stranger for that gateway.
func TestAStrangerPassesForNoGatewayWhileANodeStarts(t *testing.T) {
	const links = 8 // as many as one ID may have
	c := newCluster(t, 4, 4)
	victim, gateway := c.Nodes()[0], c.gateways()[0] // the gateway itself never runs
	for start := 1; start <= *impostorStarts; start++ {
		var impersonated atomic.Bool
		var flooding sync.WaitGroup
		ctx, stop := context.WithCancel(c.ctx)
		c.network = func(_ devnet.Process, n peer.Network) peer.Network {
			var linked sync.WaitGroup
			linked.Add(links)
			for range links {
				flooding.Go(func() { floodWithIDs(ctx, victim.Address, gateway.Key, sign.NewKey().Public(), &linked) })
			}
			linked.Wait()
			return deliveryWitness{n, func(from peer.Caller) {
				if from.Key == gateway.Key {
					impersonated.Store(true)
				}
			}}
		}
		c.start(victim)
		c.until(victim, "started", func(*remote.StatusReply) bool { return true })
		stop()
		flooding.Wait()
		c.stop(victim)
		if impersonated.Load() {
			t.Fatalf("in start %d the dealer took a delivery from a stranger as one from gateway %s", start, gateway.Name)
		}
	}
}
