package client

import (
	"testing"
	"time"

	"tidewater.example/sealed/internal/base/testkit/bubble"
)

func TestSlowProofsAreAskedForLessOften(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		for took, want := range map[time.Duration]time.Duration{time.Millisecond: tipGap, time.Second: time.Second / 2, time.Minute: backloggedTipGap} {
			var tips tipBatches
			first, _, _ := tips.join(false)
			tips.close()
			tips.join(false)
			tips.close()
			tips.finish(first, nil, took)
			if _, _, wait := tips.join(false); wait != want {
				t.Errorf("after a proof that took %v, the next waits %v, not %v", took, wait, want)
			}
		}
	})
}
