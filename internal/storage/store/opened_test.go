package store

import (
	"errors"
	"testing"

	"tidewater.example/sealed/internal/crypto/group"
	"tidewater.example/sealed/internal/protocol/batch"
	"tidewater.example/sealed/internal/storage/disk"
)

func TestViewedSharesAreCurrentAndErased(t *testing.T) {
	k, err := OpenKeyShares(disk.OS, t.TempDir(), 1, [32]byte{1})
	if err != nil {
		t.Fatal(err)
	}
	shares := []group.Scalar{group.ScalarOf(1), group.ScalarOf(2)}
	view := func(id batch.ID, refused batch.Bitmap) (lent []group.Scalar) {
		t.Helper()
		err := errors.Join(k.Put(id, refused, shares), k.View(id, func(_ batch.Bitmap, s []group.Scalar) { lent = s }))
		if err != nil || !lent[0].Equal(&shares[0]) || lent[1].IsZero() != refused.Has(1) {
			t.Fatalf("batch %v: wrong shares, or %v", id, err)
		}
		return lent
	}
	var second batch.Bitmap
	second.Set(1)
	stale, oldest := view(batch.ID{}, second), view(batch.ID{}, nil)
	var newest []group.Scalar
	for i := range byte(maxOpened) {
		newest = view(batch.ID{1 + i}, nil)
	}
	if !stale[0].IsZero() || !oldest[0].IsZero() {
		t.Error("shares were dropped and not erased")
	}
	if k.Close(); !newest[0].IsZero() || k.View(batch.ID{maxOpened}, nil) == nil {
		t.Error("shares outlived their key")
	}
}
