package rot

import (
	"fmt"
	"strings"
	"testing"
)

// Without the command this is the first case of TestTheLedgerGoesOnAfterALossOfEveryCopy.
func TestMendRebuildsRecordsThatAreDamagedOnEveryNode(t *testing.T) {
	c := newWarmCluster(t)
	height := c.issueGrant()
	c.save(1, 100)
	manifest, _ := c.firstBatch()
	args := []string{"mend", "--genesis", c.GenesisPath()}
	for _, p := range c.Nodes() {
		args = append(args, c.DataDir(p))
	}
	if _, err := c.run(args...); err == nil || !strings.Contains(err.Error(), "another process") {
		t.Fatalf("on the folder of a running node: %v", err)
	}

	c.blackout()
	for i, p := range c.Nodes() {
		for _, r := range c.records(p) {
			if r.recordKey != blockAt(height) && r.recordKey != manifest {
				continue
			}
			for offset := range 32 {
				c.flip(r.path, r.offset+i*r.size/len(c.Nodes())+offset)
			}
		}
		if held := c.held(p); held[blockAt(height)] || held[manifest] {
			t.Fatalf("%s still has an intact copy", p.Name)
		}
	}
	out, err := c.run(args...)
	c.must(err)
	if !strings.Contains(string(out), fmt.Sprintf("Mended block %d.", height)) {
		t.Errorf("it printed:\n%s", out)
	}
	t.Logf("%s", out)
	c.recovers()
}
