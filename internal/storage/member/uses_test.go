package member

import (
	"math/rand/v2"
	"os"
	"path/filepath"
	"runtime"
	"testing"

	"tidewater.example/sealed/internal/crypto/share"
)

// writeUses gives an outbox a list of random uses, and returns a function that gives the mark of each.
func writeUses(t *testing.T, dir string, count int, seed byte) func(int) share.Mark {
	data := make([]byte, firstUse+count*useSize)
	rand.NewChaCha8([32]byte{seed}).Read(data[firstUse:])
	if err := os.WriteFile(filepath.Join(dir, stampFile), data, 0o600); err != nil {
		t.Fatal(err)
	}
	return func(i int) share.Mark { return share.Mark(data[firstUse+i*useSize:]) }
}

// It counts the whole process's allocations, so it is not parallel.
func TestALongListOfUsesTakesLittleMemory(t *testing.T) {
	dir := t.TempDir()
	writeUses(t, dir, 1_000_000, 1)
	for _, start := range []string{"the first", "a later"} {
		var before, after runtime.MemStats
		runtime.ReadMemStats(&before)
		uses, err := NewUseLog(dir).Of(share.Mark{1})
		runtime.ReadMemStats(&after)
		if taken := after.TotalAlloc - before.TotalAlloc; taken > 6<<20 || len(uses) > 0 || err != nil {
			t.Errorf("%s start takes %d MB, and finds %d uses of a new mark: %v", start, taken>>20, len(uses), err)
		}
	}
}

func TestNoStateOfTheIndexHidesAUse(t *testing.T) {
	t.Parallel()
	const count = 300_000
	dir := t.TempDir()
	index, markAt := filepath.Join(dir, stampFile+".index"), writeUses(t, dir, count, 1)
	finds := func(state string, err error) {
		if err != nil {
			t.Fatal(err)
		}
		l := NewUseLog(dir)
		for _, i := range []int{0, 1<<17 - 1, 1 << 17, 1<<18 - 1, 1 << 18, count - 1} {
			if uses, err := l.Of(markAt(i)); len(uses) != 1 || err != nil {
				t.Errorf("with an index that is %s, use %d is found %d times: %v", state, i, len(uses), err)
			}
		}
	}
	finds("missing", nil)
	finds("sound", nil)
	markAt = writeUses(t, dir, count, 2)
	finds("another list's", nil)
	finds("cut short", os.Truncate(index, 1000))
	finds("zeroed", os.WriteFile(index, make([]byte, 2<<20), 0o600))
	os.Remove(index)
	finds("out of reach", os.Mkdir(index, 0o700))
}

func TestARunningProcessFindsUsesAcrossTheEndOfASegment(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	markAt, l := writeUses(t, dir, 1<<17-2, 1), NewUseLog(dir)
	for want := 1; want < 6; want++ {
		if uses, err := l.Of(markAt(0)); len(uses) != want || err != nil {
			t.Fatalf("%d of %d uses are found: %v", len(uses), want, err)
		}
		if err := NewUseLog(dir).Add(Use{Mark: markAt(0)}); err != nil {
			t.Fatal(err)
		}
	}
}
