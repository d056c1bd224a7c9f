//go:build show

package show

import (
	"path/filepath"
	"slices"
	"testing"
	"time"

	"tidewater.example/sealed/internal/base/wire"
	"tidewater.example/sealed/internal/lab/history"
	"tidewater.example/sealed/internal/node"
	"tidewater.example/sealed/internal/ops/devnet"
	"tidewater.example/sealed/internal/storage/archive/s3/s3test"
	"tidewater.example/sealed/internal/storage/disk"
	"tidewater.example/sealed/internal/storage/store"
)

// TestOldTradesFromS3 times counterparties' reads, one at a time, of trades that every node has dropped.
func TestOldTradesFromS3(t *testing.T) {
	const old, reads = 2000, 500
	r := layOutWith(t, *dealers, devnet.Archiving{Archive: s3test.Start(t).OwnerURL("all"), VolumeTrades: 64, HotVolumes: 1}).up()
	r.load(steady(100, 25))
	for range 2 { // nodes keep this epoch and the last
		r.must(r.Handover(r.within(patience)))
		r.load(steady(10, 1))
	}
	for _, p := range r.Nodes() {
		r.await(p.Name+" has dropped the old trades", func() bool {
			var base store.Base
			data, err := disk.Read(disk.OS, filepath.Join(r.DataDir(p), node.HistoryDir, store.BaseFiles[1]))
			return err == nil && wire.Unmarshal(data, &base) == nil && base.Gave(old)
		})
	}
	r.logLoadAverage()
	gateways := r.Where(devnet.Process.IsGateway) // so that they remember nothing
	r.must(r.Kill(gateways...))
	r.must(r.Start(gateways...))
	r.must(r.WaitReady(r.within(patience), gateways...))

	ledger := r.connect()
	var took []time.Duration
	for id, want := range r.saved {
		if want.position > old || len(took) == reads {
			continue
		}
		reader, began := r.controller(ledger, want.to), time.Now()
		got, err := reader.Read(r.within(patience), id)
		took = append(took, time.Since(began))
		if r.must(err); got.Position != want.position || history.SumOf(got.Body) != want.body {
			t.Fatalf("trade %v was rebuilt wrongly", id)
		}
	}
	t.Log("the first reads:", took[:10])
	slices.Sort(took)
	p99 := took[len(took)*99/100]
	t.Logf("%d reads: p50 %v, p99 %v, slowest %v", len(took), median(took), p99, slices.Max(took))
	if p99 > time.Second {
		t.Error("the p99 is over 1 s")
	}
}
