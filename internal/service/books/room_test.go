package books

import (
	"bytes"
	"errors"
	"log/slog"
	"os"
	"path/filepath"
	"runtime"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"tidewater.example/sealed/client"
	"tidewater.example/sealed/internal/crypto/digest"
	"tidewater.example/sealed/internal/protocol/push"
	"tidewater.example/sealed/internal/service/books/proofs"
	"tidewater.example/sealed/internal/storage/disk"
)

func TestProofsLeaveTheLastOfADiskToTheBooks(t *testing.T) {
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
	if k.checkRoom() == nil {
		t.Error("the office is ready, though it can store no proof")
	}
	k.disk = tightDisk{total: 1 << 30}
	if err := k.checkRoom(); err != nil {
		t.Errorf("once there is room: %v", err)
	}
}

// A tightDisk has so many bytes, of which a folder's files take their pages that are no holes.
type tightDisk struct {
	disk.FS
	total uint64
}

func (d tightDisk) GetDiskUsage(dir string) (vfs.DiskUsage, error) {
	usage := vfs.DiskUsage{TotalBytes: d.total, AvailBytes: d.total}
	names, err := filepath.Glob(filepath.Join(dir, "*.proofs"))
	for _, name := range names {
		data, _ := os.ReadFile(name)
		for at := 0; at < len(data); at += 4096 {
			if page := data[at:min(at+4096, len(data))]; bytes.Count(page, []byte{0}) < len(page) {
				usage.AvailBytes -= min(4096, usage.AvailBytes)
			}
		}
	}
	return usage, err
}

func TestTheLatestProofsTakeThePlaceOfOlderOnesInTheirOwnFile(t *testing.T) {
	t.Parallel()
	must := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	dir, tight := t.TempDir(), tightDisk{total: 1 << 20}
	b, err := Open(t.Context(), filepath.Join(dir, "books.db"), digest.Hash{})
	must(err)
	defer b.Close()
	files, err := proofs.NewWriter(dir)
	must(err)
	defer files.Close()
	start := func() *keeper {
		return &keeper{books: b, files: files, disk: tight, dir: dir, tips: new(tips), log: slog.New(slog.DiscardHandler)}
	}
	const last = 60
	var trades []*client.Trade
	check := func(k *keeper, latest int) {
		t.Helper()
		if usage, _ := tight.GetDiskUsage(dir); usage.AvailBytes < tight.total/25 {
			t.Fatalf("after trade %d, %d bytes are free", len(trades), usage.AvailBytes)
		}
		reader := proofs.Reader{Dir: dir}
		defer reader.Close()
		for i, saved := range trades {
			expired := uint64(saved.Time.UnixMilli()) < k.fromMs()
			if _, err := reader.Read(saved.Position, saved.ID); err != nil && (!expired || i >= len(trades)-latest) {
				t.Fatalf("after trade %d, that at %d gives %v", len(trades), saved.Position, err)
			}
		}
	}
	k, kept := start(), 1
	if runtime.GOOS == "linux" {
		kept = 4
	}
	for position := int64(1); position <= last; position += 2 { // a block has two trades
		var block []*posting
		for _, at := range []int64{position, position + 1} {
			large := &client.Trade{Proof: &push.Proof{Height: uint64(position), Block: []byte("block"), Batch: []byte("batch"), Trade: bytes.Repeat([]byte{1}, client.MaxBody)}}
			large.Position, large.Time = uint64(at), time.UnixMilli(position)
			trades, block = append(trades, large), append(block, &posting{trade: trade{position: at, id: make([]byte, 32), timeMs: position}})
		}
		k.put(trades[len(trades)-2:])
		must(b.commit(t.Context(), block))
		check(k, kept)
	}

	k = start() // it has forgotten what expired early, and mends that
	for _, saved := range trades[:last-kept] {
		must(k.store(t.Context(), []proofs.Item{{Position: saved.Position, Proof: saved.Proof}}))
	}
	check(k, kept-1)
}
