package archiver

import (
	"context"
	"errors"
	"maps"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"tidewater.example/sealed/internal/protocol/ledger"
	"tidewater.example/sealed/internal/storage/archive"
	"tidewater.example/sealed/internal/storage/disk"
	"tidewater.example/sealed/internal/storage/disk/disktest"
	"tidewater.example/sealed/internal/storage/volume"
	"tidewater.example/sealed/internal/storage/watermark"
)

// elsewhere is a bucket of another name.
type elsewhere struct{ *bucket }

func (elsewhere) String() string { return "elsewhere" }

// settled returns a node that has dropped all that it can into an archive.
func (r *rig) settled(a archive.Archive) *member {
	m := r.start(0, a)
	time.Sleep(settle)
	m.wantVerdict("with a whole archive", true, true)
	return m
}

func (m *member) wantVerdict(when string, whole, fit bool) {
	m.rig.t.Helper()
	if (m.Whole() == nil) != whole || (m.Fit() == nil) != fit {
		m.rig.t.Fatalf("%s, Whole says %v, and Fit says %v", when, m.Whole(), m.Fit())
	}
}

// moved is the guide's sign that an old archive may go.
func (m *member) moved() bool {
	c := m.count()
	return c.lost == 0 && c.unlisted == 0 || c.unproven[1] == 0
}

// spoil changes the first copy of some volumes' files of columns.
func (m *member) spoil(b *bucket, change func([]byte) []byte, numbers ...uint64) {
	b.with(func() {
		for _, n := range numbers {
			copies := b.copies[m.catalogue.At(n).Name(m.Genesis.ID(), volume.Kind(m.seat))]
			copies[0] = change(copies[0])
		}
	})
}

var spoilers = map[string]func([]byte) []byte{
	"emptied":   func([]byte) []byte { return nil },
	"cut short": func(data []byte) []byte { return data[:len(data)/2] },
	"zeroed":    func(data []byte) []byte { return make([]byte, len(data)) },
	"flipped":   func(data []byte) []byte { data[100] ^= 1; return data },
}

func TestAListedFileIsNoProof(t *testing.T) {
	for way, change := range spoilers {
		t.Run(way+" before a wipe", func(t *testing.T) {
			simulate(t, func(t *testing.T, r *rig) {
				b := newBucket()
				former := r.settled(b)
				m := r.openMarked(former.adopted(), 0, former.Verified(), b)
				former.stop()
				r.peersAway.Store(true)
				m.spoil(b, change, 2)
				m.run()
				time.Sleep(settle)
				m.wantVerdict("without a file", false, false)
				r.peersAway.Store(false)
				time.Sleep(settle)
				m.wantVerdict("after the refill", true, true)
			})
		})
		t.Run(way+" during a move", func(t *testing.T) {
			simulate(t, func(t *testing.T, r *rig) {
				old, next := newBucket(), elsewhere{newBucket()}
				m := r.settled(old).restart(old, next)
				time.Sleep(settle)
				m.stop()
				m.spoil(next.bucket, change, 2)
				m = m.restart(old, next)
				m.untilMoved()
				m.stop()
				r.open(m.fsys, 0, next).wantWhole()
			})
		})
	}
}

func (m *member) untilMoved() {
	m.rig.t.Helper()
	for began := time.Now(); !m.moved(); time.Sleep(time.Second) {
		if time.Since(began) > settle {
			m.rig.t.Fatalf("the move does not end: %+v", m.count())
		}
	}
}

func TestAMoveToABareMountPointDoesNotEnd(t *testing.T) {
	simulate(t, func(t *testing.T, r *rig) {
		old, fsys := newBucket(), disktest.NewMem()
		next := archive.NewFolder(fsys, "/archive")
		m := r.settled(old).restart(old, next)
		time.Sleep(settle)
		if m.moved() {
			t.Fatal("files beneath a mount point count as moved")
		}
		m = m.restart(next)
		time.Sleep(settle)
		if err := m.Whole(); !errors.Is(err, archive.ErrUnsafe) {
			t.Fatalf("on that folder alone, Whole says %v", err)
		}
		m = m.restart(old, next)
		time.Sleep(settle + time.Second/2)
		ok(t, fsys.RemoveAll("/archive"))
		labelled(t, fsys)
		m.untilMoved()
		m.stop()
		r.open(m.fsys, 0, next).wantWhole()
	})
}

