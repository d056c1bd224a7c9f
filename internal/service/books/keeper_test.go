package books

import (
	"log/slog"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"tidewater.example/sealed/client"
	"tidewater.example/sealed/internal/crypto/digest"
	"tidewater.example/sealed/internal/service/books/proofs"
	"tidewater.example/sealed/internal/storage/disk"
)

// A smallDisk is nearly full while a folder has more than so many files of proofs.
type smallDisk struct {
	disk.FS
	files *proofs.Writer
	room  int
}

func (d *smallDisk) GetDiskUsage(string) (vfs.DiskUsage, error) {
	held, err := d.files.Segments()
	return vfs.DiskUsage{TotalBytes: 100, AvailBytes: uint64(max(5+d.room-len(held), 0))}, err
}

func TestProofsExpireByTheLedgersTimeOrEarlyOnAFullDiskButNeverTheLatest(t *testing.T) {
	t.Parallel()
	must := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	dir := t.TempDir()
	b, err := Open(t.Context(), filepath.Join(dir, "books.db"), digest.Hash{})
	must(err)
	defer b.Close()
	files, err := proofs.NewWriter(dir)
	must(err)
	defer files.Close()

	// The trade at position n is dated n ms. The tables have only those that a bisection and a file's end need.
	const last = 4<<16 - 1
	var batch []*posting
	for position := int64(1); position <= last; position++ {
		if position%1024 == 1023 || position%1024 == 0 || (position+1024)%(1<<16) < 2048 {
			batch = append(batch, &posting{trade: trade{position: position, id: make([]byte, 32), timeMs: position}})
		}
	}
	must(b.commit(t.Context(), batch))
	for segment := range proofs.Segment(4) {
		must(files.Put([]proofs.Item{{Position: segment.First()}}))
	}

	small := &smallDisk{files: files, room: 4}
	ledger := &tips{latest: &provenTip{Tip: client.Tip{Time: time.UnixMilli(last)}}}
	k := &keeper{books: b, files: files, disk: small, tips: ledger, log: slog.New(slog.DiscardHandler)}
	for _, c := range []struct {
		keepMs, room int
		held         []proofs.Segment
		fromMs       uint64
	}{
		{3 << 16, 4, []proofs.Segment{0, 1, 2, 3}, 1<<16 - 1},
		{3<<16 - 1, 4, []proofs.Segment{1, 2, 3}, 1 << 16},
		{3<<16 - 1, 2, []proofs.Segment{2, 3}, 2 << 16},
		{3<<16 - 1, 0, []proofs.Segment{3}, 3 << 16},
	} {
		k.keep, small.room = time.Duration(c.keepMs)*time.Millisecond, c.room
		must(k.prune(t.Context(), false))
		if held, _ := files.Segments(); !slices.Equal(held, c.held) || k.fromMs() != c.fromMs {
			t.Errorf("with %+v, the files are %v, and proofs expire before %d", c, held, k.fromMs())
		}
	}
}
