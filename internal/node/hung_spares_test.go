package node

import (
	"testing"
	"time"

	"tidewater.example/sealed/internal/base/testkit/bubble"
	"tidewater.example/sealed/internal/crypto/sign"
	"tidewater.example/sealed/internal/node/permit"
	"tidewater.example/sealed/internal/protocol/batch"
	"tidewater.example/sealed/internal/protocol/ledger/ledgertest"
	"tidewater.example/sealed/internal/storage/disk/disktest"
	"tidewater.example/sealed/internal/storage/spares"
)

func TestAHungWriteOfSparesCountsAsAHungDisk(t *testing.T) {
	n := bareDealer(t, ledgertest.New(t, 4)).node
	bubble.Test(t, func(t *testing.T) {
		thawed := make(chan struct{})
		n.spares = spares.New(disktest.Intercept(disktest.NewMem(), func(_, _ string, do func() error) error {
			<-thawed
			return do()
		}), "/spares", 0)
		kept := make(chan struct{})
		go func() {
			defer close(kept)
			n.keepSpares(1, sign.PublicKey{1}, batch.ID{1}, []batch.Column{{Seat: 1}})
		}()
		hung := func() bool { return (&facts{bf: n.backfill}).holds(permit.DiskHung) }
		time.Sleep(hungAfter + time.Second)
		during := hung()
		close(thawed)
		<-kept
		if !during || hung() {
			t.Errorf("its disk counts as hung during the write: %v, and after it: %v", during, hung())
		}
		n.spares.Close()
	})
}