// A store that does not sync loses its latest puts with its power.
func TestAMoveEndsOnlyOnceItsFilesHaveLasted(t *testing.T) {
	simulate(t, func(t *testing.T, r *rig) {
		old, next := newBucket(), elsewhere{newBucket()}
		m, began := r.settled(old).restart(old, next), time.Now()
		if m.untilMoved(); time.Since(began) < DefaultWait {
			t.Errorf("it ended after %v", time.Since(began))
		}
	})
}

func TestAMoveFromADeadArchiveEnds(t *testing.T) {
	for _, fault := range []string{down, slow} {
		t.Run(fault, func(t *testing.T) {
			simulate(t, func(t *testing.T, r *rig) {
				old, next := newBucket(), elsewhere{newBucket()}
				m := r.settled(old)
				old.set(fault)
				m = m.restart(old, next)
				time.Sleep(3 * DefaultWait) // the last sibling's turn, and the wait
				if c := m.count(); c.unproven[0] != droppable || c.unproven[1] != 0 {
					t.Fatalf("the gauges say %+v", c)
				}
				m.wantVerdict("with the new archive whole", true, true)
				m = m.restart(next)
				if m.wantWhole(); m.Store.OwesVolumes() {
					t.Error("it must read the new archive again")
				}
			})
		})
	}
}

func TestANodeWhoseArchiveIsEmptiedIsNeitherWholeNorFit(t *testing.T) {
	simulate(t, func(t *testing.T, r *rig) {
		b := newBucket()
		m := r.settled(b)
		b.set(full)
		b.with(func() { clear(b.copies) })
		time.Sleep(maxProbePause + time.Second)
		m.wantVerdict("soon after the loss", false, false)
		m = m.restart(b)
		for range 100 {
			m.wantVerdict("after a restart", false, false)
			time.Sleep(time.Second)
		}
		b.set("")
		time.Sleep(settle)
		m.wantVerdict("after the refill", true, true)
		m.wantWhole()
	})
}

func TestAMarkVouchesOnlyForItsArchive(t *testing.T) {
	simulate(t, func(t *testing.T, r *rig) {
		b, other := newBucket(), elsewhere{newBucket()}
		other.set(down)
		m := r.settled(b).restart(other)
		time.Sleep(settle)
		m.wantVerdict("with an archive that it has never read", false, false)
		if m = m.restart(b); m.Store.OwesVolumes() {
			t.Error("the mistake has cost it the mark of its true archive")
		}
	})
}

func TestAMarkThatNamesNoArchiveIsTakenOver(t *testing.T) {
	simulate(t, func(t *testing.T, r *rig) {
		b := newBucket()
		m := r.settled(b)
		m.stop()
		m.SetVerified(watermark.Verified{Archives: []watermark.ReadBack{{Volumes: droppable, Last: m.catalogue.At(droppable - 1).Hash()}}})
		if m = m.restart(b); m.Store.OwesVolumes() {
			t.Error("an upgrade has put it in debt")
		}
		time.Sleep(time.Second)
		if marks := m.Verified().Archives; len(marks) != 1 || marks[0].Archive != b.String() || marks[0].Volumes != droppable {
			t.Errorf("its mark is %+v", marks)
		}
	})
}

func TestAnArchiveThatFailsProvesNothingAndHoldsUpNoOffer(t *testing.T) {
	for _, fault := range []string{down, slow} {
		t.Run(fault, func(t *testing.T) {
			simulate(t, func(t *testing.T, r *rig) {
				b := newBucket()
				m := r.settled(b)
				b.set(fault)
				time.Sleep(maxProbePause + probeTimeout + time.Second)
				m.wantVerdict("in an outage", false, true)
				m = m.restart(b)
				time.Sleep(startGrace)
				m.wantVerdict("after a restart in an outage", false, true)
				b.set("")
				time.Sleep(time.Minute)
				m.wantVerdict("after the outage", true, true)
			})
		})
	}
}

func TestAnArchiveIsSurveyedAfterAnOutage(t *testing.T) {
	simulate(t, func(t *testing.T, r *rig) {
		b := newBucket()
		m := r.settled(b)
		b.set(down)
		time.Sleep(time.Minute)
		m.spoil(b, spoilers["flipped"], 3)
		b.set(full)
		for range 100 {
			if time.Sleep(time.Second); m.Whole() == nil {
				t.Fatal("it counts on what it knew before the outage")
			}
		}
	})
}

