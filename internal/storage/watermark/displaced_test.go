package watermark

import (
	"bytes"
	"errors"
	"os"
	"path/filepath"
	"reflect"
	"syscall"
	"testing"

	"tidewater.example/sealed/internal/crypto/digest"
	"tidewater.example/sealed/internal/crypto/sign"
	"tidewater.example/sealed/internal/storage/disk"
	"tidewater.example/sealed/internal/storage/disk/disktest"
)

// A folder is a real one, since only files with inodes can be seen to have been replaced.
type folder struct {
	t   *testing.T
	dir string
}

func (d folder) open(fsys disk.FS, past Mark) *File {
	f, err := Open(fsys, filepath.Join(d.dir, "key"), digest.Hash{1}, sign.PublicKey{2}, past)
	must(d.t, err)
	d.t.Cleanup(f.Close)
	return f
}

// bareIf is a Keeper that has its key, and knows whether the volume is away.
type bareIf struct {
	keyed
	away *bool
}

func (b bareIf) KeysAreAway() bool { return *b.away }

func (d folder) openWatching(away *bool) *File {
	f, err := Pin(disk.OS, filepath.Join(d.dir, "key")).Open(bareIf{away: away}, digest.Hash{1}, sign.PublicKey{2}, Mark{})
	must(d.t, err)
	d.t.Cleanup(f.Close)
	return f
}

// used returns a folder whose watermark has had so many of life's changes, and has a file of each kind beside it.
func used(t *testing.T, changes int) folder {
	d := folder{t, t.TempDir()}
	f := d.open(disk.OS, Mark{})
	must(t, errors.Join(f.SetTip(7, []byte("tip")), f.SetSpare(3, 0, []byte("spare")), f.OweColumns(), f.SetVerified(Verified{Seat: 1})))
	for _, change := range life[:changes] {
		must(t, change.do(f))
	}
	return d
}

// mount puts another folder in d's place.
func (d folder) mount(volume folder) {
	must(d.t, errors.Join(os.Rename(d.dir, filepath.Join(d.t.TempDir(), "beneath")), os.Rename(volume.dir, d.dir)))
}

func (d folder) contents() map[string][]byte {
	entries, err := os.ReadDir(d.dir)
	must(d.t, err)
	files := make(map[string][]byte)
	for _, e := range entries {
		files[e.Name()], err = os.ReadFile(filepath.Join(d.dir, e.Name()))
		must(d.t, err)
	}
	return files
}

func mend(f *File) error {
	_, err := f.Mend()
	return err
}

func TestNothingIsWrittenOverAWatermarkThatComesLate(t *testing.T) {
	standIns := map[string]func(folder) *File{
		"blank": func(d folder) *File { return d.open(disk.OS, Mark{}) },
		"unsure": func(d folder) *File {
			return d.open(disk.OS, Mark{Height: 20, Decrees: 1, Epochs: 4, Signed: 11, Unsure: true})
		},
		"caught up, with no record": func(d folder) *File {
			f := d.open(disk.OS, Mark{Height: 20, Decrees: 1, Epochs: 4, Signed: 11, Unsure: true})
			must(t, f.Confirm(3))
			return f
		},
	}
	writes := map[string]func(*File) error{
		"mending":  mend,
		"a block":  func(f *File) error { return f.Hold(21, 1) },
		"the tip":  func(f *File) error { return f.SetTip(21, []byte("other")) },
		"a lock":   func(f *File) error { return f.SetSpare(3, 0, []byte("other")) },
		"the debt": (*File).SettleDebt,
		"volumes":  func(f *File) error { return f.SetVerified(Verified{}) },
	}
	for kind, standIn := range standIns {
		for name, write := range writes {
			bare, volume := folder{t, t.TempDir()}, used(t, len(life))
			f, want := standIn(bare), volume.contents()
			bare.mount(volume)
			if err := write(f); !errors.Is(err, ErrReturned) {
				t.Errorf("%s, %s: %v", kind, name, err)
			}
			if !reflect.DeepEqual(bare.contents(), want) {
				t.Errorf("%s, %s: the volume's files have changed", kind, name)
			}
		}
	}
}

