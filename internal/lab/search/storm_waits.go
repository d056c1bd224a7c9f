package search

import (
	"fmt"
	"slices"
	"time"

	"tidewater.example/sealed/internal/base/quorum"
)

// requireTrade requires a trade to be saved within [Bound] in a calm.
func (t *stormTrial) requireTrade() {
	began := time.Now()
	t.timed("trade", func() error {
		_, err := t.saveOne(t.regular(2), patience, 0)
		return err
	})
	if waited := time.Since(began).Round(time.Second); waited > Bound {
		t.failLater("slow trade", "a trade waited for %v", waited)
	}
}

// endKnownHalt notes the symptom of bug 207: a calm has had no block for long, and the dealers are a quorum only with
// those that have not voted since they lost their watermarks. The silent dealers then return, which must end the halt.
func (t *stormTrial) endKnownHalt() {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.storming() || time.Since(t.moved) < Bound/2 {
		return
	}
	dealers := t.sitting().members
	able := slices.DeleteFunc(slices.Clone(dealers), func(h *host) bool { return h.role() == silent || h.markLost.Load() != nil })
	away := slices.DeleteFunc(slices.Clone(dealers), func(h *host) bool { return h.role() != silent })
	if len(away) == 0 || len(able) >= quorum.Size(t.plan.Seats).Quorum() {
		return
	}
	t.outcome.Known = append(t.outcome.Known, Symptom{207, fmt.Sprintf("no block for %v among %s", Bound/2, t.sitting())})
	for _, h := range away {
		t.cast(h, honest)
	}
}
