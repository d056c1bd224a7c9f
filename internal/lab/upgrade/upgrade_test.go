package upgrade

import (
	"bytes"
	"context"
	"errors"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"tidewater.example/sealed/client"
	"tidewater.example/sealed/internal/net/remote"
	"tidewater.example/sealed/internal/ops/devnet"
	"tidewater.example/sealed/internal/storage/keyring"
)

// patience bounds the whole test. It is no test of speed.
const patience = 5 * time.Minute

// The nodes n0 and n4 share a seat, and are the last to be upgraded. The one that is left behind
// hands that seat to the first committee of version 4 and stops, and wins it again while it is down.
func TestARollingUpgradeLosesNoTrade(t *testing.T) {
	older, newer, trader := build(t)
	c := newCluster(t, older)
	if said := c.run(newer, "--version"); !bytes.Contains(said, []byte("protocol up to version 4")) {
		t.Errorf("the newer build says %s", said)
	}
	stopTrading := c.trade(trader)
	member, err := client.Open(c.ProfileDir("m1"))
	must(t, err)
	defer member.Ledger().Close()

	c.restart(newer, "n1")
	c.restart(newer, "n2")
	c.restart(newer, "n3")
	c.allow(older, "4")
	must(t, c.Handover(c.ctx))
	c.requireVersion(2, "with a decree, and every offer but one")

	c.allow(older, "2")
	for _, name := range []string{"n0", "n4", "g0"} {
		c.restart(newer, name)
	}
	must(t, c.Handover(c.ctx))
	c.requireVersion(2, "with every offer, and the decree withdrawn")
	_, err = member.Submit(c.ctx, member.Address(), []byte("an older member, beside newer nodes"))
	must(t, err)
	olderReceipt := c.submit(newer)

	// The dealer of that seat goes back to the older build, so the version waits until its standby is drawn.
	standby, dealer := "n0", "n4"
	if c.status("n0").Dealer {
		standby, dealer = dealer, standby
	}
	c.restart(older, dealer)
	c.allow(older, "4")
	for c.furthest().Protocol == 2 {
		must(t, c.Handover(c.ctx))
	}
	risen := c.furthest().Epoch
	newerReceipt := c.submit(newer)
	c.requireTooOld(dealer, "g1")
	c.requireErased(risen, dealer)

	// On an empty folder it has to fetch its way up to the rise.
	must(t, os.RemoveAll(c.DataDir(c.named(dealer)[0])))
	c.start(older, dealer, "g1")
	c.requireTooOld(dealer, "g1")
	c.requireErased(risen, "n0", "n4")

	_, err = member.Submit(c.ctx, member.Address(), []byte("an older member, too late"))
	if !errors.Is(err, client.ErrTooOld) {
		t.Errorf("an older member's trade: %v", err)
	}
	c.run(older, "verify", "--genesis", c.GenesisPath(), olderReceipt)
	c.run(newer, "verify", "--genesis", c.GenesisPath(), newerReceipt)
	for _, args := range [][]string{
		{"verify", "--genesis", c.GenesisPath(), newerReceipt},
		{"status", "--genesis", c.GenesisPath()},
		{"authority", "apply", "--genesis", c.GenesisPath(), c.signed(newer, "call-round")},
		{"log", "--genesis", c.GenesisPath(), "--node", c.named("n1")[0].Address},
		{"audit", "--genesis", c.GenesisPath(), "--node", c.named("n1")[0].Address},
		{"settle", "--profile", c.ProfileDir(devnet.Settlement)},
		{"submit", "--profile", c.ProfileDir("m3"), "--to", "m0", c.GenesisPath()},
	} {
		_, err := exec.CommandContext(c.ctx, older, args...).Output()
		if exit, failed := errors.AsType[*exec.ExitError](err); !failed {
			t.Errorf("the older sealed %s: %v", args[0], err)
		} else if !saysTooOld(exit.Stderr) {
			t.Errorf("the older sealed %s: %s", args[0], exit.Stderr)
		}
	}

	// With no successor in reach, a node that is too old stays up and serves its history.
	must(t, c.Signal(syscall.SIGSTOP, c.named("n1", "n2", "n3")...))
	c.start(older, dealer)
	if s := c.status(dealer); s.CaughtUp || s.Voting || s.Protocol != 4 || s.Supports != 3 {
		t.Errorf("a node that is too old says %+v", s)
	}
	time.Sleep(2 * time.Second) // longer than a node that did not wait for its successors would last
	must(t, c.Exited(c.named(dealer)...))
	must(t, c.Signal(syscall.SIGCONT, c.named("n1", "n2", "n3")...))
	c.requireTooOld(dealer)

	// The late ones return on their own disks. The node has won its seat again, and its vote is then needed.
	for c.status(standby).Dealer {
		round := c.status(standby).Round
		c.enact(newer, "call-round") // this test is an older build itself
		c.await("the next round", func() bool { return c.status(standby).Round > round })
	}
	c.start(newer, dealer, "g1")
	c.await(dealer+" to get keys", func() bool { return c.status(dealer).Vault })
	must(t, c.WaitReady(c.ctx, c.Processes...))
	must(t, c.Kill(c.named("n1")...))
	c.submit(newer)
	must(t, os.RemoveAll(c.DataDir(c.named("n1")[0])))
	c.start(newer, "n1") // checks the whole history again, each block by the rules of its version

	saved := stopTrading()
	for _, p := range c.Nodes() {
		c.requireOrder(newer, p, saved)
	}
	c.run(newer, "audit", "--genesis", c.GenesisPath(), "--node", c.named("n0")[0].Address)
	for _, p := range c.Processes {
		if log, _ := os.ReadFile(c.LogPath(p)); bytes.Contains(log, []byte(`"msg":"refused`)) {
			t.Errorf("%s blamed an honest peer:\n%s", p.Name, log)
		}
	}
	t.Logf("%d trades were saved and read back, and version 4 began in epoch %d", len(saved), risen)
}

