package rot

import (
	"bytes"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"tidewater.example/sealed/internal/devnet"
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
	c := newWarmCluster(t)
	c.save(1, 100)
	dealers := c.dealers()
	victim, liar, laggard := dealers[0], dealers[1], dealers[2]
	c.blackout()
	rollBack := c.backUp(c.DataDir(liar))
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
	c.must(os.RemoveAll(filepath.Join(c.DataDir(victim), "history")))
	c.must(os.RemoveAll(filepath.Join(c.DataDir(victim), "engine")))
	c.start(victim, liar, laggard)
	c.waitNotCaughtUp(victim)

	c.start(c.Processes...)
	c.carriesOn(dealers...)
}
