package store

import (
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"tidewater.example/sealed/internal/crypto/share"
)

func TestPreloadedIDsAreInTheIndexAndAreNotSaved(t *testing.T) {
	const count, perBirth, end = 2500, 1000, 77
	files := vfs.NewMem()
	if _, err := Preload(files, "store", count, perBirth, end); err != nil {
		t.Fatal(err)
	}
	s, err := Open(files, "store")
	if err != nil {
		t.Fatal(err)
	}
	defer s.Close()
	var ids []share.ID
	err = s.index.each(trades.start(), trades.end(), func(key, _ []byte) bool {
		ids = append(ids, share.ID(key[1:]))
		return true
	})
	if err != nil || len(ids) != count || ids[0].Birth() != end-3 || ids[count-1].Birth() != end-1 {
		t.Fatalf("the index has %d IDs, or has them at other births: %v", len(ids), err)
	}
	saved := make([]bool, count)
	if err := s.Saved(ids, saved); err != nil || slices.Contains(saved, true) {
		t.Errorf("a preloaded ID counts as saved, or: %v", err)
	}
}
