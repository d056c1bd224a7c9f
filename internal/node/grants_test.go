package node_test

import (
	"bytes"
	"errors"
	"slices"
	"sync/atomic"
	"testing"

	"tidewater.example/sealed/client"
	"tidewater.example/sealed/internal/devnet"
	"tidewater.example/sealed/internal/genesis"
	"tidewater.example/sealed/internal/group"
	"tidewater.example/sealed/internal/ledger"
	"tidewater.example/sealed/internal/peer"
	"tidewater.example/sealed/internal/read"
	"tidewater.example/sealed/internal/remote"
	"tidewater.example/sealed/internal/wire"
)

// holder returns a member that is no party to the cluster's trades, and its grant key.
func (c *cluster) holder(name string) (*client.Member, group.Encoded) {
	m, err := client.Open(c.ProfileDir(name))
	ok(c.t, err)
	c.t.Cleanup(m.Close)
	seed, err := c.Seed()
	ok(c.t, err)
	_, key := seed.Keys(name).GrantKey()
	return m, key
}

// decree returns once the first decree is in force at the given nodes.
func (c *cluster) decree(act ledger.Act, key group.Encoded, at ...devnet.Process) {
	grant := genesis.Grant{Key: key}
	if act == ledger.IssueGrant {
		grant.From = 1
	}
	ok(c.t, c.Decree(c.ctx, ledger.Decree{Number: 1, Act: act, Grant: grant}))
	for _, p := range at {
		c.until(p, "had the decree", func(s *remote.StatusReply) bool { return s.Decrees == 1 })
	}
}

// rebuilds checks that a member can read the first trade.
func (c *cluster) rebuilds(m *client.Member) {
	c.t.Helper()
	got, err := m.ReadReceipt(c.ctx, c.saved[0].Receipt)
	if ok(c.t, err); !bytes.Equal(got.Body, c.saved[0].body) {
		c.t.Fatal("the trade came back changed")
	}
}

// One dealer alone sees a grant decided, and is lost. A quorum is left that lacks
// the block, with no liar among them, but most of them voted for it.
func TestVotersDoNotDenyAGrantThatMayBeInForce(t *testing.T) {
	c := newCluster(t, 4, 4)
	lucky := c.Nodes()[0]
	var armed atomic.Bool
	frozen := c.hideOutcome(lucky, func(*ledger.Header) bool { return armed.Load() })
	c.up().quiet().save(1)
	c.whole(c.Nodes()...)
	holder, key := c.holder(devnet.MemberName(2))
	if _, err := holder.ReadReceipt(c.ctx, c.saved[0].Receipt); !errors.Is(err, client.ErrNotAuthorized) {
		t.Fatalf("before the grant: %v", err)
	}

	armed.Store(true)
	c.decree(ledger.IssueGrant, key, lucky)
	c.stop(lucky)
	if _, err := holder.ReadReceipt(c.ctx, c.saved[0].Receipt); !errors.Is(err, client.ErrUnconfirmed) {
		t.Fatalf("with the grant in force: %v", err)
	}
	frozen.Store(1)
	c.rebuilds(holder)
}

// A dealer that hears only from the faulty cannot tell whether the rest are down
// or have gone on without it. It must serve grants in the first case, so it does in
// the second, revoked or not. See "Revocation" in journal/reading.md.
func TestACutOffDealerHonoursARevokedGrantUntilItHears(t *testing.T) {
	c := newCluster(t, 4, 4)
	alone, rest := c.Nodes()[0], c.Nodes()[1:]
	var cut atomic.Bool
	c.network = func(p devnet.Process, n peer.Network) peer.Network {
		return sieve{n, func(to peer.Addr, _ peer.Method, _ []byte) bool {
			return !cut.Load() || p.Key != alone.Key && to.Key != alone.Key
		}}
	}
	c.up().save(1)
	c.whole(c.Nodes()...)
	holder, key := c.holder(devnet.Settlement)

	c.stop(rest[1:]...)
	c.rebuilds(holder)
	c.start(rest[1:]...)

	// A gateway in league with the holder asks each dealer. Only an answer with a
	// share in it is longer than one to a key that never had a grant.
	links := c.impersonate(c.gateways()[0], peer.Options{})
	_, nobody := c.holder(devnet.MemberName(2))
	serves := func(p devnet.Process) bool {
		size := func(reader group.Encoded) int {
			q := &read.Query{Epoch: c.saved[0].Epoch, Height: c.saved[0].Height, Trades: []int{0}, Reader: reader, Ephemeral: nobody, Secret: read.VaultShares}
			answer, err := remote.Node{Network: links, Addr: c.Remote(p).Addr}.Read(c.ctx, wire.Marshal(q))
			ok(t, err)
			return len(answer)
		}
		return size(key) > size(nobody)
	}
	for _, p := range rest {
		c.until(p, "voted again", func(s *remote.StatusReply) bool { return s.Voting })
	}
	cut.Store(true)
	c.decree(ledger.RevokeGrant, key, rest...)
	if slices.ContainsFunc(rest, serves) {
		t.Error("a dealer that has the revocation still serves the grant")
	}
	if !serves(alone) {
		t.Error("a dealer that is cut off has stopped serving grants")
	}

	cut.Store(false)
	c.until(alone, "had the decree", func(s *remote.StatusReply) bool { return s.Decrees == 1 })
	if serves(alone) {
		t.Error("the dealer has heard, and still serves the grant")
	}
}
