package keyring

import (
	"bytes"
	"errors"
	"io"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"tidewater.example/sealed/internal/base/code"
	"tidewater.example/sealed/internal/base/wire"
	"tidewater.example/sealed/internal/protocol/handover"
	"tidewater.example/sealed/internal/storage/disk"
	"tidewater.example/sealed/internal/storage/disk/disktest"
)

func must(t *testing.T, err error) {
	if t.Helper(); err != nil {
		t.Fatal(err)
	}
}

func keyOf(epoch uint64) [32]byte { return [32]byte(bytes.Repeat([]byte{byte(0xa0 + epoch)}, 32)) }

func saved(progress uint64, note string, epochs ...uint64) []byte {
	s := handover.Saved{Progress: progress, Reshared: []byte(note)}
	for _, epoch := range epochs {
		s.Secrets = append(s.Secrets, &handover.Secrets{Epoch: epoch, Storage: keyOf(epoch)})
	}
	return s.Marshal()
}

// ringIn returns a ring whose key file lies in its data folder, so that one listing shows all copies.
func ringIn(fsys disk.FS, dir string) *Ring { return New(On(fsys, dir, dir+"/key")) }

func namesOf(epoch uint64) (names []string) {
	for _, f := range On(disk.OS, "/n", "/n/key").pairOf(epoch) {
		names = append(names, f.name())
	}
	return names
}

func newDisk(t *testing.T, holding []byte) *disktest.Mem {
	mem := disktest.NewMem()
	must(t, errors.Join(disk.MakeDir(mem, "/n"), ringIn(mem, "/n").Save(holding)))
	return mem
}

// holding names the files whose bytes have an epoch's key.
func holding(fsys disk.FS, epoch uint64) []string {
	names, _ := fsys.List("/n")
	slices.Sort(names)
	slices.Reverse(names) // the twin last
	return slices.DeleteFunc(names, func(name string) bool {
		f, err := fsys.Open("/n/" + name)
		if err != nil {
			return true
		}
		defer f.Close()
		data, _ := io.ReadAll(f)
		key := keyOf(epoch)
		return !bytes.Contains(data, key[:])
	})
}

// loads checks what a start finds, and which files it names as mended or lost.
func loads(t *testing.T, fsys disk.FS, want []byte, wantDamaged ...string) *Ring {
	t.Helper()
	r := ringIn(fsys, "/n")
	got, lost, err := r.Load(0)
	must(t, err)
	mended, err := r.Mend()
	if err != nil || !bytes.Equal(got, want) || !slices.Equal(slices.Concat(mended, lost), wantDamaged) {
		t.Fatalf("loaded %x with %v mended and %v lost (%v), want %x", got, mended, lost, err, want)
	}
	return r
}

func TestWhatIsSavedIsLoaded(t *testing.T) {
	mem := newDisk(t, nil)
	r := ringIn(mem, "/n")
	for _, s := range [][]byte{saved(1, "", 1), saved(2, "", 1, 2), saved(3, "note", 1, 2), saved(4, "", 2, 10), nil} {
		must(t, r.Save(s))
		loads(t, mem.Crash(), s)
	}
	if names, _ := mem.Crash().List("/n"); len(names) > 0 {
		t.Errorf("%v are left", names)
	}
}

func TestNoCrashLosesASecretThatIsStillNeeded(t *testing.T) {
	mem := newDisk(t, saved(1, "note", 1, 2))
	must(t, disktest.Flip(mem, "/n/secrets-2", 20)) // so that the crashes also cut a mending short
	var crashes []*disktest.Mem
	var oneAtATime sync.Mutex
	r := ringIn(disktest.Intercept(mem, func(_, _ string, do func() error) error {
		oneAtATime.Lock()
		defer oneAtATime.Unlock()
		crashes = append(crashes, mem.Crash(), mem.Tear(50, uint64(len(crashes))), mem.Tear(100, 0))
		return do()
	}), "/n")
	_, _, err := r.Load(0)
	must(t, err)
	_, err = r.Mend()
	must(t, errors.Join(err, r.Save(saved(2, "", 1, 2, 3)), r.Retire(2)))
	for i, crashed := range crashes {
		restarted := ringIn(crashed, "/n")
		data, damaged, err := restarted.Load(0)
		must(t, err)
		_, err = restarted.Mend()
		var s handover.Saved
		must(t, errors.Join(err, wire.Unmarshal(data, &s)))
		needed := slices.DeleteFunc(s.Secrets, func(k *handover.Secrets) bool { return k.Storage != keyOf(2) })
		if len(needed) != 1 || !slices.Equal(holding(crashed, 2), namesOf(2)) {
			t.Fatalf("crash %d leaves %d copies, in %v, and %v damaged", i, len(needed), holding(crashed, 2), damaged)
		}
	}
	loads(t, mem.Crash(), saved(2, "", 2, 3))
	if left := holding(mem.Crash(), 1); len(left) > 0 {
		t.Errorf("the retired epoch is in %v", left)
	}
}

