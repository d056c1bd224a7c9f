package store

import (
	"bytes"
	"encoding/binary"
	"errors"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"tidewater.example/sealed/internal/storage/disk"
	"tidewater.example/sealed/internal/storage/disk/disktest"
)

// Each start gives Pebble a new manifest, which begins with a list of the tables. Only the records after that
// say which sequence numbers those have used. If the second record is damaged, Pebble takes it for a torn
// write, keeps the tables, and counts from the beginning. Unless the store notices, keys with higher numbers are hidden.
func TestAFlippedBitInTheIndexManifestHidesNoSavedTrade(t *testing.T) {
	t.Parallel()
	most := 60
	if testing.Short() {
		most = 12
	}
	for name, record := range map[string]int{"first record": 0, "second record": 1, "third record": 2} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			tried, wrong := 0, 0
			for blocks := 10; blocks <= most; blocks++ {
				h := newHistory(uint64(blocks), blocks)
				mem := filled(t, h)
				must(t, openTiny(t, mem).Close()) // a restart
				if !flipManifestRecord(t, mem, "/store/index", record) {
					continue
				}
				s := openTiny(t, mem)
				denied := 0
				for _, id := range h.ids {
					if _, saved, err := s.Position(id); err == nil && !saved && h.positions[id] > 0 {
						denied++
					}
				}
				tried++
				if denied > 0 {
					wrong++
					t.Logf("with %d blocks, at height %d and with no error, it denies %d saved trades", blocks, s.height(), denied)
				}
				must(t, s.Close())
			}
			if wrong > 0 {
				t.Errorf("after one flipped bit, %d stores of %d deny saved trades", wrong, tried)
			}
		})
	}
}

// Tables that a compaction has replaced come back after a loss of power, since their removal is not synced.
// The same flip then has Pebble give one number to a key twice, and panic in a goroutine of its own.
func TestAFlippedBitInTheIndexManifestStopsNoStart(t *testing.T) {
	t.Parallel()
	h := newHistory(2, 80)
	h.steps = h.steps[:20]
	if dir := os.Getenv("SEALED_TEST_STORE"); dir != "" { // one start of the node
		s, err := open(disk.OS, dir, tiny)
		must(t, err)
		must(t, s.index.flush())
		time.Sleep(time.Second) // for compactions
		must(t, s.Close())
		return
	}
	for name, record := range map[string]int{"first record": 0, "second record": 1} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			dir := t.TempDir()
			start := func() (firstLine []byte, err error) {
				node := exec.Command(os.Args[0], "-test.run=^TestAFlippedBitInTheIndexManifestStopsNoStart$")
				node.Env = append(os.Environ(), "SEALED_TEST_STORE="+dir)
				output, err := node.CombinedOutput()
				firstLine, _, _ = bytes.Cut(output, []byte("\n"))
				return firstLine, err
			}
			s, err := open(disk.OS, dir, tiny)
			must(t, err)
			h.play(t, s)
			must(t, s.Close())
			tables, err := filepath.Glob(dir + "/index/*.sst")
			must(t, err)
			old, err := os.ReadFile(tables[0])
			must(t, err)
			_, err = start()
			must(t, errors.Join(err, os.WriteFile(tables[0], old, 0o600)))
			flipManifestRecord(t, disk.OS, dir+"/index", record)
			for i := 1; i <= 3; i++ {
				if line, err := start(); err != nil {
					t.Errorf("start %d: %s", i, line)
				}
			}
		})
	}
}

// flipManifestRecord flips a bit in a record of the index's newest manifest, within its first block.
func flipManifestRecord(t *testing.T, mem disk.FS, dir string, record int) (found bool) {
	names, err := mem.List(dir)
	must(t, err)
	path := dir + "/" + slices.Max(slices.DeleteFunc(names, func(name string) bool { return !strings.HasPrefix(name, "MANIFEST") }))
	f, err := mem.Open(path)
	must(t, err)
	data, err := io.ReadAll(f)
	must(t, errors.Join(err, f.Close()))
	const header = 7
	at := 0
	for range record {
		at += header + int(binary.LittleEndian.Uint16(data[at+4:]))
	}
	if at < len(data) {
		must(t, disktest.Flip(mem, path, int64(at+header)))
	}
	return at < len(data)
}
