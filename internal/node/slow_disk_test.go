package node_test

import (
	"flag"
	"sync/atomic"
	"testing"
	"time"

	"tidewater.example/sealed/internal/ops/devnet"
	"tidewater.example/sealed/internal/storage/disk"
	"tidewater.example/sealed/internal/storage/disk/disktest"
)

// slowDisks gains a check of whole nodes, where `make test` has only the engine in simulated time. It is off because it
// waits for half a minute. Turn it on after changing what a node syncs; `make test-ordering` does. See journal/ibft-waits.md.
var slowDisks = flag.Bool("slow-disks", false, "save a trade while every sync takes 3 s")

func TestATradeIsSavedWhileEverySyncTakesThreeSeconds(t *testing.T) {
	if !*slowDisks {
		t.Skip("run `make test-ordering`")
	}
	c := newCluster(t, 7, 7)
	var slow atomic.Bool
	defer slow.Store(false)
	c.keyFS = disktest.Intercept(disk.OS, func(op, _ string, do func() error) error {
		if op == "sync" && slow.Load() {
			time.Sleep(3 * time.Second)
		}
		return do()
	})
	c.fs = func(devnet.Process) disk.FS { return c.keyFS }
	c.up().quiet().save(1)
	slow.Store(true)
	began := time.Now()
	c.save(1)
	t.Log("it took", time.Since(began))
}