func TestRetiringWaitsForNoSyncAndNoSave(t *testing.T) {
	mem := newDisk(t, saved(1, "", 1, 2))
	stuck, free := make(chan struct{}, 1), make(chan struct{})
	r := ringIn(disktest.Intercept(mem, func(op, _ string, do func() error) error {
		if op == "sync" {
			select {
			case stuck <- struct{}{}:
			default:
			}
			<-free
		}
		return do()
	}), "/n")
	var work sync.WaitGroup
	var saving, retiring error
	work.Go(func() { saving = r.Save(saved(2, "", 1, 2, 3)) })
	<-stuck
	if !slices.ContainsFunc(holding(mem, 1), func(name string) bool { return strings.HasSuffix(name, disk.DraftSuffix) }) {
		t.Error("the save should be stuck on a draft of the epoch to be retired")
	}
	work.Go(func() { retiring = r.Retire(3) })
	for began := time.Now(); len(holding(mem, 1))+len(holding(mem, 2)) > 0 && !t.Failed(); time.Sleep(time.Millisecond) {
		if time.Since(began) > time.Minute {
			t.Error("the erasure waits for the disk")
		}
	}
	close(free)
	work.Wait()
	must(t, errors.Join(saving, retiring, r.Save(saved(2, "", 1, 2, 3))))
	loads(t, mem.Crash(), saved(2, "", 3))
}

// harms are the ways in which a whole file can go bad.
var harms = map[string]func(disk.FS, string) error{
	"flipped": func(fsys disk.FS, path string) error { return disktest.Flip(fsys, path, 20) },
	"zeroed":  disk.Blank,
	"removed": disk.FS.Remove,
	"emptied": func(fsys disk.FS, path string) error {
		f, err := fsys.Create(path, disk.Category)
		if err != nil {
			return err
		}
		return f.Close()
	},
}

func TestAStartMendsEitherCopyFromTheOther(t *testing.T) {
	want := saved(1, "note", 1, 2)
	for _, name := range slices.Concat(namesOf(2), namesOf(noEpoch)) {
		mem := newDisk(t, want)
		for _, harm := range harms {
			must(t, harm(mem, "/n/"+name))
			loads(t, mem, want, name)
			loads(t, mem.Crash(), want)
		}
		info, err := mem.Stat("/n/" + name)
		must(t, err)
		for offset := range info.Size() {
			must(t, disktest.Flip(mem, "/n/"+name, offset))
			loads(t, mem, want, name)
		}
	}
}

func TestARunningNodeMendsBothCopiesFromMemory(t *testing.T) {
	want := saved(1, "note", 1, 2)
	mem := newDisk(t, want)
	r := loads(t, mem, want)
	for how, harm := range harms {
		must(t, errors.Join(harm(mem, "/n/secrets-2"), harm(mem, "/n/key.secrets-2.copy")))
		mended, err := r.Mend()
		if err != nil || !slices.Equal(mended, namesOf(2)) {
			t.Errorf("%s: mended %v, %v", how, mended, err)
		}
		loads(t, mem.Crash(), want)
	}
	must(t, r.Retire(2))
	mended, err := r.Mend()
	if err != nil || len(mended) > 0 || len(holding(mem, 1)) > 0 {
		t.Errorf("after a retirement it mended %v, %v", mended, err)
	}
}

// On a real disk Mend bypasses the page cache, which needs reads of whole sectors.
func TestMendingTouchesOnlyWhatIsDamagedOnARealDisk(t *testing.T) {
	dir := t.TempDir()
	r := ringIn(disk.OS, dir)
	must(t, r.Save(saved(1, strings.Repeat("note", 1200), 1)))
	for _, want := range [][]string{nil, {"secrets"}, nil} {
		for _, name := range want {
			must(t, disktest.Flip(disk.OS, dir+"/"+name, 4500))
		}
		mended, err := r.Mend()
		if err != nil || !slices.Equal(mended, want) {
			t.Errorf("mended %v (%v), want %v", mended, err, want)
		}
	}
}

