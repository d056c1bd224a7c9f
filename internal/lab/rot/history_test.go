package rot

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"tidewater.example/sealed/internal/net/remote"
	"tidewater.example/sealed/internal/node"
	"tidewater.example/sealed/internal/ops/devnet"
	"tidewater.example/sealed/internal/protocol/genesis"
	"tidewater.example/sealed/internal/protocol/ledger"
	"tidewater.example/sealed/internal/storage/disk"
	"tidewater.example/sealed/internal/storage/signing"
	"tidewater.example/sealed/internal/storage/watermark"
)

// blackout kills every process once each node has every trade. The gateway is
// among them, so that it cannot answer from what it remembers.
func (c *cluster) blackout() {
	c.t.Helper()
	c.waitFit(c.Nodes()...)
	c.kill(c.Processes...)
}

// blackoutAtATrade is a blackout at which the last block is that of a new trade.
func (c *cluster) blackoutAtATrade() (last recordKey) {
	c.t.Helper()
	return c.blackoutAt(func() uint64 { return c.save(1, 2000)[0].Height })
}

// blackoutAt is a blackout at which the last block is the one that addBlock has made,
// and no dealer has signed for a later one. Nodes post notes of their own for a
// while after a handover, so that may take a few tries.
func (c *cluster) blackoutAt(addBlock func() (height uint64)) (last recordKey) {
	c.t.Helper()
	c.eventually(func() error {
		c.waitFit(c.Nodes()...)
		height := addBlock()
		c.blackout()
		for _, p := range c.Nodes() {
			if c.held(p)[blockAt(height+1)] || signing.SignedHeight(disk.OS, filepath.Join(c.DataDir(p), node.EngineDir)) > height {
				c.start(c.Processes...)
				return fmt.Errorf("%s went on after block %d", p.Name, height)
			}
		}
		last = blockAt(height)
		return nil
	})
	return last
}

// recovers starts every process, and demands that with no further help no answer
// is wrong, every trade comes back, and saving goes on.
func (c *cluster) recovers() {
	c.t.Helper()
	c.start(c.Processes...)
	c.eventually(func() error {
		c.noneClaimsTooMuch()
		return c.unfit(c.Nodes()...)
	})
	c.waitWhole()
	c.save(1, 100)
	for _, p := range c.Nodes() {
		if aside := c.files(p, "history.*"); len(aside) > 0 {
			c.t.Errorf("%s set its history aside: %v", p.Name, aside)
		}
	}
}

// noneClaimsTooMuch fails the test if a node that lacks a saved trade says that it has caught up.
func (c *cluster) noneClaimsTooMuch() {
	c.t.Helper()
	saved := uint64(len(c.trades()))
	for i, s := range c.Statuses(context.Background(), c.Nodes()) {
		if s != nil && (s.CaughtUp || s.Voting) && s.Trades < saved {
			c.t.Fatalf("ROLLED BACK: %s has caught up with %d of %d trades", c.Nodes()[i].Name, s.Trades, saved)
		}
	}
}

// waitHeld returns once a node's log has an intact copy of each record.
func (c *cluster) waitHeld(p devnet.Process, keys ...recordKey) {
	c.t.Helper()
	c.eventually(func() error {
		held := c.held(p)
		if i := slices.IndexFunc(keys, func(key recordKey) bool { return !held[key] }); i >= 0 {
			return fmt.Errorf("%s lacks %v", p.Name, keys[i])
		}
		return nil
	})
}

// Each node has one flipped bit, each in another recent block.
func TestScatteredBlocks(t *testing.T) { scatteredBlocks(t, false) }

func TestScatteredBlocksBeforeAHandover(t *testing.T) { scatteredBlocks(t, true) }

func scatteredBlocks(t *testing.T, handover bool) {
	c := newWarmCluster(t)
	saved := c.save(2*seats+4, 2000)
	if handover {
		c.handover()
		c.save(3, 2000)
	}
	nodes := slices.Concat(c.standbys(), c.dealers())
	c.blackout()
	for i, p := range nodes {
		c.rot(p, blockAt(saved[i].Height))
	}
	c.recovers()
}

// Each block is left on one node, and so mostly beyond a hole in that node's history.
func TestNodesWithDifferentHolesMendOneAnother(t *testing.T) {
	c := newWarmCluster(t)
	saved := c.save(2*seats, 2000)
	c.blackout()
	for i, p := range c.Nodes() {
		for j, trade := range saved {
			if i != j {
				c.rot(p, blockAt(trade.Height))
			}
		}
	}
	c.recovers()
}

// No log can supply the last block, but each dealer has it beside its watermark.
func TestALastBlockThatEveryLogHasDamagedIsMended(t *testing.T) {
	c := newWarmCluster(t)
	c.save(2, 2000)
	last := c.blackoutAtATrade()
	for _, p := range c.Nodes() {
		c.rot(p, last)
	}
	c.recovers()
}

// No later block shows that the last one is missing, and no node can supply it.
func TestNobodyDeniesALastBlockThatEveryNodeHasDamaged(t *testing.T) {
	c := newWarmCluster(t)
	c.save(2, 2000)
	keeper := c.standbys()[0]
	last := c.blackoutAtATrade()
	records := c.records(keeper)
	kept := records[slices.IndexFunc(records, func(r record) bool { return r.recordKey == last })]
	whole := c.contents(kept.path)
	for _, p := range c.Nodes() {
		c.rot(p, last)
		c.must(os.RemoveAll(c.KeyPath(p) + ".tip" + watermark.Suffix))
	}
	c.start(c.Processes...)
	c.must(c.WaitListening(c.within(patience), c.Nodes()...))
	if err := c.readBack(2 * time.Second); err == nil {
		t.Fatal("every trade was read with no copy of the last block")
	}
	c.noneClaimsTooMuch()

	// One good copy, on a standby, is enough.
	c.kill(keeper)
	c.must(os.WriteFile(kept.path, whole, 0o600))
	c.recovers()
}

