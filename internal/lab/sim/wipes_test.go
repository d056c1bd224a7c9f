//go:build !race

package sim

import (
	"context"
	"errors"
	"flag"
	"io/fs"
	"path/filepath"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"tidewater.example/sealed/internal/net/peer"
	"tidewater.example/sealed/internal/node"
	"tidewater.example/sealed/internal/protocol/handover"
	"tidewater.example/sealed/internal/storage/disk"
	"tidewater.example/sealed/internal/storage/keyring"
)

// withSlowRepairs runs dealers whose requests for columns can be held up.
func withSlowRepairs(t *testing.T, seats int, test func(r *handoverRig, held *atomic.Bool)) {
	held := new(atomic.Bool)
	wrap := func(_ context.Context, _ *Process, links peer.Network) peer.Network {
		return slowRepairs{links, held}
	}
	Run(t, Options{Seats: seats, Wrap: wrap}, func(t *testing.T, c *Cluster) { test(newHandoverRig(t, c), held) })
}

// newCommitteeSigns reports whether a committee after an epoch seals a block within three minutes.
// Whoever was faulty in that epoch counts no longer from then on.
func (r *handoverRig) newCommitteeSigns(epoch uint64) bool {
	return r.within(3*time.Minute, func() bool { return r.furthest().Status().TipEpoch > epoch })
}

// mustRebuild lets all messages through, with every node up, and reads the first trade.
func (r *handoverRig) mustRebuild(held *atomic.Bool) {
	held.Store(false)
	time.Sleep(2 * time.Minute)
	if err := r.read(r.trades[0], time.Minute); err != nil {
		r.t.Errorf("no committee had more faulty dealers than it may, and a saved trade is lost: %v\n%s", err, r.describe())
	}
}

// One dealer of each committee loses its data folder. The next follows only when the last has keys and
// a vault share again, in a later committee that has sealed a block. Requests for columns are slow meanwhile.
func TestOneWipeInEachEpochLosesNoTrade(t *testing.T) {
	t.Parallel()
	for name, slow := range map[string]bool{"control with prompt repairs": false, "slow repairs": true} {
		t.Run(name, func(t *testing.T) {
			withSlowRepairs(t, 4, func(r *handoverRig, held *atomic.Bool) {
				must(r.t, r.save(time.Minute))
				time.Sleep(5 * time.Second)
				held.Store(slow)
				for _, p := range r.Nodes()[:3] {
					epoch := r.furthest().Status().Epoch
					p.Wipe()
					p.Start()
					r.ask(r.Nodes()[3])
					ready := func() bool { s := p.Status(); return s.Epoch > epoch && s.Voting && s.Dealing && s.Vault }
					if !r.newCommitteeSigns(epoch) || !r.within(time.Minute, ready) {
						r.t.Logf("%s was wiped in epoch %d, and the ledger waits for the columns", p.Name, epoch)
						break
					}
					r.t.Logf("%s was wiped in epoch %d, and votes with a vault share in epoch %d at block %d", p.Name, epoch, p.Status().Epoch, p.Status().Height)
				}
				r.mustRebuild(held)
			})
		})
	}
}

// The attacker holds one dealer at a time. An honest dealer has missed a batch, and its requests for
// columns are slow. The attacker has the committee renewed twice, wipes the dealer that it
// leaves, and then takes and wipes another. Draws do not allow that, and renewals must not.
func TestALiarThatAsksForRenewalsLosesNoOldTrade(t *testing.T) {
	t.Parallel()
	for name, open := range map[string]func(r *handoverRig){
		"control with draws": (*handoverRig).callRound,
		"renewals":           func(r *handoverRig) { r.ask(r.Nodes()[0]) },
		"urgent renewals": func(r *handoverRig) {
			before := r.furthest().Status()
			r.reset(r.Nodes()[before.Epoch]) // a seat has only one in a round
			if !r.within(time.Minute, func() bool { return r.furthest().Status().Progress.Attempt > before.Progress.Attempt }) && before.Epoch == 1 {
				r.t.Fatal("the reset opened no renewal")
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			withSlowRepairs(t, 4, func(r *handoverRig, held *atomic.Bool) {
				first, second, slow := r.Nodes()[0], r.Nodes()[1], r.Nodes()[3]
				held.Store(true)
				slow.Crash()
				must(r.t, r.save(time.Minute))
				time.Sleep(15 * time.Second)
				slow.Start()
				for r.furthest().Status().Height < r.trades[0].receipt.Height+100 {
					must(r.t, r.save(time.Minute))
				}
				renew := func() bool {
					time.Sleep(5 * time.Second)
					epoch := r.furthest().Status().Epoch
					open(r)
					return r.newCommitteeSigns(epoch)
				}
				wipe := func(p *Process) {
					r.t.Logf("%s is wiped in epoch %d, which has sealed a block", p.Name, r.furthest().Status().TipEpoch)
					p.Wipe()
					p.Start()
				}
				if renew() {
					if wipe(first); renew() {
						wipe(second)
					}
				}
				r.mustRebuild(held)
			})
		})
	}
}

