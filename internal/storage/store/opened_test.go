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
	var zero [32]byte
	view := func(id batch.ID, refused batch.Bitmap) (lent [][32]byte) {
		t.Helper()
		err := errors.Join(k.Put(id, refused, shares), k.View(id, func(_ batch.Bitmap, s [][32]byte) { lent = s }))
		if err != nil || lent[0] != shares[0].Bytes() || (lent[1] == zero) != refused.Has(1) {
			t.Fatalf("batch %v: wrong shares, or %v", id, err)
		}
		return lent
	}
	var second batch.Bitmap
	second.Set(1)
	stale, oldest := view(batch.ID{}, second), view(batch.ID{}, nil)
	var newest [][32]byte
	for i := range byte(maxOpened) {
		newest = view(batch.ID{1 + i}, nil)
	}
	if stale[0] != zero || oldest[0] != zero {
		t.Error("shares were dropped and not erased")
	}
	if k.Close(); newest[0] != zero || k.View(batch.ID{maxOpened}, nil) == nil {
		t.Error("shares outlived their key")
	}
}
