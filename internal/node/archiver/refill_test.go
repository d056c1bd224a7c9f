package archiver

import (
	"context"
	"errors"
	"io"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"tidewater.example/sealed/internal/storage/archive"
	"tidewater.example/sealed/internal/storage/cold"
	"tidewater.example/sealed/internal/storage/disk/disktest"
	"tidewater.example/sealed/internal/storage/volume"
)

// A counted archive knows how often it was read and written.
type counted struct {
	archive.Archive
	reads, puts atomic.Int64
}

func (c *counted) Read(ctx context.Context, version archive.Copy, buf []byte, offset int64) error {
	c.reads.Add(1)
	return c.Archive.Read(ctx, version, buf, offset)
}

func (c *counted) Put(ctx context.Context, name string, data io.Reader, sum archive.Sum) (archive.Copy, error) {
	c.puts.Add(1)
	return c.Archive.Put(ctx, name, data, sum)
}

// Each search that fails has asked every node of the ledger.
func TestANodeSearchesEverLessForWhatNobodyHas(t *testing.T) {
	simulate(t, func(t *testing.T, r *rig) {
		b := newBucket()
		m := r.start(0, b)
		time.Sleep(settle)
		r.peersAway.Store(true)
		b.with(func() { clear(b.copies) })
		const waits = 20
		time.Sleep(waits * DefaultWait)
		if searches := r.searches.Load(); searches > 2*waits {
			t.Errorf("%d searches in %d waits", searches, waits)
		}
		r.peersAway.Store(false)
		time.Sleep(2 * DefaultWait)
		m.wantWhole()
	})
}

// Two siblings can meet at a file by chance, so this counts over many files.
func TestSiblingsShareOutALongRefill(t *testing.T) {
	const refills, volumes = 3, 2 * droppable
	simulate(t, func(t *testing.T, r *rig) {
		b := newBucket()
		var members []*member
		for _, i := range []int{0, 4} {
			mem := disktest.NewMem()
			r.fill(mem, i)
			m := r.open(mem, i, b)
			m.VolumeTrades = volumeTrades / 2
			members = append(members, m.run())
		}
		time.Sleep(settle)
		b.with(func() { b.puts = 0 })
		for range refills {
			r.searchTime.Store(int64(time.Hour)) // so that both have long had their turn at every file
			b.with(func() { clear(b.copies) })
			time.Sleep(80 * time.Hour)
			r.searchTime.Store(0)
			time.Sleep(2 * time.Hour)
			for _, m := range members {
				m.wantDropped(volumes)
				if failed := m.readAll(); failed > 0 {
					t.Fatalf("%d reads failed", failed)
				}
			}
		}
		b.with(func() {
			if files := refills * 3 * volumes; b.puts > files*3/2 {
				t.Errorf("%d files were made %d times", files, b.puts)
			}
		})
	})
}

func TestANodeThatOwesAFileReadsTheOthersOnce(t *testing.T) {
	simulate(t, func(t *testing.T, r *rig) {
		b := newBucket()
		former := r.start(0, b)
		time.Sleep(settle)
		watched := &counted{Archive: b}
		m := r.open(former.adopted(), 4, watched)
		former.stop()
		r.peersAway.Store(true)
		for name := range b.copies {
			if strings.HasSuffix(name, volume.Seals.String()) {
				delete(b.copies, name)
			}
		}
		m.run()
		time.Sleep(settle)
		if reads := watched.reads.Load(); reads > 10*droppable || !m.Store.OwesVolumes() {
			t.Errorf("after %d reads of %d volumes, the node owes them: %v", reads, droppable, m.Store.OwesVolumes())
		}
	})
}

func TestOneSiblingReplacesADecayedFileInAFolder(t *testing.T) {
	simulate(t, func(t *testing.T, r *rig) {
		fsys := disktest.NewMem()
		folder := &counted{Archive: labelled(t, fsys)}
		members := []*member{r.start(1, folder), r.start(3, folder), r.start(4, folder)}
		time.Sleep(settle)
		copies, err := folder.List(t.Context(), members[0].catalogue.At(0).Name(r.Genesis.ID(), volume.Common))
		ok(t, err)
		ok(t, disktest.Flip(fsys, "/archive/"+copies[0].Name+"/"+copies[0].Version, 100))
		folder.puts.Store(0)
		for _, m := range members {
			m.suspect(cold.File{Site: m.Reader.Sites[0], Kind: volume.Common})
		}
		time.Sleep(settle)
		members[0].wantWhole()
		if puts := folder.puts.Load(); puts != 1 {
			t.Errorf("it was made %d times", puts)
		}
	})
}

func TestAFileThatAnArchiveRefusesIsNotFetchedAgainAndAgain(t *testing.T) {
	simulate(t, func(t *testing.T, r *rig) {
		b := newBucket()
		m := r.settled(b)
		b.set(full)
		b.with(func() { clear(b.copies) })
		time.Sleep(20 * DefaultWait)
		if searches := r.searches.Load(); searches > 2 {
			t.Errorf("%d searches for files that had nowhere to go", searches)
		}
		b.set("")
		time.Sleep(2 * DefaultWait)
		m.wantWhole()
	})
}

// A choosy bucket refuses one name.
type choosy struct {
	*bucket
	refused atomic.Value
}

func (c *choosy) Put(ctx context.Context, name string, data io.Reader, sum archive.Sum) (archive.Copy, error) {
	if c.refused.Load() == name {
		return archive.Copy{}, errors.New("that name is a folder")
	}
	return c.bucket.Put(ctx, name, data, sum)
}

func TestOneNameThatIsRefusedHoldsUpNoOtherFile(t *testing.T) {
	simulate(t, func(t *testing.T, r *rig) {
		b := &choosy{bucket: newBucket()}
		m := r.settled(b)
		b.refused.Store(m.catalogue.At(0).Name(r.Genesis.ID(), volume.Common))
		b.with(func() { clear(b.copies) })
		time.Sleep(5 * DefaultWait)
		if lost := m.count().lost; lost != 1 {
			t.Errorf("%d volumes are still lost", lost)
		}
	})
}

// After a restart no cache has the parts of the file.
func TestAFileThatIsRefusedAfterARestartIsFetchedOnce(t *testing.T) {
	simulate(t, func(t *testing.T, r *rig) {
		b := newBucket()
		m := r.settled(b)
		m.stop()
		b.set(full)
		clear(b.copies)
		m.restart(b)
		time.Sleep(20 * DefaultWait)
		if searches := r.searches.Load(); searches != 1 {
			t.Errorf("%d searches for files that had nowhere to go", searches)
		}
	})
}
