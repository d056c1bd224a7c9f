package pipeline

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"tidewater.example/sealed/internal/base/code"
	"tidewater.example/sealed/internal/crypto/share/sharetest"
	"tidewater.example/sealed/internal/protocol/batch"
)

func TestTheReserveIsCalledUpOnlyWhenNeeded(t *testing.T) {
	const ms, batches = time.Millisecond, 10
	w := sharetest.New(t, 64)
	for name, c := range map[string]struct {
		answer            func(seat int) (time.Duration, bool)
		refuses           func(seat, trade int) bool
		callUps, unsealed int // at most
		bad               int
	}{
		"all is well": {unsealed: 46 * batches},
		"every dealer is slow": {
			answer: func(seat int) (time.Duration, bool) { return 300*ms + time.Duration(seat)*3*ms, true }, unsealed: 46 * batches},
		"21 dealers are mute": {
			answer: func(seat int) (time.Duration, bool) { return time.Duration(seat-21) * ms, true }, callUps: 2, unsealed: 46*batches + 2*18},
		"21 dealers fail at once": {
			answer: func(seat int) (time.Duration, bool) { return 30 * ms, seat >= 21 }, callUps: batches, unsealed: 64 * batches},
		"21 dealers refuse all": {refuses: func(seat, _ int) bool { return seat < 21 }, callUps: 1, unsealed: 64 * batches},
		"some trades are wholly bad": {
			refuses: func(_, trade int) bool { return trade%10 == 0 }, unsealed: 46 * batches, bad: 20},
		"some trades are bad for 22 seats": {
			refuses: func(seat, trade int) bool { return trade%10 == 0 && seat < 22 }, callUps: 1, unsealed: 64 * batches, bad: 20},
	} {
		s := newSim(t, w, 1)
		if c.answer != nil {
			s.answer = c.answer
		}
		if c.refuses != nil {
			s.refuses = c.refuses
		}
		s.load(200, batches*batch.ShortestBeat)
		s.run()
		bad := 0
		for _, outcome := range s.outcomes {
			if outcome == code.BadShare {
				bad++
			}
		}
		if bad != c.bad || len(s.waits) != s.trades-bad || slices.Max(s.waits) > 800*ms {
			t.Errorf("%s: of %d trades %d were bad and %d saved, the slowest in %v", name, s.trades, bad, len(s.waits), slices.Max(s.waits))
		}
		if s.callUps > c.callUps || s.unsealed > c.unsealed {
			t.Errorf("%s: %d call-ups and %d unsealings", name, s.callUps, s.unsealed)
		}
	}
}

// An ack with a wrong signature is found out only when a certificate needs it.
func TestForgedAcksDoNotDismissTheReserve(t *testing.T) {
	s := newSim(t, sharetest.New(t, 64), 1)
	for seat := range 21 {
		s.Signers[seat] = s.Signers[63]
	}
	s.load(200, batch.ShortestBeat)
	s.run()
	if len(s.waits) != s.trades || s.callUps != 1 {
		t.Errorf("%d of %d trades were saved, with %d call-ups", len(s.waits), s.trades, s.callUps)
	}
}

// The liars answer just after the reserve is called up, so they owe nothing when the next one is chosen.
func TestLateLiarsCostABatchAtMostFourTrips(t *testing.T) {
	const trip, batches = 10 * time.Millisecond, 10
	w := sharetest.New(t, 64)
	slowest := func(liarsTake time.Duration) (time.Duration, int) {
		s := newSim(t, w, 1)
		s.answer = func(seat int) (time.Duration, bool) {
			if seat < 21 {
				return liarsTake, true
			}
			return trip, true
		}
		s.load(200, batches*batch.ShortestBeat)
		s.run()
		if len(s.waits) != s.trades {
			t.Fatalf("%d of %d trades were saved", len(s.waits), s.trades)
		}
		return slices.Max(s.waits), s.callUps
	}
	usual, _ := slowest(trip)
	attacked, callUps := slowest(5*trip + reserveSlack)
	if callUps < batches/2 || attacked > usual+3*trip+reserveSlack {
		t.Errorf("with %d call-ups the slowest trade took %v, against %v", callUps, attacked, usual)
	}
}

