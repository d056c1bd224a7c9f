package archiver

import (
	"errors"
	"maps"
	"reflect"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"tidewater.example/sealed/internal/base/testkit/bubble"
	"tidewater.example/sealed/internal/base/wire"
	"tidewater.example/sealed/internal/node/recovery"
	"tidewater.example/sealed/internal/protocol/ledger"
	"tidewater.example/sealed/internal/storage/archive"
	"tidewater.example/sealed/internal/storage/disk/disktest"
	"tidewater.example/sealed/internal/storage/store"
	"tidewater.example/sealed/internal/storage/volume"
)

// settle is time enough for every turn and wait.
const settle = 8 * DefaultWait

func simulate(t *testing.T, test func(*testing.T, *rig)) {
	t.Parallel()
	bubble.Test(t, func(t *testing.T) { test(t, newRig(t)) })
}

func TestSiblingsPutEachFileOnceAndAllDrop(t *testing.T) {
	simulate(t, func(t *testing.T, r *rig) {
		b := newBucket()
		var members []*member
		for i := range 8 {
			members = append(members, r.start(i, b))
		}
		time.Sleep(DefaultWait - time.Second)
		members[0].wantDropped(0)
		time.Sleep(settle)
		for _, m := range members {
			m.wantWhole()
			if *m.catalogue.Last() != *members[0].catalogue.Last() || m.backlog() != 0 || m.overdue.Load() != 0 {
				t.Errorf("seat %d has another catalogue, a backlog of %d, or %d overdue", m.seat, m.backlog(), m.overdue.Load())
			}
		}
		if files := int(members[0].catalogue.Len()) * (2 + 4); b.puts != files {
			t.Errorf("%d puts for %d files", b.puts, files)
		}
	})
}

func TestANodeWhoseSiblingsAreDownPutsEverything(t *testing.T) {
	simulate(t, func(t *testing.T, r *rig) {
		m := r.start(5, labelled(t, disktest.NewMem()))
		time.Sleep(settle)
		m.wantWhole()
		state, err := recovery.Load(m.Store, r.Genesis)
		ok(t, err)
		if !slices.Equal(wire.Marshal(state), wire.Marshal(r.Ledger.State)) {
			t.Error("the state has changed")
		}
		var base ledger.State
		ok(t, wire.Unmarshal(m.Store.Base().State, &base))
		state, err = recovery.Replay(m.Store, &base)
		if ok(t, err); !slices.Equal(wire.Marshal(state), wire.Marshal(r.Ledger.State)) {
			t.Error("the base does not lead to the state")
		}
		time.Sleep(samplePause * DefaultWait)
		if got := m.fewestSeats.Load(); got != 3 {
			t.Errorf("the fewest seats are %d, but the dealers showed 3", got)
		}
	})
}

func TestNothingIsDroppedWhileAnArchiveFails(t *testing.T) {
	for _, fault := range []string{down, slow, full, forgetful, lying} {
		t.Run(fault, func(t *testing.T) {
			simulate(t, func(t *testing.T, r *rig) {
				good, bad := newBucket(), newBucket()
				bad.set(fault)
				m := r.start(0, good, bad)
				time.Sleep(2 * settle)
				m.wantDropped(0)
				if m.overdue.Load() != droppable {
					t.Errorf("%d volumes are overdue", m.overdue.Load())
				}
				good.with(func() {
					if files := int(m.catalogue.Len()) * 3; good.puts != files {
						t.Errorf("the other archive has %d of %d files", good.puts, files)
					}
				})
				bad.set("")
				time.Sleep(maxPutPause*DefaultWait + settle)
				m.wantWhole()

				good.set(fault)
				if failed := m.readAll(); failed > 0 {
					t.Errorf("%d reads failed beside a good archive", failed)
				}
			})
		})
	}
}

func TestAFileThatVanishesBeforeItIsReadBackIsPutAgain(t *testing.T) {
	simulate(t, func(t *testing.T, r *rig) {
		b := newBucket()
		m := r.start(0, b)
		r.peersAway.Store(true)
		time.Sleep(DefaultWait - time.Second)
		b.with(func() { clear(b.copies) }) // as when a store that does not sync loses power
		time.Sleep(settle)
		m.wantWhole()
	})
}

