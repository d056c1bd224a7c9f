package pipeline

import (
	"slices"
	"testing"
	"time"

	"tidewater.example/sealed/internal/crypto/share/sharetest"
	"tidewater.example/sealed/internal/protocol/batch"
)

// afterAClosing returns the pipeline that follows one which was closed with so many trades on their way.
func afterAClosing(t *testing.T, w *sharetest.World, refused int) *sim {
	last, next := newSim(t, w, 1), newSim(t, w, 2)
	for range refused {
		last.add()
	}
	next.p.Succeed(last.p)
	return next
}

func TestTradesThatAClosingRefusedWaitForNoSecondBeat(t *testing.T) {
	w := sharetest.New(t, 4)
	const refused, back = 80, batch.ShortestBeat / 10
	calm := newSim(t, w, 1)
	calm.after(back, calm.add)
	calm.run()
	withoutABeat := calm.waits[0] - (batch.ShortestBeat - back)

	s := afterAClosing(t, w, refused)
	for range refused * awaitedEighths / 8 {
		s.after(back, s.add)
	}
	if s.run(); len(s.batches) != 1 || slices.Max(s.waits) > withoutABeat {
		t.Errorf("they made %d batches and waited %v, where %v would do", len(s.batches), slices.Max(s.waits), withoutABeat)
	}
	if s.p.beat.quickest < withoutABeat {
		t.Errorf("their block seems to have taken %v, so every later one would pass for a queue", s.p.beat.quickest)
	}
}

func TestAnEpochHasOneCutOffTheBeatAtMost(t *testing.T) {
	w := sharetest.New(t, 4)
	for _, refused := range []int{0, 1, 80, 5000} {
		s := afterAClosing(t, w, refused)
		s.load(500, 2*time.Second)
		s.run()
		if beats := int(2 * time.Second / batch.ShortestBeat); len(s.batches) < beats || len(s.batches) > beats+min(refused, 1) {
			t.Errorf("after %d refusals, %d beats made %d batches", refused, beats, len(s.batches))
		}
	}
}
