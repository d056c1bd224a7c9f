package s3_test

import (
	"testing"

	"tidewater.example/sealed/internal/storage/archive"
	"tidewater.example/sealed/internal/storage/archive/s3/s3test"
)

func TestABucketFindsACopyThatLiesWithinIt(t *testing.T) {
	t.Parallel()
	store := s3test.Start(t)
	for prefix, enclosed := range map[string]bool{"north/v2": true, "northern": false} {
		inner := store.Open(prefix)
		held, err := archive.PutBytes(t.Context(), inner, "volume", []byte("data"))
		ok(t, err)
		if got, err := store.Open("north").Encloses(t.Context(), inner, held); got != enclosed || err != nil {
			t.Errorf("%s: got %v, %v", prefix, got, err)
		}
	}
}
