package node_test

import (
	"context"
	"crypto/rand"
	"flag"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"tidewater.example/sealed/internal/base/retry"
	"tidewater.example/sealed/internal/base/wire"
	"tidewater.example/sealed/internal/crypto/share"
	"tidewater.example/sealed/internal/net/follow"
	"tidewater.example/sealed/internal/net/peer"
	"tidewater.example/sealed/internal/net/remote"
	"tidewater.example/sealed/internal/ops/devnet"
	"tidewater.example/sealed/internal/protocol/batch"
	"tidewater.example/sealed/internal/protocol/ledger"
)

// -full-block shows a stream passing 239 full batches, which took 3.3 s and without its fix never ended. It is off
// because four dealers check 65,536 shares each, against real deadlines. Turn it on after changing how manifests
// are fetched, or a block's limits. See journal/stalls.md, "A full block".
var fullBlock = flag.Bool("full-block", false, "run TestAStreamPassesTheFullestBlockThroughADistantGateway")

// A distant network adds a round trip to each call.
type distant struct {
	peer.Network
	roundTrip time.Duration
}

func (d distant) Call(ctx context.Context, to peer.Addr, m peer.Method, request []byte) ([]byte, error) {
	if !retry.Sleep(ctx, d.roundTrip) {
		return nil, ctx.Err()
	}
	return d.Network.Call(ctx, to, m, request)
}

// A lying gateway has the most batches and commitments ordered at once that a block can hold.
// An honest gateway that no longer remembers the block must fetch most of their manifests by
// themselves. TestTheManifestsOfAFullBlockTakeFewRoundTrips in package follow is the small form.
func TestAStreamPassesTheFullestBlockThroughADistantGateway(t *testing.T) {
	if !*fullBlock {
		t.Skip("four dealers check 65,536 shares each, and the stream has real deadlines; run it with -full-block")
	}
	c := newClusterOf(t, devnet.Options{Dealers: 4, Nodes: 4, Gateways: 2})
	var frozen atomic.Bool
	c.network = func(_ devnet.Process, n peer.Network) peer.Network {
		return sieve{n, func(_ peer.Addr, m peer.Method, _ []byte) bool { return m != remote.Vote || !frozen.Load() }}
	}
	honest, liar := c.gateways()[0], c.gateways()[1]
	c.up().quiet().stop(liar)
	c.save(1)

	sitting, author := c.Committee(c.ctx), share.NewKeys([32]byte{1})
	scope := share.Scope{Ledger: c.Genesis.ID(), Epoch: sitting.Epoch, Size: sitting.Size()}
	splitter, err := share.NewSplitter(scope, sitting.Vault[0], sitting.AuditKey(), sitting.DeliveryKeys())
	ok(t, err)
	draft, err := share.NewDraft(author, scope.Ledger, author.Address(), []byte("40 kWh at 0.21"), time.Now(), rand.Reader)
	ok(t, err)
	trade, err := batch.Prepare(scope, splitter.Split(draft))
	ok(t, err)
	dealers := remote.Dealers(c.impersonate(liar, peer.Options{}), sitting)
	var certificates [][]byte
	for range ledger.MaxEntries {
		b := batch.Assemble(scope, liar.Key, slices.Repeat([]*batch.Prepared{trade}, ledger.MaxListed/ledger.MaxEntries))
		b.Seal(scope)
		certificate := batch.Certificate{Epoch: scope.Epoch, Batch: b.ID, Count: b.Manifest.Count}
		for seat, dealer := range dealers {
			ack, err := dealer.Deliver(c.ctx, b.Delivery(seat))
			ok(t, err)
			certificate.Acks = append(certificate.Acks, *ack)
		}
		certificates = append(certificates, wire.Marshal(&batch.Offer{Certificate: certificate}))
	}
	// No block is decided until every certificate waits. The first proposal may hold only a few.
	frozen.Store(true)
	for _, dealer := range dealers {
		for _, certificate := range certificates {
			dealer.Certify(certificate)
		}
		_, err := dealer.Status(c.ctx, remote.StatusRequest{}) // it follows them on the same lane
		ok(t, err)
	}
	frozen.Store(false)
	c.save(1)
	c.save(1)
	fullest := 0
	ok(t, follow.WalkPast(c.ctx, c.Remote(c.Nodes()[0]), c.Genesis, 0, func(b *ledger.Block, _ []*batch.Manifest) error {
		fullest = max(fullest, len(b.Body.Entries))
		return nil
	}))
	if fullest < ledger.MaxEntries*7/8 {
		t.Fatalf("the fullest block has only %d entries", fullest)
	}

	c.stop(honest)
	c.network = func(_ devnet.Process, n peer.Network) peer.Network { return distant{n, 200 * time.Millisecond} }
	c.start(honest)
	c.untilReady(honest)
	found, began := 0, time.Now()
	for _, err := range c.author.Find(c.ctx, 1, false) {
		ok(t, err)
		found++
	}
	if t.Logf("the stream passed a block of %d entries in %v", fullest, time.Since(began)); found != len(c.saved) {
		t.Errorf("it gave %d of %d trades", found, len(c.saved))
	}
}
