package ledger

import (
	"fmt"
	"testing"
	"time"

	"tidewater.example/sealed/internal/base/testkit/bubble"
)

func TestAMemoKeepsOnlyWhatIsRecent(t *testing.T) {
	for _, c := range []struct {
		every time.Duration
		most  int
	}{{0, 2 * memoEntries}, {100 * time.Millisecond, 20}, {2 * time.Second, 1}} {
		bubble.Test(t, func(t *testing.T) {
			var m memo[int]
			computed := 0
			for i := range 5 * memoEntries {
				time.Sleep(c.every)
				for range 3 {
					m.get(fmt.Append(nil, i), func() int { computed++; return i })
				}
				if kept := len(m.young) + len(m.old); kept > c.most || computed != i+1 {
					t.Fatalf("with a new key every %v, %d keys were computed %d times, and %d are kept", c.every, i+1, computed, kept)
				}
			}
		})
	}
}