// If every archive fails at once, as at one provider, no refill can succeed, and no node would offer keys.
func TestALossThatNobodyCanMakeGoodHoldsUpNoOffer(t *testing.T) {
	simulate(t, func(t *testing.T, r *rig) {
		b := newBucket()
		m := r.settled(b)
		r.peersAway.Store(true)
		r.blackout.Store(true)
		b.with(func() { clear(b.copies) })
		time.Sleep(settle)
		m.wantVerdict("while it has reached nobody", false, false)
		r.blackout.Store(false)
		time.Sleep(settle)
		m.wantVerdict("once a search has failed", false, true)
	})
}

func TestAnArchiveThatLiesHoldsUpNoOffer(t *testing.T) {
	simulate(t, func(t *testing.T, r *rig) {
		b := newBucket()
		m := r.settled(b)
		b.set(lying)
		m = m.restart(b)
		time.Sleep(2 * DefaultWait)
		m.wantVerdict("once its own file has come back false", false, true)
	})
}

func TestAWriteOffEndsTheDebtOfAVolumeThatNobodyHas(t *testing.T) {
	simulate(t, func(t *testing.T, r *rig) {
		b := newBucket()
		former := r.settled(b)
		m := r.open(former.adopted(), 0, b)
		former.stop()
		r.peersAway.Store(true)
		delete(b.copies, m.catalogue.At(2).Name(r.Genesis.ID(), volume.Common))
		m.run()
		time.Sleep(settle)
		if m.wantVerdict("before the write-off", false, false); m.FoundAllBut(m.positions(1)) || !m.FoundAllBut(m.positions(2)) {
			t.Error("it would vote for a write-off of other trades, or not for one of these")
		}
		m.stop()
		r.state.WrittenOff = ledger.Spans{}.With(m.positions(2)...)
		m = m.restart(b)
		time.Sleep(settle)
		m.wantVerdict("after the write-off", true, true)
	})
}

func TestARestartForgetsNoFlaw(t *testing.T) {
	simulate(t, func(t *testing.T, r *rig) {
		b := newBucket()
		m := r.settled(b)
		b.set(full)
		b.with(func() { // no survey checks a seal's signatures
			for n := range uint64(droppable) {
				copies := b.copies[m.catalogue.At(n).Name(r.Genesis.ID(), volume.Seals)]
				copies[0] = forge(t, copies[0], flipLast)
			}
		})
		for m.scrub() == 0 {
			time.Sleep(m.ScrubEvery)
		}
		time.Sleep(time.Minute)
		m = m.restart(b)
		for range 100 {
			if time.Sleep(time.Second); m.Whole() == nil {
				t.Fatal("it has forgotten what its scrub found")
			}
		}
	})
}

// scrub makes one pass, and returns how many files it found wanting.
func (m *member) scrub() (found int) {
	for height := range uint64(len(m.rig.Blocks)) {
		damage, err := m.Scrub(m.rig.t.Context(), height+1, func(int) error { return nil })
		ok(m.rig.t, err)
		found += len(damage)
	}
	return found
}

func TestSiblingsThatScrubOnDifferentDaysReadEveryFile(t *testing.T) {
	t.Run("all have their turn at the same files", func(t *testing.T) { siblingsScrub(t, func(int) int { return 3 }) })
	t.Run("unevenly", func(t *testing.T) { siblingsScrub(t, func(i int) int { return i%2*3 + i/4 }) })
}

func siblingsScrub(t *testing.T, daysAfter func(sibling int) int) {
	simulate(t, func(t *testing.T, r *rig) {
		const siblings = 8
		b := newBucket()
		var members []*member
		for i := range siblings {
			members = append(members, r.start(i, b))
		}
		time.Sleep(settle)
		for _, m := range members {
			m.stop()
		}
		for n := range uint64(droppable) {
			for k := volume.Seals; k < 4; k++ {
				b.copies[members[0].catalogue.At(n).Name(r.Genesis.ID(), k)][0][100] ^= 1
			}
		}
		found := make(map[[2]int]bool)
		for i, m := range members {
			m = r.open(m.fsys, i, b)
			m.scrub()
			for f := range maps.Keys(m.stocks[0].flaws) {
				found[[2]int{int(f.Volume), int(f.Kind)}] = true
			}
			time.Sleep(time.Duration(daysAfter(i)) * 24 * time.Hour)
		}
		if want := droppable * 5; len(found) != want {
			t.Errorf("one pass of each found %d of %d files", len(found), want)
		}
	})
}

