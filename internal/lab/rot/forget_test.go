package rot

import (
	"bytes"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"tidewater.example/sealed/internal/ops/devnet"
	"tidewater.example/sealed/internal/storage/watermark"
)

// backUp copies a folder of a stopped node, and returns what puts the copy back.
func (c *cluster) backUp(dir string) (restore func()) {
	backup := c.t.TempDir()
	c.must(os.CopyFS(backup, os.DirFS(dir)))
	return func() {
		c.must(os.RemoveAll(dir))
		c.must(os.Rename(backup, dir))
		c.must(os.Mkdir(backup, 0o700))
	}
}

// waitNotCaughtUp returns once the node has complained that it cannot catch up, which it does
// after some rounds of asking the others. It fails if the node catches up first.
func (c *cluster) waitNotCaughtUp(p devnet.Process) {
	c.t.Helper()
	earlier := len(c.contents(c.LogPath(p)))
	c.eventually(func() error {
		if s := c.status(p); s != nil && s.CaughtUp {
			c.t.Fatalf("%s has caught up at block %d, though it has signed far beyond", p.Name, s.Height)
		}
		if !bytes.Contains(c.contents(c.LogPath(p))[earlier:], []byte("dealers_level")) {
			return fmt.Errorf("%s has not said that it is catching up", p.Name)
		}
		return nil
	})
}

// The victim keeps only its secrets. It then hears from one dealer that lies about its height,
// which is allowed, and from an honest one that was away. If it counted its own word as the third
// of a quorum, it would abstain at two old heights, and later sign again where it has signed.
func TestADealerThatLostItsHistoryAndItsRecordTakesNoOldHeightForTheEnd(t *testing.T) {
	takesNoOldHeightForTheEnd(t, func(c *cluster, victim devnet.Process, _ func()) {
		c.must(os.RemoveAll(filepath.Join(c.DataDir(victim), "history")))
	})
}

// The same victim is restarted when it has fetched a part of its epoch again, so that its
// data folder no longer shows the loss. The watermark does, and so does the lack of one.
func TestARestartDoesNotMakeSuchADealerTrustItsHeight(t *testing.T) {
	t.Parallel()
	t.Run("with its watermark", func(t *testing.T) {
		takesNoOldHeightForTheEnd(t, func(_ *cluster, _ devnet.Process, oldHistory func()) { oldHistory() })
	})
	t.Run("without it", func(t *testing.T) {
		takesNoOldHeightForTheEnd(t, func(c *cluster, victim devnet.Process, oldHistory func()) {
			oldHistory()
			c.must(os.RemoveAll(c.markPath(victim)))
			c.start(victim)
			c.must(c.WaitListening(c.within(patience), victim))
			c.kill(victim)
		})
	})
}

func (c *cluster) markPath(p devnet.Process) string { return c.KeyPath(p) + watermark.Suffix }

// takesNoOldHeightForTheEnd takes the victim's engine folder, and leaves its history to harm.
func takesNoOldHeightForTheEnd(t *testing.T, harm func(c *cluster, victim devnet.Process, oldHistory func())) {
	c := newWarmCluster(t)
	c.save(1, 100)
	dealers := c.dealers()
	victim, liar, laggard := dealers[0], dealers[1], dealers[2]
	c.blackout()
	rollBack, liarsMark := c.backUp(c.DataDir(liar)), c.contents(c.markPath(liar))
	oldHistory := c.backUp(filepath.Join(c.DataDir(victim), "history"))
	isLaggard := func(p devnet.Process) bool { return p == laggard }
	c.start(slices.DeleteFunc(slices.Clone(c.Processes), isLaggard)...)
	for range 4 {
		c.save(1, 100)
	}
	// Two of the three dealers that hold these trades are about to lose them, which is one more
	// than the ledger promises to survive. So the standbys must have their copies first.
	c.waitFit(slices.DeleteFunc(slices.Clone(c.Nodes()), isLaggard)...)
	c.kill(c.Processes...)
	rollBack()
	c.must(os.WriteFile(c.markPath(liar), liarsMark, 0o600)) // or it would know better than to tell that height
	c.must(os.RemoveAll(filepath.Join(c.DataDir(victim), "engine")))
	harm(c, victim, oldHistory)
	c.start(victim, liar, laggard)
	c.waitNotCaughtUp(victim)

	c.start(c.Processes...)
	c.carriesOn(dealers...)
}

// With no watermark on more than a third of the dealers, none of those can tell that its folder is not old.
func TestDealersThatAllLostTheirWatermarksWaitForTheirOperators(t *testing.T) {
	c := newWarmCluster(t)
	c.save(1, 100)
	dealers := c.dealers()
	c.blackout()
	for _, p := range dealers {
		c.must(os.Remove(c.markPath(p)))
	}
	c.start(c.Processes...)
	c.waitNotCaughtUp(dealers[0])

	// The runbook's way out.
	for _, p := range dealers[:seats-1] {
		consent := fmt.Sprint("vote-anyway-at-", c.status(p).Height+1)
		c.must(os.WriteFile(filepath.Join(c.DataDir(p), "engine", consent), nil, 0o600))
	}
	c.kill(dealers...)
	c.start(dealers...)
	c.carriesOn(dealers...)
}
