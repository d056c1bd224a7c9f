package watermark

import (
	"bytes"
	"errors"
	"io"
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"syscall"
	"testing"

	"tidewater.example/sealed/internal/crypto/digest"
	"tidewater.example/sealed/internal/crypto/group"
	"tidewater.example/sealed/internal/crypto/sign"
	"tidewater.example/sealed/internal/storage/disk"
	"tidewater.example/sealed/internal/storage/disk/disktest"
)

const keyFile, path = "/key", "/key" + Suffix

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func open(t *testing.T, fsys disk.FS, past Mark) *File {
	t.Helper()
	f, err := Open(fsys, keyFile, digest.Hash{1}, sign.PublicKey{2}, past)
	must(t, err)
	return f
}

// same ignores the difference between an empty record and a nil one.
func same(a, b Mark) bool {
	records := bytes.Equal(a.record, b.record)
	a.record, b.record = nil, nil
	return records && reflect.DeepEqual(a, b)
}

// life has each kind of change, and says which of them are waited for.
var life = []struct {
	do     func(*File) error
	synced bool
}{
	{func(f *File) error { return f.Begin(3) }, true},
	{func(f *File) error { return f.Hold(7, 0) }, false},
	{func(f *File) error { return f.SetRecord(3, 8, bytes.Repeat([]byte{1}, maxRecord)) }, true},
	{func(f *File) error { return f.Precommit(8, &group.Encoded{5}) }, true},
	{func(f *File) error { return f.Hold(8, 1) }, true},
	{func(f *File) error { return f.Hold(9, 1) }, false},
	{func(f *File) error { return f.Hold(10, 1) }, false},
	{func(f *File) error { return f.SetRecord(3, 11, []byte("later")) }, true},
}

// lived returns the file after that life, and its last mark.
func lived(t *testing.T) ([]byte, Mark) {
	mem := disktest.NewMem()
	f := open(t, mem, Mark{})
	for _, change := range life {
		must(t, change.do(f))
	}
	file, err := mem.Open(path)
	must(t, err)
	defer file.Close()
	data, err := io.ReadAll(file)
	must(t, err)
	return data, f.Mark()
}

func diskWith(t *testing.T, data []byte) *disktest.Mem {
	mem := disktest.NewMem()
	f, err := mem.Create(path, disk.Category)
	must(t, err)
	_, err = f.Write(slices.Clone(data))
	must(t, errors.Join(err, f.Close()))
	return mem
}

// Whenever power fails, a start finds the last mark that was waited for, or a later one. It never takes
// the watermark for lost, which on every dealer at once would keep a blackout from ending.
func TestPowerFailsAtEveryWriteOfAWatermark(t *testing.T) {
	mem := disktest.NewMem()
	var images []*disktest.Mem
	tear := func() {
		for seed := range uint64(9) {
			images = append(images, mem.Tear(int(seed%3)*50, seed))
		}
	}
	fsys := disktest.Intercept(mem, func(_, _ string, do func() error) error {
		tear()
		return do()
	})
	var allowed []Mark
	expect := func(when int) {
		t.Helper()
		for _, image := range images {
			found := open(t, image, Mark{}).Mark()
			if !slices.ContainsFunc(allowed, func(m Mark) bool { return same(m, found) }) {
				t.Fatalf("in change %d it found %+v, and not one of %+v", when, found, allowed)
			}
		}
		images = nil
	}
	f := open(t, fsys, Mark{})
	allowed = []Mark{f.Mark()}
	for i, change := range life {
		must(t, change.do(f))
		allowed = append(allowed, f.Mark())
		expect(i)
		if change.synced {
			allowed = []Mark{f.Mark()}
		}
		tear()
		expect(i)
	}
	open(t, fsys, Mark{}) // a start writes the file anew
	expect(len(life))
}

func TestAWatermarkSurvivesAFlippedBitOrALostPage(t *testing.T) {
	data, want := lived(t)
	survives := func(fsys disk.FS, what string, at int) {
		t.Helper()
		if found, err := read(fsys, path); err != nil || !same(found, want) {
			t.Fatalf("without %s %d it found %+v: %v", what, at, found, err)
		}
	}
	for at := 0; at < len(data); at += 5 { // which comes to every place in a sector
		data[at] ^= 1 << (at % 8)
		survives(diskWith(t, data), "a bit of byte", at)
		data[at] ^= 1 << (at % 8)
	}
	for page := range pages {
		spoilt := slices.Clone(data)
		clear(spoilt[page*pageSize:][:pageSize])
		survives(diskWith(t, spoilt), "page", page)
		survives(disktest.FailReads(diskWith(t, data), func(_ string, offset int64, _ int) error {
			if offset == int64(page*pageSize) {
				return syscall.EIO
			}
			return nil
		}), "a read of page", page)
	}
}

func TestALostWatermarkLeavesDoubtUntilItIsConfirmed(t *testing.T) {
	data, _ := lived(t)
	clear(data[:slots*pageSize])
	for name, c := range map[string]struct {
		disk *disktest.Mem
		past Mark
	}{
		"gone":     {disktest.NewMem(), Mark{Unsure: true}},
		"empty":    {diskWith(t, nil), Mark{}},
		"no slots": {diskWith(t, data), Mark{}},
	} {
		open(t, c.disk, c.past)
		f := open(t, c.disk.Crash(), Mark{})
		if !f.Mark().Unsure {
			t.Errorf("%s: a restart lifted the doubt", name)
		}
		// An old data folder says of a past epoch that nothing was signed there.
		must(t, errors.Join(f.Begin(3), f.Confirm(3), f.Begin(3)))
		if _, known := f.Record(3); known || f.Mark().Unsure {
			t.Errorf("%s: it is unsure, or claims to know what it signed: %+v", name, f.Mark())
		}
		must(t, f.Begin(4))
		if _, known := f.Record(4); !known {
			t.Errorf("%s: the doubt reaches into the next epoch", name)
		}
	}
}

