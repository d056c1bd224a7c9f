package theft

import (
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	"math"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"syscall"
	"testing"

	"tidewater.example/sealed/internal/base/code"
	"tidewater.example/sealed/internal/crypto/digest"
	"tidewater.example/sealed/internal/crypto/sign"
	"tidewater.example/sealed/internal/net/remote"
	"tidewater.example/sealed/internal/ops/devnet"
	"tidewater.example/sealed/internal/protocol/ratchet"
	"tidewater.example/sealed/internal/storage/config"
	"tidewater.example/sealed/internal/storage/disk"
	"tidewater.example/sealed/internal/storage/keyring"
)

// A stock is a cluster of processes that run the unmodified program.
type stock struct{ *cluster }

func newStock(t *testing.T, nodes int) stock {
	c := stock{layOut(t, nodes)}
	c.Command = []string{program()}
	t.Cleanup(func() {
		if err := c.Kill(c.Processes...); err != nil {
			t.Error(err)
		}
		for _, p := range c.Processes {
			if text := c.log(p); t.Failed() {
				t.Logf("%s:\n%s", p.Name, text[max(0, len(text)-2000):])
			}
		}
	})
	for _, p := range c.Nodes() {
		key, err := config.LoadKey(c.FoundingKeyPath(p))
		c.must(err)
		c.founding = append(c.founding, key)
	}
	c.must(c.Up(c.within(patience)))
	c.reachRound(1, c.Nodes()...)
	c.settle(c.Nodes()...)
	c.openMembers()
	return c
}

func (c stock) log(p devnet.Process) string {
	text, _ := os.ReadFile(c.LogPath(p))
	return string(text)
}

// copyKeyFile is all that a thief takes.
func (c stock) copyKeyFile(p devnet.Process) []byte {
	loot, err := os.ReadFile(c.KeyPath(p))
	c.must(err)
	return loot
}

// A clone is the stock program on a thief's machine, with a copy of a node's key file.
type clone struct {
	devnet.Process
	data, key string
}

func (c stock) startClone(of devnet.Process, loot []byte) clone {
	dir := c.t.TempDir()
	k := clone{of, filepath.Join(dir, "data"), filepath.Join(dir, "key")}
	// Another address of the loopback, on which the true node's port is free.
	_, port, _ := net.SplitHostPort(of.Address)
	k.Name, k.Address = "the clone of "+of.Name, net.JoinHostPort("127.0.0.2", port)
	path := filepath.Join(dir, "config.toml")
	c.must(os.WriteFile(filepath.Join(dir, "key"), loot, 0o600))
	c.must(config.Write(path, config.Node{Process: config.Process{Genesis: c.GenesisPath(), Key: "key", Listen: k.Address}, ID: of.Key, Dir: "data"}))
	c.must(devnet.AllowInMemory(path))
	cmd := exec.Command(program(), "node", "--config", path)
	c.must(cmd.Start())
	c.t.Cleanup(func() {
		_ = cmd.Process.Kill()
		_ = cmd.Wait()
	})
	c.until("caught up", func(s *remote.StatusReply) bool { return s.CaughtUp }, k.Process)
	return k
}

// alarmed waits until `sealed dev status --json` shows just these nodes as locked out.
func (c stock) alarmed(want ...devnet.Process) {
	c.t.Helper()
	c.eventually(func() error {
		out, err := sealed("dev", "status", "--dir", c.Dir, "--json")
		c.must(err)
		var status struct {
			Processes []struct {
				Name      string `json:"name"`
				KeyFile   string `json:"key_file"`
				LockedOut bool   `json:"locked_out"`
			} `json:"processes"`
		}
		c.must(json.Unmarshal(out, &status))
		for i, p := range c.Processes {
			if got := status.Processes[i]; got.Name != p.Name || got.KeyFile != c.KeyPath(p) || got.LockedOut != slices.Contains(want, p) {
				return fmt.Errorf("the status of %s is %+v", p.Name, got)
			}
		}
		return nil
	})
}