// A throttled bucket lists its files, and may refuse to read them.
type throttled struct {
	*bucket
	refuses atomic.Bool
}

func (b *throttled) Read(ctx context.Context, c archive.Copy, buf []byte, offset int64) error {
	if b.refuses.Load() {
		return errors.New("slow down")
	}
	return b.bucket.Read(ctx, c, buf, offset)
}

func TestReadErrorsThatPassCondemnNoCopy(t *testing.T) {
	simulate(t, func(t *testing.T, r *rig) {
		b := &throttled{bucket: newBucket()}
		m := r.settled(b)
		b.with(func() { b.puts = 0 })
		for range 3 {
			b.refuses.Store(true)
			time.Sleep(DefaultWait - time.Minute)
			m.wantVerdict("while nothing can be read", false, true)
			b.refuses.Store(false)
			time.Sleep(2 * time.Minute)
			m.wantVerdict("afterwards", true, true)
		}
		b.with(func() {
			if b.puts > 0 {
				t.Errorf("%d good files were put again", b.puts)
			}
		})
	})
}

// An erasable bucket lets the nodes' key delete.
type erasable struct{ *bucket }

func (erasable) CheckKeeps(context.Context) error { return archive.ErrUnsafe }

func TestNothingIsDroppedIntoABucketThatABadNodeCouldEmpty(t *testing.T) {
	simulate(t, func(t *testing.T, r *rig) {
		b := erasable{newBucket()}
		m := r.start(0, b)
		time.Sleep(settle)
		m.wantDropped(0)
		m.stop()
		m = r.open(m.fsys, 0, b)
		m.KeyMayDelete = true
		m.run()
		time.Sleep(settle)
		m.wantWhole()
	})
}

func TestARestartDoesNotCutAMovesWaitShort(t *testing.T) {
	simulate(t, func(t *testing.T, r *rig) {
		old, next := newBucket(), elsewhere{newBucket()}
		m := r.settled(old)
		before := m.Verified()
		m = m.restart(old, next)
		for time.Sleep(time.Second); m.count().lost > 0; {
			time.Sleep(time.Second)
		}
		time.Sleep(maxProbePause)
		m.stop()
		for _, mark := range []watermark.Verified{m.Verified(), before} { // a crash may come before the mark has the news
			m.stop()
			m.SetVerified(mark)
			m = m.restart(old, next)
			if m.untilMoved(); time.Since(m.began) < DefaultWait {
				t.Errorf("it ended %v after the restart", time.Since(m.began))
			}
		}
	})
}

func TestAnOldDataFolderKeepsItsMark(t *testing.T) {
	simulate(t, func(t *testing.T, r *rig) {
		b := newBucket()
		m := r.settled(b)
		m.stop()
		m.SetVerified(watermark.Verified{Archives: []watermark.ReadBack{{Archive: b.String(), Volumes: m.catalogue.Len() + 3}}})
		if b.set(down); m.restart(b).Store.OwesVolumes() {
			t.Error("it owes volumes that it has read back")
		}
	})
}

func TestLostSealsHoldUpNoOffer(t *testing.T) {
	simulate(t, func(t *testing.T, r *rig) {
		b := newBucket()
		m := r.settled(b)
		b.set(full)
		b.with(func() { delete(b.copies, m.catalogue.At(0).Name(r.Genesis.ID(), volume.Seals)) })
		m = m.restart(b)
		time.Sleep(time.Minute)
		m.wantVerdict("without a file of seals", false, true)
	})
}

func TestAMountThatIsMissingAndThenFailsHoldsUpNoOffer(t *testing.T) {
	simulate(t, func(t *testing.T, r *rig) {
		mem := disktest.NewMem()
		labelled(t, mem)
		var failing atomic.Bool
		m := r.settled(archive.NewFolder(statless{mem, &failing}, "/archive"))
		r.peersAway.Store(true)
		r.blackout.Store(true)
		ok(t, mem.RemoveAll("/archive"))
		time.Sleep(time.Minute)
		m.wantVerdict("without its mount", false, true)
		failing.Store(true)
		time.Sleep(time.Minute)
		m.wantVerdict("once the mount fails", false, true)
	})
}

type statless struct {
	disk.FS
	failing *atomic.Bool
}

func (s statless) Stat(name string) (vfs.FileInfo, error) {
	if s.failing.Load() {
		return nil, errors.New("transport endpoint is not connected")
	}
	return s.FS.Stat(name)
}