// The seeded search found this: the wait for stragglers grew with an outage, so that beside
// mute liars a minute's outage stopped the gateway for two minutes more.
func TestAnOutageDoesNotPutOffTheReserve(t *testing.T) {
	const outage = 30 * time.Second
	s := newSim(t, sharetest.New(t, 64), 1)
	s.answer = func(seat int) (time.Duration, bool) {
		switch {
		case seat < 21:
			return time.Hour, true
		case s.callUps == 0:
			return outage, true
		}
		return time.Millisecond, true
	}
	s.load(200, batch.ShortestBeat)
	s.run()
	if len(s.waits) != s.trades || slices.Max(s.waits) > outage+maxStraggling+time.Second {
		t.Errorf("%d of %d trades were saved, in %v", len(s.waits), s.trades, s.waits)
	}
}

// One batch in twenty has a trade that is bad for 21 seats, and so needs every other seat.
func TestAFewCheatersDoNotSwitchOffTheReserve(t *testing.T) {
	const batches, cheats = 100, 5
	s := newSim(t, sharetest.New(t, 64), 1)
	s.refuses = func(seat, trade int) bool { return trade%400 == 0 && seat%3 == 1 }
	s.load(200, batches*batch.ShortestBeat)
	s.run()
	t.Logf("%d unsealings, %d call-ups, the slowest trade in %v", s.unsealed, s.callUps, slices.Max(s.waits))
	if most := 46*batches + 18*3*cheats; len(s.waits) != s.trades || s.unsealed > most {
		t.Errorf("%d of %d trades were saved, and %d unsealings are allowed", len(s.waits), s.trades, most)
	}
}

// Ten dealers are a little late to sign, and far later to acknowledge, but owe nothing when the next batch comes.
func TestTheLastToSignAreHeldInReserve(t *testing.T) {
	const ms, batches = time.Millisecond, 10
	s := newSim(t, sharetest.New(t, 64), 1)
	after := func(quick, slow time.Duration) func(int) (time.Duration, bool) {
		return func(seat int) (time.Duration, bool) {
			if seat < 10 {
				return slow, true
			}
			return quick, true
		}
	}
	s.signs, s.answer = after(5*ms, 10*ms), after(5*ms, 60*ms)
	s.load(signingRate, batches*batch.ShortestBeat)
	s.run()
	if len(s.waits) != s.trades || s.callUps > 0 {
		t.Errorf("%d of %d trades were saved, with %d call-ups", len(s.waits), s.trades, s.callUps)
	}
}

// Every batch has a few trades that are bad for 21 seats or for 22, and six dealers are too slow for whole batches.
func TestCheatersInEveryBatchDoNotLoadTheReserve(t *testing.T) {
	const batches = 30
	s := newSim(t, sharetest.New(t, 64), 1)
	s.signs = func(seat int) (time.Duration, bool) { return time.Duration(seat/58) * time.Millisecond, true }
	s.refuses = func(seat, trade int) bool { return trade%50 == 0 && seat < 21+trade/50%2 }
	s.load(signingRate, batches*batch.ShortestBeat)
	s.run()
	for trade, outcome := range s.outcomes {
		if bad := trade%100 == 50; bad && outcome != code.BadShare || !bad && outcome != "" {
			t.Errorf("trade %d ended as %q", trade, outcome)
		}
	}
	t.Logf("the slowest trade took %v", slices.Max(s.waits))
	if s.shares[63] > s.trades/25 || slices.Max(s.waits) > 600*time.Millisecond {
		t.Errorf("the slowest dealer unsealed %d shares for %d trades", s.shares[63], s.trades)
	}
}

