package pipeline

import (
	"slices"
	"testing"
	"time"

	"tidewater.example/sealed/internal/base/code"
	"tidewater.example/sealed/internal/base/testkit/knownbug"
	"tidewater.example/sealed/internal/crypto/share/sharetest"
	"tidewater.example/sealed/internal/protocol/batch"
)

// splitUnder has the trades that are added from now on name a roster.
func (s *sim) splitUnder(roster uint64) {
	prepared, err := batch.Prepare(s.Scope, s.Splitter.Under(roster).Split(s.Draft(s.t, 100)))
	if err != nil {
		s.t.Fatal(err)
	}
	s.prepared = prepared
}

// The change comes at every stage of a batch's life: queued, being built, signed for, delivered, set aside and offered.
func TestAChangeOfRosterFailsEveryTradeAtOnceAndHasEveryBatchListed(t *testing.T) {
	w := sharetest.New(t, 7)
	for at := 90 * time.Millisecond; at < 400*time.Millisecond; at += 10*time.Millisecond + 100*time.Microsecond {
		s := newSim(t, w, 1)
		s.refuses = func(seat, trade int) bool { return trade%50 == 0 && seat < 2 }
		s.splitUnder(1)
		s.load(2000, 600*time.Millisecond)
		var before int
		s.after(at, func() {
			before = s.trades
			s.p.NoteRoster(2)
			s.step()
			s.splitUnder(2)
		})
		s.after(at+2*time.Millisecond, func() { // a build takes one
			for trade := range before {
				if _, ended := s.outcomes[trade]; !ended {
					t.Fatalf("after a change at %v, trade %d still waits", at, trade)
				}
			}
		})
		s.run()

		stale := 0
		for trade, outcome := range s.outcomes {
			if outcome == code.StaleRoster && trade < before {
				stale++
			} else if outcome != "" {
				t.Fatalf("with a change at %v, after %d trades, trade %d ended as %s", at, before, trade, outcome)
			}
		}
		for _, trades := range s.batches {
			for _, trade := range trades {
				if (trade < before) != (trades[0] < before) {
					t.Fatalf("with a change at %v, a batch has trades of both rosters", at)
				}
			}
		}
		if stale == 0 || len(s.listed) != len(s.batches) || s.offered > 2*len(s.batches) {
			t.Fatalf("with a change at %v, %d trades were stale, and %d of %d batches listed by %d offers", at, stale, len(s.listed), len(s.batches), s.offered)
		}
	}
}

// The work on a trade that was dealt is lost if a change of roster ends it. In an overload that is the links' time for all that is in flight.
func TestAChangeOfRosterWastesNoTradeThatWasDealt(t *testing.T) {
	knownbug.Fails(t, 834, `dealt in vain`, func(t *testing.T) {
		s := newSim(t, sharetest.New(t, 7), 1)
		s.splitUnder(1)
		s.load(2000, 600*time.Millisecond)
		s.after(202*time.Millisecond, func() { // just after a beat
			s.p.NoteRoster(2)
			s.step()
			s.splitUnder(2)
		})
		s.run()
		wasted := 0
		for _, trade := range slices.Concat(s.batches...) {
			if s.outcomes[trade] == code.StaleRoster {
				wasted++
			}
		}
		if wasted > 0 {
			t.Errorf("%d trades were dealt in vain", wasted)
		}
	})
}

func TestATradeOfAnEarlierRosterIsNotQueued(t *testing.T) {
	s := newSim(t, sharetest.New(t, 4), 1)
	for _, roster := range []uint64{1, 2, 1} { // the second is let in before the pipeline hears of its block
		s.splitUnder(roster)
		s.add()
	}
	s.run()
	if s.outcomes[0] != code.StaleRoster || s.outcomes[1] != "" || s.outcomes[2] != code.StaleRoster || len(s.batches) != 1 {
		t.Errorf("%d batches, and the outcomes %v", len(s.batches), s.outcomes)
	}
}
