package store

import (
	"sync"
	"testing"
	"time"

	"tidewater.example/sealed/internal/storage/disk/disktest"
	"tidewater.example/sealed/internal/storage/store/segment"
)

// A drop and the checks after damage find a segment's records by their places, and pass over one that is not listed there.
// The test enters a record in the two steps of locate, and lets a check run between them.
func TestACheckOfTheLogsEndForgetsNoRecordThatIsHalfEntered(t *testing.T) {
	s := openTiny(t, disktest.NewMem())
	defer s.Close()
	id := batchNumber(1)
	key := manifests.of(id)
	place, err := s.log.Append(segment.Kind(manifests), append(make([]byte, segment.HeaderSize), id[:]...))
	must(t, err)
	var check sync.WaitGroup
	func() {
		s.mu.Lock()
		defer s.mu.Unlock()
		must(t, s.index.set(placedKey(place, key), s.run[:]))
		check.Go(func() { _, err = s.checkEnd(place.Segment()) })
		time.Sleep(100 * time.Millisecond)
		must(t, s.index.set(key, number(uint64(place))))
	}()
	check.Wait()
	must(t, err)
	if !s.index.has(placedKey(place, key)) {
		t.Error("the record is not listed by its place")
	}
}
