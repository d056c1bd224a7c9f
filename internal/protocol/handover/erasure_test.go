package handover

import (
	"slices"
	"testing"

	"tidewater.example/sealed/internal/base/testkit/knownbug"
)

// requireErasureAfterCut cuts a dealer off just before its epoch closes, and looks at its disk ten minutes later.
func requireErasureAfterCut(t *testing.T, cutMs uint64) {
	m := founded(t, 4, 2)
	ex := m.dealer(0)
	m.call = true
	m.untilPhase(Dealing)
	ex.cutUntilMs = m.nowMs + cutMs
	m.untilEpoch(2, 10_000)
	m.run(600_000)
	if slices.ContainsFunc(secretsOn(t, ex.disk()), func(k *Secrets) bool { return k.Epoch == 1 && k.Shares != nil }) {
		t.Error("ten minutes after its epoch closed, an ex-dealer still holds its share")
	}
}

func TestAnExDealerErasesWhenItHearsAgain(t *testing.T) { requireErasureAfterCut(t, 300_000) }

func TestAnExDealerThatStaysCutOffErases(t *testing.T) {
	knownbug.Fails(t, 94, `an ex-dealer still holds its share`, func(t *testing.T) { requireErasureAfterCut(t, dayMs) })
}