func TestABadSiblingCanNeitherForestallNorOverwrite(t *testing.T) {
	simulate(t, func(t *testing.T, r *rig) {
		honest, b := newBucket(), newBucket()
		r.start(0, honest)
		time.Sleep(settle)
		spoil := func() {
			for name, copies := range honest.copies {
				genuine := copies[0]
				values := 0
				lacking := forge(t, genuine, func(_, value []byte) []byte {
					values++
					if values == 1 {
						return nil
					}
					return value
				})
				junk := [][]byte{forge(t, genuine, flipLast), lacking, make([]byte, len(genuine)), make([]byte, 2*len(genuine)), nil}
				b.with(func() { b.copies[name] = slices.Concat(b.copies[name], junk, junk, junk) })
			}
		}
		honest.with(spoil)
		members := []*member{r.start(0, b), r.start(4, b)}
		r.peersAway.Store(true)
		time.Sleep(2 * settle)
		honest.with(spoil)
		for _, m := range members {
			m.wantWhole()
			if m.Reader.Sites[0].FalseCopies.Load() == 0 {
				t.Error("no false copy was counted")
			}
		}
	})
}

func TestForgedPagesAreNeverServed(t *testing.T) {
	simulate(t, func(t *testing.T, r *rig) {
		b := newBucket()
		m, other := r.start(0, b), r.start(1, b)
		time.Sleep(settle)
		other.stop()
		r.peersAway.Store(true)
		genuine := maps.Clone(b.copies)
		for _, kind := range []volume.Kind{volume.Common, volume.Seals, 0} {
			for way, forged := range map[string]func(name string) []byte{
				"with a table to match": func(name string) []byte { return forge(t, genuine[name][0], flipLast) },
				"under the true table": func(name string) []byte {
					data, forged := genuine[name][0], forge(t, genuine[name][0], flipLast)
					return slices.Concat(forged[:len(data)/2], data[len(data)/2:])
				},
				"from another volume": func(string) []byte { return genuine[m.catalogue.Last().Name(r.Genesis.ID(), kind)][0] },
				"from another seat": func(name string) []byte {
					return genuine[strings.TrimSuffix(name, kind.String())+volume.Kind(1).String()][0]
				},
			} {
				b.with(func() {
					b.copies = maps.Clone(genuine)
					for n := range uint64(droppable) {
						name := m.catalogue.At(n).Name(r.Genesis.ID(), kind)
						b.copies[name] = [][]byte{forged(name)}
					}
				})
				if m.readAll() == 0 {
					t.Errorf("a file %v %s was served", kind, way)
				}
			}
		}
	})
}

func TestAnEmptiedArchiveRefills(t *testing.T) {
	simulate(t, func(t *testing.T, r *rig) {
		b := newBucket()
		members := []*member{r.start(0, b), r.start(4, b), r.start(1, b)}
		time.Sleep(settle)
		r.peersAway.Store(true)
		b.with(func() { clear(b.copies) })
		time.Sleep(settle)
		if lost := members[0].count().lost; lost != droppable {
			t.Errorf("%d volumes count as lost", lost)
		}
		r.peersAway.Store(false)
		time.Sleep(settle)
		for _, m := range members {
			if m.wantWhole(); m.count().lost != 0 {
				t.Errorf("%d volumes still count as lost", m.count().lost)
			}
		}
	})
}

func TestASecondArchiveIsFilledFromTheFirst(t *testing.T) {
	simulate(t, func(t *testing.T, r *rig) {
		first, second, mem := newBucket(), newBucket(), disktest.NewMem()
		r.fill(mem, 0)
		m := r.open(mem, 0, first).run()
		time.Sleep(settle)
		m.stop()
		r.peersAway.Store(true)
		m = r.open(mem, 0, first, second).run()
		time.Sleep(settle)
		first.set(down)
		m.wantWhole()
	})
}

func TestTheScrubFindsDecayInAnArchive(t *testing.T) {
	simulate(t, func(t *testing.T, r *rig) {
		b, mem := newBucket(), disktest.NewMem()
		r.fill(mem, 0)
		m := r.open(mem, 0, b).run()
		time.Sleep(settle)
		m.stop()
		m = r.open(mem, 0, b) // which reads nothing by itself yet
		for i, kind := range []volume.Kind{volume.Common, volume.Seals, 0} {
			b.with(func() { b.copies[m.catalogue.At(uint64(i)).Name(r.Genesis.ID(), kind)][0][100] ^= 1 })
		}
		found := make(map[uint64]bool)
		for range 4 { // the operator's eight nodes take turns, two a day
			for height := range uint64(len(r.Blocks)) {
				damage, err := m.Scrub(t.Context(), height+1, func(int) error { return nil })
				ok(t, err)
				if len(damage) > 0 {
					found[height] = true
				}
			}
			time.Sleep(24 * time.Hour)
		}
		if len(found) != 3 {
			t.Errorf("the scrub found %d of 3 volumes", len(found))
		}
		m.run()
		time.Sleep(settle)
		m.wantWhole()
	})
}

