package books

import (
	"testing"

	"tidewater.example/sealed/internal/crypto/digest"
	"tidewater.example/sealed/internal/service/books/watchers"
)

// A worker would otherwise fall behind for as long as its calls took longer than commits do.
func TestOneCallBringsAllTheNewsThatAProcessLacks(t *testing.T) {
	f := &feed{books: newBooks(digest.Hash{})}
	for number := range uint64(100) {
		f.publish(&watchers.News{Number: number + 1})
	}
	for after, first := range map[uint64]uint64{0: 100, 1: 2, 99: 100} {
		all, err := f.Next(t.Context(), after)
		if err != nil || all[0].Number != first || uint64(len(all)) != 101-first {
			t.Errorf("after number %d come %d news, and %v", after, len(all), err)
		}
	}
}
