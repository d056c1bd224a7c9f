package pipeline

import (
	"slices"
	"time"

	"tidewater.example/sealed/internal/batch"
)

// beatSamples is how many blocks the beat is judged by.
const beatSamples = 6

// A beat tells a gateway when to cut its batches: at the multiples of a period on the wall
// clock. Gateways thus cut together without talking to each other, and one block orders the
// batches of them all as soon as they are certified. A wrong clock costs only speed.
//
// Every dealer pays for each batch and block, however few the trades. So the period doubles
// while batches queue for CPU, and halves when they no longer do. As in CoDel, the sign of a
// standing queue is that even the quickest recent batch was slow. Distance is therefore
// no reason to stretch, and neither are the turns of dead or lying proposers.
type beat struct {
	period   time.Duration
	quickest time.Duration   // from a beat to the block that ordered it, in this epoch
	samples  []time.Duration // the same for the latest blocks, at this period
}

// after returns the first beat that is later than now.
func (b *beat) after(now time.Time) time.Time {
	// Adding to now keeps its monotonic reading, so a clock that is set back holds up nothing.
	return now.Add(b.period - time.Duration(now.UnixNano())%b.period)
}

// observe takes the time from a beat to the block that ordered its batches.
func (b *beat) observe(took time.Duration) {
	if b.quickest == 0 || took < b.quickest {
		b.quickest = took
	}
	b.samples = append(b.samples[max(0, len(b.samples)+1-beatSamples):], took)
	if len(b.samples) < beatSamples {
		return
	}
	sorted := slices.Sorted(slices.Values(b.samples))
	least, median := sorted[0]-b.quickest, sorted[beatSamples/2]-b.quickest
	switch {
	case least > b.period/2 && b.period < batch.LongestBeat:
		b.period, b.samples = 2*b.period, nil
	case median < b.period/4 && b.period > batch.ShortestBeat:
		b.period, b.samples = b.period/2, nil
	}
}

// sameBeat allows for the jitter between the wall clock and the monotonic one.
func sameBeat(a, b time.Time) bool { return a.Sub(b).Abs() < batch.ShortestBeat/2 }
