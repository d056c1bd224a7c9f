//go:build !race

package sim

import (
	"testing"
	"time"

	"tidewater.example/sealed/internal/base/testkit/knownbug"
	"tidewater.example/sealed/internal/node"
	"tidewater.example/sealed/internal/storage/disk"
)

// A dealer is away while the others drop volumes, and returns while their archives are not mounted. Another then stops.
func returnWithoutArchives(t *testing.T, givenUp bool) {
	Run(t, Options{Seats: 4, Archives: true}, func(t *testing.T, c *Cluster) {
		r, away, others := newHandoverRig(t, c), c.Nodes()[3], c.Nodes()[:3]
		away.Crash()
		for range 3 {
			must(t, r.save(time.Minute))
			must(t, r.save(time.Minute))
			r.draw(others[0])
		}
		time.Sleep(20 * time.Second)
		for _, p := range others {
			p.Crash()
			must(t, c.shelf.RemoveAll(p.Archives[0]))
			must(t, disk.WriteAnew(c.shelf, p.Archives[0], nil)) // a file in place of the folder, so that no refill succeeds
			if givenUp {
				p.Tamper(func(fsys disk.FS) { must(t, fsys.RemoveAll(fsys.PathJoin(r.DataDir(p.Process), node.KeptDir))) })
			}
		}
		others[0].Start()
		others[1].Start()
		others[2].Start()
		away.Start()
		if !r.within(30*time.Second, func() bool { return away.Status().Dealing }) {
			t.Fatalf("it needs a block that only archives have\n%s", r.describe())
		}
		others[2].Crash()
		must(t, r.save(time.Minute))
	})
}

func TestADealerThatWasAwaySavesTradesThoughEveryOtherArchiveFails(t *testing.T) {
	t.Parallel()
	returnWithoutArchives(t, false)
}

func TestADealerThatWasAwayForLongerThanVolumesAreKeptReturns(t *testing.T) {
	t.Parallel()
	knownbug.Fails(t, 406, `it needs a block that only archives have`, func(t *testing.T) { returnWithoutArchives(t, true) })
}

// Spares last by rounds, and volumes by epochs.
func TestASpareIsServedAfterItsManifestWasDropped(t *testing.T) {
	t.Parallel()
	Run(t, Options{Seats: 7, Archives: true}, func(t *testing.T, c *Cluster) {
		r, nodes := newHandoverRig(t, c), c.Nodes()
		holder := nodes[2]
		nodes[0].Crash()
		nodes[1].Crash()
		must(t, r.saveLarge(24)) // a manifest leaves the disk only with its whole file
		r.renewFor(holder)
		r.renewFor(nodes[3])
		r.require("a drop", func() bool {
			_, err := holder.Disk().Stat(holder.Disk().PathJoin(r.DataDir(holder.Process), node.HistoryDir, "base"))
			return err == nil
		})
		time.Sleep(5 * time.Second)
		for _, p := range nodes[2:] {
			p.Crash()
		}
		holder.Start() // with no manifest in its cache
		nodes[0].Start()
		r.require("its columns", func() bool {
			s := nodes[0].Status()
			return s.Height >= holder.Status().Height && !r.within(3*time.Second, func() bool { return nodes[0].Status().Missing > 0 })
		})
	})
}

// A dealer's archive fails, more trades grow old, and the dealer is wiped. Its columns of those are then nowhere.
func wipeInAnOutage(t *testing.T, test func(r *handoverRig, wiped *Process)) {
	Run(t, Options{Seats: 4, Archives: true}, func(t *testing.T, c *Cluster) {
		r, p := newHandoverRig(t, c), c.Nodes()[3]
		r.dropHistory()
		p.Crash()
		must(t, c.shelf.RemoveAll(p.Archives[0]))
		must(t, disk.WriteAnew(c.shelf, p.Archives[0], nil)) // a file in place of the folder fails every call
		p.Start()
		r.dropHistory()
		p.Wipe()
		p.Start()
		time.Sleep(time.Minute)
		test(r, p)
	})
}

func TestAWipedDealerDoesNotVoteWithoutColumnsThatItNeverArchived(t *testing.T) {
	t.Parallel()
	wipeInAnOutage(t, func(r *handoverRig, wiped *Process) {
		_, err := wiped.Disk().Stat(wiped.Disk().PathJoin(r.DataDir(wiped.Process), node.HistoryDir, "owing"))
		if wiped.Status().Voting && err == nil {
			r.t.Errorf("it votes while it owes those volumes\n%s", r.describe())
		}
	})
}

func TestAWipedDealerReplaysWhatItsFailingArchiveMayLack(t *testing.T) {
	t.Parallel()
	knownbug.Fails(t, 542, `it waits for its archive`, func(t *testing.T) {
		wipeInAnOutage(t, func(r *handoverRig, wiped *Process) {
			if !wiped.Status().Voting {
				r.t.Error("it waits for its archive")
			}
		})
	})
}
