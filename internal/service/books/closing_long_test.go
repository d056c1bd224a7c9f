//go:build !race

package books_test

import (
	"testing"
	"time"
)

// Under the race detector SQLite takes two minutes over this.
func TestTwoClosedMonthsRepeatAndTheirCorrectionsAddUpAsTradesReturn(t *testing.T) {
	closeAsTradesReturn(t, days(time.October, 1, 2, 0))
}
