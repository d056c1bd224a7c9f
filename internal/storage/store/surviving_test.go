package store

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"tidewater.example/sealed/internal/base/testkit/knownbug"
	"tidewater.example/sealed/internal/storage/disk/disktest"
)

// The index may have a volume of its own, and only an empty store joins by a snapshot.
func TestAStoreOfWhichOnlyTheIndexIsLeftIsEmpty(t *testing.T) {
	knownbug.Fails(t, 1762, `the store takes a height from its index`, func(t *testing.T) {
		h, old := newArchived(t, 3, 50), disktest.NewMem()
		s, err := h.open(old)
		must(t, err)
		h.play(t, s)
		must(t, s.Close())

		replaced := disktest.NewMem()
		must(t, replaced.MkdirAll("/store", 0o700))
		_, err = vfs.Clone(old, replaced, "/store/index", "/store/index")
		must(t, err)
		s, err = h.open(replaced)
		must(t, err)
		defer s.Close()
		if !s.Empty() {
			reached, _ := s.Reached()
			t.Errorf("the store takes a height from its index, and believes that it held %d blocks", reached)
		}
	})
}