// allWork reports whether every dealer has keys and votes, in an epoch of at least this number that has sealed a block.
func (r *handoverRig) allWork(epoch uint64) bool {
	return !slices.ContainsFunc(r.Nodes(), func(p *Process) bool {
		s := p.Status()
		return s.Epoch < epoch || s.TipEpoch != s.Epoch || !s.CaughtUp || s.Dealer && !(s.Voting && s.Vault && s.Dealing)
	})
}

// restartWithout restarts a node without the entries of its folder that match a pattern.
func (r *handoverRig) restartWithout(p *Process, pattern string) {
	p.Crash()
	dir, files := r.DataDir(p.Process), p.image.files
	names, err := files.List(dir)
	must(r.t, err)
	for _, name := range names {
		if matches, _ := filepath.Match(pattern, name); matches {
			must(r.t, files.RemoveAll(filepath.Join(dir, name)))
		}
	}
	must(r.t, disk.SyncDir(files, dir))
	p.Start()
}

// awaitReturn waits until every dealer works in an epoch, or a later one. If slow requests for columns hold that
// up for longer than the limit, which is only a cost in time, they go through.
func (r *handoverRig) awaitReturn(epoch uint64, held *atomic.Bool, limit time.Duration) {
	returned := func() bool { return r.allWork(epoch) }
	if !r.within(limit, returned) {
		held.Store(false)
		r.require("their return", returned)
	}
}

// One dealer of four after another loses its disk, three in all, each once the last works again. Requests for columns are slow, but go
// through in the end, so all three losses happen and every dealer must come back.
func TestWipedDealersReturnWithTheirColumns(t *testing.T) {
	t.Parallel()
	for name, slow := range map[string]bool{"control with prompt repairs": false, "slow repairs": true} {
		t.Run(name, func(t *testing.T) {
			withSlowRepairs(t, 4, func(r *handoverRig, held *atomic.Bool) {
				must(r.t, r.save(time.Minute))
				time.Sleep(5 * time.Second)
				for _, p := range r.Nodes()[:3] {
					held.Store(slow)
					epoch := p.Status().Epoch
					p.Wipe()
					p.Start()
					r.awaitReturn(epoch, held, 30*time.Second)
				}
				r.mustRebuild(held)
			})
		})
	}
}

// In each epoch two dealers of seven fail. One loses its history and keeps its keys, and the other
// loses its keys, for which it asks for a renewal, or the authority calls a round. The trade is over 100 blocks old.
func TestDealersThatKeepTheirKeysAndLoseTheirHistoryLoseNoOldTrade(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct{ slow, unaided bool }{"control with prompt repairs": {}, "slow repairs": {slow: true}, "unaided": {true, true}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			withSlowRepairs(t, 7, func(r *handoverRig, held *atomic.Bool) {
				must(r.t, r.save(time.Minute))
				for r.furthest().Status().Height < r.trades[0].receipt.Height+100 {
					must(r.t, r.save(time.Minute))
				}
				time.Sleep(5 * time.Second)
				asker := r.Nodes()[6]
				renew := func() {
					epoch := asker.Status().Epoch
					asker.Crash()
					must(r.t, disk.Shred(asker.image.files, keyring.TwinPath(r.KeyPath(asker.Process), epoch)))
					r.restartWithout(asker, "secrets-*")
					limit := 150 * time.Second
					if c.unaided {
						limit += handover.RenewalMs * time.Millisecond
					} else {
						r.callRound()
					}
					r.awaitReturn(epoch+1, held, limit)
				}
				renew()
				for _, p := range r.Nodes()[:5] {
					held.Store(c.slow)
					epoch := asker.Status().Epoch
					r.restartWithout(p, node.HistoryDir)
					r.within(time.Minute, func() bool { return r.allWork(epoch) })
					renew()
				}
				r.mustRebuild(held)
			})
		})
	}
}

