//go:build !race

package sim

import (
	"context"
	"fmt"
	"net/netip"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"tidewater.example/sealed/internal/base/wire"
	"tidewater.example/sealed/internal/crypto/group"
	"tidewater.example/sealed/internal/crypto/sign"
	"tidewater.example/sealed/internal/net/peer"
	"tidewater.example/sealed/internal/ops/devnet"
	"tidewater.example/sealed/internal/protocol/genesis"
	"tidewater.example/sealed/internal/protocol/ledger"
	"tidewater.example/sealed/internal/protocol/read"
	"tidewater.example/sealed/internal/storage/keyring"
)

// withAndWithoutMemory runs a test with nodes that keep new blocks in memory, and with nodes that have no memory left.
func withAndWithoutMemory(t *testing.T, test func(*testing.T, *handoverRig)) {
	t.Parallel()
	for name, bytes := range map[string]int64{"it keeps blocks": 0, "it drops blocks": 1} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			Run(t, Options{Seats: 4, OverlayBytes: bytes}, func(t *testing.T, c *Cluster) {
				r := newHandoverRig(t, c)
				must(t, r.save(time.Minute))
				time.Sleep(5 * time.Second)
				test(t, r)
			})
		})
	}
}

func restartFull(nodes ...*Process) {
	for _, p := range nodes {
		p.Crash()
		p.Full.Store(true)
		p.Start()
	}
}

func (r *handoverRig) grantKeyOf(member string) group.Encoded {
	seed, err := r.Seed()
	must(r.t, err)
	_, key := seed.Keys(member).GrantKey()
	return key
}

// servesSettlement waits until a dealer answers, and reports whether it gives settlement a share of the
// first trade. Only such an answer is longer than one to a key that never had a grant.
func (r *handoverRig) servesSettlement(p *Process) bool {
	receipt, nobody := r.trades[0].receipt, r.grantKeyOf(devnet.MemberName(2))
	size := func(reader group.Encoded) (bytes int) {
		q := read.Query{Epoch: receipt.Epoch, Height: receipt.Height, Trades: []int{0}, Reader: reader, Ephemeral: nobody, Secret: read.VaultShares}
		r.require("an answer of "+p.Name, func() bool {
			answer, err := p.Probe().Read(r.Context(), wire.Marshal(&q))
			bytes = len(answer)
			return err == nil
		})
		return bytes
	}
	return size(r.grantKeyOf(devnet.Settlement)) > size(nobody)
}

// The dealer hears of the revocation while its disk is full. It then loses power, and returns in touch
// with only one dealer, which never heard. Together they are enough to open a trade.
func TestADealerOnAFullDiskNeverForgetsARevocation(t *testing.T) {
	withAndWithoutMemory(t, func(t *testing.T, r *handoverRig) {
		full, stale := r.Nodes()[0], r.Nodes()[1]
		restartFull(full)
		if !r.servesSettlement(full) {
			t.Fatal("it does not serve a grant that is in force")
		}
		stale.Crash()
		before := stale.image
		before.files = before.files.Crash()
		stale.Start()
		r.require("a quorum", func() bool { return stale.Status().Voting })
		d, err := r.Endorsed(ledger.Decree{Act: ledger.RevokeGrant, Grant: genesis.Grant{Key: r.grantKeyOf(devnet.Settlement)}}, stale)
		must(t, err)
		r.require("the revocation", func() bool {
			go r.Post(r.Context(), d, r.Gateways[0])
			time.Sleep(time.Second)
			return stale.Status().Decrees == d.Number
		})
		time.Sleep(2 * time.Second)
		if r.servesSettlement(full) {
			t.Fatal("it serves the revoked grant")
		}

		inside := func(a netip.Addr) bool { return a == full.IP || a == stale.IP }
		r.Network.Cut(func(from, to netip.Addr) bool { return inside(from) != inside(to) })
		stale.Crash()
		stale.image = before // its whole machine is rolled back
		for _, stillFull := range []bool{true, false} {
			full.Crash()
			full.Full.Store(stillFull)
			full.Start()
			stale.Start()
			if !r.servesSettlement(stale) {
				t.Fatal("the other dealer has heard of the revocation, so the test shows nothing")
			}
			if r.servesSettlement(full) {
				t.Errorf("after a restart it serves the revoked grant; the disk is still full: %t", stillFull)
			}
		}
	})
}

