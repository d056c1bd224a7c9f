package power

import (
	"bytes"
	"fmt"
	"io"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"tidewater.example/sealed/internal/storage/disk"
)

func must[T any](v T, err error) T {
	check(err)
	return v
}

func check(err error) {
	if err != nil {
		panic(err)
	}
}

func tracked(t testing.TB) (string, *FS) {
	dir := filepath.Join(t.TempDir(), "data")
	check(os.Mkdir(dir, 0o700))
	check(Track(dir))
	return dir, must(Open(dir))
}

// unsyncing spares the test real syncs. Only the journal bears on a cut.
type unsyncing struct{ disk.FS }
type unsyncingFile struct{ disk.File }

func (unsyncingFile) Sync() error { return nil }

func (u unsyncing) OpenReadWrite(name string, c vfs.DiskWriteCategory, _ ...vfs.OpenOption) (disk.File, error) {
	f, err := u.FS.OpenReadWrite(name, c)
	return unsyncingFile{f}, err
}

func (u unsyncing) OpenDir(name string) (disk.File, error) {
	f, err := u.FS.OpenDir(name)
	return unsyncingFile{f}, err
}

// step does one random thing, the same on any FS that is in the same state.
func step(fsys disk.FS, root string, rng *rand.Rand) {
	dir := fsys.PathJoin(root, [...]string{"", "sub"}[rng.IntN(2)])
	name, other := fsys.PathJoin(dir, fmt.Sprint(rng.IntN(3))), fsys.PathJoin(dir, fmt.Sprint(3+rng.IntN(2)))
	if rng.IntN(2) == 0 {
		name, other = other, name
	}
	data := bytes.Repeat([]byte{byte('a' + rng.IntN(26))}, 1+rng.IntN(4))
	check(fsys.MkdirAll(dir, 0o700))
	var f disk.File
	switch rng.IntN(8) {
	case 0:
		fsys.Rename(name, other)
	case 1:
		fsys.Remove(name)
	case 2, 3:
		check(disk.SyncDir(fsys, dir))
	case 4:
		f = must(fsys.Create(name, disk.Category))
		must(f.Write(data))
	default:
		f = must(fsys.OpenReadWrite(name, disk.Category))
		must(f.WriteAt(data, rng.Int64N(must(f.Stat()).Size()+1)))
	}
	if f != nil {
		if rng.IntN(2) == 0 {
			check(f.Sync())
		}
		check(f.Close())
	}
}

func contentsOf(fsys disk.FS, dir, prefix string, into map[string]string) map[string]string {
	for _, name := range must(fsys.List(dir)) {
		if path := fsys.PathJoin(dir, name); must(fsys.Stat(path)).IsDir() {
			into[prefix+name+"/"] = ""
			contentsOf(fsys, path, name+"/", into)
		} else {
			f := must(fsys.Open(path))
			into[prefix+name] = string(must(io.ReadAll(f)))
			f.Close()
		}
	}
	return into
}

// TestAgainstModel compares cuts with those of Pebble's model of a disk, across
// kills that lose nothing and cuts that follow each other.
func TestAgainstModel(t *testing.T) {
	var lost Loss
	for seed := range uint64(100) {
		dir, real := tracked(t)
		model := vfs.NewCrashableMem()
		check(disk.MakeDir(model, "/data"))
		a, b := rand.New(rand.NewPCG(seed, 0)), rand.New(rand.NewPCG(seed, 0))
		for life := range 6 {
			real.FS = unsyncing{disk.OS}
			for range 20 {
				step(real, dir, a)
				step(model, "/data", b)
			}
			real.journal.WriteString(`{"Kind": "mad`) // as a kill may leave it
			if real.journal.Close(); life%2 == 1 {
				loss := must(Cut(dir))
				lost = Loss{lost.Bytes + loss.Bytes, lost.Names + loss.Names}
				model = model.CrashClone(vfs.CrashCloneCfg{})
			}
			got, want := contentsOf(disk.OS, dir, "", map[string]string{}), contentsOf(model, "/data", "", map[string]string{})
			if !maps.Equal(got, want) {
				t.Fatalf("seed %d, life %d:\n got %v\nwant %v", seed, life, got, want)
			}
			real = must(Open(dir))
		}
		real.journal.Close()
	}
	if lost.Bytes == 0 || lost.Names == 0 {
		t.Errorf("all the cuts together took %+v", lost)
	}
}

// BenchmarkAppendAndSync is a dealer's step for each batch.
func BenchmarkAppendAndSync(b *testing.B) {
	dir, journalled := tracked(b)
	for name, fsys := range map[string]disk.FS{"plain": disk.OS, "journalled": journalled} {
		b.Run(name, func(b *testing.B) {
			f, record := must(fsys.Create(filepath.Join(dir, name), disk.Category)), make([]byte, 16<<10)
			defer f.Close()
			for b.Loop() {
				must(f.Write(record))
				check(f.SyncData())
			}
		})
	}
	b.Run("one entry", func(b *testing.B) {
		for b.Loop() {
			check(journalled.enter(entry{Kind: fileSynced, File: 1 << 20, At: 1 << 24, Upto: 1 << 16}))
		}
	})
}
