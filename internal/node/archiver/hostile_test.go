package archiver

import (
	"context"
	"slices"
	"testing"
	"time"

	"tidewater.example/sealed/internal/storage/archive"
	"tidewater.example/sealed/internal/storage/cold"
	"tidewater.example/sealed/internal/storage/disk/disktest"
	"tidewater.example/sealed/internal/storage/volume"
)

// A distant bucket takes 10 ms for each read.
type distant struct{ *bucket }

func (d distant) Read(ctx context.Context, c archive.Copy, buf []byte, offset int64) error {
	select {
	case <-ctx.Done():
		return ctx.Err()
	case <-time.After(10 * time.Millisecond):
	}
	return d.bucket.Read(ctx, c, buf, offset)
}

// Nobody may delete the junk, and no read has the time to try all of it.
func TestReadsGetPastMoreJunkThanOneOfThemCanTry(t *testing.T) {
	simulate(t, func(t *testing.T, r *rig) {
		b := newBucket()
		m := r.start(0, b)
		time.Sleep(settle)
		m.stop()
		name := m.catalogue.At(0).Name(r.Genesis.ID(), volume.Seals)
		junk := make([]byte, len(b.copies[name][0])+1)
		b.copies[name] = append(b.copies[name], slices.Repeat([][]byte{junk}, 2000)...)

		reader := cold.NewReader(r.Genesis, m.catalogue, distant{b})
		var err error
		for range 6 {
			ctx, cancel := context.WithTimeout(t.Context(), 5*time.Second)
			_, err = reader.Block(ctx, 1)
			cancel()
		}
		ok(t, err)
	})
}

// An operator removes the old archive once these two gauges are 0.
func TestANewArchiveCountsAsFilledOnlyOnceItIs(t *testing.T) {
	simulate(t, func(t *testing.T, r *rig) {
		first, second, mem := newBucket(), newBucket(), disktest.NewMem()
		r.fill(mem, 0)
		m := r.open(mem, 0, first).run()
		time.Sleep(settle)
		m.stop()
		r.peersAway.Store(true)
		filled := func() bool { return m.count().lost == 0 && m.count().unlisted == 0 }

		second.set(down) // as with a wrong key
		m = r.open(mem, 0, first, second).run()
		for range 2 {
			if filled() {
				t.Fatal("an archive that has never answered counts as filled")
			}
			time.Sleep(time.Hour)
		}
		second.set("")
		for began := time.Now(); !filled(); time.Sleep(time.Second) {
			if time.Since(began) > settle {
				t.Fatal("it never counts as filled")
			}
		}
		m.stop()
		r.open(mem, 0, second).wantWhole()
	})
}

// A gateway gives a read up as soon as other dealers have answered, and asks more dealers when all are slow.
func TestReadsThatAreGivenUpDoNotUndoEachOthersWork(t *testing.T) {
	simulate(t, func(t *testing.T, r *rig) {
		b := newBucket()
		m := r.start(0, b)
		time.Sleep(settle)
		m.stop()
		reader := cold.NewReader(r.Genesis, m.catalogue, distant{b})
		read := func(patience time.Duration) error {
			ctx, cancel := context.WithTimeout(t.Context(), patience)
			defer cancel()
			_, err := reader.Unsealed(ctx, 1)
			return err
		}
		if read(15*time.Millisecond) == nil || read(5*time.Millisecond) == nil {
			t.Fatal("a table and a page take two requests")
		}
		ok(t, read(15*time.Millisecond))
	})
}

