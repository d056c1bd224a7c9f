package node_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"tidewater.example/sealed/client"
	"tidewater.example/sealed/internal/base/retry"
	"tidewater.example/sealed/internal/base/testkit/knownbug"
	"tidewater.example/sealed/internal/base/wire"
	"tidewater.example/sealed/internal/lab/vigil"
	"tidewater.example/sealed/internal/net/remote"
	"tidewater.example/sealed/internal/node"
	"tidewater.example/sealed/internal/ops/devnet"
	"tidewater.example/sealed/internal/protocol/handover"
	"tidewater.example/sealed/internal/storage/disk"
	"tidewater.example/sealed/internal/storage/disk/disktest"
	"tidewater.example/sealed/internal/storage/keyring"
)

// A retiree is a dealer, and what it holds of the epoch that is about to end.
type retiree struct {
	devnet.Process
	c          *cluster
	epoch      uint64
	storageKey []byte
}

// retiree takes note of a dealer's secrets, and saves a trade under them.
func (c *cluster) retiree(p devnet.Process) retiree {
	c.save(1)
	r := retiree{Process: p, c: c}
	c.until(p, "dealt", func(s *remote.StatusReply) bool {
		r.epoch = s.Epoch
		return s.Dealing
	})
	var saved handover.Saved
	ok(c.t, wire.Unmarshal(c.Keyring(disk.OS, p).Peek(), &saved))
	i := slices.IndexFunc(saved.Secrets, func(k *handover.Secrets) bool { return k.Epoch == r.epoch })
	if i < 0 {
		c.t.Fatalf("%s deals in epoch %d, and its disk has the secrets of %d other epochs and none of that", p.Name, r.epoch, len(saved.Secrets))
	}
	r.storageKey = saved.Secrets[i].Storage[:]
	if !r.hasSecrets() || !r.hasKeyShares() {
		c.t.Fatal("a sitting dealer has no secrets or key shares on its disk")
	}
	return r
}

func (r retiree) retire() {
	ok(r.c.t, r.c.CallRound(r.c.ctx, 1))
	r.c.until(r.Process, "saw the next committee sign", func(s *remote.StatusReply) bool { return s.TipEpoch > r.epoch })
}

func (r retiree) hasSecrets() bool {
	paths, err := filepath.Glob(filepath.Join(r.c.DataDir(r.Process), "*"))
	ok(r.c.t, err)
	return slices.ContainsFunc(paths, func(path string) bool {
		data, _ := os.ReadFile(path)
		return bytes.Contains(data, r.storageKey)
	})
}

func (r retiree) hasKeyShares() bool {
	_, err := os.Stat(filepath.Join(r.c.DataDir(r.Process), node.KeySharesDir, fmt.Sprint("epoch-", r.epoch)))
	return !errors.Is(err, fs.ErrNotExist)
}

func (r retiree) loses(what string, has func() bool) {
	for r.c.t.Helper(); has(); {
		if !retry.Sleep(r.c.ctx, 20*time.Millisecond) {
			r.c.t.Fatalf("%s keeps the %s of epoch %d", r.Name, what, r.epoch)
		}
	}
}

// All the disk's work is done at the start of the grace, so that none is due at its end.
func TestTheGraceNeedsNoSyncToEnd(t *testing.T) {
	c := newCluster(t, 4, 4)
	victim := c.Nodes()[0]
	var stuck sync.RWMutex
	c.fs = func(p devnet.Process) disk.FS {
		return disktest.Intercept(disk.OS, func(op, _ string, do func() error) error {
			if p == victim && op == "sync" {
				stuck.RLock()
				defer stuck.RUnlock()
			}
			return do()
		})
	}
	r := c.up().retiree(victim)
	r.retire()
	r.loses("secrets", r.hasSecrets)
	if !r.hasKeyShares() {
		t.Fatal("the secrets stayed on the disk for as long as the key shares")
	}
	stuck.Lock()
	defer stuck.Unlock()
	ok(t, c.CallRound(c.ctx, 1)) // so that the node is stuck in some other write
	r.loses("key shares", r.hasKeyShares)
}

// A dealer that sits again has a term and an engine to set up, each with several syncs.
func TestAnErasureGoesBeforeTheNewTerm(t *testing.T) {
	c := newCluster(t, 4, 4)
	victim := c.Nodes()[0]
	var ending atomic.Uint64
	var late atomic.Bool
	var stuck sync.RWMutex
	c.fs = func(p devnet.Process) disk.FS {
		return disktest.Intercept(disk.OS, func(op, path string, do func() error) error {
			switch epoch := ending.Load(); {
			case p != victim || op != "sync" || epoch == 0:
			case strings.Contains(filepath.Base(path), keyring.Prefix):
				// The save of its new shares lasts until the others have signed a block.
				for retry.Sleep(c.ctx, 10*time.Millisecond) {
					s, err := c.Remote(victim).Status(c.ctx, remote.StatusRequest{})
					if err != nil || s.Epoch == epoch {
						break
					}
					if late.Store(true); s.TipEpoch > epoch {
						break
					}
				}
			case late.Load() && (filepath.Base(path) == node.KeySharesDir || strings.Contains(path, node.EngineDir)):
				stuck.RLock()
				defer stuck.RUnlock()
			}
			return do()
		})
	}
	r := c.up().retiree(victim)
	stuck.Lock()
	defer stuck.Unlock()
	ending.Store(r.epoch)
	r.retire()
	r.loses("secrets", r.hasSecrets)
}

