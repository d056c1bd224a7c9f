package rot

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"tidewater.example/sealed/internal/service/daemon"
	"tidewater.example/sealed/internal/storage/disk"
	"tidewater.example/sealed/internal/storage/disk/disktest"
)

// failingReadsFlag, as the first argument of this test binary, makes it a node whose
// reads of its history's log fail for as long as the file named next exists.
const failingReadsFlag = "--fail-reads-while"

func init() {
	if len(os.Args) < 3 || os.Args[1] != failingReadsFlag {
		return
	}
	flag, config := os.Args[2], os.Args[len(os.Args)-1]
	fsys := disktest.FailReads(disk.OS, func(path string, _ int64, _ int) error {
		if _, err := os.Stat(flag); err == nil && strings.Contains(path, "/history/log/") {
			return syscall.EIO
		}
		return nil
	})
	fmt.Fprintln(os.Stderr, daemon.RunNode(context.Background(), config, daemon.Options{Log: os.Stderr, FS: fsys}))
	os.Exit(1)
}

// startOnFailingDisks starts every process, and returns a switch for the nodes' read errors.
func (c *cluster) startOnFailingDisks(failing bool) (setFailing func(bool)) {
	c.t.Helper()
	flag := filepath.Join(c.t.TempDir(), "failing")
	setFailing = func(failing bool) {
		c.must(os.RemoveAll(flag))
		if failing {
			c.must(os.WriteFile(flag, nil, 0o600))
		}
	}
	setFailing(failing)
	self, err := os.Executable()
	c.must(err)
	c.Command = []string{self, failingReadsFlag, flag}
	c.start(c.Nodes()...)
	c.Command = []string{program}
	c.start(c.Processes...)
	return setFailing
}

// Reads of the log fail for a few seconds on every node. No byte changes.
func TestReadErrors(t *testing.T) {
	c := newCluster(t)
	c.save(1, 2000)
	c.chill()
	c.blackout()
	setFailing := c.startOnFailingDisks(false)
	c.waitFit(c.Nodes()...)
	c.waitWhole()

	setFailing(true)
	if err := c.readBack(time.Second); err == nil {
		t.Fatal("every trade was read while the disks failed")
	}
	setFailing(false)
	c.waitWhole()
	c.save(1, 100)
}

// Every node starts while its log cannot be read.
func TestReadErrorsAtAStart(t *testing.T) {
	c := newCluster(t)
	c.chill()
	c.blackout()
	setFailing := c.startOnFailingDisks(true)
	c.must(c.WaitListening(c.within(patience), c.Nodes()...))
	if err := c.readBack(2 * time.Second); err == nil {
		t.Fatal("every trade was read while the disks failed")
	}
	c.noneClaimsTooMuch()
	setFailing(false)
	c.recovers()
}
