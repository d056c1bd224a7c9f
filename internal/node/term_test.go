package node

import (
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"tidewater.example/sealed/internal/base/testkit/bubble"
	"tidewater.example/sealed/internal/crypto/group"
	"tidewater.example/sealed/internal/crypto/sign"
	"tidewater.example/sealed/internal/protocol/batch"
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

// The sweep of an epoch that has just ended removes files from under the scan.
func TestKeySharesThatWereSweptAreNotCalledDamaged(t *testing.T) {
	state := ledgertest.New(t, 4).State
	for _, over := range []bool{false, true} {
		mem, epoch, keys := disktest.NewMem(), state.Committee.Epoch, &handover.Keys{Signing: sign.NewKey()}
		var log strings.Builder
		rp := &replica{process: &process{Config: Config{FS: mem, Dir: "/data", Log: slog.New(slog.NewTextHandler(&log, nil))}}}
		rp.view.Store(&view{State: state})
		dl := &dealer{replica: rp, rotation: &rotation{replica: rp}}
		for run := range 3 { // each begins a file
			shares, err := dl.openKeyShares(epoch, keys)
			if err != nil {
				t.Fatal(err)
			}
			if err := errors.Join(shares.Put(batch.ID{byte(run)}, nil, make([]group.Scalar, 1)), shares.Close()); err != nil {
				t.Fatal(err)
			}
		}
		dir := fmt.Sprintf("/data/%s/epoch-%d", KeySharesDir, epoch)
		files, _ := mem.List(dir)
		if err := mem.Remove(dir + "/" + slices.Min(files)); err != nil {
			t.Fatal(err)
		}
		if over {
			dl.rotation.succeeded.Store(epoch + 1)
		}
		if _, err := dl.openKeyShares(epoch, keys); strings.Contains(log.String(), "damaged") == over {
			t.Errorf("the epoch is over: %t; the opening ends with %v, and the log has %q", over, err, &log)
		}
	}
}