// One bit of the format file is flipped on each node, each in another place.
func TestScatteredFormat(t *testing.T) {
	c := newCluster(t)
	c.save(6, 2000)
	c.blackout()
	for i, p := range c.Nodes() {
		c.flip(c.file(p, "history/format", 0), i*12/(2*seats-1))
	}
	c.recovers()
}

// Each node has one flipped bit, each in another cold block with a decree of this
// epoch. Half of them have also lost the snapshot from which the state is rebuilt.
func TestScatteredNotes(t *testing.T) {
	c := newCluster(t)
	c.save(2, 2000)
	var decrees []recordKey
	for range c.Nodes() {
		decrees = append(decrees, blockAt(c.issueGrant()))
	}
	c.chill()
	c.blackout()
	snapshot := c.records(c.Nodes()[0], snapshotRecord)[0].recordKey
	for i, p := range c.Nodes() {
		c.rot(p, decrees[i])
		if i%2 == 0 {
			c.rot(p, snapshot)
		}
	}
	c.recovers()
	for i, p := range c.Nodes() {
		c.waitHeld(p, decrees[i], snapshot)
		if got := c.status(p).Decrees; got != 1+uint64(len(decrees)) { // the first named the roster
			t.Errorf("%s knows of %d decrees", p.Name, got)
		}
	}
}

// issueGrant has the authority issue a grant, and returns the block that holds it.
func (c *cluster) issueGrant() (height uint64) {
	c.t.Helper()
	witness := c.Nodes()[0]
	number := c.status(witness).Decrees + 1
	seed, err := c.Seed()
	c.must(err)
	_, key := seed.Keys(fmt.Sprint("auditor", number)).GrantKey()
	decree := ledger.Decree{Number: number, Act: ledger.IssueGrant, Grant: genesis.Grant{Key: key, From: 1}}
	c.eventually(func() error {
		if s := c.status(witness); s != nil && s.Decrees == number {
			height = s.Height
			return nil
		}
		return fmt.Errorf("decree %d is not ordered: %v", number, c.Decree(c.within(patience), decree))
	})
	// Other notes may have made later blocks, which no restart needs to read.
	for ; ; height-- {
		reply, err := c.Remote(witness).Blocks(c.within(patience), remote.BlocksRequest{Height: height})
		c.must(err)
		if slices.ContainsFunc(reply.Blocks[0].Body.Notes, func(n ledger.Note) bool { return n.Decree != nil && n.Decree.Number == number }) {
			return height
		}
	}
}

// The hole takes in the block that closed an epoch, which names the committee whose
// seal is on the blocks above it. One failed read must be enough to mend it all.
func TestAHoleAcrossAHandoverIsMendedToItsEnds(t *testing.T) {
	c := newCluster(t)
	first := c.save(2, 2000)[0].Height
	c.handover()
	last := c.save(2, 2000)[1].Height
	c.chill()
	victim := c.standbys()[0]
	c.stop(victim)
	var hole []recordKey
	for height := first; height <= last; height++ {
		hole = append(hole, blockAt(height))
		c.rot(victim, blockAt(height))
	}
	c.start(victim)
	c.waitFit(victim)
	c.Remote(victim).Blocks(c.within(patience), remote.BlocksRequest{Height: last - 1})
	c.waitHeld(victim, hole...)
}

// cutBefore truncates a node's log where a record starts, so that nothing in the log shows the loss.
func (c *cluster) cutBefore(p devnet.Process, key recordKey) {
	c.t.Helper()
	records := c.records(p)
	r := records[slices.IndexFunc(records, func(r record) bool { return r.recordKey == key })]
	c.must(os.Truncate(r.path, int64(r.offset)))
}

// Only the dealers' signing records show that the ledger went further. The only whole
// logs are those of two standbys, which is the fewest whose columns rebuild a batch,
// and they are down at first.
func TestSigningRecordsKeepTruncatedLogsFromRollingBack(t *testing.T) {
	c := newWarmCluster(t)
	saved := c.save(6, 2000)
	keepers := c.standbys()[:2]
	others := c.Where(func(p devnet.Process) bool { return !slices.Contains(keepers, p) })
	c.blackoutAt(func() uint64 {
		height := c.issueGrant() // a signature vouches for the blocks before its own, and the next test is about that one
		for _, p := range keepers {
			c.waitHeld(p, blockAt(height))
		}
		return height
	})
	for _, p := range others {
		if !p.IsGateway() {
			c.cutBefore(p, blockAt(saved[2].Height))
		}
	}
	c.start(others...)
	c.must(c.WaitListening(c.within(patience), others...))
	if err := c.readBack(2 * time.Second); err == nil {
		t.Fatal("every trade was read with the last blocks on no running node")
	}
	c.noneClaimsTooMuch()
	c.recovers()
}

// No log shows that the last block was ever stored. Its voters are still locked on
// it, so they deny nothing, and decide the same block again.
func TestALastBlockThatEveryLogHasLostIsDecidedAgain(t *testing.T) {
	c := newWarmCluster(t)
	c.save(2, 2000)
	last := c.blackoutAtATrade()
	for _, p := range c.Nodes() {
		c.cutBefore(p, last)
	}
	c.start(c.Processes...)
	c.waitWhole()
	c.save(1, 100)
}