// The disk syncs nothing but blocks from the close of the epoch on, so the node never
// gets through the save of its new shares.
func TestAnErasureWaitsForNoOtherWork(t *testing.T) {
	c := newCluster(t, 4, 4)
	victim := c.Nodes()[0]
	var ending atomic.Uint64
	var stuck sync.RWMutex
	c.fs = func(p devnet.Process) disk.FS {
		return disktest.Intercept(disk.OS, func(op, path string, do func() error) error {
			if epoch := ending.Load(); p == victim && op == "sync" && epoch > 0 && !strings.Contains(path, node.HistoryDir) {
				if s, err := c.Remote(victim).Status(c.ctx, remote.StatusRequest{}); err == nil && s.Epoch > epoch {
					stuck.RLock()
					defer stuck.RUnlock()
				}
			}
			return do()
		})
	}
	r := c.up().retiree(victim)
	stuck.Lock()
	defer stuck.Unlock()
	ending.Store(r.epoch)
	r.retire()
	r.loses("secrets", r.hasSecrets)
	r.loses("key shares", r.hasKeyShares)
}

// A slowClose is a dealer whose disk does not finish the sync of a closing block.
type slowClose struct {
	retiree
	losePower func() // stops the node, and leaves of its history's log only what was synced
}

// closeSlowly returns once the first node of four waits for that sync. So many others are stopped beforehand.
func closeSlowly(t *testing.T, stopped int) slowClose {
	journal := filepath.Join(t.TempDir(), "vigil")
	c := newCluster(t, 4, 4)
	victim := c.Nodes()[0]
	var ending atomic.Uint64
	var waiting atomic.Bool
	var synced sync.Map // by a segment's path, its size
	stuck, release := context.WithCancel(context.Background())
	var failure atomic.Pointer[error]
	c.fs = func(p devnet.Process) disk.FS {
		return disktest.Intercept(disk.OS, func(op, path string, do func() error) error {
			epoch := ending.Load()
			if p != victim || op != "sync" || !strings.Contains(path, node.HistoryDir) {
				return do()
			}
			info, err := os.Stat(path)
			if epoch > 0 && sittingOnDisk(c.DataDir(p), journal) > epoch {
				waiting.Store(true)
				<-stuck.Done()
				if err := failure.Load(); err != nil {
					return *err
				}
			}
			if err == nil && strings.Contains(path, filepath.Join(node.HistoryDir, "log", "0")) {
				synced.Store(path, info.Size())
			}
			return do()
		})
	}
	r := c.up().retiree(victim)
	t.Cleanup(release)
	c.stop(c.Nodes()[4-stopped:]...)
	ending.Store(r.epoch)
	ok(t, c.CallRound(c.ctx, 1))
	c.until(c.Nodes()[1], "saw the victim sync the closing block", func(*remote.StatusReply) bool { return waiting.Load() })
	return slowClose{r, func() {
		failure.Store(&os.ErrInvalid)
		release()
		_ = c.stops[victim.Name]()
		ending.Store(0)
		for path, size := range synced.Range {
			ok(t, os.Truncate(path.(string), size.(int64)))
		}
	}}
}

func (r slowClose) losesSecretsInTime() {
	time.Sleep(5 * time.Second)
	if r.hasSecrets() {
		r.c.t.Error("the dealer still has its secrets 5 s after the closing block")
	}
}

// The sync of the closing block outlasts the 5 s that P12 allows from when the block is in the log.
// The control is TestAnErasureWaitsForNoOtherWork, in which that sync alone is quick.
func TestSecretsGoInTimeThoughTheClosingBlockIsSlowToSync(t *testing.T) {
	closeSlowly(t, 0).losesSecretsInTime()
}

// With another dealer down, the next committee can seal nothing without the slow one.
func TestSecretsGoInTimeThoughTheNextCommitteeWaitsForTheSlowDisk(t *testing.T) {
	t.Parallel()
	knownbug.Fails(t, 106, `still has its secrets 5 s after the closing block`, func(t *testing.T) {
		t.Run("cluster", func(t *testing.T) { closeSlowly(t, 1).losesSecretsInTime() })
	})
}

