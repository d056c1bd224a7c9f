package custody

import (
	"slices"
	"testing"

	"tidewater.example/sealed/internal/base/quorum"
	"tidewater.example/sealed/internal/base/testkit/knownbug"
	"tidewater.example/sealed/internal/protocol/handover"
	"tidewater.example/sealed/internal/protocol/ibft"
)

const seats = quorum.Size(64)

var offer = []byte("offer")

// playKeying has 64 winners repeat their offers every second, while a block comes every so many milliseconds, and holds
// what its proposer has heard unless that is a censor. It returns the links that were dialled, and the time to the last offer.
func playKeying(blockMs int, censors quorum.Seats) (links, ms int) {
	turns, turn := &ibft.Turns{Seats: seats}, uint64(60)
	status := handover.Status{Phase: handover.Keying, Attempt: 2}
	var winners [seats]fanOut
	var heard [seats]quorum.Seats
	for ; status.Offered != seats.All(); ms += 100 {
		for seat := range (seats.All() &^ status.Offered).Each() {
			if ms%1000 != 0 {
				break
			}
			for dealer := range winners[seat].pick(turns, turn, status, seat, offer).Each() {
				heard[dealer].Add(seat)
			}
		}
		if (ms+100)%blockMs == 0 {
			turn++
			if proposer := turns.Proposer(turn); !censors.Has(proposer) {
				status.Offered |= heard[proposer]
			}
		}
	}
	for _, from := range heard {
		links += from.Len()
	}
	return links, ms
}

func TestSlowBlocksCauseNoFloodOfHandshakes(t *testing.T) {
	for _, blockMs := range []int{100, 200, 400, 1000, 5000} {
		links, ms := playKeying(blockMs, 0)
		if links > 10*int(seats) || ms > 1000+blockMs {
			t.Errorf("with a block every %d ms, the offers took %d links and %d ms", blockMs, links, ms)
		}
	}
}

func TestCensorsDelayOffersLittleLongerThanTheirTurns(t *testing.T) {
	var censors quorum.Seats
	for _, seat := range (&ibft.Turns{Seats: seats}).Queue(61)[:seats.Faulty()] {
		censors.Add(seat)
	}
	for _, blockMs := range []int{100, 400, 1000} {
		if _, ms := playKeying(blockMs, censors); ms > 1000+seats.Threshold()*blockMs {
			t.Errorf("with a block every %d ms, the offers took %d ms", blockMs, ms)
		}
	}
}

func TestWhenANoteGoesToEveryDealer(t *testing.T) {
	keying, drawing := handover.Status{Phase: handover.Keying}, handover.Status{Phase: handover.Drawing}
	quorate := handover.Status{Phase: handover.Keying, Offered: quorum.Size(seats.Quorum()).All()}
	for name, c := range map[string]struct {
		statuses     []handover.Status // at each copy
		turnsPerCopy uint64
	}{
		"a late offer":                      {[]handover.Status{{Phase: handover.Idle}}, 0},
		"one of the last offers":            {[]handover.Status{quorate}, 0},
		"an offer that a quorum has passed": {[]handover.Status{keying, quorate, quorate}, 0},
		"a repeated partial":                {[]handover.Status{drawing, drawing}, 0},
		"a note that proposers leave out":   {[]handover.Status{keying, keying, keying, keying}, 30},
	} {
		var f fanOut
		for i, status := range c.statuses {
			to := f.pick(&ibft.Turns{Seats: seats}, uint64(i)*c.turnsPerCopy, status, 63, offer)
			if (to == seats.All()) != (i == len(c.statuses)-1) {
				t.Errorf("copy %d of %s went to %d dealers", i, name, to.Len())
			}
		}
	}

	var f fanOut
	var to quorum.Seats
	for range seats {
		to = f.pick(&ibft.Turns{Seats: seats}, 0, keying, 0, offer)
	}
	if to != seats.All() {
		t.Errorf("a node that sees no blocks ends by sending to %d dealers", to.Len())
	}
}

// mostAtOneDealer has every seat send a note so many times while no block comes.
func mostAtOneDealer(phase handover.Phase, copies int) int {
	var got [seats]int
	for seat := range int(seats) {
		var f fanOut
		var to quorum.Seats
		for range copies {
			to |= f.pick(&ibft.Turns{Seats: seats}, 0, handover.Status{Phase: phase}, seat, nil)
		}
		for dealer := range to.Each() {
			got[dealer]++
		}
	}
	return slices.Max(got[:])
}

func TestAcceptsAreSpreadOverProposers(t *testing.T) {
	if most := mostAtOneDealer(handover.Dealing, 1); most > int(seats)/2+1 {
		t.Errorf("one dealer got %d", most)
	}
}

// A proposer puts every offer that it holds into its block.
func TestASlowBlockDoesNotFillTheNextWithOffers(t *testing.T) {
	knownbug.Fails(t, 254, `one proposer holds \d+ offers`, func(t *testing.T) {
		if most := mostAtOneDealer(handover.Keying, 2); most > int(seats)/2+1 {
			t.Errorf("one proposer holds %d offers", most)
		}
	})
}
