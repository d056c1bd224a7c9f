package keyring

import (
	"bytes"
	"errors"
	"sync"
	"testing"
	"testing/synctest"

	"tidewater.example/sealed/internal/base/testkit/bubble"
	"tidewater.example/sealed/internal/protocol/handover"
	"tidewater.example/sealed/internal/storage/disk"
	"tidewater.example/sealed/internal/storage/disk/disktest"
)

func TestAWriteThatHangsKeepsNoRetiredSecret(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		mem, free := disktest.NewMem(), make(chan struct{})
		if err := disk.MakeDir(mem, "/data"); err != nil {
			t.Fatal(err)
		}
		r := New(On(disktest.Intercept(mem, func(op, _ string, do func() error) error {
			if op == "sync" {
				<-free
			}
			return do()
		}), "/data", "/key"))
		saved := handover.Saved{Secrets: []*handover.Secrets{{Epoch: 1}}}
		var calls sync.WaitGroup
		var saving, retiring error
		calls.Go(func() { saving = r.Save(saved.Marshal()) })
		synctest.Wait()
		calls.Go(func() { retiring = r.Retire(2) })
		synctest.Wait()

		r.memory.mu.Lock()
		if len(r.memory.lent) != 2 || r.memory.held[1] != nil {
			t.Errorf("%d copies are being written, or the epoch is still held", len(r.memory.lent))
		}
		for data := range r.memory.lent {
			if len(bytes.Trim(*data, "\x00")) > 0 {
				t.Error("a write still has its copy")
			}
		}
		r.memory.mu.Unlock()
		close(free)
		calls.Wait()
		if epochs, err := r.place.epochs(); errors.Join(saving, retiring, err) != nil || len(epochs) != 1 {
			t.Errorf("once the disk is back, it has the files of %v: %v, %v, %v", epochs, saving, retiring, err)
		}
	})
}
