package stored

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"maps"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/prometheus/client_golang/prometheus"

	"tidewater.example/sealed/client"
	"tidewater.example/sealed/internal/base/retry"
	"tidewater.example/sealed/internal/crypto/share"
	"tidewater.example/sealed/internal/crypto/share/sharetest"
	"tidewater.example/sealed/internal/crypto/sign"
	"tidewater.example/sealed/internal/net/peer"
	"tidewater.example/sealed/internal/net/remote"
	"tidewater.example/sealed/internal/node"
	"tidewater.example/sealed/internal/ops/devnet"
	"tidewater.example/sealed/internal/protocol/ledger"
	"tidewater.example/sealed/internal/storage/disk"
	"tidewater.example/sealed/internal/storage/disk/disktest"
)

// oldBuild is the variable that names the program of 8315baf. It gains the test of going back, and a cut at every write. It is
// unset because building that program needs the history and CometBFT. `make test-old-build` sets it; see journal/ibft.md.
const oldBuild = "SEALED_OLD_BUILD"

func withCluster(t *testing.T, do func(*devnet.Cluster)) {
	check(t, devnet.With("run", func(c *devnet.Cluster) error {
		do(c)
		return nil
	}))
}

// oldDealers returns the nodes that have the CometBFT engine's record of the latest epoch.
func oldDealers(t *testing.T, c *devnet.Cluster) (dealers []devnet.Process) {
	for epoch := 50; epoch > 0 && len(dealers) == 0; epoch-- {
		dealers = c.Where(func(p devnet.Process) bool {
			_, err := os.Stat(filepath.Join(c.DataDir(p), node.EngineDir, fmt.Sprint("signed-", epoch)))
			return err == nil
		})
	}
	if len(dealers) != int(c.Genesis.Size()) {
		t.Fatalf("%d nodes were dealers", len(dealers))
	}
	return dealers
}

func requireVersion(t *testing.T, c *devnet.Cluster, version uint32, nodes int) {
	t.Helper()
	for deadline := time.Now().Add(time.Minute); ; time.Sleep(50 * time.Millisecond) {
		risen := slices.DeleteFunc(c.Statuses(t.Context(), c.Nodes()), func(s *remote.StatusReply) bool { return s == nil || s.Protocol != version || !s.CaughtUp })
		if len(risen) == nodes {
			return
		}
		if time.Now().After(deadline) {
			t.Fatalf("%d nodes are at version %d, want %d", len(risen), version, nodes)
		}
	}
}

// A whole pool is absent, so its seat is empty in the old committee and in both new ones, and offers no version.
func TestAnAbsentDealerCannotVetoTheUpgrade(t *testing.T) {
	isolated(t, func(t *testing.T) {
		unpack(t, archive)
		start := []string{"dev", "start", "--dir", "run"}
		withCluster(t, func(c *devnet.Cluster) {
			for _, p := range c.Where(func(p devnet.Process) bool { return p.IsGateway() || p.Seat != 0 }) {
				start = append(start, p.Name)
			}
		})
		run(t, "sealed", start...)
		withCluster(t, func(c *devnet.Cluster) { requireVersion(t, c, 2, 6) })
		refused(t, "old_ledger", "m7", "submit", "--to", "m2", "--ref", "new", "trades/2.body")
		refused(t, "old_ledger", "m7", "member", "upgrade")
		trades := append(storedTrades(t), saveFirstForm(t, "m7", "m2", "trades/2.body", 12))
		rebuildEach(t, trades)

		// The absent nodes come on their old folders, and the ledger then needs their seat.
		run(t, "sealed", "dev", "start", "--dir", "run")
		withCluster(t, func(c *devnet.Cluster) {
			requireVersion(t, c, 4, 8)
			check(t, c.Handover(t.Context()))
			check(t, c.WaitReady(t.Context()))
			check(t, c.Kill(c.Where(func(p devnet.Process) bool { return !p.IsGateway() && p.Seat == 1 })...))
		})
		verifyEach(t, append(trades, save(t, "m7", "m2", "newer", "trades/3.body", 13)))
	})
}

