package aging

import (
	"flag"
	"os"
	"os/exec"
	"testing"
	"time"
)

var epochs = flag.Uint64("epochs", 100, "the age of the old ledger; `make test-age` uses 3,000")

func TestAClusterTradesOnAnOldLedger(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 0)
	timed := func(what string, err func() error) {
		t.Helper()
		began := time.Now()
		must(t, err())
		t.Logf("%s: %v", what, time.Since(began).Round(time.Millisecond))
	}
	up := func() error { return c.Up(within(t)) }

	must(t, Age(c, 10))
	timed("starting in epoch 10", up)
	early := save(t, connect(t, c))
	must(t, c.Down())

	timed("aging", func() error { return Age(c, *epochs) })
	timed("starting on the old ledger", up)
	m := connect(t, c)
	late := save(t, m)
	if early.Epoch < 10 || late.Epoch < *epochs || late.Position != early.Position+1 {
		t.Fatalf("the trades are of epochs %d and %d, at positions %d and %d", early.Epoch, late.Epoch, early.Position, late.Position)
	}

	// A node with an empty disk checks every handover, and so does an audit.
	wiped := c.Nodes()[1]
	must(t, c.Kill(wiped))
	must(t, os.RemoveAll(c.DataDir(wiped)))
	must(t, c.Start(wiped))
	timed("auditing a node that began with an empty disk", func() error {
		must(t, c.WaitListening(within(t), wiped))
		audit := exec.CommandContext(within(t), program, "audit", "--genesis", c.GenesisPath(), "--node", wiped.Address)
		audit.Stderr = t.Output()
		return audit.Run()
	})
	must(t, c.Handover(within(t)))
	for _, saved := range []trade{early, late, save(t, m)} {
		readBack(t, m, saved)
	}
}
