package watermark

import (
	"bytes"
	"errors"
	"syscall"
	"testing"

	"tidewater.example/sealed/internal/storage/disk"
	"tidewater.example/sealed/internal/storage/disk/disktest"
)

// blocks returns what the two spares and the tip hold.
func blocks(f *File) [3][]byte { return [3][]byte{f.Spare(0), f.Spare(1), f.Tip()} }

// setBlock writes one of those three.
func setBlock(f *File, i int, data []byte) error {
	if i == 2 {
		return f.SetTip(1, data)
	}
	return f.SetSpare(0, i, data)
}

// A write that is cut short leaves its file old, new or unreadable, and the other two as they were.
func TestPowerFailsAtEveryWriteOfABlock(t *testing.T) {
	t.Parallel()
	mem := disktest.NewMem()
	var images []*disktest.Mem
	f := open(t, disktest.Intercept(mem, func(_, _ string, do func() error) error {
		err := do()
		for seed := range uint64(9) {
			images = append(images, mem.Tear(int(seed%3)*50, seed))
		}
		return err
	}), Mark{})
	var want [3][]byte
	for n, size := range []int{9000, 100, 20000, 50, 30000, 5000, 30000, 30000, 5000} {
		written, data := n%3, bytes.Repeat([]byte{byte(n + 1)}, size)
		images = nil
		must(t, setBlock(f, written, data))
		for _, image := range images {
			for i, got := range blocks(open(t, image, Mark{})) {
				if !bytes.Equal(got, want[i]) && (i != written || got != nil && !bytes.Equal(got, data)) {
					t.Fatalf("during write %d, file %d holds %d bytes that it should not", n, i, len(got))
				}
			}
		}
		want[written] = data
		if got := blocks(open(t, mem.Crash(), Mark{}))[written]; !bytes.Equal(got, data) {
			t.Fatalf("write %d was not durable", n)
		}
	}
}

func TestADamagedOrMissingBlockIsIgnoredAndWrittenAgain(t *testing.T) {
	t.Parallel()
	mem, data := disktest.NewMem(), []byte("a block and its votes")
	f := open(t, mem, Mark{})
	for i, file := range []*blockFile{f.spares[0], f.spares[1], f.tip} {
		expectNone := func(why error) {
			t.Helper()
			must(t, why)
			if got := blocks(f)[i]; got != nil {
				t.Fatalf("%s reads as %q", file.path, got)
			}
			must(t, setBlock(f, i, data))
			if got := blocks(open(t, mem.Crash(), Mark{}))[i]; !bytes.Equal(got, data) {
				t.Fatalf("%s was written again, and holds %q", file.path, got)
			}
		}
		expectNone(nil)
		for offset := range int64(8 + len(data)) {
			expectNone(disktest.Flip(mem, file.path, offset))
		}
		expectNone(errors.Join(mem.Remove(file.path), disk.SyncDir(mem, "/")))
	}
}

// The disk has no room for a block. That is reported, and costs neither the other spare nor the watermark.
func TestAFullDiskLosesNoOtherBlock(t *testing.T) {
	t.Parallel()
	mem, full, locked := disktest.NewMem(), false, []byte("locked")
	f := open(t, disktest.Intercept(mem, func(_, _ string, do func() error) error {
		if full {
			return syscall.ENOSPC
		}
		return do()
	}), Mark{})
	must(t, f.SetRecord(0, 1, []byte("record")))
	must(t, f.SetSpare(0, 0, locked))
	full = true
	for i := 1; i < 3; i++ {
		if err := setBlock(f, i, []byte("more")); !errors.Is(err, syscall.ENOSPC) {
			t.Errorf("file %d: %v", i, err)
		}
	}
	if again := open(t, mem.Crash(), Mark{}); !bytes.Equal(again.Spare(0), locked) || !same(again.Mark(), f.Mark()) {
		t.Errorf("it restarts with the spare %q and the mark %+v", again.Spare(0), again.Mark())
	}
}

func TestABlockIsKeptInSpiteOfABadSector(t *testing.T) {
	t.Parallel()
	for i, name := range []string{"locked-0", "locked-1", "tip"} {
		// A part of a page fails at the write, and a whole one at the sync.
		for _, size := range []int{100, 5000} {
			mem, data := disktest.NewMem(), bytes.Repeat([]byte{1}, size)
			f := open(t, mem, Mark{})
			must(t, setBlock(f, i, []byte("old")))
			f = open(t, disktest.BadSector(mem, f.blockFile(name).path, false), Mark{})
			must(t, setBlock(f, i, data))
			if got := blocks(open(t, mem.Crash(), Mark{}))[i]; !bytes.Equal(got, data) {
				t.Errorf("%s holds %d bytes of %d", name, len(got), size)
			}
		}
	}
}

func TestABlockThatNoFileWillTakeIsReported(t *testing.T) {
	t.Parallel()
	failing := false
	f := open(t, disktest.Intercept(disktest.NewMem(), func(op, _ string, do func() error) error {
		if failing && op == "sync" {
			return syscall.EIO
		}
		return do()
	}), Mark{})
	failing = true
	for i := range 3 {
		if err := setBlock(f, i, []byte("a block")); !errors.Is(err, syscall.EIO) {
			t.Errorf("file %d: %v", i, err)
		}
	}
}
