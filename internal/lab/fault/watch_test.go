package fault

import (
	"testing"
	"time"

	"tidewater.example/sealed/internal/base/testkit/bubble"
	"tidewater.example/sealed/internal/protocol/ledger"
)

func TestAWatcherThatIsBehindWaitsForTheBlockThatOthersSaw(t *testing.T) {
	for idle, want := range map[bool]time.Duration{false: 3 * time.Second, true: time.Second} {
		bubble.Test(t, func(t *testing.T) {
			w, due := new(watcher), time.Now()
			w.latest.Store(&sight{State: new(ledger.State), idle: idle})
			defer time.AfterFunc(3*time.Second, func() {
				later := new(ledger.State)
				later.Tip.TimeMs = uint64(due.UnixMilli()) + 50
				w.latest.Store(&sight{State: later})
			}).Stop()
			w.awaitBlockAfter(t.Context(), due)
			if waited := time.Since(due).Round(100 * time.Millisecond); waited != want {
				t.Errorf("with idle %v it waited %v, want %v", idle, waited, want)
			}
		})
	}
}