func TestPowerIsLostAtEveryWriteOfTheNodeAndItsFolder(t *testing.T) {
	simulate(t, func(t *testing.T, r *rig) {
		mem := disktest.NewMem()
		r.fill(mem, 0)
		labelled(t, mem)
		var mu sync.Mutex
		var crashes []*disktest.Mem
		fsys := disktest.Intercept(mem, func(op, path string, do func() error) error {
			mu.Lock()
			defer mu.Unlock()
			// The store's own test covers the index. A tear in which all survives is a crash of the process.
			if op != "write" && op != "create" && !strings.Contains(path, "index") {
				crashes = append(crashes, mem.Tear(50*(len(crashes)%3), uint64(len(crashes))))
			}
			return do()
		})
		m := r.open(fsys, 0, archive.NewFolder(fsys, "/archive")).run()
		time.Sleep(settle)
		m.stop()
		r.peersAway.Store(true)
		for i, crashed := range crashes {
			if testing.Short() && i%10 != 0 && i < len(crashes)-20 {
				continue
			}
			m := r.open(crashed, 0, archive.NewFolder(crashed, "/archive"))
			if m.Store.Base().Volumes > m.catalogue.Len() || m.readAll() > 0 || m.Store.Loss().Damaged > 0 {
				t.Fatalf("crash %d of %d lost what was dropped", i, len(crashes))
			}
			m.run()
			time.Sleep(settle)
			m.wantDropped(droppable)
			m.stop()
		}
	})
}

func TestALostIndexAndADamagedCatalogueAreRebuilt(t *testing.T) {
	simulate(t, func(t *testing.T, r *rig) {
		b, mem := newBucket(), disktest.NewMem()
		r.fill(mem, 0)
		m := r.open(mem, 0, b).run()
		time.Sleep(settle)
		m.stop()
		ok(t, errors.Join(mem.RemoveAll("/history/index"), disktest.Flip(mem, "/history/catalogue", 10), disktest.Flip(mem, "/history/catalogue.copy", 300)))
		m = r.open(mem, 0, b)
		m.wantWhole()
		b.set(down)
		for _, block := range r.Blocks {
			for _, a := range block.Allotments() {
				for i := range a.Counted.Each() {
					if position, _, err := m.Store.Position(r.Manifests[a.Batch].ID(i)); err != nil || position != a.Position(i) {
						t.Fatalf("the trade at %d is said to be at %d: %v", a.Position(i), position, err)
					}
				}
			}
			if kept, err := m.Store.Block(block.Header.Height); block.Header.Closes() && (err != nil || kept.Header != block.Header) {
				t.Fatalf("closing block %d needs the archive: %v", block.Header.Height, err)
			}
		}
	})
}

// adopted returns a disk on which a node has joined at the base of another.
func (m *member) adopted() *disktest.Mem {
	t, mem := m.rig.t, disktest.NewMem()
	var records []volume.Record
	for n := range m.Store.Base().Volumes {
		records = append(records, *m.catalogue.At(n))
	}
	ok(t, store.Adopt(mem, "/history", m.Store.Base(), records, func(number uint64) (*volume.Index, []*ledger.Block, error) {
		return m.Reader.Recall(t.Context(), number)
	}))
	m.rig.fill(mem, 0)
	return mem
}

func TestAJoinedNodeOwesItsVolumesUntilItHasFoundThem(t *testing.T) {
	simulate(t, func(t *testing.T, r *rig) {
		b := newBucket()
		former := r.start(0, b)
		time.Sleep(settle)
		wiped, emptied := r.openMarked(former.adopted(), 0, former.Verified(), b), r.openMarked(former.adopted(), 0, former.Verified(), newBucket())
		newcomer := r.open(former.adopted(), 4, b)
		former.stop()
		r.peersAway.Store(true)
		wiped.run()
		time.Sleep(time.Second)
		if wiped.Store.OwesVolumes() {
			t.Error("a node whose archive is whole waits for something")
		}
		b.with(func() {
			name := former.catalogue.At(1).Name(r.Genesis.ID(), 0)
			b.copies[name][0] = forge(t, b.copies[name][0], flipLast)
		})
		newcomer.run()
		emptied.run()
		time.Sleep(settle)
		if !newcomer.Store.OwesVolumes() || !emptied.Store.OwesVolumes() || readBack(newcomer.Verified(), newcomer.Reader, b.String(), 0).Volumes > 1 {
			t.Error("a node counts a false file, or none, as held")
		}
		r.peersAway.Store(false)
		time.Sleep(settle)
		for _, m := range []*member{newcomer, emptied} {
			if m.wantWhole(); m.Store.OwesVolumes() || !reflect.DeepEqual(m.Verified(), former.Verified()) {
				t.Errorf("a node still owes volumes, or has noted %+v", m.Verified())
			}
		}
	})
}
