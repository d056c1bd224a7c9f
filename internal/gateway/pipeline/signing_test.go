package pipeline

import (
	"slices"
	"testing"
	"time"

	"tidewater.example/sealed/internal/crypto/share/sharetest"
	"tidewater.example/sealed/internal/gateway/admission"
	"tidewater.example/sealed/internal/protocol/batch"
)

// signingRate fills each beat with a batch that is worth a first trip.
const signingRate = 2000

func TestTheFirstTripWaitsOnlyAsLongAsIsUseful(t *testing.T) {
	const ms, batches = time.Millisecond, 10
	w := sharetest.New(t, 64)
	for name, c := range map[string]struct {
		signs   func(seat int) (time.Duration, bool)
		answer  func(seat int) (time.Duration, bool) // if it is not as for signs
		absent  int                                  // columns in each delivery, at most
		callUps int
		slowest time.Duration
	}{
		"all is well": {signs: func(seat int) (time.Duration, bool) { return 20*ms + time.Duration(seat)*ms/4, true }, slowest: 400 * ms},
		"every dealer is slow": {
			signs: func(seat int) (time.Duration, bool) { return 100*ms + time.Duration(seat)*2*ms, true }, slowest: 800 * ms},
		"18 dealers are mute": {
			signs: func(seat int) (time.Duration, bool) { return time.Duration(seat-18) * ms, true }, absent: 18, slowest: 450 * ms},
		"18 dealers fail at once": {
			signs: func(seat int) (time.Duration, bool) { return 30 * ms, seat >= 18 }, absent: 18, slowest: 400 * ms},
		"21 dealers are mute": {
			signs: func(seat int) (time.Duration, bool) { return time.Duration(seat-21) * ms, true }, absent: 21, slowest: 450 * ms},
		"21 dealers sign, and are then mute": {
			signs:  func(int) (time.Duration, bool) { return 30 * ms, true },
			answer: func(seat int) (time.Duration, bool) { return time.Duration(seat-21) * ms, true }, callUps: 2, slowest: 550 * ms},
		"no dealer will sign": {
			signs:  func(int) (time.Duration, bool) { return 30 * ms, false },
			answer: func(int) (time.Duration, bool) { return 30 * ms, true }, absent: 21, slowest: 400 * ms},
	} {
		s := newSim(t, w, 1)
		s.signs, s.answer = c.signs, c.signs
		if c.answer != nil {
			s.answer = c.answer
		}
		s.load(signingRate, batches*batch.ShortestBeat)
		s.run()
		if len(s.waits) != s.trades || slices.Max(s.waits) > c.slowest {
			t.Errorf("%s: %d of %d trades were saved, the slowest in %v", name, len(s.waits), s.trades, slices.Max(s.waits))
		}
		if s.callUps > c.callUps || s.spares > c.absent*s.unsealed {
			t.Errorf("%s: %d call-ups, and %d spare columns in %d deliveries", name, s.callUps, s.spares, s.unsealed)
		}
	}
}

// Each dealer has one queue for both trips, and takes a second over a batch. Late signatures
// would add columns to the deliveries, and so make the next signatures later still.
func TestAnOverloadOfTheFirstTripSlowsTheGatewayAndAddsNoColumns(t *testing.T) {
	s := newSim(t, sharetest.New(t, 16), 1)
	var free [16]time.Time
	var worst time.Duration
	noticed := s.now.Add(2 * time.Second)
	queue := func(work time.Duration) func(int) (time.Duration, bool) {
		return func(seat int) (time.Duration, bool) {
			wait := max(free[seat].Sub(s.now), 0) + work + work*time.Duration(seat)/100
			free[seat] = s.now.Add(wait)
			if s.now.After(noticed.Add(admission.MaxBatches * time.Second)) {
				worst = max(worst, wait)
			}
			return wait, true
		}
	}
	s.signs, s.answer = queue(700*time.Millisecond), queue(300*time.Millisecond)
	s.after(time.Second+2*batch.ShortestBeat, func() {
		s.step()
		if !s.p.Admission().Queueing {
			t.Error("a first trip of over a second is not seen as slow")
		}
	})
	s.load(signingRate, 30*time.Second)
	s.run()
	if worst == 0 || worst > 3*time.Second || len(s.batches) < 25 || s.spares > 0 {
		t.Errorf("%d batches, of which one waited %v at the dealers, with %d spare columns", len(s.batches), worst, s.spares)
	}
}