// A folder that is not mounted looks empty and takes files, which are hidden when the mount returns.
// No other seat can supply them if every operator's was away.
func TestNothingIsDroppedIntoABareMountPoint(t *testing.T) {
	simulate(t, func(t *testing.T, r *rig) {
		b, mem := newBucket(), disktest.NewMem()
		r.fill(mem, 0)
		m := r.open(mem, 0, b)
		m.HotVolumes = 6
		m.run()
		time.Sleep(settle)
		m.stop()
		dropped := m.Store.Base().Volumes
		if dropped == 0 || dropped >= droppable {
			t.Fatalf("%d volumes were dropped at first", dropped)
		}
		mounted := b.copies
		for n := dropped; n < m.catalogue.Len(); n++ { // as if these were packed while it was away
			for _, k := range []volume.Kind{volume.Common, volume.Seals, 0} {
				delete(mounted, m.catalogue.At(n).Name(r.Genesis.ID(), k))
			}
		}
		b.copies = make(map[string][][]byte)
		r.peersAway.Store(true)
		m = r.open(mem, 0, b).run()
		time.Sleep(settle)
		m.wantDropped(dropped)

		b.with(func() { b.copies = mounted })
		time.Sleep(2 * settle)
		m.wantWhole()
	})
}

func labelled(t *testing.T, fsys *disktest.Mem) *archive.Folder {
	folder, err := archive.CreateFolder(fsys, "/archive")
	ok(t, err)
	return folder
}

// Before its first drop a node has no volume by which to know its archive.
func TestAFirstDropWaitsForTheMount(t *testing.T) {
	simulate(t, func(t *testing.T, r *rig) {
		fsys := disktest.NewMem()
		folder := labelled(t, fsys)
		ok(t, fsys.RemoveAll("/archive"))
		r.peersAway.Store(true)
		m := r.start(0, folder)
		time.Sleep(settle)
		m.wantDropped(0)

		ok(t, fsys.RemoveAll("/archive"))
		labelled(t, fsys)
		time.Sleep(2 * settle)
		m.wantWhole()
	})
}

// A stuck bucket gives the table of a file's first version, and never a page, as with a bad sector.
type stuck struct{ *bucket }

func (s stuck) Read(ctx context.Context, c archive.Copy, buf []byte, offset int64) error {
	if c.Version == "\x00" && offset+int64(len(buf)) < c.Size {
		<-ctx.Done()
		return ctx.Err()
	}
	return s.bucket.Read(ctx, c, buf, offset)
}

func TestReadsGetPastACopyThatOpensAndThenHangs(t *testing.T) {
	simulate(t, func(t *testing.T, r *rig) {
		b := newBucket()
		m := r.start(0, b)
		time.Sleep(settle)
		m.stop()
		name := m.catalogue.At(0).Name(r.Genesis.ID(), volume.Common)
		b.copies[name] = append(b.copies[name], b.copies[name][0])

		reader := cold.NewReader(r.Genesis, m.catalogue, stuck{b})
		var err error
		for range 6 {
			ctx, cancel := context.WithTimeout(t.Context(), 3*time.Second)
			_, err = reader.Unsealed(ctx, 1)
			cancel()
		}
		ok(t, err)
	})
}

// A shallow bucket lists only the latest versions of a name.
type shallow struct{ *bucket }

const shallowVersions = 20

func (s shallow) List(ctx context.Context, name string) ([]archive.Copy, error) {
	copies, err := s.bucket.List(ctx, name)
	return copies[max(0, len(copies)-shallowVersions):], err
}

func TestAFileThatIsBuriedBeyondAnyListingIsStillRead(t *testing.T) {
	simulate(t, func(t *testing.T, r *rig) {
		b := shallow{newBucket()}
		m := r.settled(b)
		r.peersAway.Store(true)
		b.with(func() {
			for name, copies := range b.copies {
				b.copies[name] = append(copies, slices.Repeat([][]byte{make([]byte, len(copies[0]))}, shallowVersions)...)
			}
		})
		m = m.restart(b)
		time.Sleep(settle)
		m.wantVerdict("beneath the junk", true, true)
		first := r.firstEntry()
		_, err := m.Reader.Columns(t.Context(), first.Height, first.Batch, m.seat)
		ok(t, err)
	})
}
