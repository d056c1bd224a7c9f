package search

import (
	"cmp"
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
// If over f have lost their watermarks or signing records, only their operators can end it, so the trial ends.
func (t *stormTrial) endKnownHalt() {
	if t.easeKnownHalt() {
		o := cmp.Or(t.lapse.Load(), new(Outcome))
		t.end(o.Broken, o.Detail)
	}
}

func (t *stormTrial) easeKnownHalt() (lasts bool) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.storming() || time.Since(t.moved) < Bound/2 {
		return false
	}
	var unsure, away []*host
	for _, h := range t.sitting().members {
		if h.markLost.Load() != nil {
			unsure = append(unsure, h)
		} else if h.role() == silent {
			away = append(away, h)
		}
	}
	f := quorum.Size(t.plan.Seats).Faulty()
	if len(unsure)+len(away) <= f {
		return false
	}
	t.outcome.Known = append(t.outcome.Known, Symptom{207, fmt.Sprintf("no block for %v among %s", Bound/2, t.sitting())})
	for _, h := range t.sitting().members {
		t.cast(h, honest)
	}
	wiped := slices.DeleteFunc(away, func(h *host) bool { return h.voting || !h.lostDisk.Load() })
	return len(unsure)+len(wiped) > f
}
