//go:build !race

package sim

import (
	"context"
	"net/netip"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"tidewater.example/sealed/internal/base/code"
	"tidewater.example/sealed/internal/base/wire"
	"tidewater.example/sealed/internal/net/peer"
	"tidewater.example/sealed/internal/net/remote"
	"tidewater.example/sealed/internal/protocol/handover"
	"tidewater.example/sealed/internal/storage/disk"
)

// withheld links fail the calls that a test picks.
type withheld struct {
	peer.Network
	picks func(peer.Method) bool
}

func (n withheld) Call(ctx context.Context, to peer.Addr, m peer.Method, request []byte) ([]byte, error) {
	if n.picks(m) {
		time.Sleep(100 * time.Millisecond)
		return nil, code.Unavailable.Errorf("withheld")
	}
	return n.Network.Call(ctx, to, m, request)
}

// keeps reports whether a running node's files have secrets of an epoch.
func (r *handoverRig) keeps(p *Process, epoch uint64) bool {
	var saved handover.Saved
	_ = wire.Unmarshal(r.Keyring(p.Disk(), p.Process).Peek(), &saved) // there may be no file
	return slices.ContainsFunc(saved.Secrets, func(k *handover.Secrets) bool { return k.Epoch == epoch })
}

func TestAnExDealerErasesBeforeItHasCaughtUp(t *testing.T) {
	for name, archives := range map[string]bool{"it replays": false, "it waits for a snapshot": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			var lost atomic.Pointer[[]peer.Method]
			lost.Store(new([]peer.Method))
			wrap := func(_ context.Context, p *Process, links peer.Network) peer.Network {
				return withheld{links, func(m peer.Method) bool { return p.Seat == 0 && slices.Contains(*lost.Load(), m) }}
			}
			Run(t, Options{Seats: 4, Archives: archives, Wrap: wrap}, func(t *testing.T, c *Cluster) {
				r, wiped := newHandoverRig(t, c), c.Nodes()[0]
				must(t, r.save(time.Minute))
				history := []peer.Method{remote.Blocks, remote.Snapshots}
				lost.Store(&history)
				wiped.Wipe()
				wiped.Start()
				if time.Sleep(20 * time.Second); !r.keeps(wiped, 1) {
					t.Fatal("it has erased the sitting epoch's secrets")
				}

				lost.Store(new(append(slices.Clone(history), remote.Block)))
				r.callRound()
				r.require("the next committee", func() bool { return r.furthest().Status().TipEpoch == 2 })
				if time.Sleep(20 * time.Second); !r.keeps(wiped, 1) {
					t.Fatal("it has erased its secrets without a block of the next committee")
				}

				lost.Store(&history)
				if !r.within(5*time.Second, func() bool { return !r.keeps(wiped, 1) }) || wiped.Status().Epoch == 2 {
					t.Fatalf("it keeps a closed epoch's secrets, or has caught up after all\n%s", r.describe())
				}
				if time.Sleep(20 * time.Second); r.keeps(wiped, 1) {
					t.Error("the secrets have come back")
				}

				lost.Store(new([]peer.Method))
				r.require("its return", func() bool { s := wiped.Status(); return s.Voting && s.Vault && s.Missing == 0 })
				r.mustServe(wiped, c.Nodes()[1])
			})
		})
	}
}

func TestAnExDealerThatWasLongAwayNeedsNoOldBlockToErase(t *testing.T) {
	t.Parallel()
	var archived atomic.Bool
	Run(t, Options{Seats: 4, Wrap: withoutOldBlocks(&archived)}, func(t *testing.T, c *Cluster) {
		r, away := newHandoverRig(t, c), c.Nodes()[0]
		away.Crash()
		r.reachEpoch(3)
		archived.Store(true)
		away.Start()
		if !r.keeps(away, 1) || !r.within(5*time.Second, func() bool { return !r.keeps(away, 1) }) {
			t.Error("its old secrets did not go within 5 s of its return")
		}
	})
}

