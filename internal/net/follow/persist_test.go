package follow

import (
	"context"
	"testing"
	"time"

	"tidewater.example/sealed/internal/base/code"
	"tidewater.example/sealed/internal/base/testkit/bubble"
)

func TestAWalkAsksAgainAfterAnArchiveHasTimedOut(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		asked := 0
		_, err := Persist(t.Context(), func() (any, error) {
			if asked++; asked > 1 {
				return nil, nil
			}
			time.Sleep(5*time.Second + time.Millisecond) // a node's wait for its archive, and the round trip
			return nil, code.Unavailable
		})
		if err != nil {
			t.Errorf("one slow read ended the walk: %v", err)
		}
	})
}

func TestAWalkGivesUpInBoundedTimeAndRequests(t *testing.T) {
	busy, dead := code.Unavailable.After(time.Second, "slow archive"), code.Unavailable.Errorf("no link")
	for name, c := range map[string]struct {
		failures    []error // the last is repeated
		least, most time.Duration
		requests    int
	}{
		"a dead node":            {[]error{dead}, 5 * time.Second, 6 * time.Second, 30},
		"a busy node that dies":  {[]error{busy, busy, dead}, 7 * time.Second, 8 * time.Second, 20},
		"an archive that is off": {[]error{busy}, 5 * time.Minute, 6 * time.Minute, 45},
		"a wait of a moment":     {[]error{code.Overloaded.After(time.Millisecond, "")}, 5 * time.Minute, 6 * time.Minute, 65},
		"a wait of a day":        {[]error{code.Unavailable.After(24*time.Hour, "")}, 5 * time.Minute, 6 * time.Minute, 30},
		"a silent node":          {[]error{context.DeadlineExceeded}, 0, 0, 1},
		"a false reply":          {[]error{code.BadBatch}, 0, 0, 1},
	} {
		t.Run(name, func(t *testing.T) {
			bubble.Test(t, func(t *testing.T) {
				began, asked := time.Now(), 0
				_, err := Persist(t.Context(), func() (any, error) {
					asked++
					return nil, c.failures[min(asked, len(c.failures))-1]
				})
				took := time.Since(began)
				if err != c.failures[len(c.failures)-1] || took < c.least || took > c.most || asked > c.requests {
					t.Errorf("after %v and %d requests: %v", took, asked, err)
				}
			})
		})
	}
}
