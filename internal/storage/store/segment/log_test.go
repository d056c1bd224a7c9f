package segment

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"

	"tidewater.example/sealed/internal/storage/disk"
	"tidewater.example/sealed/internal/storage/disk/disktest"
)

var testMarker = Marker{0x9d, 1, 2, 3, 4, 5, 6, 7}

func must(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func openLog(t testing.TB, fsys disk.FS, limit uint32) *Log {
	t.Helper()
	l, err := Open(fsys, "/log", testMarker, limit)
	must(t, err)
	return l
}

func record(payload string) []byte { return append(make([]byte, HeaderSize), payload...) }

func scanAll(t testing.TB, fsys disk.FS) (payloads []string, loss Loss) {
	t.Helper()
	found, err := openLog(t, fsys, 1<<20).Scan(0, func(_ Place, _ Kind, payload []byte) error {
		payloads = append(payloads, string(payload))
		return nil
	})
	must(t, err)
	return payloads, found.Loss
}

// firstCopies sets apart the records that Open has repeated.
func firstCopies(payloads []string) (first, repeated []string) {
	for _, payload := range payloads {
		if slices.Contains(first, payload) {
			repeated = append(repeated, payload)
		} else {
			first = append(first, payload)
		}
	}
	return first, repeated
}

func TestTheFormatIsFixed(t *testing.T) {
	r := record("hi")
	testMarker.frame(r, 'x', At(1, 2))
	if got, want := fmt.Sprintf("%x", r), "9d0102030405060701780000000256e578236869"; got != want {
		t.Errorf("a record is %s, want %s", got, want)
	}
}

func TestAFlippedBitCostsOnlyItsRecord(t *testing.T) {
	mem := disktest.NewMem()
	l := openLog(t, mem, 1<<20)
	payloads := []string{"first", "second", "", "last"}
	var places []Place
	for _, payload := range payloads {
		p, err := l.Append(1, record(payload))
		must(t, err)
		places = append(places, p)
	}
	must(t, l.Close())

	for i, p := range places {
		for at := range HeaderSize + len(payloads[i]) {
			damaged := mem.Crash()
			must(t, disktest.Flip(damaged, l.path(1), int64(p.Offset())+int64(at)))
			got, loss := scanAll(t, damaged)
			if want := slices.Delete(slices.Clone(payloads), i, i+1); !slices.Equal(got, want) || loss != (Loss{Damaged: 1}) {
				t.Fatalf("byte %d of record %d: scanned %q with %+v", at, i, got, loss)
			}
			if _, _, err := openLog(t, damaged, 1<<20).Read(p); !errors.Is(err, disk.ErrCorrupt) {
				t.Fatalf("byte %d of record %d: Read: %v", at, i, err)
			}
		}
	}
}

func TestATornTailIsLeftBehind(t *testing.T) {
	mem := disktest.NewMem()
	l := openLog(t, mem, 1<<20)
	var payloads []string
	for i := range 12 {
		payloads = append(payloads, string(bytes.Repeat([]byte{'a' + byte(i)}, 3000)))
		_, err := l.Append(1, record(payloads[i]))
		if must(t, err); i == 3 {
			must(t, l.Sync())
		}
	}
	torn := 0
	for seed := range uint64(100) {
		crashed := mem.Tear(60, seed)
		next := openLog(t, crashed, 1<<20)
		_, err := next.Append(1, record("z"))
		must(t, errors.Join(err, next.Sync()))

		got, loss := scanAll(t, crashed.Crash())
		got, copies := firstCopies(got)
		// Open copies, once and in order, what survived after the sync, or everything if its witness
		// was torn. The second crash took the witness of "z", so that is copied too.
		if len(got) > 4 && !slices.Equal(copies, got[4:]) && !slices.Equal(copies, got) {
			t.Fatalf("seed %d: %d records, and %d copies", seed, len(got), len(copies))
		}
		if len(got) < 5 || !slices.Equal(got[:4], payloads[:4]) || got[len(got)-1] != "z" || !slices.IsSorted(got) || loss.Damaged > 0 {
			t.Fatalf("seed %d: %d records, %+v", seed, len(got), loss)
		}
		for _, payload := range got[:len(got)-1] {
			if !slices.Contains(payloads, payload) {
				t.Fatalf("seed %d: a record that was never written", seed)
			}
		}
		torn += loss.Torn
	}
	if torn == 0 {
		t.Error("no crash tore a record")
	}
}

func TestARecordInsideAPayloadIsNotTakenForOne(t *testing.T) {
	guessed, copied := record("planted"), record("planted")
	Marker{}.frame(guessed, 1, At(1, uint32(HeaderSize))) // the right place, but not the marker
	testMarker.frame(copied, 1, At(1, 0))                 // the marker, but another place
	for _, planted := range [][]byte{guessed, copied} {
		mem := disktest.NewMem()
		l := openLog(t, mem, 1<<20)
		_, err := l.Append(1, record(string(planted)))
		must(t, errors.Join(err, l.Close(), disktest.Flip(mem, l.path(1), 0)))
		if got, _ := scanAll(t, mem); len(got) > 0 {
			t.Errorf("scanned %q", got)
		}
	}
}

func TestOpenMakesAKilledProcessesWritesDurable(t *testing.T) {
	mem := disktest.NewMem()
	_, err := openLog(t, mem, 1<<20).Append(1, record("unsynced"))
	must(t, err)
	openLog(t, mem, 1<<20)
	if got, _ := scanAll(t, mem.Crash()); !slices.Equal(got, []string{"unsynced", "unsynced"}) {
		t.Errorf("scanned %q", got)
	}
}

func TestAFailedSyncIsNotTriedAgain(t *testing.T) {
	var fail bool
	l := openLog(t, disktest.Intercept(disktest.NewMem(), func(op, _ string, do func() error) error {
		if op == "sync" && fail {
			fail = false
			return syscall.EIO
		}
		return do()
	}), 1<<20)
	_, err := l.Append(1, record("a"))
	must(t, err)
	fail = true
	first, second := l.Sync(), l.Sync()
	_, third := l.Append(1, record("b"))
	for i, err := range []error{first, second, third, l.Close()} {
		if !errors.Is(err, syscall.EIO) {
			t.Errorf("call %d: %v", i, err)
		}
	}
}

func TestWaitersShareASync(t *testing.T) {
	const waiters = 20
	var armed atomic.Bool
	var syncs atomic.Int32
	var appended, done sync.WaitGroup
	l := openLog(t, disktest.Intercept(disktest.NewMem(), func(op, _ string, do func() error) error {
		if op == "sync" && armed.Load() {
			syncs.Add(1)
			appended.Wait() // never ends if a sync holds up appends
		}
		return do()
	}), 1<<20)
	_, err := l.Append(1, record("opens the segment"))
	must(t, err)
	appended.Add(waiters)
	armed.Store(true)
	for range waiters {
		done.Go(func() {
			_, err := l.Append(1, record("a"))
			appended.Done()
			if err := errors.Join(err, l.Sync()); err != nil {
				t.Error(err)
			}
		})
	}
	if done.Wait(); syncs.Load() > 2 {
		t.Errorf("%d syncs for %d waiters", syncs.Load(), waiters)
	}
}

func TestEachSyncCoversItsCallerAcrossSegments(t *testing.T) {
	mem := disktest.NewMem()
	l := openLog(t, mem, 200)
	var writers sync.WaitGroup
	for w := range 6 {
		writers.Go(func() {
			for i := range 40 {
				want := fmt.Sprint(w, i)
				p, err := l.Append(1, record(want))
				if err = errors.Join(err, l.Sync()); err != nil {
					t.Error(err)
				}
				after := Log{fs: mem.Crash(), dir: l.dir, marker: testMarker}
				if _, got, err := after.Read(p); string(got) != want {
					t.Errorf("%q was synced, but a crash left %q, %v", want, got, err)
				}
			}
		})
	}
	writers.Wait()
	must(t, l.Close())
	must(t, mem.Remove(l.path(2)))
	if _, loss := scanAll(t, mem); loss != (Loss{Damaged: 1}) {
		t.Errorf("with a segment removed: %+v", loss)
	}
}

// FuzzScan puts junk before and after a sound record, which must still be found.
func FuzzScan(f *testing.F) {
	first := record("seed")
	testMarker.frame(first, 1, At(1, 0))
	f.Add(first, first)
	f.Add(first[:HeaderSize], testMarker[:])
	f.Add(make([]byte, 4092), []byte{})
	f.Fuzz(func(t *testing.T, before, after []byte) {
		sound, place := record("sound"), At(1, uint32(len(before)))
		testMarker.frame(sound, 1, place)
		file := slices.Concat(before, sound, after)
		found := false
		err := testMarker.scan(bytes.NewReader(file), int64(len(file)), At(1, 0), new(Findings), func(p Place, kind Kind, payload []byte) error {
			again := record(string(payload))
			if testMarker.frame(again, kind, p); !bytes.HasPrefix(file[p.Offset():], again) {
				t.Errorf("%v: visited a record that is not in the file", p)
			}
			found = found || p == place
			return nil
		})
		if err == nil && !found {
			t.Error("the sound record was skipped")
		}
	})
}