func TestFilesBeyondMendingAreKeptUntilTheirEpochRetires(t *testing.T) {
	for how, retire := range map[string]func(*Ring) error{
		"while running": func(r *Ring) error { return r.Retire(3) },
		"while down":    func(r *Ring) error { _, _, err := ringIn(r.place.FS, "/n").Load(3); return err },
	} {
		mem := newDisk(t, saved(1, "note", 1, 2, 3))
		must(t, errors.Join(disktest.Flip(mem, "/n/secrets-2", 20), disktest.Flip(mem, "/n/key.secrets-2.copy", 30)))
		must(t, errors.Join(disk.Blank(mem, "/n/secrets-1"), disk.Blank(mem, "/n/key.secrets-1.copy"))) // an erasure that was cut short
		r := loads(t, mem, saved(1, "note", 3), namesOf(2)...)
		must(t, errors.Join(r.Save(saved(2, "", 3, 4)), r.Retire(2)))
		if kept := holding(mem.Crash(), 2); !slices.Equal(kept, namesOf(2)) {
			t.Errorf("%s: only %v are kept", how, kept)
		}
		must(t, retire(r))
		if names, _ := mem.Crash().List("/n"); len(names) != 6 || len(holding(mem.Crash(), 2)) > 0 {
			t.Errorf("%s: %v are left", how, names)
		}
	}
}

// unreadable is a disk on which some files cannot be opened for reading.
type unreadable struct {
	disk.FS
	names []string
}

func (u unreadable) Open(path string, opts ...vfs.OpenOption) (disk.File, error) {
	if slices.Contains(u.names, u.PathBase(path)) {
		return nil, syscall.EIO
	}
	return u.FS.Open(path, opts...)
}

func TestAReadErrorLosesNothing(t *testing.T) {
	want := saved(1, "", 1, 2)
	mem := newDisk(t, want)
	loads(t, unreadable{mem, []string{"secrets-2"}}, want, "secrets-2")

	must(t, disktest.Flip(mem, "/n/key.secrets-2.copy", 20))
	_, _, err := ringIn(unreadable{mem, []string{"secrets-2"}}, "/n").Load(0)
	if !errors.Is(err, syscall.EIO) {
		t.Errorf("with the only good copy unreadable, it loaded with %v", err)
	}
	loads(t, mem, want, "key.secrets-2.copy")
}

func TestFilesThatMakeNoSenseAreRefusedAndKept(t *testing.T) {
	foreign := handover.Saved{Ledger: [32]byte{1}}
	for want, data := range map[error][]byte{code.BadConfig: foreign.Marshal(), code.Malformed: {9}} {
		mem := newDisk(t, saved(1, "", 1))
		must(t, disk.Replace(mem, "/n/secrets-2", data))
		if _, _, err := ringIn(mem, "/n").Load(0); !errors.Is(err, want) || len(holding(mem, 1)) != 2 {
			t.Errorf("got %v, want %v with nothing erased", err, want)
		}
	}
}

func TestOtherFilesAreNotItsOwn(t *testing.T) {
	for _, name := range strings.Fields("7 owner secrets- secrets-07 secrets-7.bak secrets.old secrets-x") {
		if _, ours := EpochOf(name); ours {
			t.Errorf("it claims %q", name)
		}
	}
}

// The first run is killed as it saves a new epoch or retires an old one.
func TestWhatIsLoadedAfterAKillSurvivesALossOfPower(t *testing.T) {
	for changes, more := 0, true; more; changes++ {
		mem := newDisk(t, saved(1, "", 1))
		doomed, killed := disktest.KillAfter(mem, changes)
		r := ringIn(doomed, "/n")
		if _, _, err := r.Load(0); err == nil && r.Save(saved(2, "", 1, 2)) == nil {
			_ = r.Retire(2)
		}
		more = killed()
		r = ringIn(mem, "/n")
		shown, _, err := r.Load(0)
		must(t, err)
		kept, lost, err := ringIn(mem.Crash(), "/n").Load(0)
		if err != nil || len(lost) > 0 || !bytes.Equal(kept, shown) {
			t.Errorf("after a kill at step %d and a loss of power, other secrets are loaded, and %v are lost: %v", changes, lost, err)
		}
		must(t, r.Retire(2))
		if left := holding(mem.Crash(), 1); len(left) > 0 {
			t.Errorf("after a kill at step %d and a loss of power, %v hold a retired secret", changes, left)
		}
	}
}