// Three dealers of four are wiped in one epoch, each when the last works again. The trade's spares are gone. While
// requests for columns are held up, each also restarts, by which time it is level with its watermark.
func TestDealersThatReturnByTheirTwinsLoseNoTrade(t *testing.T) {
	t.Parallel()
	withSlowRepairs(t, 4, func(r *handoverRig, held *atomic.Bool) {
		must(r.t, r.save(time.Minute))
		r.outliveSpares(r.Nodes()[3])
		epoch := r.furthest().Status().Epoch
		for _, p := range r.Nodes()[:3] {
			held.Store(true)
			p.Wipe()
			p.Start()
			r.require("its blocks", func() bool { s := p.Status(); return s.CaughtUp && s.Vault })
			p.Crash()
			p.Start()
			r.awaitReturn(epoch, held, 30*time.Second)
			time.Sleep(20 * time.Second)
		}
		r.mustRebuild(held)
		r.Nodes()[3].Crash()
		must(r.t, r.save(10*time.Second))
		if now := r.furthest().Status().Epoch; now != epoch {
			r.t.Errorf("their return took the ledger from epoch %d to %d", epoch, now)
		}
	})
}

func TestAWipedNodeErasesItsOutdatedTwinAndClaimsItsEscrow(t *testing.T) {
	t.Parallel()
	Run(t, Options{Seats: 4}, func(t *testing.T, c *Cluster) {
		r, p := newHandoverRig(t, c), c.Nodes()[0]
		must(t, r.save(time.Minute))
		twin := keyring.TwinPath(r.KeyPath(p.Process), p.Status().Epoch)
		p.Wipe()
		_, err := disk.Read(p.image.files, twin)
		must(t, err)
		r.draw(c.Nodes()[1])
		must(t, r.save(time.Minute))
		if unclaimed := c.Nodes()[1].Status().Progress.Unclaimed; unclaimed != 1<<p.Seat {
			t.Errorf("the status names the seats %v as in escrow", unclaimed)
		}

		p.Start()
		if !r.within(10*time.Second, func() bool { return r.allWork(2) }) || p.Status().Epoch != 2 {
			t.Fatalf("it is not back within its epoch and 10 s\n%s", r.describe())
		}
		if _, err := p.Disk().Stat(twin); !errors.Is(err, fs.ErrNotExist) {
			t.Errorf("the twin of the last epoch is still there: %v", err)
		}
		must(t, r.save(time.Minute))
		time.Sleep(5 * time.Second)
		c.Nodes()[2].Crash()
		c.Nodes()[3].Crash()
		for _, trade := range r.trades { // two by its vault share, and one by its key share
			must(t, r.read(trade, time.Minute))
		}
	})
}

var returningSeats = flag.Int("returning-seats", 7, "seats in TestAThirdServesReadsAgainWithinItsEpoch")

// In the end only one other dealer is left, so a read needs each of those that returned.
func TestAThirdServesReadsAgainWithinItsEpoch(t *testing.T) {
	t.Parallel()
	for name, wiped := range map[string]bool{"dead through a handover": false, "wiped": true} {
		t.Run(name, func(t *testing.T) {
			Run(t, Options{Seats: *returningSeats}, func(t *testing.T, c *Cluster) {
				r, f := newHandoverRig(t, c), c.Genesis.Size().Faulty()
				must(t, r.save(time.Minute))
				away, witness := c.Nodes()[:f], c.Nodes()[f]
				for _, p := range away {
					p.WipeIf(func() bool { return wiped })
				}
				if !wiped {
					r.draw(witness)
				}
				must(t, r.save(time.Minute))
				epoch := witness.Status().Epoch
				startAll(away)
				r.require("their return", func() bool {
					return r.allWork(epoch) && !slices.ContainsFunc(away, func(p *Process) bool { return p.Status().Missing > 0 })
				})
				must(t, r.save(time.Minute))
				time.Sleep(5 * time.Second)
				for _, p := range c.Nodes()[f+1:] {
					p.Crash()
				}
				for _, trade := range r.trades {
					must(t, r.read(trade, time.Minute))
				}
				if now := witness.Status().Epoch; now != epoch {
					t.Errorf("their return took the ledger from epoch %d to %d", epoch, now)
				}
			})
		})
	}
}
