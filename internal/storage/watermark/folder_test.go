package watermark

import (
	"errors"
	"os"
	"path/filepath"
	"testing"

	"tidewater.example/sealed/internal/crypto/digest"
	"tidewater.example/sealed/internal/crypto/sign"
	"tidewater.example/sealed/internal/storage/disk"
	"tidewater.example/sealed/internal/storage/disk/disktest"
)

// The volume moves after the node has looked for its key: at once, or just before one of the writes of a start.
func TestAStartFailsAndHarmsNoWatermarkIfItsVolumeMoves(t *testing.T) {
	for _, arrives := range []bool{false, true} {
		for at := 0; ; at++ {
			volume, bare := used(t, len(life)), folder{t, t.TempDir()}
			want := volume.open(disk.OS, Mark{}).Mark()
			first, second, aside := volume, bare, folder{t, filepath.Join(t.TempDir(), "aside")}
			if volume = aside; arrives {
				first, second, volume = second, first, bare
			}
			steps := 0
			step := func() {
				if steps++; steps == at+1 {
					must(t, errors.Join(os.Rename(first.dir, aside.dir), os.Rename(second.dir, first.dir)))
				}
			}
			pinned := Pin(disktest.Intercept(disk.OS, func(_, _ string, do func() error) error {
				step()
				return do()
			}), filepath.Join(first.dir, "key"))
			step()
			f, err := pinned.Open(keyed{}, digest.Hash{1}, sign.PublicKey{2}, Mark{Unsure: true})
			if steps <= at {
				must(t, err)
				f.Close()
				break
			}
			if err == nil {
				t.Errorf("arriving: %v, at step %d; the start goes on", arrives, at)
				f.Close()
			}
			if found := volume.open(disk.OS, Mark{}).Mark(); !same(found, want) {
				t.Errorf("arriving: %v, at step %d; the volume is left with %+v", arrives, at, found)
			}
		}
	}
}

type keyless struct{ keyed }

func (keyless) Keyless() bool { return true }

func TestOnlyAWatermarkThatKnowsTheLastSeatIsTrustedWithoutItsKey(t *testing.T) {
	for name, c := range map[string]struct {
		found    *Mark
		standsIn bool
	}{
		"begun here":       {nil, true},
		"unsure":           {&Mark{Epochs: 4, Unsure: true}, true},
		"of an older seat": {&Mark{Epochs: 3}, true},
		"of the last seat": {&Mark{Epochs: 4}, false},
	} {
		mem := disktest.NewMem()
		if c.found != nil {
			open(t, mem, *c.found).Close()
		}
		f, err := Pin(mem, "/key").Open(keyless{}, digest.Hash{1}, sign.PublicKey{2}, Mark{Epochs: 4})
		must(t, err)
		if f.StandsIn() != c.standsIn || f.Mark().Unsure != c.standsIn {
			t.Errorf("%s: it stands in: %v, and is unsure: %v", name, f.StandsIn(), f.Mark().Unsure)
		}
	}
}