// A cluster is a devnet whose methods fail the test when they cannot do what they are asked.
type cluster struct {
	*devnet.Cluster
	t   *testing.T
	ctx context.Context
}

func newCluster(t *testing.T, program string) *cluster {
	ctx, cancel := context.WithTimeout(t.Context(), patience)
	t.Cleanup(cancel)
	net, err := devnet.Create(t.TempDir(), devnet.Options{Dealers: 4, Nodes: 5})
	must(t, err)
	t.Cleanup(func() { must(t, errors.Join(net.Down(), net.Close())) })
	net.Command = []string{program}
	must(t, net.Up(ctx))
	return &cluster{net, t, ctx}
}

func (c *cluster) named(names ...string) []devnet.Process {
	processes, err := c.Named(names...)
	must(c.t, err)
	return processes
}

func (c *cluster) start(program string, names ...string) {
	c.Command = []string{program}
	must(c.t, c.Start(c.named(names...)...))
}

func (c *cluster) restart(program, name string) {
	must(c.t, c.Kill(c.named(name)...))
	c.start(program, name)
	must(c.t, c.WaitReady(c.ctx, c.Processes...))
}

func (c *cluster) await(what string, done func() bool) {
	c.t.Helper()
	for ; !done(); time.Sleep(50 * time.Millisecond) {
		if c.ctx.Err() != nil {
			c.t.Fatal("gave up waiting for ", what)
		}
	}
}

func (c *cluster) status(name string) (s *remote.StatusReply) {
	c.t.Helper()
	c.await(name+" to answer", func() bool {
		must(c.t, c.Exited(c.named(name)...))
		s = c.Statuses(c.ctx, c.named(name))[0]
		return s != nil
	})
	return s
}

// furthest returns the status of the node that is furthest along.
func (c *cluster) furthest() *remote.StatusReply {
	furthest := c.status("n1")
	for _, name := range []string{"n2", "n3"} {
		if s := c.status(name); s.Height > furthest.Height {
			furthest = s
		}
	}
	return furthest
}

func (c *cluster) run(program string, args ...string) []byte {
	c.t.Helper()
	var stderr bytes.Buffer
	cmd := exec.CommandContext(c.ctx, program, args...)
	cmd.Stderr = &stderr
	out, err := cmd.Output()
	if err != nil {
		c.t.Fatalf("sealed %s: %v: %s", args[0], err, &stderr)
	}
	return out
}