func TestAReadOnlyWinnerErasesTheKeysOfALapsedAttempt(t *testing.T) {
	t.Parallel()
	Run(t, Options{Seats: 4}, func(t *testing.T, c *Cluster) {
		r, full, away := newHandoverRig(t, c), c.Nodes()[0], c.Nodes()[1]
		away.Crash()
		r.callRound()
		r.require("an offer", func() bool { return r.keeps(full, 2) })
		time.Sleep(2 * time.Second)

		// The absent node now votes in the read-only one's stead, but is locked out, and so cannot offer.
		away.Tamper(func(files disk.FS) { must(t, files.Remove(c.KeyPath(away.Process))) })
		away.Start()
		restartFull(full)
		r.require("dealing", func() bool { return full.Status().Progress.Phase == handover.Dealing })
		if !r.keeps(full, 2) {
			t.Fatal("it has erased the keys of an attempt that may yet seat it")
		}
		r.require("the lapse", func() bool { return full.Status().Progress.Phase == handover.Keying })
		if !r.within(5*time.Second, func() bool { return !r.keeps(full, 2) }) {
			t.Error("5 s after the lapse its disks have the keys that open its sub-shares")
		}
		if !r.keeps(full, 1) {
			t.Error("it has erased the sitting epoch's secrets")
		}
	})
}

// Two dealers of the new committee are left, and both have missed the old one's last trades and its closing block.
func TestWinnersThatMissedTheClosingGetItFromTheGateway(t *testing.T) {
	t.Parallel()
	Run(t, Options{Seats: 4, Pool: 3}, func(t *testing.T, c *Cluster) {
		r := newHandoverRig(t, c)
		r.earnANotice()
		must(t, r.save(time.Minute))
		var pair []*Process
		for len(pair) < 2 {
			time.Sleep(15 * time.Second)
			epoch := r.furthest().Status().Epoch
			r.callRound()
			r.awaitNotice()
			pair = nodesWhere(c, func(p *Process) bool { return r.keeps(p, epoch+1) && !r.keeps(p, epoch) })
			if len(pair) >= 2 {
				pair = pair[:2]
				pair[0].Crash()
				pair[1].Crash()
				_, err := r.member.Submit(c.Context(), r.member.Address(), []byte{2})
				must(t, err)
			}
			r.require("the closing", func() bool { return r.furthest().Status().Epoch > epoch })
		}
		time.Sleep(time.Second)
		r.mustServe(pair...)
	})
}

// The dealer reaches every standby, and none of its peers.
func TestADealerThatIsCutOffOnlyFromItsPeersErasesInTime(t *testing.T) {
	t.Parallel()
	Run(t, Options{Seats: 4, Pool: 3}, func(t *testing.T, c *Cluster) {
		r := newHandoverRig(t, c)
		dealers := slices.DeleteFunc(slices.Clone(c.Nodes()), func(p *Process) bool { return !p.Status().Dealer })
		deals := func(host netip.Addr) bool {
			return slices.ContainsFunc(dealers, func(p *Process) bool { return p.IP == host })
		}
		apart := dealers[0]
		c.Network.Cut(func(from, to netip.Addr) bool {
			return (from == apart.IP || to == apart.IP) && deals(from) && deals(to)
		})
		time.Sleep(25 * time.Second)
		r.callRound()
		r.require("the next committee", func() bool { return r.furthest().Status().TipEpoch == 2 })
		if !r.within(5*time.Second, func() bool { return !r.keeps(apart, 1) }) {
			t.Error("it has its share 5 s after the next committee's first block")
		}
	})
}

func TestAnExDealerThatReturnsWithoutARestartNeedsNoOldBlockToErase(t *testing.T) {
	t.Parallel()
	var archived atomic.Bool
	Run(t, Options{Seats: 4, Wrap: withoutOldBlocks(&archived)}, func(t *testing.T, c *Cluster) {
		r, away := newHandoverRig(t, c), c.Nodes()[0]
		heal := c.Network.Cut(func(from, to netip.Addr) bool { return from == away.IP || to == away.IP })
		r.reachEpoch(3)
		archived.Store(true)
		heal()
		if !r.within(time.Minute, func() bool { return !r.keeps(away, 1) }) {
			t.Error("it keeps its old secrets for a minute after its return")
		}
	})
}

// withoutOldBlocks gives the first seat no block while archived is set, as if those that it needs were in archives that are down.
func withoutOldBlocks(archived *atomic.Bool) func(context.Context, *Process, peer.Network) peer.Network {
	return func(_ context.Context, p *Process, links peer.Network) peer.Network {
		return withheld{links, func(m peer.Method) bool {
			return p.Seat == 0 && archived.Load() && (m == remote.Blocks || m == remote.Block)
		}}
	}
}

// reachEpoch calls rounds until the committee of an epoch has sealed a block.
func (r *handoverRig) reachEpoch(last uint64) {
	for epoch := r.furthest().Status().Epoch + 1; epoch <= last; epoch++ {
		r.callRound()
		r.require("the next committee", func() bool { return r.furthest().Status().TipEpoch == epoch })
	}
}
