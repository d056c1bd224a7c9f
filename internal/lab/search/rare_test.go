//go:build !race

package search_test

import (
	"os"
	"testing"

	"tidewater.example/sealed/internal/base/testkit/knownbug"
)

func TestDealersCatchUpAfterFullDisksAndPowerCuts(t *testing.T) {
	if os.Getenv("SEALED_RARE_STORMS") == "" {
		t.Skip("this repeats a storm for minutes; set SEALED_RARE_STORMS=1")
	}
	knownbug.SometimesFails(t, 235, `FAILED trade: seed 9943`, func(t *testing.T) {
		*storms, *seedsFlag, *times, *stopAt = true, "9943", 1500, "trade"
		TestSearch(t)
	})
}
