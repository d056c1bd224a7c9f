package spares

import (
	"fmt"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"tidewater.example/sealed/internal/crypto/sign"
	"tidewater.example/sealed/internal/storage/disk/disktest"
)

// A new round has every gateway close one log and open another, on the way to an ack.
func TestAGatewaysNewLogHoldsUpNoOther(t *testing.T) {
	var s *Store
	var watching atomic.Bool
	var syncs, underLock atomic.Int32
	s = loadedSpares(t, disktest.Intercept(disktest.NewMem(), func(op, _ string, do func() error) error {
		if op == "sync" && watching.Load() {
			syncs.Add(1)
			if s.mu.TryLock() {
				s.mu.Unlock()
			} else {
				underLock.Add(1)
			}
		}
		return do()
	}), 0)
	must(t, putSparesOf(s, 1, 0, 0))
	watching.Store(true)
	must(t, putSparesOf(s, 2, 0, 1))
	must(t, putSparesOf(s, 2, 1, 2))
	watching.Store(false)
	if syncs.Load() == 0 || underLock.Load() > 0 {
		t.Errorf("%d of %d syncs were made under the store's lock", underLock.Load(), syncs.Load())
	}
	must(t, s.Close())
}

// The old log is dropped, and the store is told to close, while that log's last sync is under way.
func TestALogMayBeDroppedWhileItIsClosed(t *testing.T) {
	var s *Store
	var armed atomic.Bool
	var closing sync.WaitGroup
	mem, old := disktest.NewMem(), fmt.Sprintf(spareLogName, 0, 1, make([]byte, len(sign.PublicKey{})))
	s = loadedSpares(t, disktest.Intercept(mem, func(op, path string, do func() error) error {
		if op == "sync" && strings.Contains(path, old) && armed.Swap(false) {
			must(t, s.Trim(2))
			closing.Go(func() { _ = s.Close() })
		}
		return do()
	}), 0)
	must(t, putSpares(s, 1, 0))
	armed.Store(true)
	must(t, putSpares(s, 2, 1))
	closing.Wait()
	if paths, _ := spareFiles(mem); armed.Load() || len(paths) != 1 || s.Bytes() != s.logs[0].bytes {
		t.Errorf("the files are %v, and count as %d bytes", paths, s.Bytes())
	}
	if again := loadedSpares(t, mem, 0); holdsSpares(again, 0) || !holdsSpares(again, 1) {
		t.Error("a restart does not find just the new round's spares")
	}
}
