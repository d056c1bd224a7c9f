package search

import (
	"context"
	"fmt"
	"slices"
	"time"

	"tidewater.example/sealed/internal/net/follow"
	"tidewater.example/sealed/internal/net/remote"
	"tidewater.example/sealed/internal/protocol/handover"
)

// requireTrade requires a trade to be saved within [Bound] in a calm. A longer wait is put down to
// an open bug only if it would have been in time but for the seconds that had that bug's marks.
func (t *stormTrial) requireTrade() {
	ctx, cancel := context.WithCancel(t.Context())
	marked := make(chan map[int]time.Duration)
	go func() {
		lost := make(map[int]time.Duration) // by bug
		for refreshed := false; follow.Sleep(ctx, time.Second); {
			switch p, keyless := t.awaitsKeys(); {
			case !keyless:
			case p.Phase == handover.Idle:
				lost[restingRequest] += time.Second
			case p.Refresh:
				refreshed = true
			case refreshed:
				lost[behindADraw] += time.Second
			}
		}
		marked <- lost
	}()
	began := time.Now()
	t.timed("trade", func() error {
		_, err := t.saveOne(t.regular(2), patience, 0)
		return err
	})
	cancel()
	waited, lost := time.Since(began).Round(time.Second), <-marked
	if waited <= Bound {
		return
	}
	if lost[restingRequest] <= secondRest {
		delete(lost, restingRequest)
	}
	if waited-min(lost[restingRequest], thirdRest)-min(lost[behindADraw], longestRetry) > Bound {
		t.failLater("slow trade", "a trade waited for %v; the times with the marks of open bugs are %v", waited, lost)
		return
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	for _, bug := range []int{restingRequest, behindADraw} {
		if lost[bug] > 0 {
			detail := fmt.Sprintf("a trade waited for %v, and for %v of that a dealer waited for keys", waited, lost[bug])
			t.outcome.Known = append(t.outcome.Known, Symptom{bug, detail})
		}
	}
}

// These open bugs stop saving for a while, by keeping an honest dealer without keys beside f silent ones.
const (
	restingRequest = 51 // no attempt runs, although the dealer is level with the ledger
	behindADraw    = 52 // a refresh has given it no keys, and the retry of a draw now runs
)

// Bug 51 explains only a wait that is longer than secondRest, and neither bug explains more than its limit.
const (
	secondRest   = 33 * time.Second
	thirdRest    = 2 * time.Minute
	longestRetry = 97 * time.Second
)

// awaitsKeys reports whether an honest dealer has no keys although it is level with the ledger, and how the handover stands.
func (t *stormTrial) awaitsKeys() (*remote.Progress, bool) {
	t.mu.Lock()
	tip, dealers := t.tip, t.sitting().members
	t.mu.Unlock()
	return tip.Progress, slices.ContainsFunc(dealers, func(h *host) bool {
		s := h.Status()
		return h.role() == honest && s.CaughtUp && s.Epoch == tip.Epoch && !s.Dealing
	})
}