// saveFirstForm saves a trade as a member with an earlier build does, on a ledger that has not reached version 4.
func saveFirstForm(t *testing.T, author, counterparty, body string, position int) trade {
	ctx, cancel := context.WithTimeout(t.Context(), 30*time.Second)
	defer cancel()
	m, err := client.Open("run/members/" + author)
	check(t, err)
	defer m.Close()
	to, err := m.Resolve(ctx, counterparty)
	check(t, err)
	var receipt *client.Receipt
	withCluster(t, func(c *devnet.Cluster) {
		draft := sharetest.FirstDraft(m.Keys(), c.Genesis.ID(), to, []byte(file(t, body)), time.Now())
		for receipt == nil && ctx.Err() == nil { // as the SDK did, since a gateway may not have seen the last handover yet
			sitting := c.Committee(ctx)
			splitter, failure := share.NewSplitter(ledger.NewVerifier(c.Genesis).Scope(sitting.Epoch), sitting.Vault[0], sitting.AuditKey(), sitting.DeliveryKeys())
			check(t, failure)
			receipt, err = m.SaveSplit(ctx, splitter.Split(draft))
		}
	})
	check(t, err)
	text, err := json.Marshal(receipt)
	check(t, errors.Join(err, os.WriteFile("first-form.receipt", text, 0o600)))
	if receipt.Position != uint64(position) {
		t.Errorf("the trade has position %d, want %d", receipt.Position, position)
	}
	return trade{placeOf(t, string(text)), author, counterparty, "", body, "first-form.receipt"}
}

// voteless links lose every vote, so that the ledger stays at the height at which it was stored.
type voteless struct{ peer.Network }

func (n voteless) Send(to peer.Addr, m peer.Method, message []byte) {
	if m != remote.Vote {
		n.Network.Send(to, m, message)
	}
}

func (n voteless) Handle(m peer.Method, h peer.Handler) {
	if m == remote.Vote {
		h = func(context.Context, peer.Caller, []byte) ([]byte, error) { return nil, nil }
	}
	n.Network.Handle(m, h)
}

// startUntilItVotes runs a node in this process, and stops it once it has its vote.
func startUntilItVotes(t *testing.T, c *devnet.Cluster, p devnet.Process, fsys disk.FS) error {
	links, err := peer.New(sign.NewKey(), peer.Options{})
	check(t, err)
	defer links.Close()
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	registry := prometheus.NewRegistry()
	go func() {
		defer cancel()
		for retry.Sleep(ctx, 5*time.Millisecond) {
			families, _ := registry.Gather() // a node that never votes fails by the deadline
			for _, f := range families {
				if f.GetName() == "sealed_node_voting" && f.Metric[0].Gauge.GetValue() == 1 {
					return
				}
			}
		}
	}()
	err = node.Run(ctx, node.Config{
		Genesis: c.Genesis, ID: p.Key, Dir: c.DataDir(p), FS: fsys, KeyFile: c.KeyPath(p), KeyFS: fsys,
		Network: voteless{links}, Log: slog.New(slog.DiscardHandler), Metrics: registry,
	})
	if err == nil && !errors.Is(ctx.Err(), context.Canceled) {
		return errors.New("it does not vote")
	}
	return err
}

// A dealer of the stored ledger starts once, and the test takes what a loss of power would leave before each of its writes.
// From each such disk it must come to vote without abstaining, which it does only if both copies of its record are whole.
func TestPowerFailsAtEachWriteOfADealersUpgrade(t *testing.T) {
	isolated(t, func(t *testing.T) {
		unpack(t, archive)
		withCluster(t, func(c *devnet.Cluster) {
			dealers, mem := oldDealers(t, c), disktest.NewMem()
			p, owner := dealers[0], filepath.Join(c.DataDir(dealers[0]), node.OwnerFile)
			c.Command = []string{filepath.Join(os.Getenv(programs), "sealed")}
			check(t, c.Start(dealers[1:3]...))
			check(t, c.WaitListening(t.Context(), dealers[1:3]...))
			for _, dir := range []string{c.DataDir(p), filepath.Dir(c.KeyPath(p))} {
				check(t, disk.MakeDir(mem, dir))
				_, err := vfs.Clone(disk.OS, mem, dir, dir, vfs.CloneSync)
				check(t, err)
			}
			var mu sync.Mutex
			var left []*disktest.Mem
			check(t, startUntilItVotes(t, c, p, disktest.Intercept(mem, func(_, _ string, do func() error) error {
				mu.Lock()
				defer mu.Unlock()
				left = append(left, mem.Tear(len(left)%2*50, uint64(len(left))))
				return do()
			})))
			left = append(left, mem.Crash())
			oldOwner, err := disk.Load(disk.OS, owner)
			check(t, err)
			imported := 0
			for writes, fsys := range left {
				names, _ := fsys.List(filepath.Join(c.DataDir(p), node.EngineDir))
				if slices.ContainsFunc(names, func(name string) bool { return strings.HasPrefix(name, "record-") }) {
					imported++
					if found, err := disk.Load(fsys, owner); err != nil || bytes.Equal(found, oldOwner) {
						t.Errorf("after %d writes there is a new record, and no fence (%v)", writes, err)
					}
				}
				if writes%7 != 0 && os.Getenv(oldBuild) == "" {
					continue
				}
				if err := startUntilItVotes(t, c, p, fsys); err != nil {
					t.Fatalf("after %d writes of %d: %v", writes, len(left), err)
				}
			}
			if imported == 0 {
				t.Error("nothing was imported")
			}
		})
	})
}