func (c stock) logs(p devnet.Process, pattern string) (match []string) {
	c.t.Helper()
	c.eventually(func() error {
		match = regexp.MustCompile(pattern).FindStringSubmatch(c.log(p))
		if match == nil {
			return fmt.Errorf("%s has not logged %q", p.Name, pattern)
		}
		return nil
	})
	return match
}

// obeyAlarm runs the command that a node's alarm names.
func (c stock) obeyAlarm(p devnet.Process, more ...string) {
	c.t.Helper()
	command := c.logs(p, `"msg":"locked out.*"run":"sealed ([^"]+)"`)[1]
	_, err := sealed(append(strings.Fields(strings.Replace(command, "OPERATOR_FOLDER", string(c.OperatorFolder(p)), 1)), more...)...)
	c.must(err)
}

// While node keys never changed, each clone of a paused winner was dealt its vault share.
func TestAnOldCopyOfAKeyFileGetsNothing(t *testing.T) {
	t.Parallel()
	c := newStock(t, 2*seats)
	loot := make(map[devnet.Process][]byte)
	for _, p := range c.Nodes() {
		loot[p] = c.copyKeyFile(p)
	}
	c.round()
	c.beforeADraw(changesHands)
	dealers, winners, epoch := c.dealers(), c.foresee(), c.state.Committee.Epoch
	standbys := c.except(dealers...)
	c.must(c.Signal(syscall.SIGSTOP, standbys...))
	var clones []clone
	for _, p := range standbys {
		if slices.Contains(winners, p) {
			clones = append(clones, c.startClone(p, loot[p]))
		}
	}

	c.call(dealers...)
	c.reach("named the winners", func() bool { return c.state.Handover.Incoming() != nil || c.state.Committee.Epoch > epoch }, dealers...)
	// The ledger ticks once a second while it waits for offers, and a clone needs less than one.
	named := c.state.Tip.Height
	c.reach("waited for offers", func() bool { return c.state.Tip.Height >= named+3 }, dealers...)
	for _, k := range clones {
		c.until("seen the winners", func(s *remote.StatusReply) bool { return s.Height >= named }, k.Process)
	}
	c.must(c.Signal(syscall.SIGCONT, standbys...))
	c.reach("closed the epoch", func() bool { return c.state.Committee.Epoch > epoch }, dealers...)
	for _, k := range clones {
		c.until("seen the epoch close", func(s *remote.StatusReply) bool { return s.Epoch > epoch }, k.Process)
		if secretsIn(keyring.New(keyring.On(disk.OS, k.data, k.key)), epoch+1) != nil {
			t.Fatalf("%s has keys for the seat", k.Name)
		}
	}
	c.settle(c.Nodes()...)
	c.alarmed()
}

func TestAFreshCopyRaisesTheAlarmAndTheResetEvictsIt(t *testing.T) {
	t.Parallel()
	c := newStock(t, 2*seats)
	c.save()
	_, victim := c.beforeADraw(changesHands)
	c.must(c.Signal(syscall.SIGSTOP, victim))
	thief := c.startClone(victim, c.copyKeyFile(victim))
	c.draw(c.except(victim)...)
	c.until("been dealt a vault share", func(s *remote.StatusReply) bool { return s.Vault }, thief.Process)
	stolen := c.state.Committee

	c.must(c.Signal(syscall.SIGCONT, victim))
	c.alarmed(victim)
	c.obeyAlarm(victim)
	c.settle(c.Nodes()...)
	c.alarmed()
	sitting := c.state.Committee
	if sitting.Round != stolen.Round || sitting.Epoch == stolen.Epoch {
		t.Fatal("no renewal followed the reset")
	}
	c.until("been evicted", func(s *remote.StatusReply) bool { return s.Epoch == sitting.Epoch && s.LockedOut }, thief.Process)
	if secretsIn(keyring.New(keyring.On(disk.OS, thief.data, thief.key)), sitting.Epoch) != nil {
		t.Error("the thief has keys after the renewal")
	}
	c.readAll()
}

