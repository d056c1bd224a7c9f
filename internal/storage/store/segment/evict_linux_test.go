package segment

import (
	"os"
	"strings"
	"testing"
	"unsafe"

	"golang.org/x/sys/unix"

	"tidewater.example/sealed/internal/storage/disk"
)

// cachedBytes returns how much of a file is in the page cache.
func cachedBytes(t *testing.T, path string) (cached int) {
	t.Helper()
	f, err := os.Open(path)
	must(t, err)
	defer f.Close()
	info, err := f.Stat()
	must(t, err)
	mapped, err := unix.Mmap(int(f.Fd()), 0, int(info.Size()), unix.PROT_READ, unix.MAP_SHARED)
	must(t, err)
	defer unix.Munmap(mapped)
	pages := make([]byte, len(mapped)/os.Getpagesize()+1)
	_, _, errno := unix.Syscall(unix.SYS_MINCORE, uintptr(unsafe.Pointer(&mapped[0])), uintptr(len(mapped)), uintptr(unsafe.Pointer(&pages[0])))
	if errno != 0 {
		t.Skipf("mincore: %v", errno)
	}
	for _, page := range pages {
		cached += int(page&1) * os.Getpagesize()
	}
	return cached
}

func TestEvictedRecordsLeaveThePageCacheAndCanStillBeRead(t *testing.T) {
	const limit, keep, size, count = 4 << 20, 1 << 20, 256 << 10, 40
	dir := t.TempDir()
	probe := dir + "/probe"
	must(t, disk.Replace(disk.OS, probe, make([]byte, size)))
	disk.Evict(disk.OS, probe, 2*size)
	evictable := cachedBytes(t, probe) == 0 // not so on tmpfs

	l, err := Open(disk.OS, dir+"/log", testMarker, limit)
	must(t, err)
	defer l.Close()
	payload := strings.Repeat("x", size)
	var places []Place
	for range count {
		p, err := l.Append(1, record(payload))
		must(t, err)
		must(t, l.Sync())
		l.Evict(keep)
		places = append(places, p)
	}
	cached := 0
	for segment := places[0].Segment(); segment <= l.End().Segment(); segment++ {
		cached += cachedBytes(t, l.path(segment))
	}
	if evictable && cached > count*size/2 {
		t.Errorf("%d of %d bytes are still cached", cached, count*size)
	}
	for _, p := range places {
		_, got, err := l.Read(p)
		if err != nil || string(got) != payload {
			t.Fatalf("%v: %v", p, err)
		}
	}
}
