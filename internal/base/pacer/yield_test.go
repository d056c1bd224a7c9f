package pacer

import (
	"testing"
	"time"

	"tidewater.example/sealed/internal/base/testkit/bubble"
)

func TestYieldRestsOnlyDuringLiveWork(t *testing.T) {
	const worked = 10 * time.Millisecond
	bubble.Test(t, func(t *testing.T) {
		for live, want := range map[time.Duration]time.Duration{0: 0, worked: worked, time.Second: restPerWork * worked} {
			p, began := New(), time.Now()
			time.AfterFunc(live, p.Live())
			p.Yield(t.Context(), worked)
			if rested := time.Since(began); rested != want {
				t.Errorf("beside %v of live work it rested for %v, want %v", live, rested, want)
			}
		}
	})
}