func TestDealersThatNeverSignGetABoundedNumberOfBatches(t *testing.T) {
	s := newSim(t, sharetest.New(t, 7), 1)
	s.signs = func(seat int) (time.Duration, bool) { return time.Duration(seat-3) * time.Millisecond, true }
	s.after(5*time.Second, func() {
		if _, signers, _ := s.p.OldestUncertified(); signers != 0b1111000 {
			t.Errorf("seats %07b are said to have answered", signers)
		}
	})
	s.load(signingRate, 10*time.Second)
	s.run()
	if len(s.batches) != admission.MaxBatches || s.unsealed > 0 {
		t.Errorf("%d batches, and %d deliveries", len(s.batches), s.unsealed)
	}
}

// The liars answer first, so with theirs a quorum of signatures has come long before the honest ones.
func TestWrongSignaturesNeitherEnterACoverNorEndTheFirstTrip(t *testing.T) {
	const liars = 5
	s := newSim(t, sharetest.New(t, 64), 1)
	for seat := range liars {
		s.Signers[seat] = s.Signers[63]
	}
	s.signs = func(seat int) (time.Duration, bool) { return time.Duration(seat/43) * 200 * time.Millisecond, true }
	s.load(signingRate, batch.ShortestBeat)
	s.run()
	if len(s.waits) != s.trades || s.spares != liars*s.unsealed {
		t.Errorf("%d of %d trades were saved, with %d spares for %d deliveries", len(s.waits), s.trades, s.spares, s.unsealed)
	}
}

// Twelve seats take twice as long as the rest. That is too many for relays, so without them each dealer would fetch f columns.
func TestTheFirstTripWaitsLongerForManySlowSeats(t *testing.T) {
	s := newSim(t, sharetest.New(t, 64), 1)
	s.signs = func(seat int) (time.Duration, bool) { return time.Duration(1+seat/52) * 40 * time.Millisecond, true }
	s.load(signingRate, 10*batch.ShortestBeat)
	s.run()
	most := 46 * (12 + 9*7) // in the first batch they may yet be silent
	if len(s.waits) != s.trades || s.spares > most {
		t.Errorf("%d of %d trades were saved, with %d spares", len(s.waits), s.trades, s.spares)
	}
}

// Seven seats are dead. Seven more sign everything a second late, and after a while only a little late.
func TestTheFirstTripDoesNotWaitForSeatsThatAreAlwaysTooLate(t *testing.T) {
	const ms, spell = time.Millisecond, 3 * time.Second
	play := func(faulty int) (wait time.Duration, sparesEach int) {
		s := newSim(t, sharetest.New(t, 64), 1)
		recovers := s.now.Add(spell)
		s.signs = func(seat int) (time.Duration, bool) {
			switch {
			case seat >= faulty:
				return 100 * ms, true
			case seat < faulty/2:
				return -1, false
			case s.now.Before(recovers):
				return 1100 * ms, true
			}
			return 140 * ms, true
		}
		s.after(spell, func() { wait = slices.Min(s.waits[len(s.waits)-signingRate/2:]) })
		s.after(spell+time.Second, func() { s.spares, s.unsealed = 0, 0 })
		s.load(signingRate, spell+2*time.Second)
		s.run()
		return wait, s.spares / s.unsealed
	}
	calm, _ := play(0)
	wait, spares := play(14)
	if wait > calm || spares != 7 {
		t.Errorf("trades took %v, against %v in calm; after the recovery a dealer needed %d spares", wait, calm, spares)
	}
}

// Beside 21 mute dealers, one signs before all the others, but is so short of CPU that it acknowledges long after them.
func TestADealerThatIsBehindWithItsAcksGathersForNobody(t *testing.T) {
	const ms, laggard, batches = time.Millisecond, 21, 20
	s := newSim(t, sharetest.New(t, 64), 1)
	s.signs = func(seat int) (time.Duration, bool) { return time.Duration(seat-laggard) * ms, true }
	s.answer = func(seat int) (time.Duration, bool) {
		if seat == laggard {
			return 300 * ms, true
		}
		return time.Duration(seat-laggard) * ms, true
	}
	s.load(signingRate, batches*batch.ShortestBeat)
	s.run()
	if len(s.waits) != s.trades || s.relayed[laggard] > 2 || s.relayed[laggard+1] < len(s.batches)/2 {
		t.Errorf("%d of %d trades were saved. Of %d batches it gathered for %d, and the next signer for %d",
			len(s.waits), s.trades, len(s.batches), s.relayed[laggard], s.relayed[laggard+1])
	}
}
