package rot

import (
	"fmt"
	"maps"
	"os"
	"slices"
	"testing"

	"tidewater.example/sealed/internal/ops/devnet"
)

// fastScrub makes every node begin a pass of its scrub each second.
func fastScrub(o *devnet.Options) { o.ScrubEverySeconds = 1 }

// firstBatch returns the keys of the manifest and the column of the oldest batch.
func (c *cluster) firstBatch() (manifest, column recordKey) {
	id := c.records(c.dealers()[0], manifestRecord)[0].batch
	return recordKey{kind: manifestRecord, batch: id}, recordKey{kind: columnRecord, batch: id}
}

// waitMended returns once a node's files hold these records intact, and it reports no damage.
func (c *cluster) waitMended(p devnet.Process, keys ...recordKey) {
	c.t.Helper()
	c.eventually(func() error {
		held := c.held(p)
		if lacking := slices.DeleteFunc(slices.Clone(keys), func(k recordKey) bool { return held[k] }); len(lacking) > 0 {
			return fmt.Errorf("%s lacks %d records, such as %v", p.Name, len(lacking), lacking[0])
		}
		if s := c.status(p); s == nil || s.Damaged > 0 {
			return fmt.Errorf("%s reports damage: %+v", p.Name, s)
		}
		return c.unfit(p)
	})
}

// waitMetric returns once a node's metric has reached a value.
func (c *cluster) waitMetric(p devnet.Process, name string, least float64) {
	c.t.Helper()
	c.eventually(func() error {
		if value, _ := c.metric(p, name); value < least {
			return fmt.Errorf("%s of %s is %v, want at least %v", name, p.Name, value, least)
		}
		return nil
	})
}

func TestTheScrubMendsColdRotWithNoReader(t *testing.T) {
	c := newCluster(t, fastScrub)
	first := c.save(1, 2000)[0]
	c.chill()
	manifest, column := c.firstBatch()
	for _, victim := range []devnet.Process{c.dealers()[0], c.standbys()[1]} {
		snapshot := c.records(victim, snapshotRecord)[0].recordKey
		for _, key := range []recordKey{blockAt(first.Height), manifest, column, snapshot} {
			c.rot(victim, key)
		}
		c.waitMended(victim, blockAt(first.Height), manifest, column)
		c.waitMetric(victim, "sealed_scrub_found_total", 3)
		c.waitMetric(victim, "sealed_node_mended_records_total", 4)
		if len(c.records(victim, snapshotRecord)) == 0 {
			t.Errorf("%s has no intact snapshot", victim.Name)
		}
	}
	c.waitWhole()
}

// One batch rots in one pool after another, with a handover after each. Unless each pool
// is mended in time, too few columns are left in the end.
func TestColdRotDoesNotGatherAcrossPools(t *testing.T) {
	c := newCluster(t, fastScrub)
	c.save(1, 2000)
	c.chill()
	_, column := c.firstBatch()
	for seat := range seats - 1 {
		pool := c.pool(seat)
		c.stop(pool...)
		for _, p := range pool {
			c.rot(p, column)
		}
		c.start(pool...)
		for _, p := range pool {
			c.waitMended(p, column)
		}
		c.handover()
	}
	c.waitWhole()
}

// A dealer loses cold files that held at least 40 blocks. It must not call itself fit
// while it cannot fetch them, and must then mend the whole hole with no reader's help.
func TestADealerMendsAHoleOfManyColdBlocks(t *testing.T) {
	c := newCluster(t, fastScrub)
	lost := c.save(42, 100)
	c.chill()
	victim := c.dealers()[0]
	c.stop(c.Nodes()...)
	before, files := c.held(victim), make(map[string]bool)
	for _, r := range c.records(victim, blockRecord) {
		if r.height >= lost[0].Height && r.height <= lost[len(lost)-1].Height {
			files[r.path] = true
		}
	}
	for path := range files {
		c.must(os.Remove(path))
	}

	c.start(victim)
	c.waitMetric(victim, "sealed_node_damaged_records", 40)
	c.start(c.Nodes()...)
	maps.DeleteFunc(before, func(k recordKey, _ bool) bool { return k.kind == snapshotRecord })
	c.waitMended(victim, slices.Collect(maps.Keys(before))...)
	_, err := c.run("log", "--genesis", c.GenesisPath(), "--node", victim.Address)
	c.must(err)
}