func TestAnOldFolderLowersNoWatermark(t *testing.T) {
	data, want := lived(t)
	f := open(t, diskWith(t, data), Mark{Unsure: true})
	must(t, errors.Join(f.Begin(0), f.Begin(3), f.Hold(1, 0), f.SetRecord(2, 1, []byte("old"))))
	if !same(f.Mark(), want) {
		t.Errorf("it is %+v, and was %+v", f.Mark(), want)
	}
}

func TestAnothersWatermarkIsRefusedAndKept(t *testing.T) {
	data, want := lived(t)
	mem := diskWith(t, data)
	if _, err := Open(mem, keyFile, digest.Hash{9}, sign.PublicKey{2}, Mark{}); !errors.Is(err, ErrForeign) {
		t.Errorf("with another ledger: %v", err)
	}
	if _, err := Open(mem, keyFile, digest.Hash{1}, sign.PublicKey{9}, Mark{}); !errors.Is(err, ErrForeign) {
		t.Errorf("with another node: %v", err)
	}
	if found := open(t, mem, Mark{}).Mark(); !same(found, want) {
		t.Errorf("it is now %+v", found)
	}

	// A first start with the wrong genesis file does not stand in the way of the second.
	mem = disktest.NewMem()
	_, err := Open(mem, keyFile, digest.Hash{9}, sign.PublicKey{2}, Mark{})
	must(t, err)
	if open(t, mem, Mark{}).Mark().Unsure {
		t.Error("the second start is unsure")
	}
}

func TestAReadErrorIsNotTakenForALostWatermark(t *testing.T) {
	data, _ := lived(t)
	failing := disktest.FailReads(diskWith(t, data), func(string, int64, int) error { return syscall.EIO })
	if _, err := Open(failing, keyFile, digest.Hash{1}, sign.PublicKey{2}, Mark{}); !errors.Is(err, syscall.EIO) {
		t.Errorf("it opened with %v", err)
	}
}

func TestAWatermarkThatIsRemovedInUseIsWrittenAgain(t *testing.T) {
	data, _ := lived(t)
	mem := diskWith(t, data)
	f := open(t, mem, Mark{})
	must(t, mem.Remove(path))
	if mended, err := f.Mend(); !mended {
		t.Fatalf("it was not mended: %v", err)
	}
	must(t, f.Hold(20, 2))
	if found := open(t, mem.Crash(), Mark{}).Mark(); !same(found, f.Mark()) {
		t.Errorf("a start finds %+v", found)
	}
}

func TestAWatermarkStaysBrokenAfterAFailedSync(t *testing.T) {
	fail := false
	f := open(t, disktest.Intercept(disktest.NewMem(), func(op, _ string, do func() error) error {
		if fail && op == "sync" {
			return syscall.EIO
		}
		return do()
	}), Mark{})
	for attempt := range 2 {
		fail = attempt == 0
		if err := f.SetRecord(0, 1, nil); !errors.Is(err, syscall.EIO) {
			t.Errorf("attempt %d: %v", attempt, err)
		}
	}
}

// The second run acts on what the first has left in the page cache, and stores its block again, as a node does.
func TestWhatAWatermarkShowsAfterAKillSurvivesALossOfPower(t *testing.T) {
	tip, spare := []byte("tip"), []byte("spare")
	for changes, more := 0, true; more; changes++ {
		mem := disktest.NewMem()
		doomed, killed := disktest.KillAfter(mem, changes)
		f, err := Open(doomed, keyFile, digest.Hash{1}, sign.PublicKey{2}, Mark{})
		if err == nil && f.SetTip(7, tip) == nil && f.SetSpare(3, 0, spare) == nil {
			for _, change := range life {
				_ = change.do(f)
			}
		}
		more = killed()
		f = open(t, mem, Mark{})
		must(t, f.SetTip(7, tip))
		if f.Mark().Signed == 0 {
			must(t, f.SetSpare(3, 0, spare))
		}
		after := open(t, mem.Crash(), Mark{Unsure: true})
		if !same(after.Mark(), f.Mark()) || !bytes.Equal(after.Tip(), tip) || !bytes.Equal(after.Spare(0), spare) {
			t.Errorf("after a kill at step %d and a loss of power, it has %+v, %q and %q", changes, after.Mark(), after.Tip(), after.Spare(0))
		}
	}
}

// This uses the real disk, since the one in memory has no inodes.
func TestNoChangeGoesToAWatermarkThatLostItsName(t *testing.T) {
	for _, replaced := range []bool{false, true} {
		key := filepath.Join(t.TempDir(), "key")
		f, err := Open(disk.OS, key, digest.Hash{1}, sign.PublicKey{2}, Mark{})
		must(t, err)
		defer f.Close()
		old, err := os.ReadFile(key + Suffix)
		must(t, errors.Join(err, os.Remove(key+Suffix)))
		if replaced {
			must(t, os.WriteFile(key+Suffix, old, 0o600))
		}
		must(t, f.SetRecord(3, 8, []byte{1}))
		if found, err := read(disk.OS, key+Suffix); err != nil || found.Signed != 8 {
			t.Errorf("a start would find a signature at height %d (%v)", found.Signed, err)
		}
		if mended, err := f.Mend(); !mended {
			t.Errorf("the mending is not reported: %v", err)
		}
	}
}
