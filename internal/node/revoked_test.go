package node_test

import (
	"sync/atomic"
	"testing"
	"time"

	"tidewater.example/sealed/internal/base/retry"
	"tidewater.example/sealed/internal/net/peer"
	"tidewater.example/sealed/internal/net/remote"
	"tidewater.example/sealed/internal/ops/devnet"
	"tidewater.example/sealed/internal/protocol/ledger"
)

// The dealer is back in touch, but its backlog does not come.
func TestADealerStopsServingARevokedGrantBeforeItHasTheBlock(t *testing.T) {
	c := newCluster(t, 4, 4)
	lagging := c.Nodes()[0]
	var cut, back atomic.Bool
	c.network = func(p devnet.Process, n peer.Network) peer.Network {
		return sieve{n, func(to peer.Addr, m peer.Method, _ []byte) bool {
			small := m != remote.Blocks && m != remote.Block
			return !cut.Load() || to.Key != lagging.Key && (p != lagging || back.Load() && small)
		}}
	}
	c.up().save(1)
	c.whole(c.Nodes()...)
	_, key := c.holder(devnet.Settlement)
	thief := c.gatewayInLeague()
	cut.Store(true)
	c.decree(ledger.RevokeGrant, key, c.Nodes()[1:]...)
	if !thief.servedOnceItAnswers(lagging, key) {
		t.Fatal("a dealer that is cut off has stopped serving grants")
	}
	back.Store(true)
	for thief.servedOnceItAnswers(lagging, key) {
		if !retry.Sleep(c.ctx, 100*time.Millisecond) {
			t.Fatal("the dealer reaches its peers, and goes on serving the grant")
		}
	}
	if s, err := c.Remote(lagging).Status(c.ctx, remote.StatusRequest{}); err != nil || s.Decrees != 0 {
		t.Errorf("it has fetched the revocation after all, or gives %v", err)
	}
}
