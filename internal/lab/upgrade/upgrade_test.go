package upgrade

import (
	"bytes"
	"os"
	"syscall"
	"testing"
	"time"

	"tidewater.example/sealed/internal/ops/devnet"
)

// The nodes n0 and n4 share a seat, and are the last to be upgraded. The one that is left behind
// hands that seat to the first committee of version 4 and stops, and wins it again while it is down.
func TestARollingUpgradeLosesNoTrade(t *testing.T) {
	olderBuild, newerBuild := buildBoth(t)
	older, newer := olderBuild.sealed, newerBuild.sealed
	c := newCluster(t, older)
	if said := c.run(newer, "--version"); !bytes.Contains(said, []byte("protocol up to version 4")) {
		t.Errorf("the newer build says %s", said)
	}
	olderLoad := c.startLoad(olderBuild.trader)
	firstReceipt := c.submit(older, "--ref", "order-17")

	// A newer gateway serves older nodes, and goes back.
	c.restart(newer, "g0")
	must(t, c.Kill(c.named("g1")...))
	c.submit(older)
	c.start(older, "g1")
	c.restart(older, "g0")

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
	olderReceipt := c.submit(older)
	if said := c.refusal(newer, "submit", "--profile", c.ProfileDir("m3"), "--to", "m0", c.GenesisPath()); !bytes.Contains(said, []byte("old_ledger: ")) {
		t.Errorf("a newer member, too early: %s", said)
	}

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
	newerLoad := c.startLoad(newerBuild.trader)
	trades, lastWords := olderLoad.wait()
	if !saysTooOld(lastWords) {
		t.Errorf("the older member, with trades in flight: %s", lastWords)
	}
	c.run(newer, "member", "upgrade", "--profile", c.ProfileDir("m2"))
	c.requireSameTrade(firstReceipt, c.submit(newer, "--ref", "order-17"))
	newerReceipt := c.submit(newer, "--ref", "order-18")
	c.requireSameTrade(newerReceipt, c.submit(newer, "--ref", "order-18"))
	c.requireTooOld(dealer, "g1")
	c.requireErased(risen, dealer)

	// On an empty folder it has to fetch its way up to the rise.
	must(t, os.RemoveAll(c.DataDir(c.named(dealer)[0])))
	c.start(older, dealer, "g1")
	c.requireTooOld(dealer, "g1")
	c.requireErased(risen, "n0", "n4")

	c.run(older, "verify", "--genesis", c.GenesisPath(), olderReceipt)
	c.run(newer, "verify", "--genesis", c.GenesisPath(), olderReceipt)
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
		if said := c.refusal(older, args...); !saysTooOld(said) {
			t.Errorf("the older sealed %s: %s", args[0], said)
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
		c.enact(newer, "call-round")
		c.await("the next round", func() bool { return c.status(standby).Round > round })
	}
	c.start(newer, dealer, "g1")
	c.await(dealer+" to get keys", func() bool { return c.status(dealer).Vault })
	must(t, c.WaitReady(c.ctx, c.Processes...))
	must(t, c.Kill(c.named("n1")...))
	c.submit(newer)
	must(t, os.RemoveAll(c.DataDir(c.named("n1")[0])))
	c.start(newer, "n1") // checks the whole history again, each block by the rules of its version

	newerTrades := newerLoad.stop()
	saved := c.requireReadable(append(trades, newerTrades...))
	c.requireSettled(newer, saved)
	for _, p := range c.Nodes() {
		c.requireOrder(newer, p, saved)
	}
	c.run(newer, "audit", "--genesis", c.GenesisPath(), "--node", c.named("n0")[0].Address)
	for _, p := range c.Processes {
		if log, _ := os.ReadFile(c.LogPath(p)); bytes.Contains(log, []byte(`"msg":"refused`)) {
			t.Errorf("%s blamed an honest peer:\n%s", p.Name, log)
		}
	}
	t.Logf("%d trades were saved and read back, %d of them in version 4, which began in epoch %d", len(saved), len(newerTrades), risen)
}
