package rot

import (
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"tidewater.example/sealed/internal/base/testkit/knownbug"
	"tidewater.example/sealed/internal/net/remote"
)

// Each loss leaves no copy of something that the ledger needs. The controls, in which one copy is
// left or put back, are TestNobodyDeniesALastBlockThatEveryNodeHasDamaged, TestSecretsBeyondMendingAreKept
// and TestADealerWithoutItsEngineFolderAbstainsAndComesBack.
func TestTheLedgerGoesOnAfterALossOfEveryCopy(t *testing.T) {
	t.Parallel()
	for name, lose := range map[string]func(c *cluster){
		"a block on every node": func(c *cluster) {
			block := blockAt(c.issueGrant())
			c.save(1, 100)
			c.blackout()
			for _, p := range c.Nodes() {
				c.rot(p, block)
			}
		},
		"the keys of more than a third of the dealers": func(c *cluster) {
			dealers := c.dealers()
			c.blackout()
			for _, path := range slices.Concat(c.secretsFiles(dealers[0]), c.secretsFiles(dealers[1])) {
				c.must(os.Remove(path))
			}
		},
		"their signing records and watermarks": func(c *cluster) {
			dealers := c.dealers()
			c.blackout()
			for _, p := range dealers[:2] {
				c.must(os.RemoveAll(filepath.Join(c.DataDir(p), "engine")))
				c.must(os.Remove(c.markPath(p)))
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			knownbug.Fails(t, 96, `no quorum of dealers votes again`, func(t *testing.T) {
				t.Run("cluster", func(t *testing.T) {
					c := newWarmCluster(t)
					lose(c)
					c.start(c.Processes...)
					c.must(c.WaitListening(c.within(patience), c.Nodes()...))
					c.expectAQuorumToVote(5 * time.Second)
				})
			})
		})
	}
}

func (c *cluster) expectAQuorumToVote(within time.Duration) {
	c.t.Helper()
	for end := time.Now().Add(within); time.Now().Before(end); time.Sleep(100 * time.Millisecond) {
		statuses := c.Statuses(c.within(patience), c.Nodes())
		voting := slices.DeleteFunc(statuses, func(s *remote.StatusReply) bool { return s == nil || !s.Voting })
		if len(voting) >= c.Genesis.Size().Quorum() {
			return
		}
	}
	c.t.Error("no quorum of dealers votes again")
}