// filesIn returns the contents of all files under some folders, by path.
func filesIn(t *testing.T, dirs ...string) map[string]string {
	files := make(map[string]string)
	for _, dir := range dirs {
		check(t, filepath.WalkDir(dir, func(path string, entry fs.DirEntry, err error) error {
			if err == nil && !entry.IsDir() {
				files[path] = file(t, path)
			}
			return err
		}))
	}
	return files
}

// killAmidTrades has the old build save trades and begin a handover, kills its cluster, and returns the files of the receipts.
func killAmidTrades(t *testing.T, old string) (receipts []string) {
	ctx, cancel := context.WithCancel(t.Context())
	var mu sync.Mutex
	var traders sync.WaitGroup
	for member := range 4 {
		traders.Go(func() {
			for ctx.Err() == nil {
				out, err := exec.CommandContext(ctx, old, "submit", fmt.Sprint("--profile=run/members/m", member), "--to=m5", "run/genesis.json").Output()
				mu.Lock()
				if name := fmt.Sprint(len(receipts), ".receipt"); err == nil && os.WriteFile(name, out, 0o600) == nil {
					receipts = append(receipts, name)
				}
				mu.Unlock()
			}
		})
	}
	time.Sleep(3 * time.Second)
	_, _, _ = try("timeout", "--signal=KILL", fmt.Sprintf("0.%d", 1+rand.N(9)), old, "dev", "handover", "--dir", "run") // it is meant to be cut short
	withCluster(t, func(c *devnet.Cluster) { check(t, c.Kill(c.Processes...)) })
	cancel()
	traders.Wait()
	return receipts
}

func TestAnUpgradeKeepsEveryReceiptAndTheOldBuildCannotComeBack(t *testing.T) {
	old := os.Getenv(oldBuild)
	if old == "" {
		t.Skip("run `make test-old-build`")
	}
	isolated(t, func(t *testing.T) {
		t.Chdir(t.TempDir())
		run(t, old, "dev", "up", "--dir", "run", "--dealers", "7", "--nodes", "9")
		t.Cleanup(func() { run(t, "sealed", "dev", "down", "--dir", "run") })
		receipts := killAmidTrades(t, old)
		if len(receipts) == 0 {
			t.Fatal("the old build saved nothing")
		}
		run(t, "sealed", "dev", "start", "--dir", "run")
		settled := slices.Collect(strings.Lines(as(t, "settlement", "settle")))
		for _, receipt := range receipts {
			run(t, "sealed", "verify", genesis, receipt)
			if p := placeOf(t, file(t, receipt)); p.Position > len(settled) || placeOf(t, settled[p.Position-1]) != p {
				t.Errorf("the upgraded ledger does not have %v", p)
			}
		}
		withCluster(t, func(c *devnet.Cluster) {
			requireVersion(t, c, 4, 9)
			check(t, c.Down())
			for _, p := range c.Nodes() {
				refuses := func(dirs ...string) {
					before := filesIn(t, dirs...)
					_, stderr, err := try("timeout", "20", old, "node", "--config", c.ConfigPath(p))
					if same := maps.Equal(before, filesIn(t, dirs...)); !strings.Contains(stderr, "belongs to another node") || !same {
						t.Errorf("on %s the old build said %q (%v); the files are unchanged: %v", p.Name, stderr, err, same)
					}
				}
				refuses(c.DataDir(p), filepath.Dir(c.KeyPath(p)))
				check(t, os.RemoveAll(c.DataDir(p)))
				refuses(filepath.Dir(c.KeyPath(p)))
			}
		})
	})
}
