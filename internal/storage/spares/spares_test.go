package spares

import (
	"bytes"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"tidewater.example/sealed/internal/crypto/sign"
	"tidewater.example/sealed/internal/protocol/batch"
	"tidewater.example/sealed/internal/storage/disk"
	"tidewater.example/sealed/internal/storage/disk/disktest"
)

const sparesDir = "/spares"

func must(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// spareBatch returns the spares of a batch for seats 1 to 3. Those of every other batch have a record each.
func spareBatch(i int) (id batch.ID, cols []batch.Column) {
	for seat := 1; seat <= 3; seat++ {
		cols = append(cols, batch.Column{Seat: seat, Pieces: bytes.Repeat([]byte{byte(i), byte(seat)}, 100+i%2*leastAlone/2)})
	}
	return batch.ID{byte(i), byte(i >> 8), 1}, cols
}

func putSpares(s *Store, round uint64, i int) error { return putSparesOf(s, round, 0, i) }

func putSparesOf(s *Store, round uint64, gateway byte, i int) error {
	id, cols := spareBatch(i)
	return s.Put(round, sign.PublicKey{gateway}, id, cols)
}

func holdsSpares(s *Store, i int) bool {
	id, want := spareBatch(i)
	for _, col := range want {
		same := func(got batch.Column) bool { return got.Seat == col.Seat && bytes.Equal(got.Pieces, col.Pieces) }
		if !slices.ContainsFunc(s.Get(id, col.Seat), same) {
			return false
		}
	}
	return len(s.Get(id, 0)) == len(want)
}

func spareFiles(fsys disk.FS) (paths []string, size int64) {
	logs, _ := fsys.List(sparesDir)
	slices.Sort(logs)
	for _, log := range logs {
		names, _ := fsys.List(fsys.PathJoin(sparesDir, log))
		for _, name := range names {
			path := fsys.PathJoin(sparesDir, log, name)
			if info, err := fsys.Stat(path); err == nil {
				paths, size = append(paths, path), size+info.Size()
			}
		}
	}
	return paths, size
}

func loadedSpares(t *testing.T, fsys disk.FS, maxBytes int64) *Store {
	t.Helper()
	s := New(fsys, sparesDir, maxBytes)
	if err := s.Load(t.Context()); err != nil {
		t.Fatal(err)
	}
	return s
}

// The cap holds across restarts too, even before the old logs are loaded.
func TestSparesStayUnderTheirCapByDroppingTheOldest(t *testing.T) {
	const maxBytes, batches = 256 << 10, 400
	mem := disktest.NewMem()
	s := New(mem, sparesDir, maxBytes)
	for i := range batches {
		if i%70 == 69 {
			mem = mem.Crash()
			s = New(mem, sparesDir, maxBytes)
		}
		if err := putSpares(s, 1, i); err != nil || !holdsSpares(s, i) {
			t.Fatalf("batch %d is not kept: %v", i, err)
		}
		if _, size := spareFiles(mem); size > maxBytes {
			t.Fatalf("after batch %d the spares take %d bytes", i, size)
		}
	}
	if s.Dropped() == 0 || holdsSpares(s, 0) {
		t.Errorf("%d bytes are said to be dropped, and the oldest should be", s.Dropped())
	}
	for i := batches - 25; i < batches; i++ {
		if !holdsSpares(s, i) {
			t.Errorf("batch %d of %d was dropped", i, batches)
		}
	}
}

// Gateway 0 has less than a third of the cap, and the oldest spares. Two others send several times the cap.
func TestSparesAreDroppedFromTheGatewayThatHasTheMost(t *testing.T) {
	const maxBytes, few, batches = 256 << 10, 10, 300
	mem := disktest.NewMem()
	s := New(mem, sparesDir, maxBytes)
	for i := range batches {
		if i%70 == 69 {
			mem = mem.Crash()
			s = New(mem, sparesDir, maxBytes)
		}
		gateway := 1 + 2*i/batches
		if i < few {
			gateway = 0
		}
		if err := putSparesOf(s, 1, byte(gateway), i); err != nil || !holdsSpares(s, i) {
			t.Fatalf("batch %d is not kept: %v", i, err)
		}
		if _, size := spareFiles(mem); size > maxBytes {
			t.Fatalf("after batch %d the spares take %d bytes", i, size)
		}
	}
	s = loadedSpares(t, mem.Crash(), maxBytes)
	huge := []batch.Column{{Pieces: make([]byte, maxBytes*3/4)}}
	if err := s.Put(1, sign.PublicKey{3}, batch.ID{}, huge); err == nil || s.Dropped() == 0 {
		t.Errorf("one batch has taken most of the cap, or its loss is not counted: %v", err)
	}
	for i := range few {
		for _, i := range []int{i, batches/2 - 1 - i, batches - 1 - i} {
			if !holdsSpares(s, i) {
				t.Errorf("batch %d of %d was dropped", i, batches)
			}
		}
	}
}

// A fillingDisk has so many bytes of room beyond its reserve, of which the spares take their part.
type fillingDisk struct {
	disk.FS
	room *int64
}

const fillingReserve = 1 << 30

func (d fillingDisk) GetDiskUsage(string) (vfs.DiskUsage, error) {
	_, size := spareFiles(d.FS)
	return vfs.DiskUsage{AvailBytes: uint64(fillingReserve + *d.room - size)}, nil
}

func TestSparesGiveWayAsTheDiskFills(t *testing.T) {
	room := int64(512 << 10) // the spares would take five times their half of it
	fsys := fillingDisk{disktest.NewMem(), &room}
	s := New(fsys, sparesDir, 0)
	s.Reserve = func(uint64) uint64 { return fillingReserve }
	mustFit := func(err error) {
		t.Helper()
		if _, size := spareFiles(fsys); err != nil || size > room/2+1<<10 {
			t.Fatalf("the spares take %d bytes of the last %d: %v", size, room, err)
		}
	}
	for i := range 200 {
		mustFit(putSpares(s, 1, i))
	}
	for ; room > 0; room /= 8 {
		mustFit(s.Trim(0))
	}
	dropped := s.Dropped()
	if err := putSpares(s, 1, 200); err == nil || s.Dropped() == dropped {
		t.Errorf("spares for which there is no room are not reported: %v", err)
	}
}

func TestSparesEndWithTheirRoundAndAreKeptOnce(t *testing.T) {
	mem := disktest.NewMem()
	s := New(mem, sparesDir, 0)
	for round := range 3 {
		if err := putSpares(s, uint64(round), round); err != nil {
			t.Fatal(err)
		}
	}
	mem = mem.Crash()
	s = loadedSpares(t, mem, 0)
	if err := s.Trim(1); err != nil || holdsSpares(s, 0) || !holdsSpares(s, 1) || !holdsSpares(s, 2) || s.Dropped() > 0 {
		t.Errorf("only the first round should be gone, and with no alarm: %v", err)
	}
	_, before := spareFiles(mem)
	err := errors.Join(putSpares(s, 2, 1), putSpares(s, 2, 2))
	if _, after := spareFiles(mem); err != nil || after != before {
		t.Errorf("deliveries that were repeated took %d bytes: %v", after-before, err)
	}
}

// The power fails before each change to the disk in turn, in two runs that begin and drop logs.
func TestSparesSurviveALossOfPowerAtEveryWrite(t *testing.T) {
	const maxBytes, batches, recent = 64 << 10, 24, 4
	mem, kept, changes := disktest.NewMem(), 0, 0
	fsys := disktest.Intercept(mem, func(op, path string, do func() error) error {
		changes++
		for _, percent := range []int{0, 50} {
			s := loadedSpares(t, mem.Tear(percent, uint64(changes)), maxBytes+maxBytes/2)
			for i := max(kept-recent, 0); i < kept; i++ {
				if !holdsSpares(s, i) {
					t.Fatalf("before a %s of %s, batch %d is lost", op, path, i)
				}
			}
			// The batch that was being written may be there in part.
			if err := putSpares(s, 1, kept); err != nil || !holdsSpares(s, kept) {
				t.Fatalf("before a %s of %s, batch %d cannot be delivered again: %v", op, path, kept, err)
			}
		}
		return do()
	})
	for range 2 {
		s := loadedSpares(t, fsys, maxBytes)
		for range batches / 2 {
			if err := putSpares(s, 1, kept); err != nil {
				t.Fatal(err)
			}
			kept++
		}
		if s.Dropped() == 0 {
			t.Error("no log was dropped")
		}
	}
}

// Each change to the disk fails in turn, or all do from then on for a while.
func TestSparesGoOnAfterAFailedWrite(t *testing.T) {
	const maxBytes, batches = 64 << 10, 16
	for _, failures := range []int{1, 40} {
		for first, struck := 1, true; struck; first++ {
			mem, changes := disktest.NewMem(), 0
			s := New(disktest.Intercept(mem, func(_, _ string, do func() error) error {
				changes++
				if first <= changes && changes < first+failures {
					return syscall.ENOSPC
				}
				return do()
			}), sparesDir, maxBytes)
			for i := range batches {
				if putSpares(s, 1, i) == nil && !holdsSpares(loadedSpares(t, mem.Crash(), maxBytes), i) {
					t.Fatalf("with change %d failing, batch %d was said to be durable", first, i)
				}
				if _, size := spareFiles(mem); size > maxBytes {
					t.Fatalf("with change %d failing, the spares take %d bytes", first, size)
				}
			}
			struck = changes >= first
			changes = first + failures
			_ = putSpares(s, 1, batches) // it may meet the failure of the last witness
			if err := putSpares(s, 1, batches); err != nil || !holdsSpares(loadedSpares(t, mem.Crash(), maxBytes), batches) {
				t.Fatalf("after change %d failed, nothing more is kept: %v", first, err)
			}
		}
	}
}

func TestAnUnreadableLogOfSparesCostsOnlyItself(t *testing.T) {
	mem := disktest.NewMem()
	s := New(mem, sparesDir, 0)
	for round := range 3 {
		if err := errors.Join(putSpares(s, uint64(round), 2*round), putSpares(s, uint64(round), 2*round+1)); err != nil {
			t.Fatal(err)
		}
	}
	paths, _ := spareFiles(mem)
	if err := errors.Join(s.Close(), disktest.Flip(mem, paths[0], 100)); err != nil {
		t.Fatal(err)
	}
	failing := true
	s = New(disktest.FailReads(mem, func(path string, _ int64, _ int) error {
		if failing && path == paths[1] {
			return errors.New("too many open files")
		}
		return nil
	}), sparesDir, 0)
	err := s.Load(t.Context())
	held := func() (list string) {
		for i := range 6 {
			if holdsSpares(s, i) {
				list += fmt.Sprint(i)
			}
		}
		return list
	}
	if err == nil || held() != "145" {
		t.Errorf("batches %s are held, with the error %v", held(), err)
	}
	failing = false
	if err := s.Load(t.Context()); err != nil || held() != "12345" {
		t.Errorf("once the disk answers, batches %s are held, with the error %v", held(), err)
	}
}

func TestSparesAreSafeForConcurrentUse(t *testing.T) {
	const maxBytes = 256 << 10
	mem := disktest.NewMem()
	for range 2 {
		s := New(mem, sparesDir, maxBytes)
		var users sync.WaitGroup
		users.Go(func() { _ = errors.Join(s.Load(t.Context()), s.Trim(0)) })
		for user := range 4 {
			users.Go(func() {
				for i := range 50 {
					if err := putSparesOf(s, 1, byte(user%3), 50*user+i); err != nil {
						t.Error(err)
					}
					holdsSpares(s, i)
				}
			})
		}
		users.Wait()
		err := s.Close()
		if _, size := spareFiles(mem); err != nil || size > maxBytes {
			t.Errorf("the spares take %d bytes: %v", size, err)
		}
	}
}

// The second run writes no spare again that it finds.
func TestSparesThatAreFoundAfterAKillSurviveALossOfPower(t *testing.T) {
	const batches = 6
	for changes, more := 0, true; more; changes++ {
		mem := disktest.NewMem()
		doomed, killed := disktest.KillAfter(mem, changes)
		s := New(doomed, sparesDir, 0)
		for i := range batches {
			_ = putSparesOf(s, uint64(i/4), byte(i%2), i)
		}
		more = killed()
		s = loadedSpares(t, mem, 0)
		for i := range batches {
			must(t, putSparesOf(s, uint64(i/4), byte(i%2), i))
			if !holdsSpares(loadedSpares(t, mem.Crash(), 0), i) {
				t.Errorf("after a kill at step %d and a loss of power, batch %d is lost", changes, i)
			}
		}
	}
}

// Several liars send batches of any size at once, through new rounds, restarts and losses of power.
func TestNoLiarsTakeAGatewaysShareOfTheSpares(t *testing.T) {
	// The honest batches take up to 96% of a ninth of the cap, with the records that a restart repeats.
	const maxBytes, waves, honest = 512 << 10, 8, 7
	for seed := range uint64(8) {
		mem, liars := disktest.NewMem(), 1+seed
		s := New(mem, sparesDir, maxBytes)
		for i := range waves {
			var lying sync.WaitGroup
			for liar := range liars {
				r := rand.New(rand.NewPCG(seed, liar<<8+uint64(i)))
				lying.Go(func() {
					for n := range 10 {
						cols := []batch.Column{{Seat: r.IntN(4), Pieces: make([]byte, 1+r.IntN(maxBytes>>r.IntN(12)))}}
						_ = s.Put(uint64(r.IntN(1+i)), sign.PublicKey{1 + byte(liar)}, batch.ID{byte(liar), byte(i), 2, byte(n / 2)}, cols)
					}
				})
			}
			lying.Go(func() { _ = errors.Join(s.Load(t.Context()), s.Trim(0)) })
			var err error
			if i < honest {
				err = putSpares(s, uint64(i/2), i)
			}
			lying.Wait()
			must(t, err)
			if _, size := spareFiles(mem); size > maxBytes {
				t.Fatalf("seed %d: the spares take %d bytes", seed, size)
			}
			if i%3 == 2 {
				mem = mem.Tear(50, seed)
				s = New(mem, sparesDir, maxBytes)
			}
		}
		s = loadedSpares(t, mem.Crash(), maxBytes)
		for i := range honest {
			if !holdsSpares(s, i) {
				t.Errorf("seed %d: %d liars have pushed out batch %d", seed, liars, i)
			}
		}
	}
}

// heldFolders counts the folders that are open.
type heldFolders struct {
	disk.FS
	open *int
}

type heldFolder struct {
	disk.File
	open *int
}

func (h heldFolders) OpenDir(path string) (disk.File, error) {
	f, err := h.FS.OpenDir(path)
	if err != nil {
		return nil, err
	}
	*h.open++
	return heldFolder{f, h.open}, nil
}

func (f heldFolder) Close() error {
	*f.open--
	return f.File.Close()
}

func TestTheSparesOfEarlierRunsKeepNoFolderOpen(t *testing.T) {
	mem := disktest.NewMem()
	must(t, putSpares(New(mem, sparesDir, 1<<20), 1, 0))
	fsys := heldFolders{mem.Crash(), new(int)}
	if s := loadedSpares(t, fsys, 1<<20); !holdsSpares(s, 0) || *fsys.open != 0 {
		t.Errorf("the spares are lost, or %d folders are open", *fsys.open)
	}
}

func TestSparesAreNotDroppedFromADiskThatIsMostlyIdle(t *testing.T) {
	roomy := New(disktest.NewMem(), sparesDir, 0)
	var room int64
	s := New(fillingDisk{disktest.NewMem(), &room}, sparesDir, 0)
	s.Reserve = func(uint64) uint64 { return fillingReserve }
	for _, spares := range []*Store{roomy, s} {
		for i := range 200 {
			if err := putSpares(spares, 1, i); err != nil || spares.Dropped() > 0 {
				t.Fatalf("with %d bytes free, %d of spares are kept and %d dropped: %v", room, spares.Bytes(), spares.Dropped(), err)
			}
		}
		room = 3 * roomy.Bytes()
	}
}
