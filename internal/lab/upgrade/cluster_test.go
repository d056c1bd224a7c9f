package upgrade

import (
	"bytes"
	"context"
	"errors"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"tidewater.example/sealed/internal/net/remote"
	"tidewater.example/sealed/internal/ops/devnet"
	"tidewater.example/sealed/internal/storage/keyring"
)

// patience bounds the whole test. It is no test of speed.
const patience = 5 * time.Minute

// A cluster is a devnet whose methods fail the test when they cannot do what they are asked.
type cluster struct {
	*devnet.Cluster
	t   *testing.T
	ctx context.Context
}

// newCluster has a program make and start a cluster, so that every file is of that build.
func newCluster(t *testing.T, program string) *cluster {
	ctx, cancel := context.WithTimeout(t.Context(), patience)
	t.Cleanup(cancel)
	c, dir := &cluster{t: t, ctx: ctx}, filepath.Join(t.TempDir(), "cluster")
	c.run(program, "dev", "up", "--dir", dir, "--dealers", "4", "--nodes", "5", "--no-office")
	var err error
	c.Cluster, err = devnet.Open(dir)
	must(t, err)
	t.Cleanup(func() { must(t, errors.Join(c.Down(), c.Close())) })
	return c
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

// refusal runs a command that must fail, and returns what it says.
func (c *cluster) refusal(program string, args ...string) []byte {
	c.t.Helper()
	_, err := exec.CommandContext(c.ctx, program, args...).Output()
	exit, failed := errors.AsType[*exec.ExitError](err)
	if !failed {
		c.t.Fatalf("sealed %s did not fail: %v", args[0], err)
	}
	return exit.Stderr
}

// submit saves one trade, and returns the file of its receipt.
func (c *cluster) submit(program string, flags ...string) string {
	c.t.Helper()
	path := filepath.Join(c.t.TempDir(), "receipt.json")
	args := append([]string{"submit", "--profile", c.ProfileDir("m2"), "--to", "m0", c.GenesisPath()}, flags...)
	must(c.t, os.WriteFile(path, c.run(program, args...), 0o600))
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
