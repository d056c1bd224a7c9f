package search

import (
	"context"
	"fmt"
	"slices"
	"time"

	"tidewater.example/sealed/internal/follow"
	"tidewater.example/sealed/internal/handover"
)

// requireTrade requires a trade to be saved within [Bound] in a calm. A longer wait is put down to
// an open bug only if it would have been in time but for the seconds that had that bug's marks.
func (t *stormTrial) requireTrade() {
	ctx, cancel := context.WithCancel(t.Context())
	marked := make(chan map[int]time.Duration)
	go func() {
		lost := make(map[int]time.Duration) // by bug
		for follow.Sleep(ctx, time.Second) {
			if bug := t.stallingBug(); bug > 0 {
				lost[bug] += time.Second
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
	if waited-min(lost[restingRequest], thirdRest)-min(lost[behindADraw], drawAndRetry) > Bound {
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
	behindADraw    = 52 // a draw runs, and no refresh opens until it ends
)

// Bug 51 explains only a wait that is longer than secondRest, and neither bug explains more than its limit.
const (
	secondRest   = 33 * time.Second
	thirdRest    = 2 * time.Minute
	drawAndRetry = 2 * (97 * time.Second)
)

// stallingBug returns the open bug whose marks the ledger has at this moment, or 0.
func (t *stormTrial) stallingBug() int {
	t.mu.Lock()
	tip, dealers := t.tip, t.sitting().members
	t.mu.Unlock()
	keyless := slices.ContainsFunc(dealers, func(h *host) bool {
		s := h.Status()
		return h.role() == honest && s.CaughtUp && s.Epoch == tip.Epoch && !s.Dealing
	})
	switch {
	case !keyless:
		return 0
	case tip.Progress.Phase == handover.Idle:
		return restingRequest
	case !tip.Progress.Refresh:
		return behindADraw
	}
	return 0
}
