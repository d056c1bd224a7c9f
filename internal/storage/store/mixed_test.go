package store

import (
	"errors"
	"fmt"
	"io/fs"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"tidewater.example/sealed/internal/storage/disk/disktest"
)

// A copy of a running node's folder, or a disk that loses synced writes, leaves files of different ages.
// The store may then refuse to open, or lack blocks, but what it says must be true.
func TestFilesFromBeforeAndAfterADropGiveNoWrongAnswer(t *testing.T) {
	t.Parallel()
	h, mem := newArchived(t, 3, 50), disktest.NewMem()
	var ages []*disktest.Mem
	for _, volumes := range []int{0, 1, len(h.records)} {
		s, err := h.open(mem)
		must(t, err)
		if volumes == 0 {
			h.play(t, s)
		} else {
			must(t, s.Drop(h.base(volumes)))
		}
		must(t, s.Close())
		ages = append(ages, mem.Crash())
	}
	parts := [][]string{BaseFiles[:], {formatFile}, {"index"}, {"log", "pending"}}
	sweep(t, 3*3*3*3, func(mix int) error {
		mixed, label := disktest.NewMem(), ""
		err := mixed.MkdirAll("/store", 0o700)
		for _, names := range parts {
			for _, name := range names {
				if _, failure := vfs.Clone(ages[mix%3], mixed, "/store/"+name, "/store/"+name); !errors.Is(failure, fs.ErrNotExist) {
					err = errors.Join(err, failure)
				}
			}
			label += fmt.Sprintf("%s of age %d, ", names[0], mix%3)
			mix /= 3
		}
		if err = errors.Join(err, h.checkTruthful(mixed)); err != nil {
			return fmt.Errorf("with %s%w", label, err)
		}
		return nil
	})
}

func (h *archived) checkTruthful(mem *disktest.Mem) error {
	s, err := h.open(mem)
	if errors.Is(err, ErrCorrupt) {
		return nil
	} else if err != nil {
		return err
	}
	defer s.Close()
	if reached, _ := s.Reached(); reached != uint64(len(h.blocks)) {
		return fmt.Errorf("it believes that it held %d blocks", reached)
	}
	for _, b := range h.blocks[s.Base().Height():s.height()] {
		height := b.Header.Height
		if got, err := s.HeightOf(b.Header.First); b.Header.Trades > 0 && got != height {
			return fmt.Errorf("block %d gave out position %d, and it names block %d: %v", height, b.Header.First, got, err)
		}
		if _, err := s.Allotment(height, 0); len(b.Body.Entries) > 0 && err != nil {
			return fmt.Errorf("the first entry of block %d: %w", height, err)
		}
	}
	return h.checkTrades(s)
}
