package node_test

import (
	"context"
	"errors"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"tidewater.example/sealed/client"
	"tidewater.example/sealed/internal/base/code"
	"tidewater.example/sealed/internal/base/wire"
	"tidewater.example/sealed/internal/crypto/sign"
	"tidewater.example/sealed/internal/net/peer"
	"tidewater.example/sealed/internal/net/remote"
	"tidewater.example/sealed/internal/node"
	"tidewater.example/sealed/internal/ops/devnet"
	"tidewater.example/sealed/internal/protocol/committee"
	"tidewater.example/sealed/internal/storage/disk"
	"tidewater.example/sealed/internal/storage/disk/disktest"
	"tidewater.example/sealed/internal/storage/keyring"
)

func TestAThresholdOfNewDealersRebuildsEveryRound(t *testing.T) {
	c := newCluster(t, 4, 12).up()
	c.save(5)
	c.readAll(client.KeyRoad)
	c.readAll(client.VaultRoad)
	// With a dealer dead, its pool has to repair that seat's columns.
	dead := c.dealers()[0]
	c.stop(dead)
	c.save(5)
	c.start(dead)
	for range 2 {
		ok(t, c.Handover(c.ctx))
		c.save(3)
	}
	c.whole(c.Nodes()...)

	dealers := c.dealers()
	survivors := slices.DeleteFunc(slices.Clone(dealers), func(p devnet.Process) bool { return p.Seat != dead.Seat && p.Seat != (dead.Seat+1)%4 })
	for _, p := range survivors {
		c.until(p, "got a vault share", func(s *remote.StatusReply) bool { return s.Vault })
	}
	c.stop(c.Nodes()...)
	c.start(survivors...)
	c.readAll(client.AnyRoad)

	brief, cancel := context.WithTimeout(c.ctx, 2*time.Second)
	defer cancel()
	if _, err := c.author.Submit(brief, c.recipient.Address(), []byte("too few")); err == nil {
		t.Fatal("half a committee saved a trade")
	}
}

func TestAllNodesRestartInTheMiddleOfAHandover(t *testing.T) {
	c := newCluster(t, 4, 8).up()
	c.save(5)
	handed := make(chan error, 1)
	go func() { handed <- c.Handover(c.ctx) }()
	c.until(c.dealers()[0], "heard the call", func(s *remote.StatusReply) bool { return s.Decrees == 1 })
	c.stop(c.Nodes()...)
	c.start(c.Nodes()...)
	ok(t, <-handed)
	c.save(5)
	c.readAll(client.AnyRoad)
	c.whole(c.Nodes()...)
}

// Each way of harming a dealer's disk must end with that dealer needed, and
// able, to save a trade and to rebuild the old ones.
func TestADealerComesBackFromAnyDisk(t *testing.T) {
	flip := func(match string) func(*cluster, devnet.Process, string) {
		return func(c *cluster, p devnet.Process, _ string) {
			ok(c.t, filepath.WalkDir(c.DataDir(p), func(path string, entry fs.DirEntry, err error) error {
				if err != nil || entry.IsDir() || !strings.Contains(strings.TrimPrefix(path, c.DataDir(p)), match) {
					return err
				}
				data, err := os.ReadFile(path)
				for i := 20; i < len(data); i += 512 {
					data[i] ^= 1
				}
				return errors.Join(err, os.WriteFile(path, data, 0o600))
			}))
		}
	}
	for name, harm := range map[string]func(c *cluster, p devnet.Process, backup string){
		"empty": func(c *cluster, p devnet.Process, _ string) { c.wipe(p) },
		"old": func(c *cluster, p devnet.Process, backup string) {
			c.wipe(p)
			ok(c.t, os.CopyFS(c.DataDir(p), os.DirFS(backup)))
		},
		"history damaged": flip(node.HistoryDir),
		"secrets damaged": flip(keyring.Prefix),
		"votes damaged":   flip(node.EngineDir),
		"all damaged":     flip(""),
	} {
		t.Run(name, func(t *testing.T) {
			c := newCluster(t, 4, 4).up()
			victim, others, backup := c.Nodes()[0], c.Nodes()[1:], t.TempDir()
			c.save(3)
			c.stop(victim)
			ok(t, os.CopyFS(backup, os.DirFS(c.DataDir(victim))))
			c.start(victim)
			c.save(3)
			c.whole(victim)
			c.stop(victim)
			harm(c, victim, backup)
			c.save(3)

			c.start(victim)
			c.until(victim, "sat again", func(s *remote.StatusReply) bool { return s.Voting && s.Vault })
			c.stop(others[0])
			c.save(3)
			c.whole(victim, others[1])
			c.stop(others[1])
			c.readAll(client.AnyRoad)
		})
	}
}

