package rot

import (
	"bytes"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"tidewater.example/sealed/internal/ops/devnet"
	"tidewater.example/sealed/internal/storage/keyring"
)

// secretsFiles returns the paths of all copies of a dealer's secrets of the sitting epoch.
func (c *cluster) secretsFiles(p devnet.Process) []string {
	epoch := c.Committee(c.within(patience)).Epoch
	paths := c.files(p, fmt.Sprintf("secrets-%d", epoch))
	if len(paths) == 0 {
		c.t.Fatalf("%s has no secrets", p.Name)
	}
	return append(paths, keyring.TwinPath(c.KeyPath(p), epoch))
}

// carriesOn checks that the dealers still vote, that their vault shares reach the next
// committee, and that every trade can be read from that one.
func (c *cluster) carriesOn(dealers ...devnet.Process) {
	c.t.Helper()
	c.waitFit(dealers...)
	c.save(1, 100)
	c.handover()
	c.waitWhole()
}

func TestTheSigningRecordOfAFinishedEpochIsIgnored(t *testing.T) {
	for name, count := range map[string]int{"on more than a third": 2, "on a quorum": 3} {
		t.Run(name, func(t *testing.T) {
			c := newCluster(t)
			c.save(3, 100)
			dealers := c.dealers()
			c.kill(c.Nodes()...)
			for _, p := range dealers[:count] {
				c.must(os.WriteFile(filepath.Join(c.DataDir(p), "engine", "record-0"), nil, 0o600))
			}
			c.start(c.Nodes()...)
			c.carriesOn(dealers...)
		})
	}
}

func TestABitInEveryDealersSecretsLosesNothing(t *testing.T) {
	c := newCluster(t)
	c.save(3, 100)
	dealers := c.dealers()
	var paths []string
	for i, p := range dealers {
		copies := c.secretsFiles(p)
		paths = append(paths, copies[i%len(copies)])
	}
	c.kill(c.Nodes()...)
	for i, path := range paths {
		c.flip(path, 10+70*i)
	}
	c.start(c.Nodes()...)
	c.carriesOn(dealers...)
}

func TestRunningDealersMendEveryCopyOfTheirSecrets(t *testing.T) {
	c := newCluster(t)
	c.save(3, 100)
	dealers := c.dealers()
	c.waitFit(dealers...)
	intact := make(map[string][]byte)
	for _, p := range dealers {
		for _, path := range c.secretsFiles(p) {
			intact[path] = c.contents(path)
		}
	}
	for path := range intact {
		c.flip(path, 10)
	}
	c.eventually(func() error {
		for path, want := range intact {
			if !bytes.Equal(c.contents(path), want) {
				return fmt.Errorf("%s is still damaged", path)
			}
		}
		return nil
	})
	c.kill(c.Nodes()...)
	c.start(c.Nodes()...)
	c.carriesOn(dealers...)
}

// Half of the dealers lose every copy, so nothing can be ordered and the epoch goes on.
// Once the bits are put right, nothing is lost.
func TestSecretsBeyondMendingAreKept(t *testing.T) {
	c := newCluster(t)
	c.save(3, 100)
	dealers := c.dealers()
	paths := slices.Concat(c.secretsFiles(dealers[0]), c.secretsFiles(dealers[1]))
	flipAndRestart := func() {
		c.kill(c.Nodes()...)
		for _, path := range paths {
			c.flip(path, 10)
		}
		c.start(c.Nodes()...)
	}
	flipAndRestart()
	c.waitCaughtUp(dealers[:2]...) // the others cannot: a height counts only under a voting key
	c.eventually(func() error { return c.readEach(patience) })
	flipAndRestart()
	c.carriesOn(dealers...)
}

func (c *cluster) waitCaughtUp(nodes ...devnet.Process) {
	c.t.Helper()
	c.eventually(func() error {
		for _, p := range nodes {
			if s := c.status(p); s == nil || !s.CaughtUp {
				return fmt.Errorf("%s has not caught up", p.Name)
			}
		}
		return nil
	})
}
