package consensus

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"tidewater.example/sealed/internal/base/testkit/bubble"
	"tidewater.example/sealed/internal/storage/disk"
	"tidewater.example/sealed/internal/storage/signing"
)

// The bubble fails the test if a goroutine is left.
func TestNothingLeaks(t *testing.T) {
	dir, err := filepath.EvalSymlinks(t.TempDir())
	must(t, err)
	open := func() (files []string) {
		all, err := filepath.Glob("/proc/self/fd/*")
		must(t, err)
		for _, fd := range all {
			if file, _ := os.Readlink(fd); strings.HasPrefix(file, dir) {
				files = append(files, file)
			}
		}
		return files
	}
	bubble.Test(t, func(t *testing.T) {
		c := newCluster(t, 4)
		for run := 1; run <= 4; run++ {
			for _, d := range c.dealers {
				own := filepath.Join(dir, d.key.Public().String())
				must(t, signing.Create(disk.OS, own, c.chain.Epoch, d.key.Public()))
				d.startWith(func(cfg *Config) { cfg.FS, cfg.Dir = disk.OS, own })
			}
			c.reach(10*run, time.Minute)
			running := open()
			for _, d := range c.dealers {
				d.losePower()
			}
			if left := open(); len(running) == 0 || len(left) > 0 {
				t.Fatalf("%v were open, and after the stop %v are", running, left)
			}
		}
	})
}