func TestTheCommandOfTheAlarmBeatsAThiefWhoKeepsRekeying(t *testing.T) {
	t.Parallel()
	for _, harm := range []string{"a restored machine", "a lost key file"} {
		t.Run(harm, func(t *testing.T) {
			t.Parallel()
			c := newStock(t, seats+1)
			victim, backup := c.Nodes()[1], filepath.Join(t.TempDir(), "data") // it is the whole of its pool
			c.must(c.Kill(victim))
			c.must(os.CopyFS(backup, os.DirFS(c.DataDir(victim))))
			oldKey := c.copyKeyFile(victim)
			c.must(c.Start(victim))
			c.save()
			c.round()

			c.must(c.Kill(victim))
			loot := c.keyFile(victim)
			c.must(os.Remove(c.KeyPath(victim)))
			if harm == "a restored machine" {
				c.must(errors.Join(os.RemoveAll(c.DataDir(victim)), os.Rename(backup, c.DataDir(victim)), os.WriteFile(c.KeyPath(victim), oldKey, 0o600)))
			}
			c.must(c.Start(victim))
			c.alarmed(victim)

			before := len(c.rekeys[victim.Key])
			c.keepRekeying(loot)
			c.reach("taken a rekey of the thief's", func() bool { return len(c.rekeys[victim.Key]) > before }, c.Nodes()...)
			c.obeyAlarm(victim)
			c.settle(c.Nodes()...)
			c.alarmed()
			c.round() // which renews the thief's allowance
			c.readAll()
		})
	}
}

func TestAReplayedOrForeignResetIsRefused(t *testing.T) {
	t.Parallel()
	c := newStock(t, seats+1)
	victim := c.except(c.dealers()...)[0]
	path := c.KeyPath(victim) + keyring.ResetSuffix
	loseKey := func() {
		c.must(errors.Join(c.Kill(victim), os.Remove(c.KeyPath(victim)), c.Start(victim)))
		c.alarmed(victim)
	}
	loseKey()
	kept := filepath.Join(t.TempDir(), "reset")
	c.obeyAlarm(victim, "--out", kept)
	used, _, err := keyring.ReadKeyFile(disk.OS, kept)
	c.must(err)
	c.must(keyring.CreateKeyFile(path, used))
	c.settle(c.Nodes()...)
	loseKey()

	operator, err := config.LoadKey(c.OperatorFolder(victim).KeyPath())
	c.must(err)
	other, err := config.LoadKey(c.OperatorFolder(c.Nodes()[1]).KeyPath())
	c.must(err)
	forge := func(ledger digest.Hash, id sign.PublicKey, by *sign.PrivateKey) *ratchet.File {
		return ratchet.Reset(ledger, id, used.Generation+1, math.MaxUint64, by, rand.Reader)
	}
	listed := c.state.Handover.NodeKey(victim.Key)
	for _, bad := range []struct {
		name            string
		file            *ratchet.File
		node, atGateway code.Code
	}{
		{"a replayed one", used, code.Replayed, ""}, // a gateway does not follow node keys
		{"another ledger's", forge(digest.Hash{1}, victim.Key, operator), code.Unauthenticated, code.Unauthenticated},
		{"another operator's", forge(c.Genesis.ID(), victim.Key, other), code.Unauthenticated, code.Unauthenticated},
		{"an unknown node's", forge(c.Genesis.ID(), sign.NewKey().Public(), operator), code.Unauthenticated, code.Unauthenticated},
	} {
		note := bad.file.Pending.Note
		if err := c.post(note); code.Of(err) != bad.atGateway {
			t.Errorf("the gateway says of %s: %v", bad.name, err)
		}
		if err := c.state.Try(noteOf(note), 0); code.Of(err) != bad.node {
			t.Errorf("the ledger says of %s: %v", bad.name, err)
		}
		c.must(errors.Join(c.Kill(victim), os.RemoveAll(path), os.Remove(c.LogPath(victim)), keyring.CreateKeyFile(path, bad.file), c.Start(victim)))
		c.logs(victim, `cannot use the reset.*"error":"`+string(bad.node))
	}
	c.save()
	c.follow(c.Nodes()...)
	if c.state.Handover.NodeKey(victim.Key) != listed {
		t.Error("the ledger took one of them")
	}
	c.must(os.Remove(path))
	c.obeyAlarm(victim)
	c.settle(c.Nodes()...)
}