func TestADealerOnAFullDiskErasesItsSecretsAndReturns(t *testing.T) {
	withAndWithoutMemory(t, func(t *testing.T, r *handoverRig) {
		full := r.Nodes()[0]
		epoch := full.Status().Epoch
		hasSecrets := func() bool {
			names, err := full.Disk().List(r.DataDir(full.Process))
			must(t, err)
			return slices.ContainsFunc(names, func(name string) bool { return strings.HasPrefix(name, fmt.Sprint(keyring.Prefix, "-", epoch)) })
		}
		restartFull(full)
		if !r.servesSettlement(full) || !hasSecrets() {
			t.Fatal("it has no secrets while its epoch sits")
		}
		r.callRound()
		r.require("the next committee", func() bool { return r.furthest().Status().TipEpoch > epoch })
		if !r.within(5*time.Second, func() bool { return !hasSecrets() }) {
			t.Error("it has its old secrets 5 s after the next committee's first block")
		}
		time.Sleep(time.Minute)
		if s := full.Status(); s.Voting || !s.Full || r.furthest().Status().Epoch != epoch+1 {
			t.Fatalf("it votes, or has asked for keys that it cannot keep\n%s", r.describe())
		}

		full.Full.Store(false)
		r.require("its return", func() bool { s := full.Status(); return s.Voting && s.Vault && !s.Full })
		r.Nodes()[1].Crash()
		must(t, r.save(time.Minute))
		r.readsFirstAndLast("after its return")
	})
}

// Disks that fill under load leave the dealers at different heights.
func TestFullDisksServeTheBlocksThatOnlySomeOfThemHold(t *testing.T) {
	t.Parallel()
	Run(t, Options{Seats: 4}, func(t *testing.T, c *Cluster) {
		r, nodes := newHandoverRig(t, c), c.Nodes()
		must(t, r.save(time.Minute))
		nodes[0].Crash()
		must(t, r.save(time.Minute))
		time.Sleep(5 * time.Second)
		for _, p := range nodes {
			p.Crash()
		}
		restartFull(nodes[:2]...)
		r.readsFirstAndLast("from two full disks, of which one lacks the last block")

		restartFull(nodes[2:]...)
		if r.save(10*time.Second) == nil {
			t.Fatal("a trade was saved on full disks")
		}
		for _, p := range nodes {
			p.Full.Store(false)
		}
		must(t, r.save(time.Minute))
		r.blackOut()
		r.readsFirstAndLast("with room again, after a loss of power")
	})
}

// Only one dealer has stored the last block. A read-only one fetches it, tells the other two its height, and
// drops it when there is room. The first is dead by then, so the three must decide that block again.
func TestDealersDoNotWaitForABlockThatAReadOnlyDealerHasDropped(t *testing.T) {
	t.Parallel()
	var hidden atomic.Int32 // from so many of the first nodes
	wrap := func(_ context.Context, p *Process, links peer.Network) peer.Network {
		lost := func(to sign.PublicKey) bool {
			return slices.ContainsFunc(p.cluster.Nodes()[:hidden.Load()], func(p *Process) bool { return p.Key == to })
		}
		return sealHider{Network: links, lost: lost, deaf: func(sign.PublicKey) bool { return false }}
	}
	Run(t, Options{Seats: 4, Wrap: wrap}, func(t *testing.T, c *Cluster) {
		r, waiting, full, holder := newHandoverRig(t, c), c.Nodes()[:2], c.Nodes()[2], c.Nodes()[3]
		hidden.Store(3)
		must(t, r.save(time.Minute))
		last := r.trades[0].receipt.Height
		restartFull(full)
		hidden.Store(2)
		r.require("the block in memory", func() bool { return full.Status().Height == last })
		holder.Crash()
		for _, p := range waiting {
			p.Crash()
			p.Start()
		}
		time.Sleep(2 * time.Second)
		full.Full.Store(false)
		r.require("the start from the disk", func() bool { return full.Status().Height == last-1 })
		hidden.Store(0)

		if err := r.save(10 * time.Second); err != nil {
			t.Fatalf("with room again, no trade is saved: %v\n%s", err, r.describe())
		}
		r.readsFirstAndLast("once its block has been decided again")
	})
}