// submit saves one trade, and returns the file of its receipt.
func (c *cluster) submit(program string) string {
	c.t.Helper()
	path := filepath.Join(c.t.TempDir(), "receipt.json")
	must(c.t, os.WriteFile(path, c.run(program, "submit", "--profile", c.ProfileDir("m2"), "--to", "m0", c.GenesisPath()), 0o600))
	return path
}

func (c *cluster) allow(program, version string) {
	c.t.Helper()
	c.enact(program, "allow-version", version)
}

// enact takes the authority through the commands of the operators' guide.
func (c *cluster) enact(program, act string, args ...string) {
	c.t.Helper()
	c.run(program, "authority", "apply", "--genesis", c.GenesisPath(), c.signed(program, act, args...))
}

// signed returns the file of a proposal that the holders have signed.
func (c *cluster) signed(program, act string, args ...string) string {
	c.t.Helper()
	proposal, genesis := filepath.Join(c.t.TempDir(), "proposal.json"), "--genesis="+c.GenesisPath()
	c.run(program, append([]string{"authority", "propose", act, genesis, "--out", proposal}, args...)...)
	for _, key := range []string{"key0", "key1"} {
		c.run(program, "authority", "sign", genesis, "--key", filepath.Join(c.Dir, "authority", key), proposal)
	}
	return proposal
}

// trade starts the load. The function that it returns ends it, and gives "position id" for each trade.
func (c *cluster) trade(trader string) (stop func() []string) {
	var out, failure bytes.Buffer
	cmd := exec.CommandContext(c.ctx, trader, c.ProfileDir("m0"))
	cmd.Stdout, cmd.Stderr = &out, &failure
	input, err := cmd.StdinPipe()
	must(c.t, errors.Join(err, cmd.Start()))
	return func() []string {
		input.Close()
		if err := cmd.Wait(); err != nil || out.Len() == 0 {
			c.t.Fatalf("a trade was refused or lost: %v: %s", err, &failure)
		}
		return lines(out.Bytes())
	}
}

func lines(text []byte) []string { return strings.Split(strings.TrimSpace(string(text)), "\n") }

func (c *cluster) requireVersion(want uint32, when string) {
	c.t.Helper()
	for i, s := range c.Statuses(c.ctx, c.Nodes()) {
		if s != nil && s.Protocol != want {
			c.t.Fatalf("%s, %s runs version %d", when, c.Nodes()[i].Name, s.Protocol)
		}
	}
	must(c.t, c.Exited(c.Processes...))
}

func saysTooOld(text []byte) bool {
	return bytes.Contains(text, []byte("too_old: ")) && bytes.Contains(text, []byte("install a release of sealed that supports version 4"))
}

// requireTooOld waits for processes to exit, each saying what to install.
func (c *cluster) requireTooOld(names ...string) {
	c.t.Helper()
	for _, p := range c.named(names...) {
		c.await(p.Name+" to exit", func() bool { return !c.Running(p) })
		if err := c.Exited(p); !saysTooOld([]byte(err.Error())) {
			c.t.Fatal(err)
		}
	}
}

// requireErased checks that nodes hold no secrets of the epochs before one.
func (c *cluster) requireErased(epoch uint64, names ...string) {
	for _, p := range c.named(names...) {
		files, err := os.ReadDir(c.DataDir(p))
		must(c.t, err)
		for _, f := range files {
			if of, secret := keyring.EpochOf(f.Name()); secret && of > 0 && of < epoch {
				c.t.Errorf("%s stopped in epoch %d, and still holds %s", p.Name, epoch, f.Name())
			}
		}
	}
}

// requireOrder waits until a node's order has all the trades, each at the position of its receipt.
func (c *cluster) requireOrder(program string, p devnet.Process, saved []string) {
	c.t.Helper()
	c.status(p.Name)
	c.await(p.Name+" to list every trade", func() bool {
		order := lines(c.run(program, "log", "--genesis", c.GenesisPath(), "--node", p.Address))
		return !slices.ContainsFunc(saved, func(trade string) bool { return !slices.Contains(order, trade) })
	})
}
