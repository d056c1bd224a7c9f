package keyring

import (
	"bytes"
	"errors"
	"io"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"tidewater.example/sealed/internal/code"
	"tidewater.example/sealed/internal/disk"
	"tidewater.example/sealed/internal/disk/disktest"
	"tidewater.example/sealed/internal/handover"
	"tidewater.example/sealed/internal/wire"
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

func newDisk(t *testing.T, holding []byte) *disktest.Mem {
	mem := disktest.NewMem()
	must(t, errors.Join(disk.MakeDir(mem, "/n"), New(mem, "/n").Save(holding)))
	return mem
}

// holding names the files whose bytes have an epoch's key.
func holding(fsys disk.FS, epoch uint64) []string {
	names, _ := fsys.List("/n")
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

func loads(t *testing.T, fsys disk.FS, want []byte, wantDamaged ...string) {
	t.Helper()
	got, damaged, err := New(fsys, "/n").Load()
	if err != nil || !bytes.Equal(got, want) || !slices.Equal(damaged, wantDamaged) {
		t.Fatalf("loaded %x with %v damaged (%v), want %x", got, damaged, err, want)
	}
}

func TestWhatIsSavedIsLoaded(t *testing.T) {
	mem := newDisk(t, nil)
	r := New(mem, "/n")
	for _, s := range [][]byte{saved(1, "", 1), saved(2, "", 1, 2), saved(3, "note", 1, 2), saved(4, "", 2, 10), nil} {
		must(t, r.Save(s))
		loads(t, mem.Crash(), s)
	}
	if names, _ := mem.Crash().List("/n"); len(names) > 0 {
		t.Errorf("%v are left", names)
	}
}

// The disk begins as earlier builds left it, with everything in one file.
func TestNoCrashLosesASecretThatIsStillNeeded(t *testing.T) {
	mem := newDisk(t, nil)
	must(t, disk.Replace(mem, "/n/"+Prefix, saved(1, "note", 1, 2)))
	var crashes []*disktest.Mem
	r := New(disktest.Intercept(mem, func(_, _ string, do func() error) error {
		crashes = append(crashes, mem.Crash(), mem.Tear(50, uint64(len(crashes))), mem.Tear(100, 0))
		return do()
	}), "/n")
	_, _, err := r.Load()
	must(t, errors.Join(err, r.Save(saved(2, "", 1, 2, 3)), r.Retire(2)))
	for i, crashed := range crashes {
		data, damaged, err := New(crashed, "/n").Load()
		var s handover.Saved
		must(t, errors.Join(err, wire.Unmarshal(data, &s)))
		needed := slices.DeleteFunc(s.Secrets, func(k *handover.Secrets) bool { return k.Storage != keyOf(2) })
		if len(needed) != 1 || !slices.Equal(holding(crashed, 2), []string{"secrets-2"}) {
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
	r := New(disktest.Intercept(mem, func(op, _ string, do func() error) error {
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
	if <-stuck; len(holding(mem, 1)) != 2 {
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

func TestDamageCostsOneFile(t *testing.T) {
	mem := newDisk(t, saved(1, "note", 1, 2, 3))
	must(t, errors.Join(disktest.Flip(mem, "/n/secrets-2", 20), disk.Blank(mem, "/n/secrets-1")))
	loads(t, mem, saved(1, "note", 3), "secrets-2")
	if names, _ := mem.Crash().List("/n"); len(names) != 2 {
		t.Errorf("%v are left", names)
	}
}

func TestFilesThatMakeNoSenseAreRefusedAndKept(t *testing.T) {
	foreign := handover.Saved{Ledger: [32]byte{1}}
	for want, data := range map[error][]byte{code.BadConfig: foreign.Marshal(), code.Malformed: {9}} {
		mem := newDisk(t, saved(1, "", 1))
		must(t, disk.Replace(mem, "/n/secrets-2", data))
		if _, _, err := New(mem, "/n").Load(); !errors.Is(err, want) || len(holding(mem, 1)) != 1 {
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
