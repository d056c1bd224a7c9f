package archiver

import (
	"context"
	"sync/atomic"
	"testing"
	"time"

	"tidewater.example/sealed/internal/storage/archive"
	"tidewater.example/sealed/internal/storage/cold"
	"tidewater.example/sealed/internal/storage/disk/disktest"
	"tidewater.example/sealed/internal/storage/watermark"
)

// halfDropped returns a stopped node that has dropped some volumes into an archive, and has more to drop.
func (r *rig) halfDropped(a archive.Archive) (m *member, dropped uint64) {
	mem := disktest.NewMem()
	r.fill(mem, 0)
	m = r.open(mem, 0, a)
	m.HotVolumes = 5
	m.run()
	time.Sleep(settle)
	dropped = m.Store.Base().Volumes
	if dropped == 0 || dropped >= droppable {
		r.t.Fatalf("it has dropped %d volumes", dropped)
	}
	m.stop()
	return m, dropped
}

func TestNothingIsDroppedIntoAnArchiveToWhichTheNodeHasNotMoved(t *testing.T) {
	for _, remedy := range []string{"a correction", "a move", "abandoning the old one"} {
		t.Run(remedy, func(t *testing.T) {
			simulate(t, func(t *testing.T, r *rig) {
				home, stray := newBucket(), elsewhere{newBucket()}
				m, dropped := r.halfDropped(home)
				for range 2 { // the first run has refilled it
					m = m.restart(stray)
					time.Sleep(settle)
					m.wantDropped(dropped)
				}
				switch remedy {
				case "a correction":
					m = m.restart(home)
				case "a move":
					home.set(down)
					m = m.restart(home, stray)
					m.untilMoved()
					m = m.restart(stray)
				default:
					m.stop()
					m = r.openMarked(m.fsys, 0, m.Verified(), stray)
					m.Abandoned = home.String()
					m.strayed = m.checkHome(m.Verified())
					m.run()
				}
				time.Sleep(settle)
				m.wantDropped(droppable)
			})
		})
	}
}

func TestAStaleConfigLeadsNoDropIntoAnArchiveThatWasLeft(t *testing.T) {
	for _, move := range []string{"finished", "called off"} {
		t.Run(move, func(t *testing.T) {
			simulate(t, func(t *testing.T, r *rig) {
				var left, kept archive.Archive = newBucket(), elsewhere{newBucket()}
				m, dropped := r.halfDropped(left)
				reopen := func(archives ...archive.Archive) {
					m.stop()
					m = r.openMarked(m.fsys, 0, m.Verified(), archives...)
					m.HotVolumes = 5 // so that no drop tells the two apart
					m.run()
					time.Sleep(settle)
				}
				reopen(left, kept)
				if move == "called off" {
					left, kept = kept, left
				}
				reopen(kept)
				if wiped := (planner{options: new(Options), sites: []*cold.Site{{Archive: left}}}); wiped.checkHome(m.Verified()) == nil {
					t.Error("a node that has lost its data folder would drop into the archive that it has left")
				}
				m = m.restart(left)
				time.Sleep(settle)
				m.wantDropped(dropped)
				m = m.restart(kept)
				time.Sleep(settle)
				m.wantDropped(droppable)
			})
		})
	}
}

func TestOnlyTheArchivesThatTookTheLastDropAreHome(t *testing.T) {
	moved := watermark.Verified{Archives: []watermark.ReadBack{{Archive: "elsewhere", Volumes: 9}, {Archive: "bucket", Volumes: 4}}}
	for dropped, home := range map[uint64]bool{9: false, 12: false, 4: true} {
		p := planner{options: new(Options), sites: []*cold.Site{{Archive: newBucket()}}, droppedBefore: dropped}
		if err := p.checkHome(moved); (err == nil) != home {
			t.Errorf("back on the archive that it has left, with %d volumes dropped: %v", dropped, err)
		}
	}
}

// An enclosing bucket holds the files of any other, for as long as that is set.
type enclosing struct {
	*bucket
	encloses *atomic.Bool
}

func (enclosing) Contains(archive.Archive) bool { return false }

func (e enclosing) Encloses(context.Context, archive.Archive, archive.Copy) (bool, error) {
	return e.encloses.Load(), nil
}

func TestAMoveToAnArchiveWhoseFilesLieInTheOldOneDoesNotEnd(t *testing.T) {
	simulate(t, func(t *testing.T, r *rig) {
		old := enclosing{newBucket(), new(atomic.Bool)}
		old.encloses.Store(true)
		m, dropped := r.halfDropped(old)
		m = m.restart(old, elsewhere{newBucket()})
		for range settle / time.Second {
			if time.Sleep(time.Second); m.moved() {
				t.Fatalf("the gauges say that the old archive may go: %+v", m.count())
			}
		}
		m.wantDropped(dropped)
		old.encloses.Store(false)
		m.untilMoved()
	})
}
