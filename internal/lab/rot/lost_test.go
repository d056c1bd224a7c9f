package rot

import (
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"tidewater.example/sealed/client"
	"tidewater.example/sealed/internal/net/remote"
	"tidewater.example/sealed/internal/node"
	"tidewater.example/sealed/internal/ops/devnet"
)

// loseBatch rots the oldest batch's column in every pool but the last, on stopped nodes. It
// also removes their spare columns, from which they would mend it.
// It returns the damaged records by node. A second flip of each brings the batch back.
func (c *cluster) loseBatch(column recordKey) map[devnet.Process]record {
	damaged := make(map[devnet.Process]record)
	for _, p := range c.Nodes() {
		c.must(os.RemoveAll(filepath.Join(c.DataDir(p), node.SparesDir)))
		for _, r := range c.records(p, columnRecord) {
			if r.recordKey == column && p.Seat < seats-1 {
				damaged[p] = r
				c.flip(r.path, r.offset+r.size-5)
			}
		}
	}
	return damaged
}

// waitAll returns once the status of each of the nodes passes a test.
func (c *cluster) waitAll(nodes []devnet.Process, what string, test func(*remote.StatusReply) bool) {
	c.t.Helper()
	c.eventually(func() error {
		for _, p := range nodes {
			if s := c.status(p); s == nil || !test(s) {
				return fmt.Errorf("%s %s: %+v", p.Name, what, s)
			}
		}
		return nil
	})
}

// writeOff takes a write-off through the authority's commands.
func (c *cluster) writeOff(position uint64) {
	c.t.Helper()
	proposal := filepath.Join(c.t.TempDir(), "proposal.json")
	authority := func(args ...string) {
		c.t.Helper()
		_, err := c.run(append(append([]string{"authority"}, args...), "--genesis", c.GenesisPath(), "--roster", c.RosterPath())...)
		c.must(err)
	}
	authority("propose", "write-off", fmt.Sprint(position), "--out", proposal)
	for i := range c.Genesis.Authority.Threshold {
		authority("sign", "--key", filepath.Join(c.Dir, "authority", fmt.Sprint("key", i)), proposal)
	}
	authority("apply", proposal)
}

func TestALostBatchIsWrittenOff(t *testing.T) {
	c := newCluster(t, fastScrub)
	lost := c.save(1, 2000)[0]
	c.chill()
	c.handover()
	_, column := c.firstBatch()
	c.waitFit(c.Nodes()...)
	c.stop(c.Nodes()...)
	damaged := c.loseBatch(column)
	c.start(c.Nodes()...)

	// Operators are told what is lost, and no node that lacks it is called ready.
	for p := range damaged {
		c.waitAll([]devnet.Process{p}, "names no batch", func(s *remote.StatusReply) bool { return s.Stuck.Count == 1 })
		out, err := c.run("status", "--genesis", c.GenesisPath(), "--node", p.Address)
		if err != nil || !strings.Contains(string(out), fmt.Sprintf("positions %d, batch %x", lost.Position, column.batch)) || strings.Contains(string(out), "ready") {
			t.Fatalf("the status of %s is %s (%v)", p.Name, out, err)
		}
		response, err := http.Get(p.LocalMonitor() + "/readyz")
		c.must(err)
		response.Body.Close()
		if response.StatusCode != http.StatusServiceUnavailable {
			t.Fatalf("/readyz of %s gives %s", p.Name, response.Status)
		}
	}
	// Dealers that restart with the loss known go on voting. Enough blocks follow that no
	// winner could overlook the batch as a recent one.
	c.kill(c.dealers()...)
	c.start(c.Nodes()...)
	c.save(45, 100)
	if err := c.settle(3 * time.Second); err == nil {
		t.Fatal("settle went past a lost batch that is not written off")
	}

	c.waitAll(c.pool(0), "is stocked", func(s *remote.StatusReply) bool { return s.Missing == 1 })
	if stocked, _ := c.metric(c.pool(0)[0], "sealed_node_stocked"); stocked != 0 {
		t.Fatal("the lost batch would not hold up a handover")
	}
	before := c.held(c.pool(seats - 1)[0])
	c.writeOff(lost.Position)
	c.handover()
	c.waitAll(c.Nodes(), "has holes", func(s *remote.StatusReply) bool { return s.Stuck.Count == 0 && s.Damaged == 0 })
	after := c.held(c.pool(seats - 1)[0])
	maps.DeleteFunc(before, func(k recordKey, _ bool) bool { return after[k] })
	if len(before) > 0 {
		t.Errorf("the write-off deleted %v", before)
	}
	c.checkGapIsNamed(lost)

	// Nothing was deleted, so a disk that recovers brings the trade back to everyone.
	for p, r := range damaged {
		if p.Seat == 0 {
			c.flip(r.path, r.offset+r.size-5)
		}
	}
	for _, p := range c.Nodes() {
		c.waitMended(p, column)
	}
	c.waitWhole()
}

