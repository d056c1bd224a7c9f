package watchers

import "testing"

func TestAWorkerKeepsMoreGarbageOnlyWhileTradesPourIn(t *testing.T) {
	percent := idleGarbage
	for _, second := range []struct {
		trades int64
		want   int
	}{{900, idleGarbage}, {3000, idleGarbage}, {20_000, busyGarbage}, {3000, busyGarbage}, {900, idleGarbage}} {
		if percent = garbageFor(percent, second.trades); percent != second.want {
			t.Fatalf("after %d trades it keeps %d%%", second.trades, percent)
		}
	}
}
