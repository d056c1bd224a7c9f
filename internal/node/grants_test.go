package node_test

import (
	"bytes"
	"context"
	"errors"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"tidewater.example/sealed/client"
	"tidewater.example/sealed/internal/base/code"
	"tidewater.example/sealed/internal/base/retry"
	"tidewater.example/sealed/internal/base/testkit/knownbug"
	"tidewater.example/sealed/internal/base/wire"
	"tidewater.example/sealed/internal/crypto/group"
	"tidewater.example/sealed/internal/net/peer"
	"tidewater.example/sealed/internal/net/remote"
	"tidewater.example/sealed/internal/ops/devnet"
	"tidewater.example/sealed/internal/protocol/genesis"
	"tidewater.example/sealed/internal/protocol/ledger"
	"tidewater.example/sealed/internal/protocol/read"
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

// hideDecree is hideOutcome for the block of the first decree after it is armed. Other blocks may come before it.
func (c *cluster) hideDecree(lucky devnet.Process) (arm func(bool), frozen *atomic.Uint64) {
	var before atomic.Pointer[ledger.Header]
	arm = func(on bool) {
		if before.Store(nil); !on {
			return
		}
		c.until(lucky, "gave its registry", func(*remote.StatusReply) bool { // after a restart, this call's link may come up later than the status's
			proof, err := c.Remote(lucky).Registry(c.ctx, remote.RegistryRequest{})
			if err == nil {
				before.Store(&proof.Header)
			}
			return err == nil
		})
	}
	return arm, c.hideOutcome(lucky, func(h *ledger.Header) bool {
		return before.Load() != nil && h.Registry != before.Load().Registry && h.Height > before.Load().Height
	})
}

// revocationOf returns a first decree that revokes a key's grants.
func revocationOf(key group.Encoded) ledger.Decree {
	return ledger.Decree{Number: 1, Act: ledger.RevokeGrant, Grant: genesis.Grant{Key: key}}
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
func TestVotersDoNotDenyAGrantThatMayBeInForce(t *testing.T) { hideGrant(t, false) }

func hideGrant(t *testing.T, restart bool) {
	c := newCluster(t, 4, 4)
	lucky := c.Nodes()[0]
	arm, frozen := c.hideDecree(lucky)
	c.up().quiet().save(1)
	c.whole(c.Nodes()...)
	holder, key := c.holder(devnet.MemberName(2))
	if _, err := holder.ReadReceipt(c.ctx, c.saved[0].Receipt); !errors.Is(err, client.ErrNotAuthorized) {
		t.Fatalf("before the grant: %v", err)
	}

	arm(true)
	c.decree(ledger.IssueGrant, key, lucky)
	c.stop(lucky)
	if restart {
		c.stop(c.Nodes()[1:]...)
		c.start(c.Nodes()[1:]...)
		for _, p := range c.Nodes()[1:] {
			c.until(p, "caught up", func(s *remote.StatusReply) bool { return s.CaughtUp })
		}
	}
	if _, err := holder.ReadReceipt(c.ctx, c.saved[0].Receipt); !errors.Is(err, client.ErrUnconfirmed) {
		t.Fatalf("with the grant in force: %v", err)
	}
	frozen.Store(1)
	c.rebuilds(holder)
}

// As above, but the voters restart, and so know only that they locked on some block.
func TestVotersDoNotDenyAGrantAfterARestart(t *testing.T) { hideGrant(t, true) }

// On slow disks, most dealers are locked on some block that they have yet to store, whenever they are asked.
func TestVotersDenyAStrangerWhileABlockOfTradesIsUndecided(t *testing.T) {
	c := newCluster(t, 4, 4)
	lucky := c.Nodes()[0]
	frozen := c.hideOutcome(lucky, func(h *ledger.Header) bool { return h.End() > 2 })
	c.up().quiet().save(1)
	c.whole(c.Nodes()...)
	c.save(1)
	c.stop(lucky)
	stranger, _ := c.holder(devnet.MemberName(2))
	if _, err := stranger.ReadReceipt(c.ctx, c.saved[0].Receipt); frozen.Load() == 0 || !errors.Is(err, client.ErrNotAuthorized) {
		t.Fatalf("with block %d undecided: %v", frozen.Load(), err)
	}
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

// A gatewayInLeague asks dealers, one by one, for their vault shares of the cluster's first trade.
type gatewayInLeague struct {
	c      *cluster
	links  peer.Network
	nobody group.Encoded // a key that never had a grant
}

func (c *cluster) gatewayInLeague() gatewayInLeague {
	_, nobody := c.holder(devnet.MemberName(2))
	return gatewayInLeague{c, c.impersonate(c.gateways()[0], peer.Options{}), nobody}
}

// served reports whether a dealer gives its share to a reader. Only an answer with a share in it is
// longer than one to a key that never had a grant.
func (g gatewayInLeague) served(p devnet.Process, reader group.Encoded) (bool, error) {
	dealer, trade := remote.Node{Network: g.links, Addr: g.c.Remote(p).Addr}, g.c.saved[0]
	q := read.Query{Epoch: trade.Epoch, Height: trade.Height, Trades: []int{0}, Reader: g.nobody, Ephemeral: g.nobody, Secret: read.VaultShares}
	denial, err := dealer.Read(g.c.ctx, wire.Marshal(&q))
	if err != nil {
		return false, err
	}
	q.Reader = reader
	answer, err := dealer.Read(g.c.ctx, wire.Marshal(&q))
	return len(answer) > len(denial), err
}

// servedOnceItAnswers is served, for a dealer that may still be starting.
func (g gatewayInLeague) servedOnceItAnswers(p devnet.Process, reader group.Encoded) bool {
	g.c.t.Helper()
	for {
		served, err := g.served(p, reader)
		if err == nil {
			return served
		}
		if !retry.Sleep(g.c.ctx, 100*time.Millisecond) {
			g.c.t.Fatalf("%s never answered: %v", p.Name, err)
		}
	}
}

// A slowReturn is the network of a returning dealer, whose blocks take five seconds as a long
// backlog would, and of a liar, which tells it a height of zero.
type slowReturn struct {
	peer.Network
	slow, lies func() bool
}

func (r slowReturn) Call(ctx context.Context, to peer.Addr, m peer.Method, request []byte) ([]byte, error) {
	if m.ID == remote.Blocks.ID && r.slow() && !retry.Sleep(ctx, 5*time.Second) {
		return nil, ctx.Err()
	}
	return r.Network.Call(ctx, to, m, request)
}

func (r slowReturn) Handle(m peer.Method, h peer.Handler) {
	r.Network.Handle(m, func(ctx context.Context, from peer.Caller, request []byte) ([]byte, error) {
		reply, err := h(ctx, from, request)
		s := new(remote.StatusReply)
		if m == remote.Status && r.lies() && err == nil && wire.Unmarshal(reply, s) == nil {
			s.Height = 0
			reply = wire.Marshal(s)
		}
		return reply, err
	})
}

// A dealer was down while a grant was revoked. Nobody is cut off, and every honest dealer tells it
// at once that it is behind. A liar's low height must not make it answer before it has caught up.
func TestAReturningDealerDoesNotAnswerWhileItKnowsThatItIsBehind(t *testing.T) {
	c := newCluster(t, 4, 4)
	old, liar, rest := c.Nodes()[0], c.Nodes()[1], c.Nodes()[1:]
	var back atomic.Bool
	c.network = func(p devnet.Process, n peer.Network) peer.Network {
		return slowReturn{n, func() bool { return p == old && back.Load() }, func() bool { return p == liar && back.Load() }}
	}
	c.up().quiet().save(1)
	c.whole(c.Nodes()...)
	_, key := c.holder(devnet.Settlement)
	c.stop(old)
	c.decree(ledger.RevokeGrant, key, rest...)
	c.save(1)
	back.Store(true)
	c.start(old)

	if c.gatewayInLeague().servedOnceItAnswers(old, key) {
		t.Error("the dealer gave its vault share of a trade to a revoked grant")
	}
}

// With f liars, one honest dealer's share opens a trade. TestACutOffDealerHonoursARevokedGrantUntilItHears
// has the control, and shows why the dealer cannot simply stop serving.
func TestACutOffDealerServesNoRevokedGrant(t *testing.T) {
	t.Parallel()
	knownbug.Fails(t, 93, `serves a grant whose revocation is sealed`, func(t *testing.T) {
		t.Run("cluster", func(t *testing.T) {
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
			_, key := c.holder(devnet.Settlement)
			gateway := c.gatewayInLeague()
			cut.Store(true)
			c.decree(ledger.RevokeGrant, key, rest...)
			if gateway.servedOnceItAnswers(alone, key) {
				t.Error("a dealer that is cut off serves a grant whose revocation is sealed")
			}
		})
	})
}

// A dealer that is cut off gives a revoked key only what that key could already have read. A later
// trade is in a later block, and a dealer takes no block before the one with the revocation.
func TestARevokedKeyOpensNoTradeThatWasOrderedAfterItsRevocation(t *testing.T) {
	c := newCluster(t, 4, 4)
	alone, rest := c.Nodes()[0], c.Nodes()[1:]
	var cut atomic.Bool
	c.network = func(p devnet.Process, n peer.Network) peer.Network {
		return sieve{n, func(to peer.Addr, m peer.Method, _ []byte) bool {
			delivers := m.ID == remote.Store.ID || m.ID == remote.Deliver.ID // so it holds the batch, and lacks only the blocks
			return !cut.Load() || delivers || p.Key != alone.Key && to.Key != alone.Key
		}}
	}
	c.up().quiet().save(1)
	c.whole(c.Nodes()...)
	holder, key := c.holder(devnet.Settlement)
	gateway := c.gatewayInLeague()
	cut.Store(true)
	c.decree(ledger.RevokeGrant, key, rest...)
	c.save(1)
	if !gateway.servedOnceItAnswers(alone, key) {
		t.Fatal("the dealer that is cut off does not serve the earlier trade, so the test shows nothing")
	}

	c.saved = c.saved[1:]
	if served, _ := gateway.served(alone, key); served {
		t.Error("the dealer that is cut off gave a share of the later trade")
	}
	if _, err := holder.ReadReceipt(c.ctx, c.saved[0].Receipt); !errors.Is(err, client.ErrNotAuthorized) {
		t.Errorf("the holder's read of the later trade ended with %v", err)
	}
	cut.Store(false)
	for _, p := range c.Nodes() {
		if gateway.servedOnceItAnswers(p, key) {
			t.Errorf("%s gave a share of the later trade as soon as it had its block", p.Name)
		}
	}
}

// The last committee has no vote on a revocation, and hears of it as late as any standby.
// So it cannot know that a grant still stands, and must leave the holder to the sitting one.
func TestExDealersServeNoGrant(t *testing.T) {
	c := newCluster(t, 4, 4).up()
	r := c.retiree(c.Nodes()[0])
	c.whole(c.Nodes()...)
	holder, key := c.holder(devnet.Settlement)
	gateway := c.gatewayInLeague()
	if !gateway.servedOnceItAnswers(r.Process, key) {
		t.Fatal("a sitting dealer does not serve the grant")
	}
	r.retire()
	trade, dealer := c.saved[0], remote.Node{Network: gateway.links, Addr: c.Remote(r.Process).Addr}
	for _, secret := range []read.Secret{read.KeyShares, read.VaultShares, read.ProvenVaultShares} {
		q := read.Query{Epoch: trade.Epoch, Height: trade.Height, Trades: []int{0}, Reader: key, Ephemeral: gateway.nobody, Secret: secret}
		if _, err := dealer.Read(c.ctx, wire.Marshal(&q)); !errors.Is(err, code.StaleEpoch) {
			t.Errorf("an ex-dealer answered a grant's query for secret %d with %v", secret, err)
		}
	}
	c.rebuilds(holder)
}

// A dealer that has missed the seal of its closing block is in just the state of one that still sits.
func TestADealerTakesAGatewaysWordThatItsEpochHasClosed(t *testing.T) {
	c := newCluster(t, 4, 4).up()
	c.save(1)
	c.whole(c.Nodes()...)
	_, key := c.holder(devnet.Settlement)
	gateway, p, trade := c.gatewayInLeague(), c.Nodes()[0], c.saved[0]
	if !gateway.servedOnceItAnswers(p, key) {
		t.Fatal("a sitting dealer does not serve the grant")
	}
	dealer := remote.Node{Network: gateway.links, Addr: c.Remote(p).Addr}
	q := read.Query{Epoch: trade.Epoch, Height: trade.Height, Trades: []int{0}, Reader: key, Ephemeral: gateway.nobody, Secret: read.KeyShares}
	if _, err := dealer.ReadPast(c.ctx, wire.Marshal(&q)); !errors.Is(err, code.StaleEpoch) {
		t.Errorf("it answered a grant's query with %v", err)
	}
	if q.Reader = gateway.nobody; !gateway.servedOnceItAnswers(p, key) {
		t.Error("one gateway's word has stopped it from serving the grant")
	}
	if _, err := dealer.ReadPast(c.ctx, wire.Marshal(&q)); err != nil {
		t.Errorf("it refused a key with no grant, as a party's is: %v", err)
	}
}