func TestABadSectorDoesNotKeepAnEpochFromRetiring(t *testing.T) {
	for how, retire := range map[string]func(*Ring) error{
		"while running": func(r *Ring) error { return r.Retire(2) },
		"at a start":    func(r *Ring) error { _, _, err := r.Load(2); return err },
	} {
		for i, name := range namesOf(1) {
			for _, remaps := range []bool{true, false} {
				mem := newDisk(t, saved(1, "", 1, 2))
				must(t, disk.Shred(mem, "/n/"+namesOf(1)[1-i])) // an erasure that was cut short
				r := ringIn(disktest.BadSector(mem, "/n/"+name, remaps), "/n")
				var reported, want []string
				r.Unerased = func(path string, _ error) { reported = append(reported, path) }
				if !remaps {
					want = []string{"/n/" + name}
				}
				if err := retire(r); err != nil || !slices.Equal(reported, want) {
					t.Fatalf("%s: it reports %v as not erased, want %v: %v", how, reported, want, err)
				}
				loads(t, mem.Crash(), saved(1, "", 2))
			}
		}
	}
}

func TestUnreadableSecretsThatAreStillNeededAreNotTakenForAbsent(t *testing.T) {
	want := saved(1, "", 2, 3)
	for _, epoch := range []uint64{2, 3, noEpoch} {
		mem := newDisk(t, want)
		must(t, disk.Blank(mem, "/n/"+namesOf(epoch)[1]))
		if _, _, err := ringIn(disktest.BadSector(mem, "/n/"+nameOf(epoch), true), "/n").Load(2); !errors.Is(err, syscall.EIO) {
			t.Errorf("with %s unreadable, it loaded with %v", nameOf(epoch), err)
		}
		loads(t, mem, want, namesOf(epoch)[1])
	}
}

func TestAWipedDataFolderLosesNoSecretAndKeepsNoneFromErasure(t *testing.T) {
	keys := newDisk(t, nil)
	start := func(keyFile string) *Ring {
		return New(Place{FS: newDisk(t, nil), Dir: "/n", KeyFS: keys, KeyFile: keyFile})
	}
	must(t, errors.Join(start("/n/key").Save(saved(7, "", 1, 2)), start("/n/neighbour").Save(saved(1, "", 1))))
	wiped := start("/n/key")
	got, lost, err := wiped.Load(0)
	if err != nil || len(lost) > 0 || !bytes.Equal(got, saved(7, "", 1, 2)) {
		t.Fatalf("loaded %x, with %v lost: %v", got, lost, err)
	}
	must(t, wiped.Retire(2))
	if left := holding(keys.Crash(), 1); !slices.Equal(left, []string{"neighbour.secrets-1.copy"}) {
		t.Errorf("the retired epoch is in %v, and should be only in the twin of the node that shares the folder", left)
	}
}

// The twin that version 1 kept in the data folder is here the only good copy.
func TestNoCrashLosesTheTwinOfVersion1AsItMoves(t *testing.T) {
	want := saved(1, "", 2)
	for changes, more := 0, true; more; changes++ {
		mem := newDisk(t, want)
		must(t, errors.Join(mem.Rename("/n/key.secrets-2.copy", "/n/secrets-2.copy"), disk.Shred(mem, "/n/secrets-2")))
		doomed, killed := disktest.KillAfter(mem, changes)
		r := ringIn(doomed, "/n")
		if _, _, err := r.Load(0); err == nil {
			_, _ = r.Mend()
		}
		more = killed()
		after := mem.Crash()
		r = ringIn(after, "/n")
		got, _, err := r.Load(0)
		must(t, err)
		_, err = r.Mend()
		if err != nil || !bytes.Equal(got, want) || !slices.Equal(holding(after, 2), namesOf(2)) {
			t.Fatalf("after a loss of power at step %d, the secrets are in %v: %v", changes, holding(after, 2), err)
		}
	}
}
