package queue_test

import (
	"context"
	"fmt"
	"io"
	"strings"
	"syscall"
	"testing"

	"tidewater.example/sealed/internal/base/testkit/knownbug"
	"tidewater.example/sealed/internal/storage/queue"
	"tidewater.example/sealed/internal/storage/queue/queuetest"
)

// smallDiskBytes is all the room of a smallDisk.
const smallDiskBytes = 512 << 10

// A smallDisk gives a queue's files so much room together. Once a write has found none, other programs take what was left.
type smallDisk struct {
	*queuetest.Disk
	room int64
}

func (d *smallDisk) Lock(ctx context.Context, create bool) (queue.File, func(), error) {
	file, unlock, err := d.Disk.Lock(ctx, create)
	return smallFile{file, d}, unlock, err
}

func (d *smallDisk) Replace(locked queue.File, fill func(io.Writer) error) error {
	var next strings.Builder
	if err := fill(&next); err != nil {
		return err
	}
	if int64(len(d.Content())+next.Len()) > d.room {
		return syscall.ENOSPC
	}
	return d.Disk.Replace(locked, fill)
}

type smallFile struct {
	queue.File
	disk *smallDisk
}

func (f smallFile) WriteAt(p []byte, offset int64) (int, error) {
	if offset+int64(len(p)) > f.disk.room {
		f.disk.room = int64(len(f.disk.Content()))
		return 0, syscall.ENOSPC
	}
	return f.File.WriteAt(p, offset)
}

func TestAQueueThatFilledItsDiskTakesRecordsOnceMostAreErased(t *testing.T) {
	knownbug.Fails(t, 1764, `a new one is refused: .*no space left`, func(t *testing.T) {
		l, body := queue.New(&smallDisk{queuetest.New(), smallDiskBytes}), strings.Repeat("x", 16<<10)
		count := 0
		for put(t.Context(), l, fmt.Sprint(count), body) == nil {
			count++
		}
		for i := 1; i < count; i++ {
			must(t, erase(t.Context(), l, fmt.Sprint(i)))
		}
		if left, _ := contents(t, l); count < 20 || len(left) != 1 {
			t.Fatalf("%d of %d records are left", len(left), count)
		}
		if err := put(t.Context(), l, "new", body); err != nil {
			t.Errorf("with 1 record of %d left, a new one is refused: %v", count, err)
		}
	})
}