// Fourteen seats are dead, and six take three beats over a batch, one after another. Six of the others always straggle.
func TestStragglersDoNotSwampAReserveThatIsBehind(t *testing.T) {
	const ms = time.Millisecond
	s := newSim(t, sharetest.New(t, 64), 1)
	var free [64]time.Time
	var worst time.Duration
	s.signs = func(seat int) (time.Duration, bool) {
		if seat < 14 {
			return -1, false
		}
		return time.Duration(64-seat) * ms / 8, true
	}
	s.answer = func(seat int) (time.Duration, bool) {
		switch {
		case seat < 14:
			return -1, false
		case seat < 20:
			wait := max(free[seat].Sub(s.now), 0) + 300*ms
			free[seat], worst = s.now.Add(wait), max(worst, wait)
			return wait, true
		case seat < 26:
			return 150 * ms, true
		}
		return 30 * ms, true
	}
	s.load(signingRate, 3*time.Second)
	s.run()
	t.Logf("the slow dealers' queue reached %v, and the slowest trade took %v", worst, slices.Max(s.waits))
	if len(s.waits) != s.trades || worst > time.Second {
		t.Errorf("%d of %d trades were saved", len(s.waits), s.trades)
	}
}

// Each answer is late by a time of its own, which no earlier one foretells. Most are a little late, and some by far more.
func TestStallingHostsShrinkTheReserveUnlessCPUIsShort(t *testing.T) {
	const ms, batches = time.Millisecond, 40
	w := sharetest.New(t, 64)
	play := func(machineBusy bool) *sim {
		s, dice := newSim(t, w, 1), rand.New(rand.NewPCG(1, 2))
		s.p.SetMachineBusy(machineBusy)
		s.answer = func(int) (time.Duration, bool) {
			late := dice.ExpFloat64() * float64([]time.Duration{10 * ms, 10 * ms, 10 * ms, 150 * ms}[dice.IntN(4)])
			return 50*ms + time.Duration(late), true
		}
		s.load(200, batches*batch.ShortestBeat)
		s.run()
		slices.Sort(s.waits)
		t.Logf("busy %t: median %v, slowest %v; %d unsealings of %d batches, %d call-ups",
			machineBusy, s.waits[len(s.waits)/2], slices.Max(s.waits), s.unsealed, len(s.batches), s.callUps)
		return s
	}
	calm, busy := play(false), play(true)
	if median, was := calm.waits[len(calm.waits)/2], busy.waits[len(busy.waits)/2]; median > was*3/4 {
		t.Errorf("the median is %v, against %v with a whole reserve", median, was)
	}

	calm.answer = func(int) (time.Duration, bool) { return 50 * ms, true }
	calm.load(200, 60*batch.ShortestBeat)
	calm.run()
	if size, _ := calm.p.reserveSizes(); size != 18 {
		t.Errorf("once the hosts are steady, the reserve has %d seats", size)
	}
}

func TestOnlyABoundedWaitForStragglersIsHiddenFromTheController(t *testing.T) {
	const ms = time.Millisecond
	p, sent := newSim(t, sharetest.New(t, 64), 1).p, time.Unix(1, 0)
	excused := func(lastAck time.Duration) time.Duration {
		return p.excused(&flight[int]{
			signedAt: sent.Add(50 * ms), delivered: sent.Add(90 * ms), thresholdAt: sent.Add(200 * ms), acked: sent.Add(lastAck),
		})
	}
	if got := excused(400 * ms); got != 0 {
		t.Errorf("with no stragglers so far, %v is excused", got)
	}
	p.straggling = stragglerWeight
	if short, long := excused(400*ms), excused(5*time.Second); short != 240*ms || long != maxExcused {
		t.Errorf("%v and %v are excused", short, long)
	}
	p.decision.Full = true
	if got := excused(400 * ms); got != 0 {
		t.Errorf("in an overload, %v is excused", got)
	}
}
