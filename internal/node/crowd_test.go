package node

import (
	"context"
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"

	"tidewater.example/sealed/internal/base/testkit/bubble"
	"tidewater.example/sealed/internal/base/wire"
	"tidewater.example/sealed/internal/crypto/sign"
	"tidewater.example/sealed/internal/net/peer"
	"tidewater.example/sealed/internal/net/remote"
	"tidewater.example/sealed/internal/protocol/batch"
	"tidewater.example/sealed/internal/protocol/committee"
	"tidewater.example/sealed/internal/protocol/ledger"
	"tidewater.example/sealed/internal/protocol/ledger/ledgertest"
	"tidewater.example/sealed/internal/storage/disk"
	"tidewater.example/sealed/internal/storage/store"
)

// A crowd is a ledger of 16 seats whose tip orders a batch, and the first dealer's history.
type crowd struct {
	*ledgertest.Ledger
	fs       *stuckDisk
	history  *store.Store
	batch    batch.ID
	standbys []sign.PublicKey // by seat
}

func newCrowd(t *testing.T) *crowd {
	c := &crowd{Ledger: ledgertest.New(t, 16), fs: &stuckDisk{FS: disk.OS}}
	var err error
	if c.history, err = store.Open(c.fs, t.TempDir()); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { c.history.Close() })
	offer := c.Offer(nil, c.Draft())
	c.Add(ledger.Proposal{Offers: []ledger.Offer{offer}})
	c.batch, err = offer.Certificate.Batch, c.history.PutManifest(offer.Certificate.Batch, offer.Manifest)
	for _, b := range c.Blocks {
		err = errors.Join(err, c.history.Append(b))
	}
	if err != nil {
		t.Fatal(err)
	}
	for seat, pool := range c.State.Registry.Pools {
		i := slices.IndexFunc(pool, func(n committee.Node) bool { return n.Key != c.State.Committee.Seats[seat].Key })
		c.standbys = append(c.standbys, pool[i].Key)
	}
	return c
}

func (c *crowd) dealer() (*node, map[peer.Method]peer.Handler) {
	n, network := bare(c.Ledger, c.State.Committee.Seats[0].Key), switchboard{handlers: make(map[peer.Method]peer.Handler)}
	n.store, n.Network = c.history, network
	n.serve()
	return n, network.handlers
}

// Standbys flood a dealer whose disk is stuck. Few of their calls may get to the
// disk, and another's call must get there at once.
func TestStandbysThatFloodHoldUpOnlyTheirLike(t *testing.T) {
	c := newCrowd(t)
	for i := range byte(8) { // empties the cache
		if err := c.history.PutColumns(batch.ID{i}, []batch.Column{{Pieces: make([]byte, 1<<20)}}); err != nil {
			t.Fatal(err)
		}
	}
	old := wire.Marshal(&remote.BlocksRequest{Height: 1})
	tip := wire.Marshal(&remote.BlocksRequest{Height: c.State.Tip.Height, Manifests: true})
	dealer, gateway := c.State.Committee.Seats[1].Key, c.Gateway.Public()
	for _, test := range []struct {
		name           string
		liars          []sign.PublicKey
		honest         sign.PublicKey
		flood, request []byte
	}{
		{"a dealer that catches up", c.standbys, dealer, old, old},
		{"a gateway that catches up", c.standbys, gateway, old, old},
		{"a gateway that keeps up", c.standbys, gateway, tip, tip},
		{"a standby that keeps up", c.standbys[1:], c.standbys[0], old, tip},
		{"a standby behind one liar", c.standbys[1:2], c.standbys[0], old, old},
	} {
		bubble.Test(t, func(t *testing.T) {
			n, handlers := c.dealer()
			c.fs.gate = make(chan struct{})
			c.fs.reads.Store(0)
			var calls sync.WaitGroup
			for i := range 1000 {
				calls.Go(func() {
					handlers[remote.Blocks](context.Background(), n.caller(test.liars[i%len(test.liars)]), test.flood)
				})
			}
			synctest.Wait()
			reads := c.fs.reads.Load()
			if reads == 0 || reads > 100 {
				t.Errorf("%s: %d reads at once", test.name, reads)
			}
			calls.Go(func() { handlers[remote.Blocks](context.Background(), n.caller(test.honest), test.request) })
			if synctest.Wait(); c.fs.reads.Load() == reads {
				t.Errorf("%s waits behind the flood", test.name)
			}
			close(c.fs.gate)
			calls.Wait()
		})
	}
}

// A link bounds its calls, but a pool mate can drop it and dial again.
func TestCallsForARepairDoNotOutliveTheirLinks(t *testing.T) {
	c := newCrowd(t)
	bubble.Test(t, func(t *testing.T) {
		n, handlers := c.dealer()
		var stop context.CancelFunc
		n.ctx, stop = context.WithCancel(t.Context())
		defer stop()
		var open atomic.Int32
		link, drop := context.WithCancel(t.Context())
		for range 1000 {
			open.Add(1)
			go func() {
				defer open.Add(-1)
				handlers[remote.Repair](link, n.caller(c.standbys[0]), c.batch[:])
			}()
		}
		synctest.Wait()
		waiting := open.Load()
		drop()
		if synctest.Wait(); waiting == 0 || open.Load() > 0 {
			t.Errorf("%d calls of %d are left", open.Load(), waiting)
		}
	})
}