func TestAFailedSyncStopsTheNodeBeforeItAcknowledges(t *testing.T) {
	c := newCluster(t, 4, 4)
	victim, errDisk := c.Nodes()[0], errors.New("the disk is gone")
	var failing atomic.Bool
	c.fs = func(p devnet.Process) disk.FS {
		return disktest.Intercept(disk.OS, func(op, path string, do func() error) error {
			if p == victim && op == "sync" && strings.Contains(path, node.KeySharesDir) && failing.Load() {
				return errDisk
			}
			return do()
		})
	}
	c.up().stop(c.Nodes()[1])
	failing.Store(true)
	brief, cancel := context.WithTimeout(c.ctx, 3*time.Second)
	defer cancel()
	if _, err := c.author.Submit(brief, c.recipient.Address(), []byte("a trade")); err == nil {
		t.Error("a trade was saved on an ack that had no disk behind it")
	}
	if err := c.stops[victim.Name](); !errors.Is(err, errDisk) {
		t.Errorf("the node ended with %v", err)
	}
	delete(c.stops, victim.Name)
}

func TestEachMethodRefusesJunkAndTheWrongSender(t *testing.T) {
	c := newCluster(t, 4, 8).up().quiet()
	sitting := c.Committee(c.ctx)
	dealer, standby := c.with(devnet.Dealer, sitting)[0], c.with(devnet.Standby, sitting)[0]
	c.save(1)
	links := c.impersonate(standby, peer.Options{})
	to := c.Remote(dealer).Addr
	for _, m := range []peer.Method{remote.Deliver, remote.Store, remote.Lookup, remote.Position, remote.Deny, remote.Tip, remote.Read, remote.ReadPast, remote.ReadList, remote.Columns, remote.Repair, remote.Status, remote.Blocks, remote.Manifest, remote.Committee} {
		if _, err := links.Call(c.ctx, to, m, []byte("junk")); !errors.Is(err, code.Malformed) {
			t.Errorf("%s: %v", m.Name, err)
		}
	}
	for _, m := range []peer.Method{remote.Certify, remote.Post, remote.Vote, remote.Whisper} {
		links.Send(to, m, []byte("junk"))
	}
	if _, err := links.Call(c.ctx, to, remote.Lookup, c.saved[0].ID[:]); !errors.Is(err, code.Unauthenticated) {
		t.Errorf("a node looked a trade up: %v", err)
	}
	if _, err := c.Remote(dealer).Lookup(c.ctx, c.saved[0].ID); !errors.Is(err, code.Unauthenticated) {
		t.Errorf("a stranger looked a trade up: %v", err)
	}
	c.save(1)
	c.whole(dealer)
}

func TestANodeRefusesAnothersDirectory(t *testing.T) {
	c := newCluster(t, 4, 4).up()
	c.stop(c.Nodes()[0])
	intruder := c.nodeConfig(c.Nodes()[1])
	intruder.Dir = c.DataDir(c.Nodes()[0])
	for _, owner := range []string{"intact", "damaged"} {
		err := node.Run(c.ctx, intruder)
		if !errors.Is(err, code.BadConfig) {
			t.Fatalf("with the owner file %s: %v", owner, err)
		}
		ok(t, os.WriteFile(filepath.Join(intruder.Dir, node.OwnerFile), []byte("damaged"), 0o600))
	}
	c.start(c.Nodes()[0])
	c.until(c.Nodes()[0], "sat again", func(s *remote.StatusReply) bool { return s.Voting && s.Vault })
}

