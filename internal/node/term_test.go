package node

import (
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"tidewater.example/sealed/internal/base/testkit/bubble"
	"tidewater.example/sealed/internal/crypto/group"
	"tidewater.example/sealed/internal/crypto/sign"
	"tidewater.example/sealed/internal/protocol/handover"
	"tidewater.example/sealed/internal/protocol/ledger/ledgertest"
	"tidewater.example/sealed/internal/storage/disk/disktest"
)

func TestKeysThatWaitForAHungDiskGoWithTheirEpoch(t *testing.T) {
	state := ledgertest.New(t, 4).State
	epoch := state.Committee.Epoch
	bubble.Test(t, func(t *testing.T) {
		thaw := make(chan struct{})
		frozen := disktest.Intercept(disktest.NewMem(), func(_, _ string, do func() error) error {
			<-thaw
			return do()
		})
		rp := &replica{process: &process{Config: Config{FS: frozen, Dir: "/data"}}}
		rp.view.Store(&view{State: state})
		dl := &dealer{replica: rp, rotation: &rotation{replica: rp}}
		keys := &handover.Keys{Signing: sign.NewKey(), Delivery: new(group.ScalarOf(7)), Storage: [32]byte{1}}
		opened := make(chan error)
		go func() {
			_, err := dl.openKeyShares(epoch, keys)
			opened <- err
		}()
		keptAfter := func(wait time.Duration) bool {
			time.Sleep(wait)
			synctest.Wait()
			return keys.Storage != [32]byte{} || *keys.Delivery != group.Scalar{}
		}
		if !keptAfter(time.Minute) {
			t.Error("the keys of the sitting epoch are erased")
		}
		dl.rotation.succeeded.Store(epoch + 1)
		if keptAfter(grace) {
			t.Error("the keys outlast their epoch")
		}
		close(thaw)
		if err := <-opened; !errors.Is(err, errEpochOver) {
			t.Errorf("once the disk returns, the opening ends with %v", err)
		}
	})
}