func TestAnOlderWatermarkThatReplacesTheOpenOneIsWrittenOver(t *testing.T) {
	for changes := range len(life) + 1 {
		d := used(t, len(life))
		f := d.open(disk.OS, Mark{})
		d.mount(used(t, changes))
		must(t, mend(f))
		if found := d.open(disk.OS, Mark{}).Mark(); !same(found, f.Mark()) {
			t.Errorf("over a copy with %d changes, a start finds %+v", changes, found)
		}
	}
}

func TestAWatermarkThatCannotBeReadIsNotWrittenOver(t *testing.T) {
	d, failing := used(t, len(life)), false
	f := d.open(disktest.FailReads(disk.OS, func(string, int64, int) error {
		if failing {
			return syscall.EIO
		}
		return nil
	}), Mark{})
	d.mount(used(t, 1))
	failing = true
	want := d.contents()["key.mark"]
	if err := mend(f); !errors.Is(err, syscall.EIO) || !bytes.Equal(d.contents()["key.mark"], want) {
		t.Errorf("mending says %v, or has changed the file", err)
	}
}

// An earlier build may have left a watermark there that it had confirmed.
func TestAWatermarkInABareMountPointIsUnsure(t *testing.T) {
	for _, away := range []bool{false, true} {
		d := folder{t, t.TempDir()}
		must(t, d.open(disk.OS, Mark{}).SetRecord(3, 7, []byte("record")))
		f := d.openWatching(&away)
		if _, known := f.Record(3); f.Mark().Unsure != away || known == away {
			t.Errorf("with the volume away: %v, it is unsure: %v, and knows its record: %v", away, f.Mark().Unsure, known)
		}
	}
}

func TestAVolumeThatLeavesARunningNodeReturnsWithEveryVote(t *testing.T) {
	d, away := folder{t, t.TempDir()}, false
	f := d.openWatching(&away)
	volume := folder{t, filepath.Join(t.TempDir(), "detached")}
	must(t, errors.Join(os.Rename(d.dir, volume.dir), os.Mkdir(d.dir, 0o700)))
	away = true
	must(t, errors.Join(mend(f), f.SetRecord(3, 7, []byte("record"))))
	if beneath, signed := d.contents(), volume.open(disk.OS, Mark{}).Mark().Signed; len(beneath) > 0 || signed != 7 {
		t.Errorf("the mount point has %d files, and the volume shows a vote at height %d", len(beneath), signed)
	}
}

// An earlier start without the volume has left its own watermark beneath the mount point, and that may have decayed since.
func TestAVolumeThatLeavesARunningNodeUncoversAStandInThatGetsNoVote(t *testing.T) {
	for _, damaged := range []bool{false, true} {
		d, bare, away := used(t, len(life)), folder{t, t.TempDir()}, false
		bare.open(disk.OS, Mark{Unsure: true}).Close()
		if damaged {
			must(t, os.WriteFile(filepath.Join(bare.dir, "key"+Suffix), []byte("junk"), 0o600))
		}
		f, standIn := d.openWatching(&away), bare.contents()
		volume := folder{t, filepath.Join(t.TempDir(), "detached")}
		must(t, errors.Join(os.Rename(d.dir, volume.dir), os.Rename(bare.dir, d.dir)))
		away = true
		must(t, errors.Join(mend(f), f.SetRecord(9, 700, []byte("record"))))
		untouched := reflect.DeepEqual(d.contents(), standIn)
		if signed := volume.open(disk.OS, Mark{}).Mark().Signed; !untouched || signed != 700 {
			t.Errorf("damaged: %v; the stand-in is untouched: %v, and the volume shows a vote at height %d", damaged, untouched, signed)
		}
	}
}
