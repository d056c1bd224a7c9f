package books

import (
	"errors"
	"log/slog"
	"testing"
	"time"

	"tidewater.example/sealed/client"
	"tidewater.example/sealed/internal/base/testkit/knownbug"
	"tidewater.example/sealed/internal/protocol/push"
	"tidewater.example/sealed/internal/service/books/proofs"
)

func TestProofsLeaveTheLastOfADiskToTheBooks(t *testing.T) {
	knownbug.Fails(t, 1761, `a proof is written to a disk that is nearly full`, func(t *testing.T) {
		dir := t.TempDir()
		files, err := proofs.NewWriter(dir)
		if err != nil {
			t.Fatal(err)
		}
		defer files.Close()
		now := time.UnixMilli(1 << 40)
		ledger := &tips{latest: &provenTip{Tip: client.Tip{Time: now}}}
		k := &keeper{files: files, disk: &smallDisk{files: files, room: -1}, keep: time.Hour, tips: ledger, log: slog.New(slog.DiscardHandler)}
		if !k.crowded() {
			t.Fatal("the disk has room")
		}

		large := &client.Trade{Proof: &push.Proof{Block: []byte("block"), Batch: []byte("batch"), Trade: make([]byte, client.MaxBody)}}
		large.Position, large.Time = 1, now
		k.put([]*client.Trade{large})
		reader := proofs.Reader{Dir: dir}
		defer reader.Close()
		if _, err := reader.Read(large.Position, large.ID); err == nil {
			t.Error("a proof is written to a disk that is nearly full")
		} else if !errors.Is(err, proofs.ErrMissing) {
			t.Error(err)
		}
	})
}