func TestARefusedStartDoesNotClaimAnEmptyDirectory(t *testing.T) {
	c := newCluster(t, 4, 4)
	first := c.Nodes()[0]
	links, err := peer.New(sign.NewKey(), peer.Options{})
	ok(t, err)
	defer links.Close()
	mistaken := c.nodeConfig(first)
	mistaken.ID, mistaken.Network, mistaken.Log = c.Nodes()[1].Key, links, slog.New(slog.DiscardHandler)
	if err := node.Run(c.ctx, mistaken); !errors.Is(err, code.BadConfig) {
		t.Fatalf("with another node's ID: %v", err)
	}
	owner := filepath.Join(mistaken.Dir, node.OwnerFile)
	if _, err := os.Stat(owner); err == nil {
		t.Fatal("the refused start has claimed the directory")
	}
	c.start(first)
	c.until(first, "answered", func(*remote.StatusReply) bool { return true })
	_, err = os.Stat(owner)
	ok(t, err)
}

// tally is a network that counts the columns which its node is sent from outside its pool.
// None comes from there with a block, as if the dealers had no spares.
type tally struct {
	peer.Network
	columns *atomic.Int64
	pool    []committee.Node
}

func (n tally) Call(ctx context.Context, to peer.Addr, m peer.Method, request []byte) ([]byte, error) {
	outside := !slices.ContainsFunc(n.pool, func(mate committee.Node) bool { return mate.Key == to.Key })
	if r := new(remote.BlocksRequest); outside && m == remote.Blocks && wire.Unmarshal(request, r) == nil {
		r.Columns = false
		request = wire.Marshal(r)
	}
	reply, err := n.Network.Call(ctx, to, m, request)
	if m == remote.Columns && err == nil && outside {
		n.columns.Add(1)
	}
	return reply, err
}

func TestAPoolWithoutItsDealerRebuildsEachColumnOnce(t *testing.T) {
	const standbys, batches = 6, 8
	c := newCluster(t, 7, 7*(1+standbys))
	c.spareBytes = 1 // the dealers keep no spares, so that every column must be rebuilt
	var columns atomic.Int64
	c.network = func(p devnet.Process, n peer.Network) peer.Network {
		if p.Seat == 0 {
			return tally{n, &columns, c.Genesis.Pools[0]}
		}
		return n
	}
	dealers := c.up().dealers()
	dead := dealers[slices.IndexFunc(dealers, func(p devnet.Process) bool { return p.Seat == 0 })]
	c.stop(dead)
	for range batches {
		c.save(1)
	}
	c.whole(c.Where(func(p devnet.Process) bool { return p.Seat == 0 && p != dead })...)
	// Once is 3 columns a batch. A hedge on a busy machine may double that.
	if once := int64(batches * c.Genesis.Size().Threshold()); columns.Load() < once || columns.Load() >= once*standbys/2 {
		t.Fatalf("the pool fetched %d columns, where rebuilding each once takes %d", columns.Load(), once)
	}
}

// Damage hides a past epoch's secrets from their node, but not from a thief. A
// standby may never write another file over them.
func TestADamagedSecretsFileOfAPastEpochIsErased(t *testing.T) {
	c := newCluster(t, 4, 8).up()
	standby := c.with(devnet.Standby, c.Committee(c.ctx))[0]
	c.stop(standby)
	path := filepath.Join(c.DataDir(standby), keyring.Prefix+"-0")
	ok(t, os.WriteFile(path, []byte("a wrong checksum, and then the keys of a past epoch"), 0o600))
	c.start(standby)
	c.until(standby, "caught up", func(s *remote.StatusReply) bool { return s.CaughtUp })
	if _, err := os.Stat(path); !errors.Is(err, fs.ErrNotExist) {
		t.Fatalf("the file is still there (%v)", err)
	}
}
