package admission

import (
	"testing"
	"time"

	"tidewater.example/sealed/internal/protocol/batch"
)

func TestTheWindowOpensAgainIfAcksAndBlocksTakeSecondsAtAnyLoad(t *testing.T) {
	m := newModel(10_000, 100*time.Millisecond)
	m.run(200, 10*time.Second)
	m.latency = 5 * time.Second
	for range 30 {
		m.controller, _ = m.controller.Step(Facts{Now: m.now, BlockWaits: []time.Duration{m.latency}})
		m.run(200, time.Second)
	}
	if r := m.run(200, time.Minute); r.shed > 0 {
		t.Errorf("%d trades were shed, and %d saved, at a fiftieth of the capacity", r.shed, r.saved)
	}
}

func TestAnOverloadedPathCarriesItsCapacityWhateverItsFixedDelay(t *testing.T) {
	t.Parallel()
	for _, capacity := range []int{100, 400} {
		for latency := 50 * time.Millisecond; latency < 6*time.Second; latency = latency * 3 / 2 {
			m := newModel(10_000, 20*time.Millisecond)
			m.run(200, 10*time.Second)
			m.capacity, m.latency = capacity, latency
			m.run(2*capacity, 30*time.Second)
			if r := m.run(2*capacity, 3*time.Minute); r.saved < 180*capacity*9/10 {
				t.Errorf("of %d a second, with a delay of %v: %+v", capacity, latency, r)
			}
		}
	}
}

// Smaller batches would be no quicker, so a limit that shrank them would only lower the rate.
func TestDealersWhoseTimeGoesOnBatchesAsSuchGetLargeOnes(t *testing.T) {
	t.Parallel()
	for _, overhead := range []int{100, 300, 1000, 3000} {
		m := newModel(1000, 20*time.Millisecond)
		m.run(200, 10*time.Second)
		m.overhead = overhead
		m.run(2000, time.Minute)
		best := 60 * 1000 * batch.MaxTrades / (batch.MaxTrades + overhead)
		r := m.run(2000, time.Minute)
		t.Logf("with batches that cost %d trades, %d%% of what full ones would carry", overhead, 100*r.saved/best)
		if r.saved < best/2 {
			t.Errorf("%+v, of %d", r, best)
		}
	}
}

// Liars can make every batch wait for its reserve. The tiniest have none, and must not pass for the path's fixed delay.
func TestADelayThatSparesTinyBatchesDoesNotShrinkThemAll(t *testing.T) {
	t.Parallel()
	const rate = 2000
	for straggle := 200 * time.Millisecond; straggle < 1500*time.Millisecond; straggle += 200 * time.Millisecond {
		m := newModel(5000, 50*time.Millisecond)
		m.run(100, 5*time.Second)
		m.straggle = 100 * time.Millisecond
		m.run(rate, 10*time.Second)
		m.straggle = straggle
		onset, later := m.run(rate, 15*time.Second), m.run(rate, time.Minute)
		t.Logf("with %v: %+v, then %+v", straggle, onset, later)
		if later.shed > 0 || onset.saved < 15*rate*2/3 {
			t.Error("want two thirds of the load saved at first, and then all")
		}
	}
}

// All that is in flight is answered together, so a whole limit that went out at once would be a long pause.
func TestAPathThatTurnsSlowIsNotGivenAllThatAQuickOneWas(t *testing.T) {
	m := newModel(10_000, 20*time.Millisecond)
	m.run(200, 10*time.Second)
	m.capacity, m.latency = 300, 3*time.Second
	m.run(100, 10*time.Second)
	if r := m.run(3000, 3*time.Second); r.mostInFlight > slowInFlight/2 {
		t.Errorf("%d places were in flight", r.mostInFlight)
	}
}

// A change of roster wastes what is in flight. After a stall it must not pass for the path's fixed delay (bug 603).
func TestANarrowLinkHasLittleInFlightThroughStalls(t *testing.T) {
	const capacity = 400
	for _, stall := range []time.Duration{0, time.Second, 5 * time.Second} {
		m := newModel(capacity, 30*time.Millisecond)
		m.run(capacity/2, 10*time.Second)
		m.run(2*capacity, 5*time.Second)
		for range 3 {
			m.capacity = 0
			m.run(2*capacity, stall)
			m.capacity = capacity
			if r := m.run(2*capacity, 10*time.Second); r.mostInFlight > capacity || r.saved < 10*capacity*9/10 {
				t.Errorf("after a stall of %v: %+v", stall, r)
			}
		}
	}
}