func TestADealerReturnsWithNeitherItsOldSecretsNorTheClosingBlock(t *testing.T) {
	r := closeSlowly(t, 0)
	c := r.c
	r.loses("secrets", r.hasSecrets)
	r.losePower()
	if sitting := sittingOnDisk(c.DataDir(r.Process), filepath.Join(t.TempDir(), "vigil")); sitting != r.epoch {
		t.Fatalf("epoch %d sits on its disk, so the closing block was not lost", sitting)
	}
	// With only a threshold of dealers, nothing is read without its new vault share, and no refresh can give it one.
	c.stop(c.Nodes()[2:]...)
	c.start(r.Process)
	c.readAll(client.AnyRoad)
	c.start(c.Nodes()[2])
	c.save(1)
}

// sittingOnDisk returns the epoch that sits after the last block in a data folder, synced or not, or 0 if it cannot tell.
func sittingOnDisk(data, journal string) uint64 {
	once, cancel := context.WithCancel(context.Background())
	cancel()
	if vigil.Keep(once, data, data+".key", "", journal, time.Now(), func(error) {}) != nil {
		return 0
	}
	looks, _ := vigil.Read(journal)
	var sitting uint64
	for _, l := range looks {
		sitting = max(sitting, l.Sitting)
	}
	return sitting
}

// The node stops at the close of its epoch, and comes back to a disk that never ends
// the save of its new shares. So it opens no term for the old ones.
func TestKeySharesGoThoughTheirTermIsNeverOpened(t *testing.T) {
	c := newCluster(t, 4, 4)
	victim := c.Nodes()[0]
	var ending atomic.Uint64
	var failed, back atomic.Bool
	var stuck sync.RWMutex
	c.fs = func(p devnet.Process) disk.FS {
		return disktest.Intercept(disk.OS, func(op, path string, do func() error) error {
			epoch := ending.Load()
			of, secret := keyring.EpochOf(filepath.Base(path))
			if p != victim || op != "sync" || epoch == 0 || !secret || of != epoch+1 || !strings.HasSuffix(path, disk.DraftSuffix) {
				return do()
			}
			if draft, _ := os.ReadFile(path); back.Load() && len(bytes.Trim(draft, "\x00")) > 0 {
				stuck.RLock()
				defer stuck.RUnlock()
			} else if !back.Load() {
				if s, err := c.Remote(victim).Status(c.ctx, remote.StatusRequest{}); err == nil && s.Epoch > epoch {
					failed.Store(true)
					return os.ErrInvalid
				}
			}
			return do()
		})
	}
	r := c.up().retiree(victim)
	stuck.Lock()
	defer stuck.Unlock()
	ending.Store(r.epoch)
	ok(t, c.CallRound(c.ctx, 1))
	c.until(c.Nodes()[1], "saw the victim fail", func(*remote.StatusReply) bool { return failed.Load() })
	_ = c.stops[victim.Name]()
	back.Store(true)
	c.start(victim)
	c.until(victim, "saw the next committee sign", func(s *remote.StatusReply) bool { return s.TipEpoch > r.epoch })
	r.loses("secrets", r.hasSecrets)
	r.loses("key shares", r.hasKeyShares)
}

func TestReadersFinishInTheGrace(t *testing.T) {
	c := newCluster(t, 4, 4).up()
	var retirees []retiree
	for _, p := range c.Nodes() {
		retirees = append(retirees, c.retiree(p))
	}
	retirees[0].retire()
	for _, r := range retirees {
		r.loses("secrets", r.hasSecrets)
	}
	c.readAll(client.KeyRoad)
	for _, r := range retirees {
		r.loses("key shares", r.hasKeyShares)
	}
	brief, cancel := context.WithTimeout(c.ctx, 2*time.Second)
	defer cancel()
	if _, err := c.recipient.By(client.KeyRoad).Read(brief, c.saved[0].ID); err == nil {
		t.Error("key shares were served after the grace")
	}
	c.readAll(client.AnyRoad)
}

func TestARestartEndsTheGrace(t *testing.T) {
	c := newCluster(t, 4, 4).up()
	r := c.retiree(c.Nodes()[0])
	r.retire()
	// As after a crash, which gives the node no chance to remove them.
	keyShares, kept := filepath.Join(c.DataDir(r.Process), node.KeySharesDir), filepath.Join(t.TempDir(), "kept")
	ok(t, os.CopyFS(kept, os.DirFS(keyShares)))
	c.stop(c.Nodes()...)
	ok(t, errors.Join(os.RemoveAll(keyShares), os.Rename(kept, keyShares)))
	if !r.hasKeyShares() {
		t.Fatal("the grace was over before the restart")
	}
	c.start(c.Nodes()...)
	c.until(r.Process, "dealt again", func(s *remote.StatusReply) bool { return s.Dealing })
	if r.hasSecrets() || r.hasKeyShares() {
		t.Error("a dealer came back with something of a past epoch")
	}
	c.readAll(client.AnyRoad)
}