// checkGapIsNamed checks how each kind of reader reports the first trade, which is written off.
func (c *cluster) checkGapIsNamed(lost trade) {
	c.t.Helper()
	want := c.trades()
	settle := func(format string) []string {
		out, err := c.run("settle", "--profile", c.ProfileDir(devnet.Settlement), "--format", format)
		c.must(err)
		return strings.Split(strings.TrimSpace(string(out)), "\n")
	}
	lines := settle("json")
	if len(lines) != len(want) {
		c.t.Fatalf("settle printed %d lines for %d trades", len(lines), len(want))
	}
	for i, line := range lines {
		var got struct {
			Position uint64
			ID, Kind string
			Data     []byte
		}
		c.must(json.Unmarshal([]byte(line), &got))
		isLost := want[i].Position == lost.Position
		if got.Position != want[i].Position || got.ID != want[i].ID.String() || (got.Kind == "written_off") != isLost ||
			!isLost && string(got.Data) != string(want[i].body) {
			c.t.Fatalf("line %d of settle is %.200s", i+1, line)
		}
	}
	csv := settle("csv")
	if len(csv) != 1+len(want) || !strings.HasPrefix(csv[1], fmt.Sprint(lost.Position, ",", lost.ID, ",")) || !strings.Contains(csv[1], ",written_off,") {
		c.t.Fatalf("settle printed %d lines of CSV, and begins %.200s", len(csv), csv[1])
	}
	_, err := c.member(recipient).Read(c.within(patience), lost.ID)
	if !errors.Is(err, client.ErrWrittenOff) {
		c.t.Fatalf("reading the lost trade: %v", err)
	}
}

// A batch is lost just as the committee changes. The new dealers will not vote without it,
// and the decree that writes it off needs their votes.
func TestAWriteOffReachesACommitteeThatCannotVote(t *testing.T) {
	c := newCluster(t, fastScrub)
	c.chill()
	lost := c.trades()[0]
	_, column := c.firstBatch()
	c.stop(c.Nodes()...)
	c.loseBatch(column)
	c.start(c.Nodes()...)
	for seat := range seats - 1 {
		c.waitAll(c.pool(seat), "has not noticed", func(s *remote.StatusReply) bool { return s.Damaged == 1 })
	}
	// The batch is among the last 64 blocks, so the winners offer keys and count on fetching it.
	epoch := c.status(c.Nodes()[0]).Epoch
	c.eventually(func() error {
		if s := c.status(c.Nodes()[0]); s != nil && s.Epoch > epoch {
			return nil
		}
		return errors.Join(errors.New("the epoch has not closed"), c.CallRound(c.within(patience), 2))
	})
	c.waitAll(c.pool(0), "names no batch", func(s *remote.StatusReply) bool { return s.Stuck.Count == 1 })
	if s := c.status(c.Nodes()[0]); s.TipEpoch == s.Epoch {
		t.Fatal("the new committee signed without the batch, and with no decree")
	}
	c.writeOff(lost.Position)
	c.save(1, 100)
	c.checkGapIsNamed(lost)
}
