package pipeline

import (
	"testing"
	"time"

	"tidewater.example/sealed/internal/base/code"
	"tidewater.example/sealed/internal/base/quorum"
	"tidewater.example/sealed/internal/crypto/share/sharetest"
)

// Up to f seats are dead, silent or slow, and refuse a few trades. Others are spoilt for any number of seats.
// The simulation checks that each trade ends once.
func TestSecondBatchesUnderFaults(t *testing.T) {
	const rate, span = 2000, 300 * time.Millisecond
	w, seconds := sharetest.New(t, 16), 0
	for seed := range uint64(60) {
		s := newSim(t, w, seed)
		faulty := w.Seats(s.random.IntN(w.Scope.Size.Faulty() + 1))
		jitter := func(limit time.Duration) time.Duration { return time.Duration(s.random.Int64N(int64(limit))) }
		s.answer = func(seat int) (time.Duration, bool) {
			if faulty.Has(seat) {
				return jitter(20*time.Second)>>s.random.IntN(16) - time.Millisecond, s.random.IntN(4) > 0
			}
			return jitter(100 * time.Millisecond), true
		}
		victims := make([]quorum.Seats, rate*span/time.Second)
		for trade := range victims {
			if s.random.IntN(20) == 0 {
				victims[trade] = w.Seats(1 + s.random.IntN(16))
			}
		}
		s.refuses = func(seat, trade int) bool { return victims[trade].Has(seat) || faulty.Has(seat) && trade%50 == 0 }
		s.orders = func() (time.Duration, bool) { return jitter(time.Second), s.random.IntN(3) > 0 }
		s.load(rate, span)
		s.run()
		for trade, spoilt := range victims {
			sound := (spoilt | faulty).Len() <= w.Scope.Size.Faulty()
			certain := (spoilt &^ faulty).Len() > w.Scope.Size.Faulty()
			if outcome := s.outcomes[trade]; sound && outcome != "" || certain && outcome != code.BadShare {
				t.Fatalf("seed %d: a trade spoilt for seats %016b, with %016b faulty, ended as %q", seed, spoilt, faulty, outcome)
			}
		}
		seconds += len(s.batches) - 3
	}
	if seconds < 60 {
		t.Errorf("there were only %d second batches", seconds)
	}
}

func TestTradesThatWereSetAsideFailWithTheirEpoch(t *testing.T) {
	s := newSim(t, sharetest.New(t, 64), 1)
	s.refuses = func(seat, trade int) bool { return trade%50 == 0 && seat < 21 }
	s.answer = func(int) (time.Duration, bool) { return 250 * time.Millisecond, true }
	s.load(signingRate, 200*time.Millisecond)
	s.after(500*time.Millisecond, func() {
		if len(s.p.again) == 0 {
			t.Error("no trade waits for a second batch")
		}
		for _, f := range s.p.Close(code.StaleEpoch.Errorf("over")) {
			s.end(f.Ticket, code.Of(f.Err))
		}
		s.closed = len(s.batches)
	})
	s.run()
}
